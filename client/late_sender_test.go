package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	openpgp "github.com/ProtonMail/go-crypto/openpgp/v2"

	"example.org/vostok/client"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
)

// requireUpdateCount lets user fetch and upload before it counts the mail of contact.
func (f *moveFixture) requireUpdateCount(user *recordingDevice, contact staleContact, expected int) {
	f.t.Helper()
	f.WaitUntilSettled()
	user.requireSync()
	f.WaitUntilSettled()
	if count := len(f.FetchMail(contact.login)); count != expected {
		f.t.Fatalf("%s has %d updates, expected %d", contact.login.Address, count, expected)
	}
}

func TestSenderDuringTheDrainGetsTheListFromADeviceThatReturnsLater(t *testing.T) {
	testutil.SkipIfShort(t)
	const day = 24 * time.Hour
	f := startMoveFixture(t, 3)
	user, sender := f.createUser(0), f.createStaleContact("sender@relay3.test")
	f.createContactOf(user, 2)
	oldCertificate := f.parseCertificate(user.ExportContact())
	f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntilSettled()
	f.Clock().Jump(day)
	user.requireSync()
	f.writeToFirstAddress(sender, oldCertificate)
	f.WaitUntilSettled()
	f.Clock().Jump(31 * day)
	f.requireUpdateCount(user, sender, 1)
}

func TestHiddenMessageMakesNoStrangerEligible(t *testing.T) {
	f := startMoveFixture(t, 3)
	user, stranger := f.createUser(0), f.createStaleContact("stranger@relay3.test")
	recipient := f.parseCertificate(user.ExportContact())
	to := recipient.RelayList().Addresses
	edit, err := pgpmime.Encrypt(stranger.Identity, stranger.Certificate, []*cert.Certificate{recipient}, pgpmime.Message{
		From: stranger.Address, To: to, MessageID: pgpmime.NewMessageID(), Date: f.Clock().Now(), Text: "edited",
		Headers: map[string]string{"chat-edit": "<missing@localhost>"},
	})
	f.requireSuccess(err)
	f.requireSuccess(f.SubmitMail(stranger.login, edit, to...))
	f.requireUpdateCount(user, stranger, 0)
	f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.releaseAll()
	f.requireUpdateCount(user, stranger, 0)
}

// A mail program without header protection names its recipients only in the outer header.
func TestSenderToTheCurrentAddressIsEligibleAfterARetiredLocator(t *testing.T) {
	f := startMoveFixture(t, 3)
	user, sender := f.createUser(0), f.createStaleContact("sender@relay3.test")
	moved := f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true, RetireLocator: true}))
	signer, certificate := certtest.NewPlainKey(t, sender.Address)
	var armored bytes.Buffer
	encoder, err := armor.Encode(&armored, "PGP MESSAGE", nil)
	f.requireSuccess(err)
	recipients, err := openpgp.ReadKeyRing(bytes.NewReader(f.parseCertificate(user.ExportContact()).Bytes()))
	f.requireSuccess(err)
	plaintext, err := openpgp.Encrypt(encoder, recipients, nil, []*openpgp.Entity{signer}, nil, &packet.Config{})
	f.requireSuccess(err)
	_, err = fmt.Fprintf(plaintext, "%sContent-Type: text/plain\r\n\r\nhello", pgpmime.AppendAutocryptHeader(nil, sender.Address, certificate.Bytes()))
	f.requireSuccess(errors.Join(err, plaintext.Close(), encoder.Close()))
	const layout = "From: <%s>\nTo: <%s>\nMessage-ID: <1@localhost>\nMIME-Version: 1.0\n" +
		"Content-Type: multipart/encrypted; protocol=\"application/pgp-encrypted\"; boundary=b\n\n" +
		"--b\nContent-Type: application/pgp-encrypted\n\nVersion: 1\n\n--b\nContent-Type: application/octet-stream\n\n%s\n\n--b--\n"
	raw := bytes.ReplaceAll(fmt.Appendf(nil, layout, sender.Address, moved.Address, &armored), []byte("\n"), []byte("\r\n"))
	f.requireSuccess(f.SubmitMail(sender.login, raw, moved.Address))
	f.WaitUntilSettled()
	user.requireSync()
	if contact, err := user.GetContact(certificate.Fingerprint()); err != nil || contact.LastSeen.IsZero() {
		t.Errorf("the sender is %+v (%v), expected a contact who was just seen", contact, err)
	}
}

