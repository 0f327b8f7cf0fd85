package drain_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func (f *fixture) getDrain(owner api.Credentials) api.DrainStatus {
	f.t.Helper()
	status, err := f.API().GetDrain(f.t.Context(), owner)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) getAccountCounts() drain.AccountCounts {
	f.t.Helper()
	counts, err := f.Server(0).GetCensus(f.t.Context())
	require.NoError(f.t, err)
	return counts
}

func (f *fixture) setForward(owner api.Credentials, forwardTo address.Address) error {
	_, err := f.Server(0).SetForward(f.t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: []string{forwardTo.String()}})
	return err
}

// waitWithJumps advances the clock, so that retries come due.
func (f *fixture) waitWithJumps(description string, condition func() bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		f.Clock().Jump(time.Minute)
		return condition()
	})
}

func TestForwardedCopiesDoNotFillTheOldMailbox(t *testing.T) {
	for name, hasDevice := range map[string]bool{"no device": false, "sleeping device": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Reconfigure(0, func(config *relay.Config) {
				config.Limits.ChatQuotaBytes = 5 * int64(len(relaytest.NewMail(t, f.sender.Address)))
			})
			if hasDevice {
				require.NoError(f.t, f.API().PutDevice(t.Context(), f.first, "device-1", api.DeviceCursor{}))
			}
			require.NoError(f.t, f.setForward(f.first, f.third.Address))
			var messages [][]byte
			for range 12 {
				messages = append(messages, relaytest.NewMail(t, f.sender.Address))
				require.NoError(f.t, f.SubmitMail(f.sender, messages[len(messages)-1], f.first.Address))
				f.WaitUntilSettled()
			}
			f.requireMail(messages, f.third)
		})
	}
}

func TestFailingForwardIsReportedAndLosesNoMail(t *testing.T) {
	f := newFixture(t)
	f.sender = f.CreateAccount(0)
	f.Reconfigure(0, func(config *relay.Config) {
		config.Limits.ChatQuotaBytes = int64(len(relaytest.NewMail(t, f.sender.Address))) * 5 / 2
	})
	if err := f.setForward(f.first, "mistyped@relay1.test"); err == nil || !strings.Contains(err.Error(), "does not receive mail") {
		t.Errorf("a forward to an unknown local address returned %v, expected a refusal", err)
	}
	late := api.Credentials{Address: "mistyped@relay3.test", Password: f.first.Password}
	f.startDrain(f.first, 1, late.Address)
	messages := f.sendMail(f.first, 2)
	f.WaitUntil("the drain shows the refusal", func() bool { return strings.Contains(f.getDrain(f.first).Problem, "mistyped@relay3.test answers 550") })
	messages = append(messages, relaytest.NewMail(t, f.sender.Address))
	require.NoError(f.t, f.SubmitMail(f.sender, messages[2], f.first.Address))
	info, err := f.API().CreateAccount(t.Context(), f.first)
	require.NoError(f.t, err)
	if counts := f.getAccountCounts(); counts.FailingForwards != 1 || counts.FullMailboxes != 1 || !info.IsMailboxFull {
		t.Fatalf("the counts are %+v and IsMailboxFull is %v, expected one failing forward and a full mailbox", counts, info.IsMailboxFull)
	}

	f.FetchMail(late) // The first login creates the account.
	f.startDrain(f.first, 1, late.Address)
	f.waitWithJumps("the target has all mail", func() bool { return len(f.FetchMail(late)) == 3 })
	if f.requireMail(messages, late); f.getDrain(f.first).Problem != "" {
		t.Errorf("problem is %q, expected none", f.getDrain(f.first).Problem)
	}
}

func TestWrongClockAtStartEndsNoDrain(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.third.Address)
	f.Stop(0)
	f.Clock().Step(40 * day)
	f.Restart(0)
	f.Clock().Jump(day)
	messages := f.sendMail(f.first, 1)
	f.Clock().Step(-40 * day)
	if remaining := time.Duration(f.getDrain(f.first).EndsIn); remaining < 28*day || remaining > 29*day {
		t.Fatalf("the drain ends in %v, expected just under 29 days", remaining)
	}
	f.requireMail(messages, f.third)
}

func TestLongerDurationExtendsRunningDrainsAndForwardRevivesRetiredAddress(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.second.Address)
	f.Reconfigure(0, func(config *relay.Config) { config.Retention.Drain = relay.Duration(60 * day) })
	f.Clock().Jump(45 * day)
	messages := f.sendMail(f.first, 1)
	f.requireMail(messages, f.second)
	f.Clock().Jump(16 * day)
	f.WaitUntil("the address is retired", func() bool { return f.GetStatus(0).RetiredAddresses == 1 })
	require.NoError(f.t, f.setForward(f.first, f.third.Address))
	f.requireMail(append(messages, f.sendMail(f.first, 1)...), f.third)
}

