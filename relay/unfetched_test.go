package relay_test

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// closingNetwork has a closing relay with the account of owner, and another with that of sender.
type closingNetwork struct {
	*relaytest.Network
	t             *testing.T
	owner, sender api.Credentials
}

func startClosingNetwork(t *testing.T, remaining time.Duration) closingNetwork {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	n := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(1)}
	n.announceShutdown(remaining)
	return n
}

func (n closingNetwork) announceShutdown(remaining time.Duration) {
	_, err := n.Server(0).SetShutdown(n.t.Context(), &relay.ShutdownNotice{Date: n.Clock().Now().Add(remaining)})
	require.NoError(n.t, err)
	n.WaitUntilSettled()
}

func (n closingNetwork) submitChat(from api.Credentials) []byte {
	message := relaytest.NewMail(n.t, from.Address)
	require.NoError(n.t, n.SubmitMail(from, message, n.owner.Address))
	return message
}

func (n closingNetwork) waitForDeferral() {
	n.WaitUntil("the chat is deferred", func() bool {
		return slices.ContainsFunc(n.GetStatus(1).Destinations, func(destination relay.DestinationStatus) bool { return destination.DeferredDeliveries == 1 })
	})
}

func (n closingNetwork) getFullStatus() relay.Status {
	start := n.Clock().Now().Truncate(time.Second)
	var status relay.Status
	n.WaitUntil("the census is a new one", func() bool {
		var err error
		status, err = n.Server(0).GetFullStatus(n.t.Context())
		return err == nil && status.Census != nil && !status.Census.TakenAt.Before(start)
	})
	return status
}

// fetchAndLogOut downloads a section of each message of owner as Delta Chat, and sets no flag.
func (n closingNetwork) fetchAndLogOut(specifier imap.PartSpecifier) {
	n.fetchSection(imap.FetchItemBodySection{Peek: true, Specifier: specifier})
}

func (n closingNetwork) fetchSection(section imap.FetchItemBodySection) {
	connection, err := n.Network.Network().DialTLS(n.t.Context(), n.Domain(0), network.IMAP)
	require.NoError(n.t, err)
	defer connection.Close()
	session := imapclient.New(connection, nil)
	require.NoError(n.t, session.Login(n.owner.Address.String(), n.owner.Password).Wait())
	_, err = session.ID(&imap.IDData{Name: "Delta Chat"}).Wait()
	require.NoError(n.t, err)
	_, err = session.Select("INBOX", nil).Wait()
	require.NoError(n.t, err)
	sections := []*imap.FetchItemBodySection{&section}
	require.NoError(n.t, session.Fetch(imap.UIDSet{{Start: 1}}, &imap.FetchOptions{BodySection: sections}).Close())
	require.NoError(n.t, session.Logout().Wait())
}

func (n closingNetwork) switchToMinimalRelay() relay.MinimizeSummary {
	return n.minimizeAndSwitch(relay.MinimizeOptions{})
}

func (n closingNetwork) minimizeAndSwitch(options relay.MinimizeOptions) relay.MinimizeSummary {
	n.Stop(0)
	target := filepath.Join(n.Config(0).Directory, "minimal")
	summary, err := relay.Minimize(n.t.Context(), n.Config(0).Directory, target, options)
	require.NoError(n.t, err)
	loaded, err := relay.LoadConfig(target)
	require.NoError(n.t, err)
	n.Reconfigure(0, func(config *relay.Config) { *config = loaded })
	return summary
}

func (n closingNetwork) containsMail(message []byte) bool {
	return slices.ContainsFunc(n.FetchMail(n.owner), func(stored []byte) bool { return bytes.HasSuffix(stored, message) })
}

func TestOnlyADownloadCountsAsAFetch(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	seen := n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.fetchSection(imap.FetchItemBodySection{})
	fetched := n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.Clock().Jump(2 * day)
	n.fetchAndLogOut(imap.PartSpecifierNone)
	n.WaitUntil("the fetch is recorded", func() bool { return n.getFullStatus().Census.UnfetchedMessages == 0 })
	unfetched := n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.Clock().Jump(2 * day)
	n.fetchAndLogOut(imap.PartSpecifierHeader)
	n.Restart(0)
	n.Clock().Jump(8 * day)
	if status := n.getFullStatus(); status.Verdict.IsSafeToStop || status.Census.UnfetchedMessages != 1 {
		t.Errorf("the verdict is %+v for the census %+v, expected 1 unfetched message", status.Verdict, status.Census)
	}
	// A client that pipelines LOGOUT sends the same commands without having read the message.
	if summary := n.switchToMinimalRelay(); !n.containsMail(unfetched) || !n.containsMail(fetched) || n.containsMail(seen) {
		t.Errorf("the summary is %+v, expected only the 2 messages without a flag on the minimal relay", summary)
	}
}

