package server_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func enableMonitoring(config *server.Config) { config.Monitoring.Listen = "127.0.0.1:0" }

// requireResponse checks the status and parts of the body of a monitoring page.
func requireResponse(t *testing.T, relays *relaytest.Network, host, path string, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+relays.Server(0).MonitoringAddr().String()+path, nil)
	requireNoError(t, err)
	request.Host = host
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	for _, expected := range expectedTexts {
		if response.StatusCode != expectedStatus || !strings.Contains(string(body), expected) {
			t.Fatalf("%s returned %d, expected %d with %q:\n%s", path, response.StatusCode, expectedStatus, expected, body)
		}
	}
}

func TestMetricsFollowADrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: enableMonitoring})
	moved, remaining := relays.CreateAccount(0), relays.CreateAccount(0)
	relays.Stop(1)
	_, err := relays.API().PutDrain(t.Context(), moved, api.DrainRequest{})
	requireNoError(t, err)
	requireNoError(t, relays.SubmitMail(remaining, relaytest.NewMail(t, remaining.Address), moved.Address, "someone@relay2.test"))
	requireResponse(t, relays, "localhost", "/metrics", http.StatusOK, "vostok_up 1", `vostok_users{state="remaining"} 1`,
		`vostok_users{state="draining"} 1`, "vostok_drained_messages_total 1", `vostok_destination_queued_deliveries{domain="relay2.test"} 1`)
	relays.Clock().Jump(25 * time.Hour)
	if status := relays.GetStatus(0); status.RecentDrainedMessages != 0 || status.DrainedMessages != 1 {
		t.Errorf("status is %+v, expected one drained message, not in the last 24 hours", status)
	}
	relays.Clock().Jump(30 * day)
	relays.WaitUntil("the address is retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 1 })
	requireResponse(t, relays, "[::1]:80", "/metrics", http.StatusOK, `vostok_users{state="remaining"} 1`, `vostok_users{state="draining"} 0`)
	requireResponse(t, relays, "other.test", "/metrics", http.StatusForbidden, "Host must be")
}

func TestHealthFailsWhenTheStoreCannotWrite(t *testing.T) {
	t.Parallel()
	var isStalled atomic.Bool
	resume := make(chan struct{})
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: enableMonitoring, ConfigureOptions: func(_ int, options *server.Options) {
		options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isStalled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				<-resume
			}
			return nil
		}))
	}})
	resumeDisk := sync.OnceFunc(func() { close(resume) })
	defer resumeDisk()
	requireResponse(t, relays, "localhost", "/health", http.StatusOK, "ok")
	isStalled.Store(true)
	requireResponse(t, relays, "localhost", "/health", http.StatusServiceUnavailable, "has not answered")
	resumeDisk()
	requireResponse(t, relays, "localhost", "/health", http.StatusOK, "ok")
}
