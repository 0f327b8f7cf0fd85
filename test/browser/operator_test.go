package browser

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func enableMonitoring(config *relay.Config) { config.Monitoring.Listen = "127.0.0.1:0" }

func openDashboard(t *testing.T, relays *relaytest.Network, name string) page {
	t.Helper()
	return openPage(t, relays, name, "http://"+relays.Server(0).MonitoringAddr().String())
}

// openMetrics omits the check for a phone's width, since the page is plain text.
func openMetrics(t *testing.T, relays *relaytest.Network) page {
	t.Helper()
	return renderPage(t, relays, "metrics", "http://"+relays.Server(0).MonitoringAddr().String()+"/metrics", desktopWidth)
}

func (p page) forbidTexts(forbidden ...string) {
	p.t.Helper()
	for _, text := range forbidden {
		if strings.Contains(p.document, text) {
			p.t.Errorf("page has %q:\n%s", text, p.document)
		}
	}
}

func createDevice(t *testing.T, relays *relaytest.Network, index int) *client.Client {
	device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(index), client.Options{Network: relays.Network()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	return device
}

func TestDashboardShowsUpdatesThatAreHeldForAStoppedRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 3, relaytest.Options{Configure: enableMonitoring})
	mover, contact := createDevice(t, relays, 1), createDevice(t, relays, 2)
	card, err := contact.ExportContact()
	require.NoError(t, err)
	_, err = mover.ImportContacts(bytes.NewReader(card))
	require.NoError(t, err)
	relays.Stop(2)
	_, err = mover.Move(t.Context(), relays.Domain(0), client.MoveOptions{})
	require.NoError(t, err)
	relays.WaitUntil("the holder keeps the update out of the queue", func() bool {
		relays.Clock().Jump(time.Minute)
		destinations := relays.GetStatus(0).Destinations
		return len(destinations) == 1 && destinations[0].HeldUpdates == 1 && destinations[0].QueuedDeliveries == 0
	})
	dashboard := openDashboard(t, relays, "dashboard-held")
	dashboard.requireTexts("<td>relay3.test</td><td>0</td><td>1</td><td>unreachable since")
	dashboard.forbidTexts("All queues are empty", "safe to switch")
	openMetrics(t, relays).requireTexts(`vostok_destination_held_updates{domain="relay3.test"} 1`, `vostok_destination_unreachable{domain="relay3.test"} 1`)
	report, err := relays.Server(0).ManageDomain(t.Context(), relay.DomainRequest{Action: relay.DomainList})
	if err != nil || len(report.Queues) != 1 || report.Queues[0].HeldUpdates != 1 {
		t.Errorf("the domain list is %+v, with the error %v; expected 1 held update", report, err)
	}

	relays.Restart(2)
	relays.WaitUntil("the update is delivered", func() bool {
		relays.Clock().Jump(time.Minute)
		return len(relays.GetStatus(0).Destinations) == 0
	})
}

func TestDashboardReportsAForwardThatItsTargetRefuses(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: enableMonitoring})
	owner, sender := relays.CreateAccount(0), relays.CreateAccount(1)
	_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: []string{"mistyped@relay2.test"}})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), owner.Address))
	relays.WaitUntil("the status has the problem", func() bool {
		status, err := relays.Server(0).GetFullStatus(t.Context())
		return err == nil && len(status.Problems) == 1
	})
	openDashboard(t, relays, "dashboard-refused").requireTexts("The relay needs attention", "forwards whose new address refuses mail: 1", "account list --problems")
	openMetrics(t, relays).forbidTexts("vostok_forward_refusals_total 0")
}

func TestMinimalRelaySaysThatItIsClosed(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: enableMonitoring})
	relays.CreateAccount(0)
	announceShutdown(t, relays)
	relays.WaitUntilSettled()
	relays.Stop(0)
	target := filepath.Join(t.TempDir(), "minimal")
	_, err := relay.Minimize(t.Context(), relays.Config(0).Directory, target, relay.MinimizeOptions{})
	require.NoError(t, err)
	relays.Reconfigure(0, func(config *relay.Config) { config.Directory = target })
	landing := openPage(t, relays, "landing-closed", "https://relay1.test/")
	landing.requireTexts("This relay is closed.", `href="https://relay2.test"`)
	landing.forbidTexts("shuts down on", "forwarded", "as a contact")
	openDashboard(t, relays, "dashboard-closed").requireTexts("0 of 1 users have moved", "this minimal relay accepts no mail")
}
