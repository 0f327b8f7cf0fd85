package engine

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

func expectChatTimer(t *testing.T, device *Client, target types.Chat, expected time.Duration) {
	t.Helper()
	if timer, err := device.GetTimer(target); err != nil || timer != expected {
		t.Errorf("GetTimer = %v, %v; expected %v", timer, err, expected)
	}
}

func buildTimerNotice(seconds uint32) pgpmime.Message {
	return pgpmime.Message{Headers: map[string]string{"chat-content": "ephemeral-timer-changed"}, Timer: seconds}
}

func TestMessageAfterAnUnblockRevealsTheTimer(t *testing.T) {
	for _, seconds := range []uint32{0, 60, 7200} {
		now, bob := time.Now(), certtest.NewUser(t, "bob@relay2.test")
		d, target := newOfflineDevice(t, bob), types.Chat{Contact: bob.Identity.Fingerprint()}
		d.receiveDated(bob, now.Add(-time.Minute), buildTimerNotice(3600))
		require.NoError(t, d.Block(target.Contact))
		notice := buildTimerNotice(seconds)
		notice.MessageID = "a"
		d.receiveDated(bob, now.Add(-30*time.Second), notice)
		require.NoError(t, d.Unblock(target.Contact))
		expectChatTimer(t, d.Client, target, time.Hour)
		d.receiveDated(bob, now, pgpmime.Message{Previous: "a", Timer: seconds}, pgpmime.Message{Previous: "a", Timer: 9000})
		expectChatTimer(t, d.Client, target, time.Duration(seconds)*time.Second)
	}
}

func TestMessageSettlesCrossedTimerChanges(t *testing.T) {
	second, bob := time.Now().Add(-time.Minute).Truncate(time.Second), certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	earlier, later := buildTimerNotice(60), buildTimerNotice(3600)
	earlier.Headers["vostok-date-milliseconds"], later.Headers["vostok-date-milliseconds"] = "100", "200"
	changedAt := strconv.FormatInt(second.UnixMilli()+200, 10)
	d.receiveDated(bob, second, later, earlier, pgpmime.Message{Timer: 3600, Headers: map[string]string{"vostok-timer-changed-at": changedAt}})
	expectChatTimer(t, d.Client, types.Chat{Contact: bob.Identity.Fingerprint()}, time.Hour)
}

func TestConstantClockOffsetRevivesNoMessage(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	fast := offlineChat{alice.openWithClockOffset(5 * time.Minute).Client}
	require.NoError(t, fast.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	_, err := fast.Send(t.Context(), bob.Fingerprint(), "1")
	require.NoError(t, err)
	relays.Clock().Jump(time.Hour)
	later := alice.openWithClockOffset(5 * time.Minute)
	later.Clock.Jump(time.Hour)
	syncInTurn(later, bob)
	bob.expectTexts(hourTimerText)
}

func TestHistoryBringsTheTimerOfANewGroup(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	group := laptop.requireGroup(laptop.CreateGroup("Hiking", bob.Fingerprint()))
	// Delta Chat sends no notice of the timer with which it creates a group.
	require.NoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		return tx.PutTimer(group.ID, store.Timer{Seconds: 3600, ChangedAt: laptop.Clock.Now()})
	}))
	runComparison(phone, laptop)
	expectChatTimer(t, phone.Client, types.Chat{Group: group.ID}, time.Hour)
}

func TestMessageAfterAnUnblockRevertsNoTimer(t *testing.T) {
	now, bob := time.Now(), certtest.NewUser(t, "bob@relay2.test")
	d, target := newOfflineDevice(t, bob), types.Chat{Contact: bob.Identity.Fingerprint()}
	d.receiveDated(bob, now.Add(-time.Minute), buildTimerNotice(3600))
	require.NoError(t, d.Block(target.Contact))
	d.receiveDated(bob, now.Add(-30*time.Second), pgpmime.Message{MessageID: "a"})
	require.NoError(t, d.Unblock(target.Contact))
	d.receiveDated(bob, now, pgpmime.Message{Previous: "a"})
	expectChatTimer(t, d.Client, target, time.Hour)
}

func TestTimerChangesOfVostokApplyInAnyOrderUnderAnyClock(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	for _, offset := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		date := time.Now().Add(offset)
		var notices []pgpmime.Message
		for index, seconds := range []uint32{0, 60} {
			notice, stamp := buildTimerNotice(seconds), strconv.FormatInt(date.UnixMilli()+int64(index), 10)
			notice.Headers["vostok-stamp"], notice.Headers["vostok-timer-changed-at"] = stamp, stamp
			notices = append(notices, notice)
		}
		for first := range notices {
			d := newOfflineDevice(t, bob)
			d.receiveDated(bob, date, notices[first], notices[1-first])
			expectChatTimer(t, d.Client, types.Chat{Contact: bob.Identity.Fingerprint()}, time.Minute)
		}
	}
}

func TestNoTimestampPreventsAChangeOfTheTimer(t *testing.T) {
	t.Parallel()
	for _, timestamp := range []int64{time.Now().AddDate(1, 0, 0).UnixMilli(), 1 << 46, 1<<47 - 1} {
		t.Run(strconv.FormatInt(timestamp, 10), func(t *testing.T) {
			group, alice, bob, carol := startGroup(t)
			target := types.Chat{Group: group.ID}
			require.NoError(t, carol.Store.Update(t.Context(), func(tx *store.Tx) error {
				return tx.PutTimer(group.ID, store.Timer{ChangedAt: time.UnixMilli(timestamp)})
			}))
			carol.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			syncInTurn(alice, bob)
			require.NoError(t, alice.SetTimer(t.Context(), target, time.Hour))
			syncInTurn(bob)
			expectChatTimer(t, bob.Client, target, time.Hour)
		})
	}
}
