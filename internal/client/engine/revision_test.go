package engine

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
)

// compareSiblings runs a whole comparison, and returns the number of mails that first has fetched.
func compareSiblings(first, second *testDevice) int {
	first.t.Helper()
	previousCount := len(listEvents[types.MessageFetched](first))
	require.NoError(first.t, first.Store.Update(first.t.Context(), first.Siblings.RequestComparison))
	exchangeMail(first, second)
	return len(listEvents[types.MessageFetched](first)) - previousCount
}

func expectConvergence(first, second *testDevice) {
	first.t.Helper()
	compareSiblings(first, second)
	if mailCount := compareSiblings(first, second); mailCount != 1 {
		first.t.Errorf("the second comparison has %d mails, expected only the digest", mailCount)
	}
}

func TestLateSiblingGetsARevocationAndAnExpiredEdit(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	carol, certificate := certtest.NewPlainKey(t, "carol@mail.test")
	importCarol := func() {
		_, err := laptop.ImportContacts(bytes.NewReader(certtest.ParseEntity(t, carol).Bytes()))
		require.NoError(t, err)
	}
	importCarol()
	message, err := bob.Send(t.Context(), laptop.Fingerprint(), "8")
	syncInTurn(laptop)
	linkFile := laptop.exportLinkFile()
	tablet := laptop.importLinkFile(linkFile, "tablet")
	require.NoError(t, errors.Join(err, bob.SetTimer(t.Context(), types.Chat{Contact: laptop.Fingerprint()}, time.Hour),
		bob.EditMessage(t.Context(), message.ID, "9"), carol.Revoke(packet.KeyCompromised, "", nil)))
	importCarol()
	exchangeMail(laptop, tablet)
	relays.Clock().Jump(2 * time.Hour)
	// A second import misses the mail that the other devices have acknowledged.
	phone := laptop.importLinkFile(linkFile, "phone")
	expectConvergence(phone, laptop)
	phone.expectTexts("9", hourTimerText)
	require.NoError(t, phone.Store.View(t.Context(), func(tx *store.Tx) error {
		stored, err := tx.GetKnownCertificate(certificate.Fingerprint())
		if err == nil && stored.CanEncrypt() {
			t.Error("the revocation is missing")
		}
		return err
	}))
}

func TestAmendmentForABlockedContactReachesOnlySiblings(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	message, err := laptop.Send(t.Context(), bob.Fingerprint(), "8")
	require.NoError(t, errors.Join(err, laptop.openOfflineChat().EditMessage(t.Context(), message.ID, "9"), laptop.Block(bob.Fingerprint())))
	syncInTurn(laptop, phone)
	phone.expectTexts("9")
	bob.syncAndExpectInbox("8")
}

func TestDiscardedMessageDoesNotReturnThroughASibling(t *testing.T) {
	_, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	phone := laptop.linkSibling()
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	syncInTurn(phone, laptop)
	expectConvergence(laptop, phone)
	laptop.expectTexts()
}

func TestAmendmentThatAnEarlierReleaseShowsAsTextIsApplied(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	message, err := laptop.Send(t.Context(), bob.Fingerprint(), "8")
	phone := laptop.linkSibling()
	require.NoError(t, errors.Join(err, laptop.EditMessage(t.Context(), message.ID, "9")))
	row, err := profile.Read(laptop.Profile, func(tx *store.Tx) (store.Message, error) {
		row, _, err := tx.GetMessage(message.ID + 1)
		return row, err
	})
	row.Kind, row.Target, row.Text = store.KindShown, "", "✏️9"
	require.NoError(t, errors.Join(err, phone.Store.Update(t.Context(), func(tx *store.Tx) error { return phone.InsertMessage(tx, &row, nil) })))
	expectConvergence(phone, laptop)
	phone.expectTexts("9")
}

func TestUpgradeConvertsAReactionThatWasStoredAsText(t *testing.T) {
	t.Parallel()
	for firstIndex, name := range []string{"own digest", "sibling's digest"} {
		t.Run(name, func(t *testing.T) {
			_, laptop, bob := startChat(t, 2)
			phone, now := laptop.linkSibling(), laptop.Clock.Now()
			for device, kind := range map[*testDevice]store.MessageKind{laptop: store.KindReaction, phone: store.KindShown} {
				require.NoError(t, device.Store.Update(t.Context(), func(tx *store.Tx) error {
					_, _, err := tx.InsertMessage(store.Message{Kind: kind, Contact: bob.Fingerprint(), MessageID: "1@localhost", State: types.MessageStateReceived, SentAt: now, StoredAt: now, Text: "a"})
					return errors.Join(err, profile.SaveJSONState(tx, store.InventoryRequestStateName, device == phone))
				}))
			}
			pair := []*testDevice{phone, laptop}
			runComparison(pair[firstIndex], pair[1-firstIndex])
			phone.expectTexts()
			expectConvergence(phone, laptop)
		})
	}
}
