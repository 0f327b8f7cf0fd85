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
	"example.org/vostok/internal/testutil"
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

func (f *moveFixture) parseCertificate(card []byte, exportErr error) *cert.Certificate {
	f.requireSuccess(exportErr)
	cards, _, err := vcard.Parse(bytes.NewReader(card))
	f.requireSuccess(err)
	return cards[0].Certificate
}

func TestStrangerGetsNoListAfterARetiredLocatorUntilTheUserReplies(t *testing.T) {
	t.Parallel()
	f := &moveFixture{t: t, Network: relaytest.Start(t, 3, relaytest.Options{})}
	user, stranger := f.createUser(0), f.createStaleContact("stranger@relay3.test")
	oldCertificate := f.parseCertificate(user.ExportContact())
	requireMailCount := func(expected int) {
		t.Helper()
		f.WaitUntilSettled()
		user.requireSync()
		f.WaitUntilSettled()
		if count := len(f.FetchMail(stranger.login)); count != expected {
			t.Fatalf("the stranger has %d messages, expected %d", count, expected)
		}
	}
	f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true, RetireLocator: true}))
	f.writeToFirstAddress(stranger, oldCertificate)
	requireMailCount(0)
	f.Clock().Jump(time.Hour)
	f.requireQueued(user.Move(t.Context(), f.Domain(2), client.MoveOptions{Now: true}))
	requireMailCount(0)
	_, err := user.Send(t.Context(), stranger.Certificate.Fingerprint(), "reply")
	f.requireSuccess(err)
	requireMailCount(2)
}

func TestLateWriterGetsOneMoreUpdate(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const day = 24 * time.Hour
	f := &moveFixture{t: t, Network: relaytest.Start(t, 3, relaytest.Options{
		StockIndexes: []int{2},
	})}
	user := f.createUser(0)
	oldCertificate := f.parseCertificate(user.ExportContact())
	onStock, onVostok, stranger := f.createStaleContact("stock@relay3.test"), f.createStaleContact("vostok@relay2.test"), f.createStaleContact("stranger@relay2.test")
	for _, contact := range []staleContact{onStock, onVostok} {
		_, err := user.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: contact.Certificate})))
		f.requireSuccess(err)
	}
	moved := f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntilSettled()

	// The stranger becomes a contact by writing, and gets the update as a late one. It reveals
	// nothing: the certificate that they encrypt to lets them read the locator.
	writeAndRequireUpdates := func(senders []staleContact, expectedRepairCount int) {
		t.Helper()
		for _, sender := range senders {
			f.writeToFirstAddress(sender, oldCertificate)
		}
		f.WaitUntilSettled()
		user.requireSync()
		f.WaitUntilSettled()
		stockCount, vostokCount, strangerCount := len(f.FetchMail(onStock.login)), len(f.FetchMail(onVostok.login)), len(f.FetchMail(stranger.login))
		if stockCount != 1+expectedRepairCount || vostokCount != stockCount || strangerCount != expectedRepairCount {
			t.Fatalf("contacts have %d, %d and %d updates, expected %d, the same and %d", stockCount, vostokCount, strangerCount, 1+expectedRepairCount, expectedRepairCount)
		}
		if repairCount := user.requireStatus().Contacts.Repaired; repairCount != 2*expectedRepairCount {
			t.Fatalf("status counts %d repairs, expected %d", repairCount, 2*expectedRepairCount)
		}
	}
	f.Clock().Jump(19 * day)
	writeAndRequireUpdates([]staleContact{onStock, onVostok}, 0)
	for range 2 {
		f.Clock().Jump(2 * day)
		writeAndRequireUpdates([]staleContact{onStock, onStock, onVostok, stranger}, 1)
	}
	stockStranger := f.createStaleContact("stranger@relay3.test")
	for range 2 {
		writeAndRequireUpdates([]staleContact{stockStranger}, 1)
		if count := len(f.FetchMail(stockStranger.login)); count != 1 {
			t.Fatalf("the stranger on the stock relay has %d updates, expected 1", count)
		}
		f.Clock().Jump(2 * day)
	}
	repair, err := pgpmime.Decrypt(onStock.Identity, f.FetchMail(onStock.login)[1], nil)
	if err != nil || repair.KeyPacketCount != 1 || repair.Certificate.RelayList().Version != moved.Version {
		t.Fatalf("repair is %+v, %v; expected version %d for one recipient", repair, err, moved.Version)
	}
}
