package interop

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/notice"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// subscribeToNotices accepts the invitation on the landing page of the first
// relay, and returns the ID of the chat.
func (u *deltaChatUser) subscribeToNotices() (chatID int) {
	u.t.Helper()
	u.callMethod(&chatID, "secure_join", u.relays.FetchSubscriptionLink(0))
	return chatID
}

func (u *deltaChatUser) markAllSeen(chatID int) {
	var messageIDs []int
	u.callMethod(&messageIDs, "get_message_ids", chatID, false, false)
	u.callMethod(nil, "markseen_msgs", messageIDs)
}

func TestDeltaChatWithDefaultSettingsShowsNoticesAfterSubscribing(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	early, late := newDeltaChatUser(t, relays, 0, "Early"), newDeltaChatUser(t, relays, 0, "Late")
	welcome := "Your address " + early.login.Address.String() + " is subscribed. Nobody reads your replies."
	earlyChatID := early.subscribeToNotices()
	early.waitForTexts(earlyChatID, welcome)
	early.sendText(earlyChatID, "This gets no answer")

	relays.Stop(0)
	relays.Restart(0)
	shutdown := &relay.ShutdownNotice{Date: time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC), SuggestedRelays: []string{relays.Domain(1)}, Message: "Grüße\n-- \nthe operator"}
	announcement, withdrawal := notice.FormatText("relay1.test", shutdown), notice.FormatText("relay1.test", nil)
	_, err := relays.Server(0).SetShutdown(t.Context(), shutdown)
	require.NoError(t, err)
	early.callMethod(nil, "stop_io") // Skips the delay before it reconnects.
	early.callMethod(nil, "start_io")
	introduction := notice.FormatChannelIntroduction("relay1.test")
	early.waitForTexts(early.findNoticeChannel(), introduction, announcement)
	status, err := relays.Server(0).GetFullStatus(t.Context())
	if expected := (relay.Awareness{Notified: 1, Unnotifiable: 1}); err != nil || *status.Census.Awareness != expected {
		t.Fatalf("the census is %+v with the error %v, expected %+v", status.Census.Awareness, err, expected)
	}
	lateChatID := late.subscribeToNotices()
	confirmation := "Your address " + late.login.Address.String() + " is subscribed.\n\n" + announcement
	late.waitForTexts(lateChatID, confirmation)

	_, err = relays.Server(0).SetShutdown(t.Context(), nil)
	require.NoError(t, err)
	early.waitForTexts(early.findNoticeChannel(), introduction, announcement, withdrawal)
	late.waitForTexts(late.findNoticeChannel(), introduction, withdrawal)
	early.waitForTexts(earlyChatID, welcome)
}

// With force_encryption, which is its default, the core downloads no cleartext mail.
func TestDeltaChatShowsShutdownNoticeIfItAcceptsCleartext(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bob := newDeltaChatUser(t, relays, 0, "Bob")
	bob.callMethod(nil, "set_config", "force_encryption", "0")
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{
		Date: time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC), SuggestedRelays: []string{relays.Domain(1)},
	})
	require.NoError(t, err)
	relays.WaitUntil("a chat shows the notice", func() bool {
		for _, chatID := range bob.listChats() {
			var messageIDs []int
			bob.callMethod(&messageIDs, "get_message_ids", chatID, false, false)
			for _, messageID := range messageIDs {
				var message deltaChatMessage
				bob.callMethod(&message, "get_message", messageID)
				if strings.Contains(message.Text, "shuts down on 4 March 2099") && strings.Contains(message.Text, "https://relay2.test") {
					return true
				}
			}
		}
		return false
	})
}

func TestDeltaChatShowsTheClosingDateInItsConnectivityViewWithoutSubscribing(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	login := relays.CreateAccount(0)
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{
		Date: time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC), SuggestedRelays: []string{relays.Domain(1)},
	})
	require.NoError(t, err)
	bob, node := newDeltaChatUser(t, relays, 1, "Bob"), findNode(t, relays, relays.Domain(0))
	bob.callMethod(nil, "add_or_update_transport", map[string]any{
		"addr": login.Address, "password": login.Password, "certificateChecks": "acceptInvalidCertificates",
		"imapServer": "127.0.0.1", "imapPort": node.IMAPPort, "imapSecurity": "ssl",
		"smtpServer": "127.0.0.1", "smtpPort": node.SubmissionPort, "smtpSecurity": "ssl",
	})
	relays.WaitUntil("the view has the advice", func() bool {
		var page string
		bob.callMethod(&page, "get_connectivity_html")
		return strings.Contains(page, "closing date is 2099-03-04; open your private link https://relay1.test/m/")
	})
}

func TestDeltaChatSubscribesBeforeItsSignUp(t *testing.T) {
	for name, sendsThroughOtherRelay := range map[string]bool{"login as the proof": false, "read receipt as the proof": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			bob := newDeltaChatProfile(t, relays, "Bob")
			// The debounce keeps each new list back until the test sends it, after the first SELECT.
			bob.callMethod(nil, "set_config", "keyupdate_debounce", "3600")
			bob.addTransport(findNode(t, relays, relays.Domain(1)))
			chatID, expected := bob.subscribeToNotices(), []string{notice.FormatMissingAddress("relay1.test")}
			bob.waitForTexts(chatID, expected...)
			pair{relays: relays}.waitForNextVersion()
			added := bob.addTransport(findNode(t, relays, relays.Domain(0)))
			if sendsThroughOtherRelay {
				bob.addTransport(findNode(t, relays, relays.Domain(1)))
				bob.submitText(chatID, "This has the new list")
				expected = append(expected, notice.FormatChallenge(added.Address))
				bob.waitForTexts(chatID, expected...)
				bob.markAllSeen(chatID)
			} else {
				bob.submitText(chatID, "This has the new list")
			}
			expected = append(expected, notice.FormatConfirmation(added.Address, nil))
			bob.waitForTexts(chatID, expected...)
			result, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0)})
			require.NoError(t, err)
			bob.waitForTexts(bob.findNoticeChannel(), notice.FormatChannelIntroduction("relay1.test"), notice.FormatText("relay1.test", result.Notice))
		})
	}
}
