package api

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
)

// Limits of an announcement.
const (
	// MaxChunks leaves room above the 25 chunks of 5,000 contacts, for devices
	// whose contacts differ.
	MaxChunks = 50
	// MaxChunkRecipients is 200 contacts with MaxAddresses addresses each.
	MaxChunkRecipients = 200 * MaxAddresses
	// MaxKeyPacketSize fits a PKESK for an 8192-bit RSA key.
	MaxKeyPacketSize = 2048
	// MaxPayloadSize limits each payload, in bytes.
	MaxPayloadSize = 16 << 10
	// MaxDigestSize limits recipients_digest, in bytes.
	MaxDigestSize = 64
	// MaxHold limits release_after and release_deadline.
	MaxHold = 24 * time.Hour
)

// Recipient is one address with the PKESK packet that its owner can decrypt.
type Recipient struct {
	Address   address.Address `json:"address"`
	KeyPacket []byte          `json:"key_packet"`
}

// Chunk is one update message for at most 200 contacts.
type Chunk struct {
	// SEIPDVersion is 1 or 2. It selects the payload.
	SEIPDVersion int         `json:"seipd_version"`
	Recipients   []Recipient `json:"recipients"`
}

// Payloads holds the encrypted update as one SEIPD packet of each version.
type Payloads struct {
	V1 []byte `json:"v1"`
	V2 []byte `json:"v2"`
}

// Receipt asks for one more message once every recipient has had a delivery
// attempt: KeyPacket with Payloads.V2, sent to To under the Message-ID from
// [FormatReceiptID]. It is not a chunk and appears in no counter.
type Receipt struct {
	To        []address.Address `json:"to"`
	KeyPacket []byte            `json:"key_packet"`
}

// Recipients is the complete set of an announcement's chunks. It may be empty.
type Recipients struct {
	Chunks []Chunk `json:"chunks"`
	// Digest is opaque to the relay, which reports it in AnnouncementStatus.
	Digest []byte `json:"digest"`
}

// Content is the part of an announcement that depends on the relay list.
type Content struct {
	// Version is the version of the relay list in Payloads.
	Version  uint32   `json:"version"`
	Payloads Payloads `json:"payloads"`
	Receipt  *Receipt `json:"receipt,omitempty"`
}

// Announcement is the body of PUT PathAnnouncements, which creates it if the
// ID is unknown. Otherwise nothing changes, and the response is a CodeConflict
// with the status.
type Announcement struct {
	Content    Content    `json:"content"`
	Recipients Recipients `json:"recipients"`
	// ReleaseAfter is the time from this request to the release. Zero
	// releases at once.
	ReleaseAfter Duration `json:"release_after"`
	// ReleaseDeadline is the time from this request after which no amendment
	// postpones the release.
	ReleaseDeadline Duration `json:"release_deadline"`
}

// Amendment is the body of PATCH PathAnnouncements. It applies atomically, and
// only while the announcement is held at revision IfRevision and Content, if
// present, has a greater version. Otherwise nothing changes, and the response
// is a CodeConflict with the status. Absent fields stay as they are.
type Amendment struct {
	IfRevision uint64      `json:"if_revision"`
	Content    *Content    `json:"content,omitempty"`
	Recipients *Recipients `json:"recipients,omitempty"`
	// ReleaseAfter sets the release to this long after the request, or to the
	// deadline if that is earlier. Zero releases at once.
	ReleaseAfter *Duration `json:"release_after,omitempty"`
}

// AnnouncementState is the stage of an announcement on its outbox relay.
type AnnouncementState string

// An announcement goes from held to released to done, or from held to
// cancelled. DELETE of an unknown ID also yields cancelled, with version 0.
const (
	// StateHeld means that it can be amended or cancelled.
	StateHeld AnnouncementState = "held"
	// StateReleased means that some recipients are pending.
	StateReleased AnnouncementState = "released"
	// StateDone means that every recipient is delivered or refused.
	StateDone AnnouncementState = "done"
	// StateCancelled means that nothing was or will be sent.
	StateCancelled AnnouncementState = "cancelled"
)

// Detail selects an optional part of AnnouncementStatus, as the value of the
// query parameter QueryDetail.
type Detail string

// QueryDetail is the query parameter of GET PathAnnouncements.
const QueryDetail = "detail"

// QueryMaxVersion is the required query parameter of DELETE PathAnnouncements.
// An announcement with a greater version stays held, so that a stale device
// cannot cancel what a sibling has just amended.
const QueryMaxVersion = "max_version"

// The values of Detail.
const (
	DetailNone        Detail = ""
	DetailChunks      Detail = "chunks"
	DetailUndelivered Detail = "undelivered"
)

// AnnouncementStatus answers every request on PathAnnouncements.
type AnnouncementStatus struct {
	State AnnouncementState `json:"state"`
	// Revision is 1 after the upload and grows with each amendment.
	Revision         uint64 `json:"revision"`
	Version          uint32 `json:"version"`
	RecipientsDigest []byte `json:"recipients_digest,omitempty"`
	// ReleaseIn is the time left until the release, while held.
	ReleaseIn  Duration `json:"release_in"`
	ChunkCount int      `json:"chunk_count"`
	// Delivered, Pending and Refused count addresses. While the announcement
	// is held, all are pending.
	Delivered int `json:"delivered"`
	Pending   int `json:"pending"`
	Refused   int `json:"refused"`
	// Served means what the receipt means: every address has had an attempt.
	Served bool `json:"served,omitempty"`

	// Chunks is set for DetailChunks, while held.
	Chunks []Chunk `json:"chunks,omitempty"`
	// Undelivered is set for DetailUndelivered, after the release.
	Undelivered []UndeliveredRecipient `json:"undelivered,omitempty"`
}

