package store

import (
	"errors"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
)

const (
	certificateStateName   = "certificate"
	certificateStateFormat = 1
)

// Mailbox is one of the user's addresses that the device fetches.
type Mailbox struct {
	Address  address.Address
	Password string
	// Draining is true once the address has left the relay list.
	Draining bool
	// Closing is true once the drain has ended. The mailbox remains until it
	// has been read one last time, because the relay that it forwarded to may
	// have lost the mail. It implies Draining.
	Closing bool
}

// Cursor is a position in a mailbox: every message up to and including UID is
// behind it. The zero value is the start of any mailbox.
type Cursor struct {
	UIDValidity uint32
	UID         uint32
}

// MailboxProgress says how far a mailbox has been read.
type MailboxProgress struct {
	// Stored is the position up to which messages are durable on this device.
	Stored Cursor
	// StoredDigest identifies the message at Stored, or is empty.
	StoredDigest string
	// Acknowledged is the last position that the relay confirmed, at
	// AcknowledgedAt. That time is zero before the first confirmation.
	Acknowledged   Cursor
	AcknowledgedAt time.Time
	// DeviceLinks names the links and unlinks of devices that the relay has
	// confirmed. No entry contains white space.
	DeviceLinks []string
}

// PublishAccount sets the user's own certificate and the mailboxes to fetch,
// in order of preference for sending, and notifies the watcher. A mailbox that
// stays keeps its progress; one that is omitted becomes Closing.
func (tx *Tx) PublishAccount(certificate []byte, mailboxes []Mailbox) error {
	if err := tx.PutState(certificateStateName, State{Format: certificateStateFormat, Value: certificate}); err != nil {
		return err
	}
	previous, err := tx.ListMailboxes()
	if err != nil {
		return err
	}
	for _, stored := range previous {
		if slices.ContainsFunc(mailboxes, func(mailbox Mailbox) bool { return mailbox.Address == stored.Address }) {
			continue
		}
		if _, err := tx.execute("UPDATE mailboxes SET draining = 1, closing = 1 WHERE address = ?", stored.Address.String()); err != nil {
			return err
		}
	}
	for index, mailbox := range mailboxes {
		_, err := tx.execute(`INSERT INTO mailboxes (address, password, draining, list_index) VALUES (?1, ?2, ?3, ?4)
			ON CONFLICT (address) DO UPDATE SET password = ?2, draining = ?3, list_index = ?4, closing = 0`,
			mailbox.Address.String(), mailbox.Password, mailbox.Draining, index)
		if err != nil {
			return err
		}
	}
	if slices.Equal(previous, mailboxes) {
		return nil
	}
	tx.NotifyWatcher()
	return tx.requestReviewOfUnconfirmed()
}

// GetOwnCertificate returns the certificate of the last PublishAccount.
func (tx *Tx) GetOwnCertificate() ([]byte, error) {
	return tx.RequireState(certificateStateName, certificateStateFormat)
}

// ListMailboxes returns the mailboxes of the last PublishAccount, in its order,
// and then the closing ones.
func (tx *Tx) ListMailboxes() ([]Mailbox, error) {
	return listRows(tx, func(row rowScanner) (mailbox Mailbox, err error) {
		err = row.Scan(&mailbox.Address, &mailbox.Password, &mailbox.Draining, &mailbox.Closing)
		return mailbox, err
	}, "SELECT address, password, draining, closing FROM mailboxes ORDER BY closing, list_index")
}

// GetMailboxProgress returns the progress of the mailbox of owner.
func (tx *Tx) GetMailboxProgress(owner address.Address) (progress MailboxProgress, found bool, err error) {
	return getRow(tx, func(row rowScanner) (progress MailboxProgress, err error) {
		var acknowledgedAt int64
		var deviceLinks string
		err = row.Scan(&progress.Stored.UIDValidity, &progress.Stored.UID, &progress.StoredDigest,
			&progress.Acknowledged.UIDValidity, &progress.Acknowledged.UID, &acknowledgedAt, &deviceLinks)
		progress.AcknowledgedAt, progress.DeviceLinks = decodeTime(acknowledgedAt), strings.Fields(deviceLinks)
		return progress, err
	}, `SELECT uid_validity, uid, digest, acknowledged_uid_validity, acknowledged_uid, acknowledged_at, device_links
		FROM mailboxes WHERE address = ?`, owner.String())
}

// SetStoredCursor records that the mailbox of owner is stored up to cursor, whose
// message has the given digest.
func (tx *Tx) SetStoredCursor(owner address.Address, cursor Cursor, digest string) error {
	_, err := tx.execute("UPDATE mailboxes SET uid_validity = ?, uid = ?, digest = ? WHERE address = ?",
		cursor.UIDValidity, cursor.UID, digest, owner.String())
	return err
}

// SetAcknowledgedCursor records that the relay of owner confirmed cursor at now.
func (tx *Tx) SetAcknowledgedCursor(owner address.Address, cursor Cursor, now time.Time) error {
	_, err := tx.execute(`UPDATE mailboxes SET acknowledged_uid_validity = ?, acknowledged_uid = ?, acknowledged_at = ?
		WHERE address = ?`, cursor.UIDValidity, cursor.UID, encodeTime(now), owner.String())
	return err
}

// SetDeviceLinks sets MailboxProgress.DeviceLinks.
func (tx *Tx) SetDeviceLinks(owner address.Address, links []string) error {
	_, err := tx.execute("UPDATE mailboxes SET device_links = ? WHERE address = ?", strings.Join(links, " "), owner.String())
	return err
}

// AddClosingMailbox makes the device read the mailbox of a former address once more, and notifies the watcher.
func (tx *Tx) AddClosingMailbox(owner address.Address, password string) error {
	tx.NotifyWatcher()
	_, err := tx.execute(`INSERT INTO mailboxes (address, password, draining, closing, list_index) VALUES (?, ?, 1, 1, 0)
		ON CONFLICT (address) DO NOTHING`, owner.String(), password)
	return err
}

// DeleteClosingMailbox forgets the mailbox of owner if it is closing, and
// notifies the watcher.
func (tx *Tx) DeleteClosingMailbox(owner address.Address) error {
	tx.NotifyWatcher()
	_, err := tx.execute("DELETE FROM mailboxes WHERE address = ? AND closing", owner.String())
	if err == nil {
		_, err = tx.execute("DELETE FROM relays WHERE address NOT IN (SELECT address FROM mailboxes)")
	}
	return errors.Join(err, tx.requestReviewOfUnconfirmed())
}

// ResetAcknowledgements forgets what the relays have confirmed to another device.
func (tx *Tx) ResetAcknowledgements() error {
	_, err := tx.execute("UPDATE mailboxes SET acknowledged_uid_validity = 0, acknowledged_uid = 0, acknowledged_at = 0")
	return err
}

// ResetMailboxProgress returns the mailbox of owner to its state before the first
// fetch.
func (tx *Tx) ResetMailboxProgress(owner address.Address) error {
	return errors.Join(tx.SetStoredCursor(owner, Cursor{}, ""), tx.SetAcknowledgedCursor(owner, Cursor{}, time.Time{}), tx.SetDeviceLinks(owner, nil))
}
