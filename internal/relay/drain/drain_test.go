package drain_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const day = 24 * time.Hour

// fixture is one user with an address on each of three relays, and a sender.
type fixture struct {
	*relaytest.Network
	t                    *testing.T
	first, second, third api.Credentials
	sender               api.Credentials
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	return &fixture{relays, t, relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(2), relays.CreateAccount(1)}
}

// sendMail returns the messages once they are in the mailbox of recipient.
func (f *fixture) sendMail(recipient api.Credentials, messageCount int) (messages [][]byte) {
	f.t.Helper()
	expectedCount := len(f.FetchMail(recipient)) + messageCount
	for range messageCount {
		message := relaytest.NewMail(f.t, f.sender.Address)
		require.NoError(f.t, f.SubmitMail(f.sender, message, recipient.Address))
		messages = append(messages, message)
	}
	f.WaitUntil("the mail is delivered", func() bool { return len(f.FetchMail(recipient)) >= expectedCount })
	return messages
}

func (f *fixture) startDrain(owner api.Credentials, version uint32, forwardTo ...address.Address) api.DrainStatus {
	f.t.Helper()
	status, err := f.API().PutDrain(f.t.Context(), owner, api.DrainRequest{ForwardTo: forwardTo, Version: version})
	require.NoError(f.t, err)
	return status
}

// requireMail checks that each mailbox has exactly the expected messages.
func (f *fixture) requireMail(expected [][]byte, owners ...api.Credentials) {
	f.t.Helper()
	f.WaitUntilSettled()
	for _, owner := range owners {
		stored := f.FetchMail(owner)
		if len(stored) != len(expected) {
			f.t.Fatalf("%s has %d messages, expected %d", owner.Address, len(stored), len(expected))
		}
		for index, message := range expected {
			if !slices.ContainsFunc(stored, func(candidate []byte) bool { return bytes.HasSuffix(candidate, message) }) {
				f.t.Fatalf("%s lacks message %d", owner.Address, index)
			}
		}
	}
}

func TestBacklogAndNewMailAreForwardedOnceAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	messages := f.sendMail(f.first, 150)
	f.startDrain(f.first, 1, f.third.Address)
	f.Restart(0)
	f.startDrain(f.first, 1, f.third.Address)
	f.Restart(0)
	messages = append(messages, f.sendMail(f.first, 3)...)
	f.requireMail(messages, f.first, f.third)
}

func TestChainReachesLastAddressOnceOverBothPaths(t *testing.T) {
	f := newFixture(t)
	messages := f.sendMail(f.first, 2)
	f.startDrain(f.first, 1, f.second.Address)
	f.startDrain(f.second, 2, f.third.Address)
	messages = append(messages, f.sendMail(f.first, 2)...)
	f.requireMail(messages, f.third)
	f.startDrain(f.first, 2, f.third.Address)
	f.requireMail(messages, f.first, f.second, f.third)
}

func TestLoopsEnd(t *testing.T) {
	f := newFixture(t)
	local := f.CreateAccount(0)
	messages := f.sendMail(f.first, 2)
	f.startDrain(f.first, 1, f.second.Address, local.Address, f.first.Address)
	f.startDrain(f.second, 1, f.first.Address)
	f.startDrain(local, 1, f.first.Address)
	messages = slices.Concat(messages, f.sendMail(f.first, 2))
	f.WaitUntilSettled()
	messages = slices.Concat(messages, f.sendMail(f.second, 2))
	f.requireMail(messages, f.first, f.second, local)
}

func TestUpdatesAreForwarded(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.third.Address)
	for _, mover := range []api.Credentials{f.sender, f.CreateAccount(0), f.CreateAccount(2)} {
		upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion+1, 0, f.first.Address)
		_, err := f.API().PutUpload(t.Context(), mover, upload)
		require.NoError(f.t, err)
	}
	f.WaitUntilSettled()
	if updateCount := len(f.FetchMail(f.third)); updateCount != 3 {
		t.Fatalf("new mailbox has %d updates, expected 3", updateCount)
	}
}

func TestFetchedUpdateIsNotStoredAgainFromAnotherTargetOfItsDrain(t *testing.T) {
	f := newFixture(t)
	sendUpdate := func(mover api.Credentials) {
		upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion+1, 0, f.first.Address)
		_, err := f.API().PutUpload(t.Context(), mover, upload)
		require.NoError(f.t, err)
		f.WaitUntilSettled()
	}
	sendUpdate(f.sender)
	f.startDrain(f.first, 1, f.second.Address, f.third.Address)
	sendUpdate(f.CreateAccount(0))
	if updateCount := len(f.FetchMail(f.third)); updateCount != 2 {
		t.Fatalf("the last mailbox has %d updates, expected 2", updateCount)
	}
	require.NoError(f.t, f.API().PutDevice(t.Context(), f.third, "device-1", f.GetLastCursor(f.third)))
	f.startDrain(f.second, 2, f.third.Address)
	f.WaitUntilSettled()
	f.requireMail(nil, f.third)
}

