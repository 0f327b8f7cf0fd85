package engine

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

// requestOrder has the first occurrence of some steps of a move.
type requestOrder struct {
	mutex sync.Mutex
	steps []string
}

func (o *requestOrder) addStep(step string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !slices.Contains(o.steps, step) {
		o.steps = append(o.steps, step)
	}
}

// recordMove moves d to relay 2. With delaysLogin, no IMAP connection to relay 0 succeeds before the change has written its records.
func (d *testDevice) recordMove(moveOptions types.MoveOptions, delaysLogin bool) []string {
	var order requestOrder
	written := make(chan struct{})
	markWritten := sync.OnceFunc(func() { close(written) })
	options := d.buildOptions()
	options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		isIMAP := hostPort == d.relays.Addr(0, network.IMAP).String()
		if delaysLogin && (isIMAP || hostPort == d.relays.Addr(0, network.HTTPS).String()) {
			select {
			case <-written:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if isIMAP {
			order.addStep("login")
		}
		return new(net.Dialer).DialContext(ctx, protocol, hostPort)
	})
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			switch request.URL.Path {
			case api.PathAccount:
				order.addStep("sign-up")
			case api.PathUploads:
				order.addStep("upload")
			case api.PathRecordExchange:
				body, _ := request.GetBody()
				if content, _ := io.ReadAll(body); strings.Contains(string(content), `"write"`) {
					order.addStep("write")
					defer markWritten()
				}
			}
			return next.RoundTrip(request)
		})
	}
	result, err := d.adoptClient(Open(d.directory, options)).Move(d.t.Context(), d.relays.Domain(2), moveOptions)
	require.NoError(d.t, err)
	require.Equal(d.t, types.ChangeStateQueued, result.State, result.Problem)
	order.mutex.Lock()
	defer order.mutex.Unlock()
	return slices.Clone(order.steps)
}

func TestForwardingDrainDelaysOnlyTheUploadOfAMove(t *testing.T) {
	t.Parallel()
	mover := createTestDevice(t, relaytest.Start(t, 3, relaytest.Options{}), 0)
	mover.moveTo(1)
	require.Equal(t, []string{"sign-up", "write", "login", "upload"}, mover.recordMove(types.MoveOptions{}, true))
}

func TestDrainIsReadBeforeAHiddenMoveOrOneOffADeadRelay(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]types.MoveOptions{"no forward": {NoForward: true}, "retired locator": {RetireLocator: true}, "dead relay": {}} {
		t.Run(name, func(t *testing.T) {
			relays := relaytest.Start(t, 3, relaytest.Options{})
			mover := createTestDevice(t, relays, 0)
			if mover.moveTo(1); options == (types.MoveOptions{}) {
				relays.Stop(1)
			}
			require.Equal(t, []string{"login", "sign-up"}, mover.recordMove(options, false)[:2])
		})
	}
}

func TestMoveWritesNoAccountRecordThatItThenReplaces(t *testing.T) {
	t.Parallel()
	mover := createTestDevice(t, relaytest.Start(t, 3, relaytest.Options{}), 0)
	require.NoError(t, mover.Records.UpdateAccount(t.Context(), func(_ *store.Tx, a *announce.Account, now time.Time) error {
		a.State.PutDevice(account.Device{ID: "unpublished-sibling", LinkedAt: account.NewTimestamp(now)})
		return nil
	}))
	require.Equal(t, []string{"login", "sign-up", "write", "upload"}, mover.recordMove(types.MoveOptions{}, false))
}
