// Package envelope defines the message in transit and the per-recipient result
// that the relay's servers, queue and mailboxes exchange.
package envelope

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// Class selects the queue priority and the quota of a message. Its values are
// stored on disk.
type Class byte

// The classes of messages.
const (
	// Chat is all mail other than key updates.
	Chat Class = iota
	// Update is a key update.
	Update
)

// String returns the name of the class.
func (c Class) String() string {
	if c == Update {
		return "update"
	}
	return "chat"
}

// ClassifySender returns Update for a relay's reserved update address, and Chat
// for any other sender.
func ClassifySender(from address.Address) Class {
	if from != "" && from == address.UpdateSender(from.Domain()) {
		return Update
	}
	return Chat
}

// Envelope is one message with its recipients. Functions that take an Envelope
// do not modify its slices.
type Envelope struct {
	// From is the SMTP reverse path. It is empty for a bounce.
	From address.Address
	// Recipients are the SMTP forward paths.
	Recipients []address.Address
	// DeliveryIDs is nil, or has the ID of each element of Recipients. An ID may be zero.
	DeliveryIDs []api.DeliveryID
	// Class is Chat or Update.
	Class Class
	// Data is the RFC 5322 message, with CRLF line ends. For a sliced update it
	// is the encrypted payload alone.
	Data []byte
	// Body stands for Data if that is nil. The blob must exist until the
	// transaction that takes the envelope has run.
	Body store.Body
	// KeyPackets is nil, except in a sliced update. There it has the key packet
	// of each element of Recipients, and an address may occur with several.
	KeyPackets [][]byte
	// IsForwarded is set on a message that a drain has forwarded.
	IsForwarded bool
	// SourceDomain is the authenticated domain of the sending relay. It scopes
	// DeduplicationKey and is charged for the update quota.
	SourceDomain string
	// DeduplicationKey, unless empty, is equal in every retry of this message.
	// A recipient gets at most one message per SourceDomain and key.
	DeduplicationKey []byte
	// IsFromThirdParty is set on receipt of a whole message, unless the author's relay has proved that it is the sender.
	// Anybody with a copy can send it, with any delivery ID. It is not stored.
	IsFromThirdParty bool
	// Original is set on receipt of a forward that a relay has signed anew. It is not stored.
	Original *Original
}

// UnverifiedSource is the SourceDomain of a forward whose author this relay has not verified.
// It is never signed in the name of that author.
const UnverifiedSource = "[unverified]"

// FirstForwardKey is the DeduplicationKey of slices that a drain with several targets forwards on their arrival.
// Any other copy has passed a further drain and has a key too, so the receiver need not search the mailbox for it.
const FirstForwardKey = "\x01"

// The reasons of the refusal that stands for a forward which was stored with another author.
const (
	reasonRenewed = "5.7.1 stored only as mail from noreply@, in which form Delta Chat ignores an address update: "
	// ReasonSignatureInvalid is wire format. No retry can do better.
	ReasonSignatureInvalid = reasonRenewed + "the author's DKIM signature is no longer valid"
	// ReasonKeyUnavailable is wire format. A retry delivers the original once the author's name server answers.
	ReasonKeyUnavailable = reasonRenewed + "the author's DKIM key is unavailable"
)

// Original identifies a forward as it was before its author was replaced. It is not
// authenticated, so it may only cause that forward to be dropped or refused.
type Original struct {
	// SourceDomains has the domain of each replaced author, with the original last.
	SourceDomains    []string
	DeduplicationKey []byte
}

// HasSource reports whether matches accepts SourceDomain or the domain of a replaced author.
func (e Envelope) HasSource(matches func(domain string) bool) bool {
	return matches(e.SourceDomain) || e.Original != nil && slices.ContainsFunc(e.Original.SourceDomains, matches)
}

// IsSliced reports whether each recipient gets Data with their own key packet.
func (e Envelope) IsSliced() bool { return e.KeyPackets != nil }

// GetDeliveryID returns the ID of the recipient at index, which is zero if it has none.
func (e Envelope) GetDeliveryID(index int) api.DeliveryID {
	if e.DeliveryIDs == nil {
		return api.DeliveryID{}
	}
	return e.DeliveryIDs[index]
}

// AddRecipient appends to Recipients and, once any has an ID, to DeliveryIDs.
func (e *Envelope) AddRecipient(recipient address.Address, id api.DeliveryID) {
	if e.DeliveryIDs == nil && !id.IsZero() {
		e.DeliveryIDs = make([]api.DeliveryID, len(e.Recipients), max(cap(e.Recipients), len(e.Recipients)+1))
	}
	if e.Recipients = append(e.Recipients, recipient); e.DeliveryIDs != nil {
		e.DeliveryIDs = append(e.DeliveryIDs, id)
	}
}

