package engine

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
)

func TestImportCountsAsSeenAndRanksByRevision(t *testing.T) {
	d := newOfflineDevice(t)
	dated, undated, future := certtest.NewUser(t, "a@relay.test"), certtest.NewUser(t, "b@relay.test"), certtest.NewUser(t, "c@relay.test")
	start := d.Clock.Now().Truncate(time.Second)
	revision := start.AddDate(-4, 0, 0)
	result := d.importCards(
		vcard.Card{Certificate: dated.Certificate, Revision: revision},
		vcard.Card{Certificate: dated.Certificate, Revision: revision.AddDate(-1, 0, 0)},
		vcard.Card{Certificate: d.user.Certificate},
		vcard.Card{Certificate: undated.Certificate},
		vcard.Card{Certificate: future.Certificate, Revision: start.AddDate(10, 0, 0)})
	if len(result.Contacts) != 4 || len(result.Rejected) != 1 {
		t.Errorf("result = %+v, expected only the own card to be rejected", result)
	}
	var activeTimes []time.Time
	for _, user := range []certtest.User{dated, undated, future} {
		contact, err := profile.Read(d.Profile, func(tx *store.Tx) (store.Contact, error) {
			return contacts.RequireContact(tx, user.Identity.Fingerprint())
		})
		require.NoError(t, err)
		require.WithinRange(t, contact.LastSeen, start, d.Clock.Now(), user.Address)
		activeTimes = append(activeTimes, contact.ActiveAt)
	}
	require.WithinDuration(t, revision, activeTimes[0], 0)
	require.Zero(t, activeTimes[1])
	require.WithinRange(t, activeTimes[2], start, d.Clock.Now())
}

func TestKeyWithoutRelayListUsesAddressOfCard(t *testing.T) {
	d := newOfflineDevice(t)
	_, certificate := certtest.NewPlainKey(t, "plain@relay.test")
	contact := d.importCards(vcard.Card{Address: "plain@relay.test", Certificate: certificate}).Contacts[0]
	if contact.Version != 0 || len(contact.Addresses) != 1 || contact.Addresses[0] != "plain@relay.test" {
		t.Errorf("contact = %+v", contact)
	}
}

func TestFindContact(t *testing.T) {
	alice, impostor := certtest.NewUser(t, "alice@old.test"), certtest.NewUser(t, "impostor@relay.test")
	d := newOfflineDevice(t, alice, impostor)
	d.receiveMail(d.buildUpdate(alice.Certify(t, certtest.InitialVersion+1, "moved@new.test")))
	require.NoError(t, d.RenameContact(impostor.Identity.Fingerprint(), "moved@new.test"))
	fingerprint := alice.Identity.Fingerprint()
	lowerCase := strings.ToLower(fingerprint.String())
	for _, query := range []string{" ALICE ", "Moved@New.Test", "alice@old.test", lowerCase, lowerCase[:8]} {
		if contact, err := d.FindContact(query); err != nil || contact.Fingerprint != fingerprint {
			t.Errorf("FindContact(%q) = %+v, %v", query, contact, err)
		}
	}
	for _, query := range []string{"", "bob", lowerCase[:7], strings.Repeat("0", 40)} {
		if _, err := d.FindContact(query); !errors.Is(err, contacts.ErrContactNotFound) {
			t.Errorf("FindContact(%q) returned %v", query, err)
		}
	}

	require.NoError(t, d.RenameContact(impostor.Identity.Fingerprint(), "Alice"))
	if _, err := d.FindContact("alice"); !errors.Is(err, contacts.ErrAmbiguousContact) {
		t.Errorf("two equal names: %v", err)
	}
	require.NoError(t, d.Block(impostor.Identity.Fingerprint()))
	if contact, err := d.FindContact("alice"); err != nil || contact.Fingerprint != fingerprint {
		t.Errorf("after Block: %+v, %v", contact, err)
	}
}

func TestQueueDraftRefusesInvalidInput(t *testing.T) {
	peer := certtest.NewUser(t, "peer@relay.test")
	d := newOfflineDevice(t, peer)
	for expected, text := range map[string]string{"empty": " \n", "UTF-8": "\xff", "limit": strings.Repeat("x", chat.MaxTextSize+1)} {
		if _, err := d.QueueDraft(t.Context(), types.Draft{Contact: peer.Identity.Fingerprint(), Text: text}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	if _, err := d.QueueDraft(t.Context(), types.Draft{Contact: "unknown", Text: "text"}); !errors.Is(err, contacts.ErrContactNotFound) {
		t.Errorf("unknown contact: %v", err)
	}
}
