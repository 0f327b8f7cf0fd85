package host

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay/relaytest"
)

// uploadRefuser fails every upload, as a relay does that has died after the sign-up.
type uploadRefuser struct{ http.RoundTripper }

func (r uploadRefuser) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, api.PathUploads) {
		return nil, errors.New("connection refused")
	}
	return r.RoundTripper.RoundTrip(request)
}

// queueDetector is a World that notices the event ChangeQueued.
type queueDetector struct {
	*Host
	isQueued bool
}

func (d *queueDetector) Append(event history.Event) {
	d.isQueued = d.isQueued || event.Kind == history.ChangeQueued
}

func TestUserDoesNotWaitForAnUploadToADeadRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	options := client.Options{Network: relays.Network(), WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper { return uploadRefuser{next} }}
	mover, err := client.Create(t.Context(), t.TempDir(), population.FormatRelayDomain(1), options)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = mover.Close() }()
	settings := loadPopulation(t).GetScenario()
	settings.Faults = []scenario.Fault{{Kind: "relay_gone_refusing", Relays: []int{2}, At: scenario.Duration{Duration: time.Minute}}}
	h := openSeedingHost(t, population.New(settings))
	h.network, h.start = relays.Network(), relays.Clock().Now().Add(-time.Hour)
	// By the plan, the user ends on a relay that runs.
	var id DeviceID
	for !h.users.IsReachable(id.User) {
		id.User++
	}

	// The device logs only before a retry.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	world := &queueDetector{Host: h}
	d := &device{host: h, id: id, client: mover, recorder: &observe.Recorder{World: world}, logger: slog.New(slog.NewTextHandler(callbackWriter(cancel), nil))}
	if err := d.performChange(ctx, population.Change{Action: scenario.ActionMove, Relay: 2, Relays: []int{2}}); err != nil || world.isQueued {
		t.Errorf("performChange = %v and isQueued is %t, expected no retry and a change that is only saved", err, world.isQueued)
	}
}

func TestUserWhoHasLeftADeadRelaySyncsUntilTheNewOneAnswers(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	var remainingFailures atomic.Int64
	options := client.Options{Network: relays.Network().WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		if remainingFailures.Load() > 0 {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, protocol, hostPort)
	})}
	mover, err := client.Create(t.Context(), t.TempDir(), population.FormatRelayDomain(2), options)
	require.NoError(t, err)
	defer func() { _ = mover.Close() }()
	settings := loadPopulation(t).GetScenario()
	settings.Faults = []scenario.Fault{{Kind: "relay_gone_refusing", Relays: []int{1}}}
	h := openSeedingHost(t, population.New(settings))
	require.True(t, h.users.HasUsedStoppedRelay(0))

	// The device logs once for each failed attempt.
	remainingFailures.Store(maxAttemptsWithStoppedRelay + 1)
	d := &device{host: h, client: mover, logger: slog.New(slog.NewTextHandler(callbackWriter(func() { remainingFailures.Add(-1) }), nil))}
	require.NoError(t, d.catchUp(t.Context()))
	require.Zero(t, remainingFailures.Load(), "failures that the user has not waited for")
}
