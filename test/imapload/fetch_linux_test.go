package imapload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/relay/store"
)

// updatesPerMailbox is the mean of scenarios/vostok-surge.
const updatesPerMailbox = 70

// BenchmarkFetchMailboxes reads b.N mailboxes, each on a new connection and two at a time, so that
// the relay is not saturated. PROFILE_DIRECTORY, if set, gets the relay's CPU profiles.
func BenchmarkFetchMailboxes(b *testing.B) {
	for _, layout := range []struct {
		name       string
		replicated []string
	}{{"one-node", nil}, {"three-nodes", []string{domain}}} {
		b.Run(layout.name+"/imap", func(b *testing.B) { measureFetches(b, layout.replicated, (*testRelay).fetchOverIMAP) })
		for name, isAcknowledged := range map[string]bool{"batch": false, "acknowledged": true} {
			b.Run(layout.name+"/"+name, func(b *testing.B) {
				measureFetches(b, layout.replicated, func(r *testRelay, index int) error { return r.fetchAsDevice(index, isAcknowledged) })
			})
		}
	}
}

func measureFetches(b *testing.B, replicated []string, fetchMailbox func(r *testRelay, index int) error) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startSeededRelay(b, replicated, func(ctx context.Context, database *store.Store) error {
		return seedStore(ctx, database, b.N, b.N*updatesPerMailbox/2, func(update int) []address.Address {
			return []address.Address{formatAddress(update % b.N), formatAddress((update + b.N/2) % b.N)}
		})
	})
	if directory := os.Getenv("PROFILE_DIRECTORY"); directory != "" {
		require.NoError(b, r.processes.StartCPUProfiles(b.Context(), directory, "fetch"))
		defer func() { require.NoError(b, r.processes.SaveCPUProfiles(b.Context())) }()
	}
	b.ResetTimer()
	r.reportCPU("cpu-µs/mailbox", func() {
		var sessions errgroup.Group
		sessions.SetLimit(2)
		for index := range b.N {
			sessions.Go(func() error { return fetchMailbox(r, index) })
		}
		require.NoError(b, sessions.Wait())
	})
	b.StopTimer()
}

func (r *testRelay) fetchOverIMAP(index int) error {
	d, err := r.connectDevice(index)
	if err != nil {
		return err
	}
	defer d.connection.Close()
	return d.exchange("tag UID FETCH 1:* (UID INTERNALDATE BODY.PEEK[])\r\n", "tag OK", updatesPerMailbox)
}

func (r *testRelay) fetchAsDevice(index int, isAcknowledged bool) error {
	ctx, login := r.b.Context(), api.Credentials{Address: formatAddress(index), Password: password}
	session, err := fetch.DialAndPrefetch(ctx, r.network, login.Address, login.Password, new(uint32(0)))
	if err != nil {
		return err
	}
	defer session.Close()
	messageCount, cursor := 0, api.DeviceCursor{UIDValidity: session.UIDValidity()}
	err = session.Fetch(ctx, 0, func(batch []fetch.Message) error {
		messageCount, cursor.UID = messageCount+len(batch), batch[len(batch)-1].UID
		return nil
	})
	if messageCount != updatesPerMailbox {
		return errors.Join(fmt.Errorf("fetched %d messages, expected %d", messageCount, updatesPerMailbox), err)
	}
	if err != nil || !isAcknowledged {
		return err
	}
	tunnels := &fetch.Tunnels{SelectRoute: func(*http.Request) fetch.Route { return fetch.RouteOrdered }}
	return api.NewClient(tunnels).AcknowledgeMail(session.PinRequests(ctx), login, "00112233445566778899aabbccddeeff", api.DeviceRequest{DeviceCursor: cursor})
}
