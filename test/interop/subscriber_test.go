package interop

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/notice"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// findChatWithText waits until a chat has a message with text, and returns the chat's ID.
func (u *deltaChatUser) findChatWithText(text string) (chatID int) {
	u.t.Helper()
	u.relays.WaitUntil("a chat has the text "+text, func() bool {
		return slices.ContainsFunc(u.listChats(), func(candidate int) bool {
			chatID = candidate
			return slices.ContainsFunc(u.listMessages(candidate), func(message deltaChatMessage) bool { return message.Text == text })
		})
	})
	return chatID
}

// findNoticeChannel waits for the channel of a subscriber of the first relay, and returns its chat ID.
func (u *deltaChatUser) findNoticeChannel() int {
	u.t.Helper()
	return u.findChatWithText(notice.FormatChannelIntroduction(u.relays.Domain(0)))
}

// moveToSecondRelay adds an address on the second relay, and removes that of the login.
func (u *deltaChatUser) moveToSecondRelay() {
	pair{relays: u.relays}.waitForNextVersion()
	u.addTransport(findNode(u.t, u.relays, u.relays.Domain(1)))
	pair{relays: u.relays}.waitForNextVersion()
	u.callMethod(nil, "delete_transport", u.login.Address)
}

func startSubscriberNetwork(t *testing.T) (_ *relaytest.Network, bob *deltaChatUser, carol vostokUser) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	return relays, newDeltaChatUser(t, relays, 0, "Bob"), newVostokUser(t, relays, 2, "Carol")
}

// The user opens no move link, and accepts no chat on the laptop.
func TestSubscriberWhoMovesOnASecondDeviceGetsADrain(t *testing.T) {
	relays, phone, carol := startSubscriberNetwork(t)
	carolToBob := carol.importCard(phone.exportCard())
	laptop := phone.addStoppedDevice()
	phone.subscribeToNotices()
	phone.findNoticeChannel()
	phone.callMethod(nil, "stop_io")
	laptop.callMethod(nil, "start_io")
	laptop.findNoticeChannel()
	laptop.moveToSecondRelay()
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
	carol.sendText(carolToBob, "to the old address")
	laptop.findChatWithText("to the old address")
}

func TestSubscriberWhoHasDeletedThePostmastersChatsGetsADrain(t *testing.T) {
	relays, bob, _ := startSubscriberNetwork(t)
	chatID := bob.subscribeToNotices()
	bob.waitForTexts(chatID, notice.FormatConfirmation(bob.login.Address, nil))
	bob.callMethod(nil, "delete_chat", bob.findNoticeChannel())
	bob.callMethod(nil, "delete_chat", chatID)
	result, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0)})
	require.NoError(t, err)
	bob.findChatWithText(notice.FormatText(relays.Domain(0), result.Notice))
	require.NotEmpty(t, relaytest.FindMoveLink(relays.FetchQuotaLines(bob.login)))
	bob.moveToSecondRelay()
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
}

func TestSubscriberWhoMovesDuringARestrictionGetsADrainAfterIt(t *testing.T) {
	relays, bob, _ := startSubscriberNetwork(t)
	manageAccount := func(action relay.AccountAction) relay.AccountInfo {
		info, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: action, Address: bob.login.Address.String()})
		require.NoError(t, err)
		return info
	}
	chatID := bob.subscribeToNotices()
	bob.findNoticeChannel()
	manageAccount(relay.AccountSuspend)
	bob.moveToSecondRelay()
	bob.submitText(chatID, "This has the new list")
	// The postmaster reads its mail in order, so it has the list once it has answered a later request.
	relays.WaitUntilSettled()
	later := newDeltaChatUser(t, relays, 1, "Later")
	later.waitForTexts(later.subscribeToNotices(), notice.FormatMissingAddress(relays.Domain(0)))
	for _, action := range []relay.AccountAction{relay.AccountSuspend, relay.AccountBan} {
		require.Empty(t, manageAccount(action).ForwardTo)
		manageAccount(relay.AccountResume)
		relays.WaitUntil("the drain has a target", func() bool { return len(manageAccount(relay.AccountShow).ForwardTo) == 1 })
	}
}

func TestSubscriberWhoAddsTheOldAddressAgainGetsNoForwardedMailAgain(t *testing.T) {
	relays, bob, carol := startSubscriberNetwork(t)
	carolToBob := carol.importCard(bob.exportCard())
	bob.subscribeToNotices()
	bob.findNoticeChannel()
	bob.moveToSecondRelay()
	relays.WaitUntil("the drain has started", func() bool { return relays.GetStatus(0).Drains == 1 })
	carol.sendText(carolToBob, "forwarded")
	bob.findChatWithText("forwarded")
	relays.WaitUntilSettled()
	searchAsNewDevice := func() string {
		search := "UID FETCH " + strconv.Itoa(int(relays.GetLastCursor(bob.login).UID)+1) + ":99999 (RFC822.SIZE)"
		responses, err := relaytest.RunIMAPCommands(t.Context(), relays.Network(), bob.login, `ID ("name" "Delta Chat")`, "SELECT INBOX", search)
		require.NoError(t, err)
		return responses
	}
	require.NotEmpty(t, relays.FetchMail(bob.login))
	require.NotContains(t, searchAsNewDevice(), "RFC822.SIZE")
	pair{relays: relays}.waitForNextVersion()
	bob.logIn(findNode(t, relays, relays.Domain(0)), bob.login)
	relays.WaitUntil("the drain has ended", func() bool { return relays.GetStatus(0).Drains == 0 })
	require.NotContains(t, searchAsNewDevice(), "RFC822.SIZE")
}
