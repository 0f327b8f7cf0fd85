package chat

import (
	"errors"
	"strings"

	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/parallel"
)

// A mail is decoded together with others if its content has at most
// sharedExpansion times its size plus sharedAllowance bytes. That bounds the memory
// for a batch, however well its mail compresses.
const (
	sharedExpansion = 4
	sharedAllowance = 32 << 10
	// maxTextExpansion is above what compression achieves on prose.
	maxTextExpansion = 16
	// maxHandshakeSize is the greatest size of a mail that passwords are tried on, in bytes.
	maxHandshakeSize = 256 << 10
)

// ErrUnverified means that a message has no signature that proves its sender.
var ErrUnverified = errors.New("message has no valid signature by a known key")

// IncomingMail is a fetched mail after the work that needs no transaction.
type IncomingMail struct {
	fetch.Message
	// Received is nil if Err or IsCopy is set, for a report, and for the receipt of an
	// announcement.
	Received *pgpmime.Received
	// Report is set for a delivery status notification.
	Report *dsn.Report
	// IsNotice is set for a shutdown notice, once it is applied.
	IsNotice bool
	// Err says why the mail is unusable. It never depends on the network or the
	// disk, so reading the mail again would not help.
	Err error
}

// needsSecondDecoding reports whether the mail must be decoded again by itself, with
// the full size limit and the keys that earlier mail has brought.
func (m *IncomingMail) needsSecondDecoding() bool {
	return errors.Is(m.Err, pgpmime.ErrTooLarge) || m.needsPassword() || m.isUnverifiedReceipt() || (m.Received != nil && errors.Is(m.Received.SignatureError, pgpmime.ErrUnknownSigner))
}

// isUnverifiedReceipt reports whether the mail is a read receipt that does not carry the key of its signer.
func (m *IncomingMail) isUnverifiedReceipt() bool {
	return m.Received != nil && m.Received.Sender == nil && len(m.Received.ListReadMessageIDs()) > 0
}

func (m *IncomingMail) needsPassword() bool {
	return errors.Is(m.Err, pgpmime.ErrNoKeyPacket) && len(m.Raw) <= maxHandshakeSize && pgpmime.IsPasswordEncrypted(m.Raw)
}

// DecodeBatch decodes batch outside any transaction, and passes it to commit in
// consecutive runs, usually one. commit must not keep its argument.
func (c *Service) DecodeBatch(batch []fetch.Message, commit func([]IncomingMail) error) error {
	mails := make([]IncomingMail, len(batch))
	parallel.ForEach(len(batch), func(index int) {
		mails[index] = c.decodeMail(batch[index], pgpmime.DecryptOptions{MaxSize: sharedExpansion*len(batch[index].Raw) + sharedAllowance})
	})
	for len(mails) > 0 {
		if mails[0].needsSecondDecoding() {
			var err error
			if mails[0], err = c.decodeAlone(mails[0]); err != nil {
				return err
			}
		}
		length := 1
		for length < len(mails) && !mails[length].needsSecondDecoding() {
			length++
		}
		if err := commit(mails[:length]); err != nil {
			return err
		}
		clear(mails[:length])
		mails = mails[length:]
	}
	return nil
}

// decodeAlone returns an error only if the profile fails.
func (c *Service) decodeAlone(first IncomingMail) (incoming IncomingMail, err error) {
	var passwords []string
	if first.needsPassword() {
		if passwords, err = profile.Read(c.Profile, c.listPasswords); err != nil {
			return first, err
		}
	}
	incoming = c.decodeMail(first.Message, pgpmime.DecryptOptions{Passwords: passwords, Lookup: func(issuer pgpmime.Issuer) []*cert.Certificate {
		signers, lookupErr := profile.Read(c.Profile, func(tx *store.Tx) ([]*cert.Certificate, error) { return tx.ListSigners(issuer.KeyID) })
		err = errors.Join(err, lookupErr)
		return signers
	}})
	if incoming.needsPassword() {
		// It is for another of the user's devices, or for a withdrawn link.
		incoming.Received, incoming.Err = &pgpmime.Received{Kind: pgpmime.KindUpdate}, nil
	}
	return incoming, err
}

func (c *Service) decodeMail(message fetch.Message, options pgpmime.DecryptOptions) IncomingMail {
	incoming := IncomingMail{Message: message}
	if incoming.Err = message.Err; incoming.Err != nil || message.IsCopy {
		return incoming
	}
	options.VerifiesReports = true // A read receipt closes a delivery.
	if incoming.Received, incoming.Err = pgpmime.DecryptWithOptions(c.Identity, message.Raw, options); incoming.Err == nil {
		limitText(&incoming.Received.Message, max(maxTextExpansion*len(message.Raw), sharedAllowance))
	}
	if errors.Is(incoming.Err, pgpmime.ErrNotEncrypted) {
		if report, err := dsn.Parse(message.Raw); err == nil {
			incoming.Report, incoming.Err = &report, nil
		}
	}
	return incoming
}

// limitText moves a text of more than maxSize bytes into a file, and keeps its start. Files are
// stored compressed and read on demand; texts are neither.
func limitText(message *pgpmime.Message, maxSize int) {
	const keptSize = 2000
	if len(message.Quote) > maxSize {
		message.Quote = strings.Clone(truncateText(message.Quote, keptSize))
	}
	if len(message.Text) > maxSize {
		message.Attachments = append(message.Attachments, pgpmime.Attachment{FileName: "message.txt", MediaType: "text/plain", Data: []byte(message.Text)})
		message.Text = truncateText(message.Text, keptSize) + "…"
	}
}