func TestOwnCopySurvivesAcknowledgementAndReachesReplacementTarget(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.second.Address)
	messages := f.sendMail(f.first, 2)
	require.NoError(f.t, f.API().PutDevice(t.Context(), f.first, "device-1", f.GetLastCursor(f.first)))
	f.startDrain(f.first, 2, f.third.Address)
	f.requireMail(messages, f.first, f.third)

	require.NoError(f.t, f.API().DeleteDrain(t.Context(), f.first, 3))
	f.requireMail(nil, f.first)
}

func TestOutdatedRequestsChangeNothing(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 5, f.third.Address)
	require.NoError(f.t, f.API().DeleteDrain(t.Context(), f.first, 4))
	if status := f.startDrain(f.first, 4, f.second.Address); !slices.Equal(status.ForwardTo, []address.Address{f.third.Address}) {
		t.Fatalf("forward_to is %v, expected %s", status.ForwardTo, f.third.Address)
	}
	require.NoError(f.t, f.API().DeleteDrain(t.Context(), f.first, 6))
	f.startDrain(f.first, 5, f.third.Address)
	if _, err := f.API().GetDrain(t.Context(), f.first); !api.HasCode(err, api.CodeNotFound) {
		t.Fatalf("stopped drain returned %v, expected not_found", err)
	}
	f.Clock().Jump(31 * day)
	f.requireMail(f.sendMail(f.first, 1), f.first)
	f.requireMail(nil, f.third)
}

func TestAddressRetiresAfterThirtyDaysAndKeepsUnfetchedMail(t *testing.T) {
	f := newFixture(t)
	require.NoError(f.t, f.API().PutDevice(t.Context(), f.first, "device-1", api.DeviceCursor{}))
	f.startDrain(f.first, 1)
	f.Clock().Jump(29 * day)
	if status := f.startDrain(f.first, 2, f.third.Address); time.Duration(status.EndsIn) > day {
		t.Fatalf("ends_in is %v after 29 days, expected at most a day", time.Duration(status.EndsIn))
	}
	messages := f.sendMail(f.first, 1)
	f.Stop(0)
	f.Clock().Jump(2 * day)
	f.Restart(0)
	// The outage does not count, so mail that waited at its sender still arrives.
	messages = append(messages, f.sendMail(f.first, 1)...)
	f.WaitUntilSettled()
	f.Clock().Jump(day)
	f.WaitUntil("the address is retired", func() bool {
		_, err := f.API().GetDrain(t.Context(), f.first)
		return api.HasCode(err, api.CodeRetired)
	})

	require.NoError(f.t, f.SubmitMail(f.sender, relaytest.NewMail(t, f.sender.Address), f.first.Address))
	f.requireMail(messages, f.first, f.third)
	notifications := f.FetchMail(f.sender)
	if len(notifications) != 1 || bytes.Contains(notifications[0], []byte(f.third.Address)) {
		t.Fatalf("sender got %q, expected one notification without the new address", notifications)
	}
	if err := f.API().DeleteDrain(t.Context(), f.first, 2); !api.HasCode(err, api.CodeRetired) {
		t.Fatalf("stopping the drain returned %v, expected retired", err)
	}
	if status := f.GetStatus(0); status.Drains != 0 {
		t.Fatalf("relay has %d drains, expected 0", status.Drains)
	}
}

func TestUpdateLoopsEnd(t *testing.T) {
	f := newFixture(t)
	local := f.CreateAccount(0)
	f.startDrain(f.first, 1, f.second.Address, local.Address)
	f.startDrain(f.second, 1, f.first.Address, f.third.Address)
	f.startDrain(local, 1, f.first.Address)
	for _, mover := range []api.Credentials{f.sender, f.CreateAccount(0)} {
		upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion+1, 0, f.first.Address)
		_, err := f.API().PutUpload(t.Context(), mover, upload)
		require.NoError(f.t, err)
	}
	f.WaitUntilSettled()
	if updateCount := len(f.FetchMail(f.third)); updateCount != 2 {
		t.Fatalf("the mailbox behind the loop has %d updates, expected 2", updateCount)
	}
}

