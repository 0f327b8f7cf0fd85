package client_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/relay/relaytest"
)

// staleContact applies no update, as if its relay had deleted them.
type staleContact struct {
	certtest.User
	login api.Credentials
}

func (f *moveFixture) createStaleContact(mailbox address.Address) staleContact {
	contact := staleContact{certtest.NewUser(f.t, mailbox), api.Credentials{Address: mailbox, Password: rand.Text()}}
	f.FetchMail(contact.login) // The first login creates the account.
	return contact
}

func (f *moveFixture) writeToFirstAddress(sender staleContact, recipient *cert.Certificate) {
	to := recipient.RelayList().Addresses
	message, err := pgpmime.Encrypt(sender.Identity, sender.Certificate, []*cert.Certificate{recipient},
		pgpmime.Message{From: sender.Address, To: to, MessageID: pgpmime.NewMessageID(), Date: f.Clock().Now(), Text: "hello"})
	f.requireSuccess(err)
	f.requireSuccess(f.SubmitMail(sender.login, message, to...))
}

func TestLateWriterOnStockRelayGetsOneMoreUpdate(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	f := &moveFixture{t: t, Network: relaytest.Start(t, 3, relaytest.Options{
		StockIndexes: []int{2},
	})}
	user := f.createUser(0)
	card, err := user.ExportContact()
	f.requireSuccess(err)
	cards, _, err := vcard.Parse(bytes.NewReader(card))
	f.requireSuccess(err)
	onStock, onVostok, stranger := f.createStaleContact("stock@relay3.test"), f.createStaleContact("vostok@relay2.test"), f.createStaleContact("stranger@relay3.test")
	for _, contact := range []staleContact{onStock, onVostok} {
		_, err = user.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: contact.Certificate})))
		f.requireSuccess(err)
	}
	moved := f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntilSettled()

	// The stranger becomes a contact by writing, and gets the update as a late one.
	writeAndRequireUpdates := func(senders []staleContact, expectedRepairCount int) {
		t.Helper()
		for _, sender := range senders {
			f.writeToFirstAddress(sender, cards[0].Certificate)
		}
		f.WaitUntilSettled()
		user.requireSync()
		f.WaitUntilSettled()
		stockCount, vostokCount, strangerCount := len(f.FetchMail(onStock.login)), len(f.FetchMail(onVostok.login)), len(f.FetchMail(stranger.login))
		if stockCount != 1+expectedRepairCount || vostokCount != 1 || strangerCount != expectedRepairCount {
			t.Fatalf("contacts have %d, %d and %d updates, expected %d, 1 and %d", stockCount, vostokCount, strangerCount, 1+expectedRepairCount, expectedRepairCount)
		}
		if repairCount := user.requireStatus().Contacts.Repaired; repairCount != expectedRepairCount {
			t.Fatalf("status counts %d repairs, expected %d", repairCount, expectedRepairCount)
		}
	}
	f.Clock().Jump(19 * day)
	writeAndRequireUpdates([]staleContact{onStock, onVostok}, 0)
	for range 2 {
		f.Clock().Jump(2 * day)
		writeAndRequireUpdates([]staleContact{onStock, onStock, stranger}, 1)
	}
	repair, err := pgpmime.Decrypt(onStock.Identity, f.FetchMail(onStock.login)[1], nil)
	if err != nil || repair.Certificate.RelayList().Version != moved.Version {
		t.Fatalf("repair is %+v, %v; expected version %d", repair, err, moved.Version)
	}
}