func TestRestoredProfileFindsAMoveThatItHadFetchedBefore(t *testing.T) {
	testutil.SkipIfShort(t)
	const passphrase = "correct horse"
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	contact, path := f.createContactOf(mover, 2), filepath.Join(t.TempDir(), "backup")
	f.requireSuccess(contact.Backup(t.Context(), path, passphrase))
	moved := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntilSettled()
	contact.requireSync()
	f.Clock().Jump(time.Hour)
	contact.requireSync()
	backup, err := os.ReadFile(path)
	f.requireSuccess(err)
	restored := f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
		return client.Restore(t.Context(), directory, bytes.NewReader(backup), client.RestoreOptions{Passphrase: passphrase}, options)
	})
	restored.requireSync()
	if found, err := restored.GetContact(mover.Fingerprint()); err != nil || !slices.Equal(found.Addresses, moved.Addresses) {
		t.Errorf("the restored profile has %v (%v), expected %v", found.Addresses, err, moved.Addresses)
	}
}

func TestContactsAtASharedAddressAreReachedWithinTheBudget(t *testing.T) {
	testutil.SkipIfShort(t)
	for contactCount, expectedCount := range map[int]int{33: 1, 201: 2} {
		t.Run(fmt.Sprint(contactCount), func(t *testing.T) {
			payloads := map[string]bool{}
			for _, raw := range requireUpdatesAtASharedAddress(t, contactCount) {
				_, payload, err := pgpmime.SplitPackets(raw)
				if err != nil {
					t.Fatal(err)
				}
				payloads[string(payload)] = true
			}
			if len(payloads) != expectedCount {
				t.Errorf("the set has %d messages, expected %d", len(payloads), expectedCount)
			}
		})
	}
}

// requireUpdatesAtASharedAddress moves a user with contactCount contacts at one address, and returns its mail.
func requireUpdatesAtASharedAddress(t *testing.T, contactCount int) [][]byte {
	f := startMoveFixture(t, 3)
	user, shared := f.createUser(0), f.createStaleContact("shared@relay3.test")
	for index := range contactCount {
		owner := certtest.NewUser(t, client.Address(fmt.Sprintf("user%d@relay3.test", index)))
		card := vcard.Format(vcard.Card{Certificate: owner.Certify(t, owner.Certificate.RelayList().Version+1, shared.Address)})
		_, err := user.ImportContacts(bytes.NewReader(card))
		f.requireSuccess(err)
	}
	f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntil("the update is served", func() bool { return user.requireStatus().State == client.ChangeStateServed })
	updates := f.FetchMail(shared.login)
	if count, reachedCount := len(updates), user.requireStatus().Contacts.Reached; count != contactCount || reachedCount != contactCount {
		t.Errorf("the mailbox has %d updates and %d contacts are reached, expected %d", count, reachedCount, contactCount)
	}
	return updates
}

func TestImportAfterTheDrainDoesNotLeaveOutAnEarlierSender(t *testing.T) {
	testutil.SkipIfShort(t)
	const day = 24 * time.Hour
	f := startMoveFixture(t, 3)
	user, sender := f.createUser(0), f.createStaleContact("sender@relay3.test")
	f.createContactOf(user, 2)
	oldCertificate := f.parseCertificate(user.ExportContact())
	f.requireQueued(user.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntilSettled()
	f.Clock().Jump(day)
	user.requireSync()
	f.writeToFirstAddress(sender, oldCertificate)
	f.WaitUntilSettled()
	f.Clock().Jump(31 * day)
	_, err := user.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: sender.Certificate})))
	f.requireSuccess(err)
	f.requireUpdateCount(user, sender, 1)
}
