package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestOperatorPurgesAndBlocksADomainOfARunningRelay(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob := relays.CreateAccount(0), relays.CreateAccount(1)
	applyAction := func(action relay.DomainAction) relay.DomainReport {
		t.Helper()
		report, err := relay.ManageDomain(t.Context(), relays.Config(0).Directory, relay.DomainRequest{Action: action, Domain: "https://Relay2.test/"})
		require.NoError(t, err)
		return report
	}
	// requireMail sends a message, and waits until the mailbox of owner has one with text.
	requireMail := func(from, to, owner api.Credentials, text string) {
		t.Helper()
		if from != (api.Credentials{}) {
			require.NoError(t, relays.SubmitMail(from, relaytest.NewMail(t, from.Address), to.Address))
		}
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			messages, err := relaytest.FetchMail(t.Context(), relays.Network(), owner)
			require.NoError(t, err)
			if slices.ContainsFunc(messages, func(raw []byte) bool { return strings.Contains(strings.Join(strings.Fields(string(raw)), " "), text) }) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%s has %q, expected a message with %q", owner.Address, messages, text)
			}
		}
	}
	relays.Stop(1)
	require.NoError(t, relays.SubmitMail(alice, relaytest.NewMail(t, alice.Address), bob.Address))
	if before, after := applyAction(relay.DomainList), applyAction(relay.DomainPurge); len(before.Queues) != 1 || after.PurgedDeliveries != 1 || len(after.Queues) > 0 {
		t.Fatalf("the reports before and after the purge are %+v and %+v, expected one delivery that leaves the queue", before, after)
	}
	requireMail(api.Credentials{}, bob, alice, "has removed the message")
	relays.Restart(1)
	if report := applyAction(relay.DomainBlock); !slices.Equal(report.Blocked, []string{"relay2.test"}) {
		t.Fatalf("the blocked domains are %q", report.Blocked)
	}
	requireMail(alice, bob, alice, "has blocked this domain")
	requireMail(bob, alice, bob, "has blocked the sender's domain")
	applyAction(relay.DomainUnblock)
	requireMail(alice, bob, bob, "From: <"+alice.Address.String())
}