func TestMinimalRelayKeepsChatUntilEveryDeviceHasIt(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	acknowledgeOnPhone := func(siblings ...api.ID) {
		require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner), siblings...))
	}
	received, written := n.submitChat(n.sender), n.submitChat(n.owner)
	n.WaitUntilSettled()
	acknowledgeOnPhone("the-laptop")
	if census := n.getFullStatus().Census; census.UnfetchedMessages != 1 {
		t.Errorf("the census is %+v, expected 1 unfetched message", census)
	}
	summary := n.switchToMinimalRelay()
	if acknowledgeOnPhone(); summary.Messages != 1 || !n.containsMail(received) || !n.containsMail(written) {
		t.Errorf("the summary is %+v, expected the received message and the phone's own to wait for the laptop", summary)
	}
}

func TestMinimalRelayKeepsForwardedChat(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	_, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: n.owner.Address.String(), ForwardTo: []string{n.CreateAccount(1).Address.String()}})
	require.NoError(t, err)
	message := n.submitChat(n.sender)
	n.WaitUntilSettled()
	if summary := n.switchToMinimalRelay(); !n.containsMail(message) {
		t.Errorf("the summary is %+v, expected the forwarded message", summary)
	}
}

func TestMinimizeContinuesAfterALargeDamagedMessage(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	large := newLargeMail(t, n.sender.Address)
	require.NoError(t, n.SubmitMail(n.sender, large, n.owner.Address))
	intact := n.submitChat(n.sender)
	n.WaitUntilSettled()
	n.Stop(0)
	paths, err := filepath.Glob(filepath.Join(n.Config(0).Directory, "store", "segments", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, large[len(large)/2:][:32], make([]byte, 32)), 0o600))
	}
	if summary := n.switchToMinimalRelay(); summary.Messages != 2 || !n.containsMail(intact) || n.containsMail(large) {
		t.Errorf("the summary is %+v, expected the intact message and a notice", summary)
	}
}

func TestVerdictCountsTheWeekFromTheLastLogin(t *testing.T) {
	n := startClosingNetwork(t, day)
	n.Clock().Jump(20 * time.Hour)
	_, err := n.API().CreateAccount(t.Context(), n.owner)
	require.NoError(t, err)
	n.Clock().Jump(7*day - time.Hour)
	for range 2 {
		if n.getFullStatus().Verdict.IsSafeToStop {
			t.Fatal("it is safe to stop within a week of a login")
		}
		n.Restart(0)
	}
	n.Clock().Jump(10 * day)
	if verdict := n.getFullStatus().Verdict; !verdict.IsSafeToStop {
		t.Fatalf("the reasons are %q, expected none", verdict.Reasons)
	}
}

func TestClosedRelayConfirmsChatOnceItIsFetched(t *testing.T) {
	n := startClosingNetwork(t, time.Hour)
	n.Clock().Jump(2 * time.Hour)
	n.submitChat(n.sender)
	n.waitForDeferral()
	n.Stop(1)
	n.fetchAndLogOut(imap.PartSpecifierNone)
	n.WaitUntil("the fetch is recorded", func() bool { return n.getFullStatus().Census.UnfetchedMessages == 0 })
	n.Restart(0)
	n.Restart(1)
	n.WaitUntil("the retry is confirmed", func() bool {
		n.Clock().Jump(5 * time.Second)
		return n.GetStatus(1).IsSettled()
	})
}

func TestResumedAndNewAccountsGetTheNoticeOnce(t *testing.T) {
	n := startClosingNetwork(t, 30*day)
	manageAccount := func(action relay.AccountAction, login api.Credentials) (password string) {
		info, err := n.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: action, Address: login.Address.String()})
		require.NoError(t, err)
		return info.Password
	}
	countNotices := func(login api.Credentials) int {
		return len(slices.DeleteFunc(n.FetchMail(login), func(raw []byte) bool {
			_, isNotice := notice.Parse("relay1.test", raw)
			return !isNotice
		}))
	}
	manageAccount(relay.AccountBan, n.owner)
	n.announceShutdown(40 * day)
	manageAccount(relay.AccountResume, n.owner)
	n.WaitUntil("the resumed account has the second notice", func() bool { return countNotices(n.owner) == 2 })
	manageAccount(relay.AccountBan, n.owner)
	manageAccount(relay.AccountResume, n.owner)
	created := api.Credentials{Address: "created@relay1.test"}
	created.Password = manageAccount(relay.AccountCreate, created)
	n.WaitUntil("the new account has the notice", func() bool { return countNotices(created) == 1 })
	if n.WaitUntilSettled(); countNotices(n.owner) != 2 {
		t.Errorf("the account has %d notices after another ban, expected 2", countNotices(n.owner))
	}
}

func newLargeMail(t *testing.T, from address.Address) []byte {
	user, content := certtest.NewUser(t, from), make([]byte, 300_000)
	_, _ = rand.Read(content) // It never fails.
	message := pgpmime.Message{From: from, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Text: hex.EncodeToString(content)}
	raw, err := pgpmime.Encrypt(user.Identity, user.Certificate, []*cert.Certificate{user.Certificate}, message)
	require.NoError(t, err)
	return raw
}