func TestNewRelayDiesBeforeAndAfterTheDrainEnds(t *testing.T) {
	f := newFixture(t)
	f.sender = f.CreateAccount(0)
	require.NoError(f.t, f.API().PutDevice(t.Context(), f.first, "sleeping-device", api.DeviceCursor{}))
	f.startDrain(f.first, 1, f.second.Address)
	messages := f.sendMail(f.first, 2)
	f.requireMail(messages, f.second)
	f.Stop(1)
	messages = append(messages, f.sendMail(f.first, 2)...)
	f.startDrain(f.first, 2, f.third.Address)
	f.WaitUntil("the third relay has all mail", func() bool { return len(f.FetchMail(f.third)) == len(messages) })

	f.Stop(2)
	f.Clock().Jump(100 * day)
	f.WaitUntil("the address is retired", func() bool { return f.GetStatus(0).RetiredAddresses == 1 })
	if storedCount := len(f.FetchMail(f.first)); storedCount != len(messages) {
		t.Fatalf("a device that wakes on day 100 finds %d messages, expected %d", storedCount, len(messages))
	}
}

func TestFullMailboxesDelayMailAndLoseNone(t *testing.T) {
	f := newFixture(t)
	for index := range 3 {
		f.Reconfigure(index, func(config *relay.Config) {
			config.Limits.ChatQuotaBytes = int64(len(relaytest.NewMail(t, f.sender.Address))) * 7 / 2
		})
	}
	f.startDrain(f.first, 1, f.third.Address)
	// The sender is on the old relay, so no signature changes the sizes there.
	f.sender = f.CreateAccount(0)
	const messageCount = 12
	devices := []api.Credentials{f.first, f.third}
	for _, mailbox := range devices {
		require.NoError(f.t, f.API().PutDevice(t.Context(), mailbox, "device-1", api.DeviceCursor{}))
	}
	for range messageCount {
		require.NoError(f.t, f.SubmitMail(f.sender, relaytest.NewMail(t, f.sender.Address), f.first.Address))
	}
	if storedCount := len(f.FetchMail(f.first)); storedCount != 3 {
		t.Fatalf("the old mailbox has %d messages, expected the 3 that fit", storedCount)
	}
	f.WaitUntil("the new mailbox has received every message", func() bool {
		f.Clock().Jump(time.Minute)
		for _, mailbox := range devices {
			require.NoError(f.t, f.API().PutDevice(t.Context(), mailbox, "device-1", f.GetLastCursor(mailbox)))
		}
		return f.GetStatus(0).IsSettled()
	})
	for _, mailbox := range devices {
		if lastUID := f.GetLastCursor(mailbox).UID; lastUID != messageCount {
			t.Errorf("%s has received %d messages, expected %d", mailbox.Address, lastUID, messageCount)
		}
	}
}

func TestChatIsForwardedToARelayThatNeedsDKIM(t *testing.T) {
	t.Parallel()
	// Without its HTTPS port, relay3.test takes mail as a stock relay does.
	relays := relaytest.Start(t, 3, relaytest.Options{
		StockIndexes: []int{2},
	})
	f := &fixture{Network: relays, t: t, first: relays.CreateAccount(0), sender: relays.CreateAccount(1)}
	f.third = api.Credentials{Address: "user@relay3.test", Password: f.first.Password}
	f.FetchMail(f.third) // The first login creates the account.
	messages := f.sendMail(f.first, 1)
	f.startDrain(f.first, 1, f.third.Address)
	messages = append(messages, f.sendMail(f.first, 1)...)
	f.sender = relays.CreateAccount(0)
	f.requireMail(append(messages, f.sendMail(f.first, 1)...), f.third)
}

func TestMailedOrderNeedsOwnersSignatureAndNewVersion(t *testing.T) {
	f := newFixture(t)
	messages := f.sendMail(f.first, 2)
	for _, order := range []struct {
		name     string
		password string
		version  uint32
		target   api.Credentials
		expected []address.Address
	}{
		{"wrong password", f.second.Password, 5, f.second, nil},
		{"valid", f.first.Password, 5, f.third, []address.Address{f.third.Address}},
		{"same version", f.first.Password, 5, f.second, []address.Address{f.third.Address}},
		{"greater version", f.first.Password, 6, f.second, []address.Address{f.second.Address}},
	} {
		field, err := drainorder.FormatField(api.Credentials{Address: f.first.Address, Password: order.password},
			api.DrainRequest{ForwardTo: []address.Address{order.target.Address}, Version: order.version})
		require.NoError(f.t, err)
		message := append(field, relaytest.NewMail(t, f.sender.Address)...)
		if require.NoError(f.t, f.SubmitMail(f.sender, message, f.first.Address)); order.password != f.first.Password {
			messages = append(messages, message) // It is ordinary mail.
		}
		f.WaitUntilSettled()
		if status, err := f.API().GetDrain(t.Context(), f.first); !slices.Equal(status.ForwardTo, order.expected) {
			t.Fatalf("%s: the drain is %+v with error %v, expected the targets %v", order.name, status, err, order.expected)
		}
	}
	f.requireMail(messages, f.second, f.third) // The orders stay in the old mailbox.
}
