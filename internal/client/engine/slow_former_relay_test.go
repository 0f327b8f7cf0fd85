package engine

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// stragglingListener delays the first read of each connection beyond profile.StragglerTimeout.
type stragglingListener struct{ net.Listener }

func (l stragglingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return stragglingConnection{connection, sync.OnceFunc(func() { time.Sleep(profile.StragglerTimeout + 200*time.Millisecond) })}, nil
}

type stragglingConnection struct {
	net.Conn
	waitOnce func()
}

func (c stragglingConnection) Read(buffer []byte) (int, error) {
	c.waitOnce()
	return c.Conn.Read(buffer)
}

func TestSlowFormerRelayGetsTheWholeTimeoutForItsProofOncePerInterval(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	isSlow := false
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) {
		for service, listener := range options.Listeners {
			if isSlow {
				options.Listeners[service] = stragglingListener{listener}
			}
		}
	}})
	mover := createTestDevice(t, relays, 1)
	former := mover.getFirstLogin()
	relays.Stop(1)
	mover.moveTo(0)
	isSlow = true
	relays.RestartWithoutWitnesses(1)
	fetcher := mover.newMailboxFetcher(&profile.SkipList{SkipsStragglers: true})
	fetcher.skipped.Exempt(relays.Domain(0))
	fetcher.markConnected()
	ctx, mailbox := profile.WithSkipList(t.Context(), fetcher.skipped), store.Mailbox{Address: former.Address, Password: former.Password, Draining: true}
	relays.Clock().Jump(slowRelayInterval)
	reader, err := fetcher.openMailbox(ctx, mailbox)
	require.NoError(t, err)
	reader.Close()
	_, err = fetcher.openMailbox(ctx, mailbox)
	require.ErrorIs(t, err, errStraggler)
}