// UndeliveredRecipient is an address whose latest attempt failed. One that has
// had no attempt yet is only counted in Pending.
type UndeliveredRecipient struct {
	Address address.Address `json:"address"`
	// Refused is true if the relay makes no further attempt.
	Refused bool   `json:"refused,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

// Validate checks the limits and required fields. It does not parse packets.
func (a Announcement) Validate() error {
	return errors.Join(
		a.Content.validate(),
		a.Recipients.validate(),
		validateHold("release_after", a.ReleaseAfter),
		validateHold("release_deadline", a.ReleaseDeadline),
	)
}

// Validate checks the limits and required fields. It does not parse packets.
func (a Amendment) Validate() error {
	if a.Content == nil && a.Recipients == nil && a.ReleaseAfter == nil {
		return errors.New("amendment has none of content, recipients and release_after")
	}
	var problems []error
	if a.Content != nil {
		problems = append(problems, a.Content.validate())
	}
	if a.Recipients != nil {
		problems = append(problems, a.Recipients.validate())
	}
	if a.ReleaseAfter != nil {
		problems = append(problems, validateHold("release_after", *a.ReleaseAfter))
	}
	return errors.Join(problems...)
}

func (c Content) validate() error {
	if c.Version == 0 {
		return errors.New("content.version is missing")
	}
	problems := []error{
		validateSize("content.payloads.v1", c.Payloads.V1, MaxPayloadSize),
		validateSize("content.payloads.v2", c.Payloads.V2, MaxPayloadSize),
	}
	if c.Receipt != nil {
		problems = append(problems,
			validateAddresses("content.receipt.to", c.Receipt.To),
			validateSize("content.receipt.key_packet", c.Receipt.KeyPacket, MaxKeyPacketSize))
	}
	return errors.Join(problems...)
}

func (r Recipients) validate() error {
	if len(r.Digest) > MaxDigestSize {
		return fmt.Errorf("recipients.digest has %d bytes, the limit is %d", len(r.Digest), MaxDigestSize)
	}
	if len(r.Chunks) > MaxChunks {
		return fmt.Errorf("recipients.chunks has %d entries, the limit is %d", len(r.Chunks), MaxChunks)
	}
	for index, chunk := range r.Chunks {
		if err := chunk.validate(); err != nil {
			return fmt.Errorf("recipients.chunks[%d]: %w", index, err)
		}
	}
	return nil
}

func (c Chunk) validate() error {
	if c.SEIPDVersion != 1 && c.SEIPDVersion != 2 {
		return fmt.Errorf("seipd_version is %d, expected 1 or 2", c.SEIPDVersion)
	}
	if len(c.Recipients) == 0 || len(c.Recipients) > MaxChunkRecipients {
		return fmt.Errorf("recipients has %d entries, expected 1 to %d", len(c.Recipients), MaxChunkRecipients)
	}
	for index, recipient := range c.Recipients {
		if recipient.Address == "" {
			return fmt.Errorf("recipients[%d]: address is missing", index)
		}
		if err := validateSize("key_packet", recipient.KeyPacket, MaxKeyPacketSize); err != nil {
			return fmt.Errorf("recipients[%d]: %w", index, err)
		}
	}
	return nil
}

func validateSize(field string, value []byte, limit int) error {
	if len(value) == 0 || len(value) > limit {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(value), limit)
	}
	return nil
}

func validateHold(field string, value Duration) error {
	if time.Duration(value) > MaxHold {
		return fmt.Errorf("%s is %v, the limit is %v", field, time.Duration(value), MaxHold)
	}
	return nil
}

const (
	receiptPrefix         = "vostok-receipt."
	receiptCompleteSuffix = ".complete"
)

// FormatReceiptID returns the Message-ID, without angle brackets, of the
// receipt for an announcement that domain released with the given version. No
// contact knows the announcement's ID, so none can forge a receipt. isComplete
// says that every address is delivered.
func FormatReceiptID(id ID, version uint32, isComplete bool, domain string) string {
	suffix := ""
	if isComplete {
		suffix = receiptCompleteSuffix
	}
	return fmt.Sprintf("%s%s.%d%s@%s", receiptPrefix, id, version, suffix, domain)
}

// ParseReceiptID reverses [FormatReceiptID]. It accepts angle brackets, and
// returns ok = false for any other Message-ID.
func ParseReceiptID(messageID string) (id ID, version uint32, ok bool) {
	local, _, _ := strings.Cut(strings.TrimPrefix(messageID, "<"), "@")
	fields, ok := strings.CutPrefix(local, receiptPrefix)
	if !ok {
		return "", 0, false
	}
	idText, versionText, _ := strings.Cut(strings.TrimSuffix(fields, receiptCompleteSuffix), ".")
	id, idErr := ParseID(idText)
	number, versionErr := strconv.ParseUint(versionText, 10, 32)
	if idErr != nil || versionErr != nil {
		return "", 0, false
	}
	return id, uint32(number), true
}

// RedirectPrefix starts the ID of a redirect: an announcement that carries an
// undelivered update to the new addresses of one contact. It has at most
// MaxAddresses recipients and no hold, and the relay limits redirects apart.
const RedirectPrefix = "redirect-"

// RedirectIDLength is the length of the ID of every redirect.
const RedirectIDLength = len(RedirectPrefix) + 24

// FormatRedirectID returns the ID of the redirect with the given hash.
func FormatRedirectID(hash [12]byte) ID { return ID(RedirectPrefix + hex.EncodeToString(hash[:])) }

// IsRedirect reports whether id names a redirect.
func (id ID) IsRedirect() bool {
	return len(id) == RedirectIDLength && strings.HasPrefix(string(id), RedirectPrefix)
}
