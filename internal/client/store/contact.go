package store

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// The bounds of the certificate cache, to which anyone who holds the user's
// certificate can add. The size is in bytes.
const (
	MaxCachedCertificates    = 20_000
	maxCachedCertificateSize = 16 << 10
)

const contactColumns = "fingerprint, name, addresses, former_addresses, version, last_seen, blocked, certificate, name_revision, block_revision, bio, deleted_at, described_at, " +
	"approved_at, first_mail_at, active_at"

// Contact is a row of the address book.
type Contact struct {
	Fingerprint cert.Fingerprint
	Name        string
	// Addresses is the relay list of Certificate. For a certificate without
	// one, it is the address that the contact was imported with or wrote from.
	Addresses []address.Address
	// FormerAddresses were in Addresses before, most recent first.
	FormerAddresses []address.Address
	// Version is the version of the relay list of Certificate.
	Version  uint32
	LastSeen time.Time
	Blocked  bool
	// Certificate was verified before it was stored.
	Certificate []byte
	// NameRevision and BlockRevision order the user's edits of Name and Blocked
	// across devices. They are 0 before the first edit.
	NameRevision, BlockRevision int64
	// Bio is the text that the contact's last message had as its footer.
	Bio string
	// DeletedAt is when the user last deleted the contact, which clears LastSeen. The
	// row stays, because groups need the key and the relay list must not regress.
	DeletedAt time.Time
	// DescribedAt is the contact's own date of the newest message or card that has given their
	// address and name.
	DescribedAt time.Time
	Eligibility
}

// IsDeleted reports whether the contact was deleted and has not been seen since.
func (c Contact) IsDeleted() bool { return !c.DeletedAt.IsZero() && c.LastSeen.IsZero() }

// OrderAfterDeletion returns the LastSeen to record for activity at seenAt that follows the
// deletion, which another device's clock may have dated later.
func (c Contact) OrderAfterDeletion(seenAt time.Time) time.Time {
	if earliest := c.DeletedAt.Add(time.Millisecond); !c.DeletedAt.IsZero() && seenAt.Before(earliest) {
		return earliest
	}
	return seenAt
}

func decodeContact(row rowScanner) (contact Contact, err error) {
	var addresses, formerAddresses, firstMailAt string
	var lastSeen, deletedAt, describedAt, approvedAt, activeAt int64
	err = row.Scan(&contact.Fingerprint, &contact.Name, &addresses, &formerAddresses,
		&contact.Version, &lastSeen, &contact.Blocked, &contact.Certificate, &contact.NameRevision, &contact.BlockRevision,
		&contact.Bio, &deletedAt, &describedAt, &approvedAt, &firstMailAt, &activeAt)
	if err == nil {
		contact.FirstMailAt, err = decodeFirstMail(firstMailAt)
	}
	contact.ApprovedAt, contact.ActiveAt = decodeTime(approvedAt), decodeTime(activeAt)
	contact.Addresses, contact.FormerAddresses = decodeAddresses(addresses), decodeAddresses(formerAddresses)
	contact.LastSeen, contact.DeletedAt, contact.DescribedAt = decodeTime(lastSeen), decodeTime(deletedAt), decodeTime(describedAt)
	return contact, err
}

// GetContact returns the contact with the given fingerprint.
func (tx *Tx) GetContact(fingerprint cert.Fingerprint) (contact Contact, found bool, err error) {
	return getRow(tx, decodeContact, "SELECT "+contactColumns+" FROM contacts WHERE fingerprint = ?", fingerprint.String())
}

// HasContact reports whether GetContact would find fingerprint.
func (tx *Tx) HasContact(fingerprint cert.Fingerprint) (bool, error) {
	_, found, err := getRow(tx, decodeColumn[int], "SELECT 1 FROM contacts WHERE fingerprint = ?", fingerprint.String())
	return found, err
}

// PutContact inserts or replaces a contact.
func (tx *Tx) PutContact(contact Contact) error {
	firstMailAt, err := encodeFirstMail(contact.FirstMailAt)
	if err != nil {
		return err
	}
	if err := tx.notifyOfContact(contact, firstMailAt); err != nil {
		return err
	}
	_, err = tx.execute("INSERT INTO contacts ("+contactColumns+`) VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?14, ?15, ?16)
		ON CONFLICT (fingerprint) DO UPDATE
		SET name = ?2, addresses = ?3, former_addresses = ?4, version = ?5, last_seen = ?6, blocked = ?7, certificate = ?8,
			name_revision = ?9, block_revision = ?10, bio = ?11, deleted_at = ?12, described_at = ?13, approved_at = ?14, first_mail_at = ?15, active_at = ?16`,
		contact.Fingerprint.String(), contact.Name, encodeAddresses(contact.Addresses), encodeAddresses(contact.FormerAddresses),
		contact.Version, encodeTime(contact.LastSeen), contact.Blocked, contact.Certificate, contact.NameRevision, contact.BlockRevision,
		contact.Bio, encodeTime(contact.DeletedAt), encodeTime(contact.DescribedAt), encodeTime(contact.ApprovedAt), firstMailAt, encodeTime(contact.ActiveAt))
	return err
}

