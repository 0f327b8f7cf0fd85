package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// These tests cover the crash points that a move between healthy relays does not pass.

func runForEachPoint(t *testing.T, points []string, run func(t *testing.T, point string)) {
	t.Parallel()
	for _, point := range points {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			run(t, point)
		})
	}
}

func (c *crashTest) createAccount(owner address.Address) api.Credentials {
	login := api.Credentials{Address: owner, Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}
	_, err := api.NewClient(c.network.NewHTTPTransport()).CreateAccount(c.t.Context(), login)
	require.NoError(c.t, err)
	return login
}

func TestCrashDuringLookupStillReachesMovedContact(t *testing.T) {
	testutil.SkipIfShort(t)
	runForEachPoint(t, []string{"client.lookup.after-merge", "client.announce.before-upload", "client.announce.after-upload"}, func(t *testing.T, point string) {
		c := newCrashTest(t, point, crashTimeScale, nil)
		alice, bob := createProfile(t, c.relays.NetworkFile(), "relay1.test"), createProfile(t, c.relays.NetworkFile(), "relay1.test")
		alice.importCards(bob.exportCard())
		bob.importCards(alice.exportCard())
		require.NoError(t, c.relays.Kill("relay1.test"))
		// Bob cannot look Alice up, so only her lookup and her redirect connect them.
		c.moveProfile(alice, "relay2.test", "--now", "--retire-locator")
		c.moveProfile(bob, "relay3.test", "--now")

		waitUntil(t, func() error {
			c.runWithCrash(alice, "sync")
			c.runWithCrash(bob, "sync")
			return errors.Join(
				compareLists("Alice's list for Bob", alice.findAddresses(bob), bob.listOwnAddresses()),
				compareLists("Bob's list for Alice", bob.findAddresses(alice), alice.listOwnAddresses()))
		})
		c.requireCrash()
	})
}

func TestCrashDuringBacklogOrRetirementForwardsEachMessageOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	const messageCount = 140 // The backlog takes two batches.
	runForEachPoint(t, []string{"relay.drain.between-backlog-batches", "relay.drain.after-retirement"}, func(t *testing.T, point string) {
		c := newCrashTest(t, point, 1, func(config *relay.Config) { config.Retention.Drain = relay.Duration(time.Second) })
		relays := api.NewClient(c.network.NewHTTPTransport())
		sender, oldLogin, newLogin := c.createAccount("sender@relay1.test"), c.createAccount("user@relay1.test"), c.createAccount("user@relay2.test")
		for range messageCount {
			require.NoError(t, relaytest.SubmitMail(t.Context(), c.network, sender, relaytest.NewMail(t, sender.Address), oldLogin.Address))
		}
		defer c.superviseRelays()()

		waitUntil(t, func() error {
			_, err := relays.PutDrain(t.Context(), oldLogin, api.DrainRequest{ForwardTo: []address.Address{newLogin.Address}, Version: 1})
			if !api.HasCode(err, api.CodeRetired) {
				return errors.Join(errors.New("the address is not retired"), err)
			}
			return nil
		})
		waitUntil(t, c.waitUntilSettled)
		if forwardedCount, err := relaytest.CountMail(t.Context(), c.network, newLogin); err != nil || forwardedCount != messageCount {
			t.Errorf("the new mailbox has %d messages (error %v), expected %d", forwardedCount, err, messageCount)
		}
		c.requireCrash()
	})
}

func TestCrashDuringShutdownMailingNotifiesOnce(t *testing.T) {
	t.Parallel()
	c := newCrashTest(t, "relay.shutdown.after-page", 1, nil)
	login := c.createAccount("user@relay1.test")
	notice := &relay.ShutdownNotice{Date: time.Now().AddDate(0, 2, 0)}
	defer c.superviseRelays()()
	waitUntil(t, func() error {
		// The process may die before it replies. The same notice starts no second mailing.
		_, err := relay.SetShutdown(t.Context(), c.relays.ListNodes("relay1.test")[0].Directory(), notice)
		// A process that has logged the crash point can still answer for a moment.
		if _, afterCrash, _ := strings.Cut(c.readLog("relay1.test"), crashpoint.LogPrefix); !strings.Contains(afterCrash, "Serving ") {
			return errors.Join(errors.New("no process has started after the crash point"), err)
		}
		return err
	})
	waitUntil(t, c.waitUntilSettled)
	if noticeCount, err := relaytest.CountMail(t.Context(), c.network, login); err != nil || noticeCount != 1 {
		t.Errorf("the mailbox has %d notices (error %v), expected 1", noticeCount, err)
	}
}

func TestCrashDuringCopyForSiblingDeliversOnce(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	alice, bob := createProfile(t, relays.NetworkFile(), "relay1.test"), createProfile(t, relays.NetworkFile(), "relay2.test")
	bob.importCards(alice.exportCard())
	alice.query(new(any), "move", "relay2.test", "--no-forward")
	linkFile := filepath.Join(t.TempDir(), "link")
	alice.query(new(any), "device", "export", linkFile)
	var expected []string
	for index := range 2 {
		expected = append(expected, fmt.Sprint("message ", index))
		bob.query(new(any), "send", alice.Fingerprint, expected[index])
	}
	relays.WaitUntil("the messages are delivered", func() bool { return relays.GetStatus(1).QueuedDeliveries == 0 })
	alice.crashAt("client.sibling.after-copy", "sync")
	alice.query(new(any), "sync")

	relays.Stop(0) // The copies are all that is left.
	phone := &profile{t: t, directory: filepath.Join(t.TempDir(), "phone"), networkFile: relays.NetworkFile()}
	phone.query(new(any), "device", "import", linkFile)
	phone.query(new(any), "sync")
	require.NoError(t, errors.Join(compareLists("the phone's inbox", phone.listInbox(), expected), compareLists("Alice's inbox", alice.listInbox(), expected)))
}
