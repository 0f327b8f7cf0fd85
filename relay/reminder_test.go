package relay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// subscribeAccount subscribes login with a key that lists it and otherAddresses.
func subscribeAccount(t *testing.T, relays *relaytest.Network, login api.Credentials, otherAddresses ...address.Address) certtest.User {
	submitKeyRequest(t, relays, login, "relay1.test")
	relays.WaitUntilSettled()
	key, list := certtest.NewUser(t, login.Address), cert.RelayList{Addresses: append(otherAddresses, login.Address), Version: certtest.InitialVersion + 1}
	sendRelayList(t, relays, login, key.Identity, readRelayCertificate(t, relays, relays.FetchMail(login)[0]), list, subscriptionRequest)
	relays.WaitUntilSettled()
	return key
}

func TestEachReminderIsSentOnceToUsersWhoHaveNotMoved(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	staying, moved := relays.CreateAccount(0), relays.CreateAccount(0)
	key := subscribeAccount(t, relays, staying)
	announce := func(remaining time.Duration) {
		_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(remaining)})
		require.NoError(t, err)
		relays.WaitUntilSettled()
	}
	countReminders := func(login api.Credentials) (cleartextCount, encryptedCount int) {
		for _, raw := range relays.FetchMail(login) {
			if _, isNotice := notice.Parse("relay1.test", raw); isNotice && bytes.Contains(raw, []byte("This is a reminder.")) {
				cleartextCount++
			} else if received, err := pgpmime.Decrypt(key.Identity, raw, nil); err == nil && strings.HasPrefix(received.Text, "This is a reminder.") {
				encryptedCount++
			}
		}
		return cleartextCount, encryptedCount
	}
	// A reminder too many is still in the mailbox at the next check.
	skipTime := func(duration time.Duration, expectedCount int) {
		t.Helper()
		relays.Stop(0)
		relays.Clock().Jump(duration)
		relays.RestartWithoutWitnesses(0)
		relays.WaitUntil("the reminder has arrived", func() bool { count, _ := countReminders(staying); return count >= expectedCount })
		relays.WaitUntilSettled()
		if cleartextCount, encryptedCount := countReminders(staying); cleartextCount != expectedCount || encryptedCount != expectedCount {
			t.Fatalf("the mailbox has %d cleartext and %d encrypted reminders, expected %d of each", cleartextCount, encryptedCount, expectedCount)
		}
	}
	announce(32 * day)
	_, err := relays.API().PutDrain(t.Context(), moved, api.DrainRequest{ForwardTo: []address.Address{relays.CreateAccount(1).Address}})
	require.NoError(t, err)
	skipTime(day, 0)
	skipTime(day+time.Hour, 1)
	skipTime(22*day, 1)
	skipTime(day, 2)
	skipTime(6*day, 3)
	skipTime(2*day, 3)

	// The first reminder for this date is past, and the relay is down when the other two are due.
	announce(10 * day)
	skipTime(day, 3)
	skipTime(8*day+time.Hour, 4)
	announce(10 * day)
	_, err = relays.Server(0).SetShutdown(t.Context(), nil)
	require.NoError(t, err)
	skipTime(9*day+time.Hour, 4)
	if count, _ := countReminders(moved); count != 0 {
		t.Errorf("the user who has moved has %d reminders", count)
	}
}

func TestRestartSchedulesRemindersThatAWrongClockHasSkipped(t *testing.T) {
	n := startClosingNetwork(t, 10*day)
	restartWithOffset := func(offset time.Duration) {
		n.Stop(0)
		n.Clock().Step(offset)
		n.RestartWithoutWitnesses(0)
	}
	restartWithOffset(400 * day)
	// The timer of this account's notice runs with the reminder's, which is due too.
	_, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountCreate, Address: "later@relay1.test"})
	require.NoError(t, err)
	n.WaitUntilSettled()
	restartWithOffset(-396 * day)
	n.WaitUntil("the reminder has arrived", func() bool {
		return slices.ContainsFunc(n.FetchMail(n.owner), func(raw []byte) bool { return bytes.Contains(raw, []byte("This is a reminder.")) })
	})
}

func TestChangedMessageIsMailedAndKeepsTheTimeOfTheNotice(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	first := *n.GetStatus(0).Shutdown
	n.Clock().Jump(time.Hour)
	for range 2 {
		result, err := n.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: first.Date, Message: "Thanks\r\n"})
		if err != nil || !result.Notice.AnnouncedAt.Equal(first.AnnouncedAt) {
			t.Fatalf("SetShutdown returned %+v, %v; expected the time %v", result.Notice, err, first.AnnouncedAt)
		}
		n.WaitUntilSettled()
	}
	listMessages := func() (messages []string) {
		for _, raw := range n.FetchMail(n.owner) {
			parsed, _ := notice.Parse("relay1.test", raw)
			messages = append(messages, parsed.Message)
		}
		return messages
	}
	if messages := listMessages(); !slices.Equal(messages, []string{"", "Thanks"}) {
		t.Errorf("the notices have the messages %q", messages)
	}
	if n.Minimize(0); !slices.Equal(listMessages(), []string{"Thanks"}) || n.GetStatus(0).Shutdown.Message != "Thanks" {
		t.Errorf("on the minimal relay the notices have the messages %q", listMessages())
	}
}

func TestCensusSaysWhoKnowsOfTheShutdown(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	n := closingNetwork{Network: relays, t: t}
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), t.TempDir(), "relay1.test", client.Options{Network: relays.Network(), AutoMove: client.AutoMoveOptions{IsDisabled: true}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	single, double := createDevice(), createDevice()
	subscriber, unsubscribed := relays.CreateAccount(0), relays.CreateAccount(0)
	subscribeAccount(t, relays, subscriber)
	subscribeAccount(t, relays, relays.CreateAccount(0), "other@relay2.test")
	requireAwareness := func(expected relay.Awareness) {
		t.Helper()
		var actual relay.Awareness
		defer func() { t.Logf("the last counts are %+v, expected %+v", actual, expected) }()
		relays.WaitUntil("the census has the expected counts", func() bool {
			if census := n.getFullStatus().Census; census.Awareness != nil {
				actual = *census.Awareness
			}
			return actual == expected
		})
	}
	n.announceShutdown(40 * day)
	relays.FetchMail(unsubscribed) // Delta Chat would discard the cleartext.
	requireAwareness(relay.Awareness{HasOtherAddress: 1, Unnotified: 3, Unnotifiable: 1})

	_, err := double.AddAddress(t.Context(), "relay2.test")
	require.NoError(t, err)
	require.NoError(t, double.Sync(t.Context()))
	require.NoError(t, single.Sync(t.Context()))
	relays.FetchMail(subscriber)
	requireAwareness(relay.Awareness{HasOtherAddress: 2, Notified: 2, Unnotifiable: 1})
	_, _, err = relaytest.SendHTTPRequest(t.Context(), relays.Network(), "GET", relaytest.FindMoveLink(relays.FetchQuotaLines(unsubscribed)))
	require.NoError(t, err)
	_, err = single.Move(t.Context(), "relay2.test", client.MoveOptions{Now: true})
	require.NoError(t, err)
	relays.Restart(0)
	requireAwareness(relay.Awareness{HasOtherAddress: 2, Notified: 2})

	relays.Clock().Jump(time.Minute)
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().Add(35 * day)})
	require.NoError(t, err)
	requireAwareness(relay.Awareness{HasOtherAddress: 2, Unnotified: 1, Unnotifiable: 1})
}