// ScanContacts calls visit for every contact, in order of insertion, and stops
// at the first error. visit may keep its argument.
func (tx *Tx) ScanContacts(visit func(Contact) error) error {
	return scanRows(tx, decodeContact, visit, "SELECT "+contactColumns+" FROM contacts ORDER BY rowid")
}

// ScanContactNames is ScanContacts with only Fingerprint, Name and Addresses, which include the former ones. It
// takes a third of the time.
func (tx *Tx) ScanContactNames(visit func(Contact) error) error {
	var fingerprint, name, addresses string
	destinations := []any{&fingerprint, &name, &addresses}
	return scanRows(tx, func(row rowScanner) (Contact, error) {
		err := row.Scan(destinations...)
		return Contact{Fingerprint: cert.Fingerprint(fingerprint), Name: name, Addresses: decodeAddresses(addresses)}, err
	}, visit, "SELECT fingerprint, name, addresses || ' ' || former_addresses FROM contacts ORDER BY rowid")
}

// GetCachedCertificate returns what PutCachedCertificate stored for fingerprint.
func (tx *Tx) GetCachedCertificate(fingerprint cert.Fingerprint) (certificate []byte, found bool, err error) {
	return getRow(tx, decodeColumn[[]byte], "SELECT certificate FROM cached_certificates WHERE fingerprint = ?", fingerprint.String())
}

// PutCachedCertificate keeps the certificate of someone who is not a contact,
// in case they become one. Beyond MaxCachedCertificates, the entries that were
// written least recently are evicted, and an oversized certificate is dropped.
func (tx *Tx) PutCachedCertificate(fingerprint cert.Fingerprint, certificate []byte) error {
	if len(certificate) > maxCachedCertificateSize {
		return nil
	}
	result, err := tx.execute("INSERT OR REPLACE INTO cached_certificates (fingerprint, certificate) VALUES (?, ?)",
		fingerprint.String(), certificate)
	if err != nil {
		return err
	}
	id, err := result.LastInsertId()
	if err != nil {
		return wrapDatabaseError(err)
	}
	_, err = tx.execute("DELETE FROM cached_certificates WHERE id <= ?", id-MaxCachedCertificates)
	return err
}

// DeleteCachedCertificate removes the entry for fingerprint, if there is one.
func (tx *Tx) DeleteCachedCertificate(fingerprint cert.Fingerprint) error {
	_, err := tx.execute("DELETE FROM cached_certificates WHERE fingerprint = ?", fingerprint.String())
	return err
}

// AwaitedKey is a group member who becomes a contact once their key arrives.
type AwaitedKey struct {
	Fingerprint cert.Fingerprint
	// Address counts only for a key without a relay list.
	Address address.Address
	// LastSeen is when the user last wrote to the member, if ever.
	LastSeen time.Time
}

// PutAwaitedKey adds an entry, or completes the stored one.
func (tx *Tx) PutAwaitedKey(key AwaitedKey) error {
	_, err := tx.execute(`INSERT INTO awaited_keys (fingerprint, address, last_seen) VALUES (?1, ?2, ?3)
		ON CONFLICT DO UPDATE SET address = iif(address = '', ?2, address), last_seen = max(last_seen, ?3)`,
		key.Fingerprint.String(), key.Address.String(), encodeTime(key.LastSeen))
	return err
}

// TakeAwaitedKey removes and returns the entry for fingerprint.
func (tx *Tx) TakeAwaitedKey(fingerprint cert.Fingerprint) (key AwaitedKey, found bool, err error) {
	return getRow(tx, func(row rowScanner) (key AwaitedKey, err error) {
		var lastSeen int64
		err = row.Scan(&key.Fingerprint, &key.Address, &lastSeen)
		key.LastSeen = decodeTime(lastSeen)
		return key, err
	}, "DELETE FROM awaited_keys WHERE fingerprint = ? RETURNING fingerprint, address, last_seen", fingerprint.String())
}

// notifyOfContact notifies TopicContact before contact is stored, unless that changes
// nothing on which an update depends. Most chat only advances LastSeen a little.
func (tx *Tx) notifyOfContact(contact Contact, firstMailAt string) error {
	if tx.HasNotified(TopicContact) {
		return nil
	}
	_, isUnchanged, err := getRow(tx, decodeColumn[int],
		`SELECT 1 FROM contacts WHERE fingerprint = ? AND addresses = ? AND blocked = ? AND certificate = ? AND last_seen > ?
			AND approved_at = ? AND first_mail_at = ?`,
		contact.Fingerprint.String(), encodeAddresses(contact.Addresses), contact.Blocked, contact.Certificate, encodeTime(contact.LastSeen.Add(-24*time.Hour)),
		encodeTime(contact.ApprovedAt), firstMailAt)
	if err == nil && !isUnchanged {
		tx.Notify(TopicContact)
	}
	return err
}
