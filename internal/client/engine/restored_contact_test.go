package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

func TestRestoredDeviceKeepsTheMailOfAContactWhoWasUnblockedSince(t *testing.T) {
	testutil.SkipIfShort(t)
	_, laptop, bob := startChat(t, 3)
	laptop.moveTo(2)
	bob.importDevice(laptop)
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	backup := laptop.writeBackup()
	require.NoError(t, errors.Join(laptop.Unblock(bob.Fingerprint()), laptop.PublishContactChanges(t.Context())))
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	laptop.restoreFrom(backup, false).syncAndExpectInbox("1")
}

func TestHistoryBringsTheTimerOfADeletedContact(t *testing.T) {
	testutil.SkipIfShort(t)
	_, laptop, bob := startChat(t, 2)
	backup, target := laptop.writeBackup(), types.Chat{Contact: bob.Fingerprint()}
	require.NoError(t, errors.Join(laptop.SetTimer(t.Context(), target, time.Hour), laptop.DeleteContact(target.Contact)))
	phone := laptop.restoreFrom(backup, true)
	runComparison(phone, laptop)
	expectChatTimer(t, phone.Client, target, time.Hour)
}

func TestRestoredDeviceShowsNoBlockedMailFromARelayWithoutCursors(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d, unblockedAt := newOfflineDevice(t, bob), time.Now().Add(time.Hour)
	require.NoError(t, d.Block(bob.Identity.Fingerprint()))
	require.NoError(t, d.Records.UpdateAccount(t.Context(), func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		a.State.Devices[0].LinkedAt = account.NewTimestamp(unblockedAt.Add(time.Hour))
		a.State.PutBlocks([]account.Block{{Contact: bob.Identity.Fingerprint(), Revision: unblockedAt.UnixMilli()}})
		return chat.MarkRestored(tx, d.GetDeviceID())
	}))
	require.NoError(t, d.receiveBatch(t.Context(), d.user.Address, 1, []fetch.Message{
		{UID: 1, ArrivedAt: unblockedAt.Add(-time.Minute), Raw: d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "1"})},
		{UID: 2, ArrivedAt: unblockedAt, Raw: d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "2"})},
	}))
	if texts := d.joinTexts(); texts != "2" {
		t.Errorf("texts = %q, expected only the one that followed the unblocking", texts)
	}
}

func TestMessageReplacesADiscardFromHistoryAfterAnUnblock(t *testing.T) {
	testutil.SkipIfShort(t)
	_, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	tablet, backup := laptop.linkSibling(), laptop.writeBackup()
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	laptop.relays.Clock().Jump(time.Second)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	syncInTurn(tablet)
	syncInTurn(laptop, tablet)
	phone := laptop.restoreFrom(backup, true)
	runComparison(phone, laptop)
	phone.expectTexts()
	require.NoError(t, phone.Unblock(bob.Fingerprint()))
	runComparison(phone, tablet)
	phone.expectTexts("1")
}