func TestClosingRelayConfirmsChatOnlyOnceItCanHandItOver(t *testing.T) {
	f := newFixture(t)
	mover := f.CreateAccount(0)
	_, err := f.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: f.Clock().Now().Add(60 * day)})
	require.NoError(f.t, err)
	f.WaitUntilSettled()
	f.Clock().Jump(10 * day)
	message := relaytest.NewMail(t, f.sender.Address)
	require.NoError(f.t, f.SubmitMail(f.sender, message, f.first.Address, mover.Address))
	f.WaitUntil("the sender's relay keeps both deliveries", func() bool {
		return slices.ContainsFunc(f.GetStatus(1).Destinations, func(destination relay.DestinationStatus) bool { return destination.DeferredDeliveries == 2 })
	})
	if counts := f.getAccountCounts(); counts.DormantAccounts != 2 || counts.UnfetchedMessages != 2 || counts.Arrivals.Recent != 2 {
		t.Fatalf("the counts are %+v, expected two dormant accounts with one new message each", counts)
	}
	f.startDrain(mover, 1, f.third.Address)
	if stored := f.FetchMail(f.first); len(stored) != 2 || !bytes.HasSuffix(stored[1], message) {
		t.Fatalf("a returning user finds %d messages, expected the notice and the chat", len(stored))
	}
	f.waitWithJumps("both deliveries are confirmed", func() bool { return f.GetStatus(1).IsSettled() })
	f.requireMail([][]byte{message}, f.third)
}

func TestAccountCountsSurviveRestartAndIncludeEachUserOnce(t *testing.T) {
	f := newFixture(t)
	returned, movedTwice, later := f.CreateAccount(0), f.CreateAccount(0), f.CreateAccount(0)
	f.startDrain(f.first, 1, f.CreateAccount(0).Address) // away, and back to a new address here
	f.startDrain(movedTwice, 1, f.third.Address)
	f.startDrain(later, 1, f.third.Address)
	f.sendMail(later, 2)
	f.WaitUntilSettled()
	// An empty queue does not show that the drain has stored the confirmations, which must precede its end.
	f.WaitUntil("the forwards are confirmed", func() bool { return f.getAccountCounts().UnforwardedMessages == 0 })
	f.Clock().Jump(31 * day)
	f.WaitUntil("the addresses are retired", func() bool { return f.GetStatus(0).RetiredAddresses == 3 })
	f.FetchMail(returned)
	require.NoError(f.t, f.SubmitMail(f.sender, relaytest.NewMail(t, f.sender.Address), later.Address))
	f.WaitUntilSettled()
	f.Restart(0)
	counts := f.getAccountCounts()
	if counts.MovedUsers != 1 || counts.ActiveAccounts != 1 || counts.DormantAccounts != 1 || counts.UnfetchedMessages != 0 ||
		counts.Arrivals.Total != 3 || counts.Arrivals.Recent != 1 {
		t.Fatalf("the counts are %+v, expected one user of each kind, and 3 arrivals of which 1 is recent", counts)
	}
}

func TestDrainDoesNotSignAppendedMailOfAnotherAccount(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.third.Address)
	session, err := fetch.Dial(t.Context(), f.Network.Network(), f.first.Address, f.first.Password)
	require.NoError(f.t, err)
	defer session.Close()
	own := relaytest.NewMail(t, f.first.Address)
	require.NoError(f.t, session.Append(t.Context(), own))
	require.NoError(f.t, session.Append(t.Context(), relaytest.NewMail(t, f.CreateAccount(0).Address)))
	f.startDrain(f.first, 2, f.second.Address, f.third.Address)
	f.requireMail([][]byte{own}, f.second, f.third)
}

func TestRepeatedRetargetingReplaysTheBacklogAtALimitedRate(t *testing.T) {
	f := newFixture(t)
	messages := f.sendMail(f.first, 5)
	var targets []api.Credentials
	for version := range uint32(12) {
		targets = append(targets, f.CreateAccount(2))
		f.startDrain(f.first, version+1, targets[version].Address)
	}
	last := targets[len(targets)-1]
	messages = append(messages, f.sendMail(f.first, 1)...)
	f.WaitUntil("new mail does not wait", func() bool { return len(f.FetchMail(last)) == 1 })
	f.Clock().Jump(5 * time.Minute)
	f.requireMail(messages, last)
	f.requireMail(nil, targets[3:len(targets)-1]...)
}

func TestSilentTargetHoldsOnlyItsWindowAndDelaysNoOther(t *testing.T) {
	f := newFixture(t)
	f.sender = f.CreateAccount(0)
	const messageCount = 1400
	session, err := fetch.Dial(t.Context(), f.Network.Network(), f.first.Address, f.first.Password)
	require.NoError(f.t, err)
	defer session.Close()
	template := relaytest.NewMail(t, f.first.Address)
	for index := range messageCount {
		require.NoError(f.t, session.Append(t.Context(), bytes.Replace(template, []byte("Message-ID: <"), fmt.Append(nil, "Message-ID: <", index, "."), 1)))
	}
	f.Stop(1)
	f.startDrain(f.first, 1, f.second.Address, f.sender.Address)
	f.WaitUntil("the healthy target has all mail", func() bool { return len(f.FetchMail(f.sender)) == messageCount })
	if status := f.getDrain(f.first); !status.HasBacklog || status.PendingCount >= messageCount {
		t.Fatalf("drain is %+v, expected a backlog for the silent target", status)
	}
}
