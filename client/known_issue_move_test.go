package client_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// serveNotFound answers 404 on the HTTPS port that options had for the relay of domain.
func serveNotFound(t *testing.T, authority *testnet.Authority, domain string, options *relay.Options) {
	certificatePEM, keyPEM, err := authority.Issue(domain)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	server := &httptest.Server{
		Listener: options.Listeners[network.HTTPS],
		Config:   &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute},
		TLS:      &tls.Config{Certificates: []tls.Certificate{certificate}},
	}
	delete(options.Listeners, network.HTTPS)
	server.StartTLS()
	t.Cleanup(server.Close)
}

// A move stays saved while record relays that are only stopped lack its locator. Dead ones are not waited for.
func TestKnownIssueRecordRelaysThatAnswer404CountAsDead(t *testing.T) {
	t.Parallel()
	const relayCount, maxSyncCount = 5, 10
	var authority *testnet.Authority
	var recordRelays []string
	f := &moveFixture{t: t}
	f.Network = relaytest.Start(t, relayCount, relaytest.Options{
		EditNetworkFile: func(_ *network.File, issuer *testnet.Authority) { authority = issuer },
		ConfigureOptions: func(index int, options *relay.Options) {
			if recordRelays != nil && slices.Contains(recordRelays, f.Domain(index)) {
				serveNotFound(t, authority, f.Domain(index), options)
			}
		},
	})
	mover := f.createUser(0)
	recordRelays = mover.requireStatus().RecordRelays
	require.Len(t, recordRelays, 3)
	var targetIndex int
	for index := 1; index < relayCount; index++ {
		if f.Stop(index); !slices.Contains(recordRelays, f.Domain(index)) {
			targetIndex = index
		}
	}
	for index := 1; index < relayCount; index++ {
		f.RestartWithoutWitnesses(index)
	}
	result, err := mover.Move(t.Context(), f.Domain(targetIndex), client.MoveOptions{})
	require.NoError(t, err)
	// On a busy machine, a write can time out before the 404 arrives.
	state := result.State
	for syncCount := 0; state == client.ChangeStateSaved && syncCount < maxSyncCount; syncCount++ {
		f.Clock().Jump(time.Minute)
		mover.requireSync()
		state = mover.requireStatus().State
	}
	knownissue.ExpectFailure(t, state == client.ChangeStateSaved, "the move is %s without a locator record, expected saved", state)
}
