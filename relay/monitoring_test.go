package relay_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func enableMonitoring(config *relay.Config) { config.Monitoring.Listen = "127.0.0.1:0" }

// requireResponse checks the status and parts of the body of a monitoring page.
func requireResponse(t *testing.T, relays *relaytest.Network, host, path string, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+relays.Server(0).MonitoringAddr().String()+path, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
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
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(remaining, relaytest.NewMail(t, remaining.Address), moved.Address, "someone@relay2.test"))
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
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: enableMonitoring, ConfigureOptions: func(_ int, options *relay.Options) {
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

func TestVerdictNamesEachReasonAcrossRestarts(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	waitForReasons := func(expected ...string) {
		t.Helper()
		relays.Restart(0)
		relays.WaitUntil(fmt.Sprintf("the reasons are %q", expected), func() bool {
			status, err := relays.Server(0).GetFullStatus(t.Context())
			require.NoError(t, err)
			return status.Verdict.IsSafeToStop == (len(expected) == 0) && slices.EqualFunc(status.Verdict.Reasons, expected, strings.Contains)
		})
	}
	waitForReasons()
	mover, target := relays.CreateAccount(0), relays.CreateAccount(1)
	require.NoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), mover.Address))
	waitForReasons("told of a shutdown: 1", "not moved: 1", "fetched: 1")
	relays.Stop(1)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}})
	require.NoError(t, err)
	waitForReasons("fetched: 1", "reached a new address: 1", "forwarding has not ended: 1", "wait for other relays: 1")
	relays.Restart(1)
	require.NoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), mover.Address))
	relays.WaitUntil("the mail has arrived", func() bool { return relays.GetStatus(0).DrainedMessages == 1 })
	waitForReasons("forwarding has not ended: 1", "last 24 hours: 1")
	// A jump before the answer, or a second one during a probe, would be an outage of days.
	relays.WaitUntil("the target has answered", func() bool {
		report, err := relays.API().QueryDeliveries(t.Context(), mover, api.DeliveryRequest{Domains: map[string]api.Epoch{relays.Domain(1): 0}})
		return err == nil && report.Domains[relays.Domain(1)].State == api.DomainUp
	})
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("the address is retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 1 })
	relays.WaitUntil("the relay has saved a jump of its expiry clock", func() bool {
		if relays.Restart(0); relays.GetStatus(0).RecentDrainedMessages == 0 {
			return true
		}
		relays.Clock().Jump(2 * day)
		return false
	})
	waitForReasons()
}

func TestAlertRulesFireOnMetricsThatTheRelayHas(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile("../contrib/vostok-alerts.yml")
	require.NoError(t, err)
	// TestNodeWithoutLeaderReportsIt in test/cluster has those of three nodes, and test/browser that of a destination.
	names := slices.DeleteFunc(regexp.MustCompile(`vostok_\w+`).FindAllString(string(rules), -1), func(name string) bool {
		return name == "vostok_redundant" || name == "vostok_replication_lag_entries" || name == "vostok_destination_held_updates"
	})
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: enableMonitoring})
	requireResponse(t, relays, "localhost", "/metrics", http.StatusOK, append(names, "vostok_healthy 1", "vostok_sign_ups_total", "vostok_stored_messages_total")...)

	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("promtool is not installed: run .ci/install-promtool")
	}
	if output, err := exec.Command("promtool", "test", "rules", "../contrib/vostok-alerts-test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}