// HasBody reports whether the data is in Body instead of Data.
func (e Envelope) HasBody() bool { return e.Data == nil && e.Body.ID != 0 }

// GetSize returns the length of the data in bytes.
func (e Envelope) GetSize() int64 {
	if e.HasBody() {
		return e.Body.Size
	}
	return int64(len(e.Data))
}

// OpenData returns a reader of the data. database may be nil unless HasBody.
func (e Envelope) OpenData(ctx context.Context, database *store.Store) (*io.SectionReader, error) {
	if e.HasBody() {
		return database.OpenBody(ctx, e.Body.ID)
	}
	return io.NewSectionReader(bytes.NewReader(e.Data), 0, int64(len(e.Data))), nil
}

// StoreData adds referenceCount references to Body, or stores Data as a blob with
// that many. The payload of a sliced update is shared with earlier copies, which
// drains bring in numbers.
func (e Envelope) StoreData(tx *store.Tx, referenceCount int) (store.BlobID, error) {
	if e.HasBody() {
		return e.Body.ID, tx.RetainBlob(e.Body.ID, referenceCount)
	}
	if e.IsSliced() {
		return tx.PutSharedBlob(e.Data, referenceCount)
	}
	return tx.PutBlob(e.Data, referenceCount)
}

// CountBytes returns the size of the data, the recipients, their IDs and the key packets.
func (e Envelope) CountBytes() int {
	byteCount := int(e.GetSize()) + len(e.DeliveryIDs)*api.DeliveryIDSize
	for _, recipient := range e.Recipients {
		byteCount += len(recipient)
	}
	for _, keyPacket := range e.KeyPackets {
		byteCount += len(keyPacket)
	}
	return byteCount
}

// SelectRecipients returns the envelope for the recipients at indexes alone.
func (e Envelope) SelectRecipients(indexes ...int) Envelope {
	selected := e
	selected.Recipients = make([]address.Address, len(indexes))
	if e.IsSliced() {
		selected.KeyPackets = make([][]byte, len(indexes))
	}
	if e.DeliveryIDs != nil {
		selected.DeliveryIDs = make([]api.DeliveryID, len(indexes))
	}
	for position, index := range indexes {
		selected.Recipients[position] = e.Recipients[index]
		if e.DeliveryIDs != nil {
			selected.DeliveryIDs[position] = e.DeliveryIDs[index]
		}
		if e.IsSliced() {
			selected.KeyPackets[position] = e.KeyPackets[index]
		}
	}
	return selected
}

// Status is the outcome of a delivery attempt. The zero value is Deferred, so
// a result that was never set causes a retry and no loss.
type Status byte

// The outcomes of a delivery attempt. The values are stored on disk.
const (
	// Deferred means that the sender must retry.
	Deferred Status = iota
	// Delivered means that the receiver is responsible for the message.
	Delivered
	// Refused means that a retry cannot succeed.
	Refused
)

// String returns the name of the status.
func (s Status) String() string {
	switch s {
	case Delivered:
		return "delivered"
	case Refused:
		return "refused"
	default:
		return "deferred"
	}
}

// CodeSendWhole defers a slice, and asks its origin to send the update as a
// signed message instead.
const CodeSendWhole = 455

// Result is the outcome for one recipient.
type Result struct {
	Status Status
	// Code is the SMTP reply code (RFC 5321, section 4.2).
	Code int
	// Reason is text for the peer. It names no address.
	Reason string
}

// NewResult returns the result that an SMTP reply code stands for.
func NewResult(code int, reason string) Result {
	status := Deferred
	switch code / 100 {
	case 2:
		status = Delivered
	case 5:
		status = Refused
	}
	return Result{Status: status, Code: code, Reason: reason}
}

// CombineResults returns the one reply of a protocol that has no reply per recipient.
// It reports success if any has the message and none is deferred, so that one closed
// mailbox fails no other. results must not be empty.
func CombineResults(results []Result) Result {
	return slices.MinFunc(results, func(a, b Result) int { return cmp.Compare(a.Status, b.Status) })
}

var enhancedStatusPattern = regexp.MustCompile(`^[45]\.\d{1,3}\.\d{1,3}\b`)

// GetEnhancedStatus returns the code that may start the reason of a failure (RFC 2034
// section 4), or "".
func (r Result) GetEnhancedStatus() string { return enhancedStatusPattern.FindString(r.Reason) }

// String formats the result like an SMTP reply.
func (r Result) String() string { return fmt.Sprintf("%d %s", r.Code, r.Reason) }
