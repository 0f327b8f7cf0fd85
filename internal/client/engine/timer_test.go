package engine

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

func TestTimerFollowsOnlyChanges(t *testing.T) {
	now, bob := time.Now(), certtest.NewUser(t, "bob@relay2.test")
	change, deletion := map[string]string{"chat-content": "ephemeral-timer-changed"}, map[string]string{"chat-delete": "a"}
	for name, test := range map[string]struct {
		messages []pgpmime.Message
		expected time.Duration
	}{
		"first message references itself": {[]pgpmime.Message{{MessageID: "a", Previous: "a", Timer: 60}}, time.Minute},
		"reply to a deleted message":      {[]pgpmime.Message{{Headers: deletion}, {Headers: change, Timer: 60}, {Previous: "a"}}, time.Minute},
		"message without a parent":        {[]pgpmime.Message{{Headers: change, Timer: 60}, {}}, time.Minute},
		"stale timer after turning off":   {[]pgpmime.Message{{Headers: deletion, Timer: 60}, {Headers: change}, {Previous: "a", Timer: 60}}, 0},
		"change by a slow clock":          {[]pgpmime.Message{{MessageID: "a", Headers: change, Timer: 60}, {Previous: "a", Headers: change, Timer: 3600, Date: now.Add(-time.Hour)}}, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOfflineDevice(t, bob)
			d.receiveDated(bob, now, test.messages...)
			if timer, err := d.GetTimer(types.Chat{Contact: bob.Identity.Fingerprint()}); err != nil || timer != test.expected {
				t.Errorf("GetTimer = %v, %v; expected %v", timer, err, test.expected)
			}
		})
	}
}

// receiveDated fills in the missing Message-ID, date and text of messages, and receives them.
func (d *offlineDevice) receiveDated(sender certtest.User, date time.Time, messages ...pgpmime.Message) {
	d.t.Helper()
	for _, message := range messages {
		message.MessageID, message.Date = cmp.Or(message.MessageID, pgpmime.NewMessageID()), cmp.Or(message.Date, date)
		message.Text = cmp.Or(message.Text, message.MessageID)
		d.receiveMail(d.buildDated(sender, message))
	}
}

func TestQueuedEditOfAPermanentMessageDoesNotExpire(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	message, err := alice.Send(t.Context(), bob.Fingerprint(), "8")
	require.NoError(t, errors.Join(err, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour)))
	require.NoError(t, alice.openOfflineChat().EditMessage(t.Context(), message.ID, "9"))
	relays.WaitUntilSettled()
	relays.Clock().Jump(2 * time.Hour)
	syncInTurn(alice, bob)
	bob.expectTexts("9", hourTimerText)
}

func TestBlockedMemberTurnsOffTheTimerOfAGroup(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	require.NoError(t, errors.Join(alice.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour), alice.Block(bob.Fingerprint())))
	syncInTurn(bob)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Group: group.ID}, 0))
	syncInTurn(alice)
	if timer, err := alice.GetTimer(types.Chat{Group: group.ID}); err != nil || timer != 0 {
		t.Errorf("GetTimer = %v, %v; expected 0", timer, err)
	}
}

func TestRestoredProfileRestartsNoTimer(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, bob, laptop := startChat(t, 2)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Contact: laptop.Fingerprint()}, time.Hour))
	laptop.linkSibling() // It makes the relay keep what the laptop acknowledges.
	backup := laptop.writeBackup()
	bob.sendText(laptop, "expired", types.MessageStateSubmitted)
	syncInTurn(laptop)
	bob.sendText(laptop, "unfetched", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	relays.Clock().Jump(2 * time.Hour)
	restored := laptop.restoreFrom(backup, false)
	syncInTurn(restored)
	restored.expectTexts(hourTimerText, "unfetched")
}
