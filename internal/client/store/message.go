package store

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

// MessageKind says what a row of the messages is. The values are stored.
type MessageKind int

const (
	// KindShown is a message that the user sees.
	KindShown MessageKind = iota
	// KindTombstone is the deduplication key of a deleted or expired message.
	KindTombstone
	// KindEdit replaces the text of Target with Text.
	KindEdit
	// KindReaction sets its sender's reaction to Target to Text.
	KindReaction
	// KindDeletion deletes the sender's messages in Target, a list with spaces.
	KindDeletion
	// KindHandshake is a step of an invitation.
	KindHandshake
)

const messageColumns = "contact, outgoing, message_id, state, failure, from_address, sent_at, stored_at, text, group_id, details, kind, target, sort_at, expires_at"

// Message is a chat message. MessageID, Contact and Outgoing together are its
// deduplication key; the key includes the verified sender, so that nobody can
// suppress another's message by reusing its Message-ID.
type Message struct {
	// ID grows in the order in which this device stored the messages.
	ID int64
	// Contact is the sender of an incoming message and the recipient of an
	// outgoing one. It is empty for an outgoing group message.
	Contact cert.Fingerprint
	// Group is empty in a one-to-one chat.
	Group     string
	Outgoing  bool
	MessageID string
	State     types.MessageState
	// Failure is the reason for MessageFailed.
	Failure string
	// From is empty until an outgoing message is submitted.
	From address.Address
	// SentAt is by the sender's clock, StoredAt by this device's.
	SentAt   time.Time
	StoredAt time.Time
	Text     string
	Details  MessageDetails
	Kind     MessageKind
	// Target is the Message-ID that the row refers to. For KindShown, it is that of
	// the file which Delta Chat sends separately from this text.
	Target string
	// SortAt is the position in the chat, in the senders' order. It defaults to
	// StoredAt.
	SortAt time.Time
	// ExpiresAt is zero unless the message disappears.
	ExpiresAt time.Time
}

// GetChat returns the ID of the group, or else the contact's fingerprint.
func (m Message) GetChat() string { return cmp.Or(m.Group, m.Contact.String()) }

// IsDeleted reports whether the message was deleted, or has expired at now.
func (m Message) IsDeleted(now time.Time) bool {
	return m.Kind == KindTombstone || (!m.ExpiresAt.IsZero() && !m.ExpiresAt.After(now))
}

// MessageDetails are the parts that most messages lack.
type MessageDetails struct {
	Attachments []types.Attachment `json:"attachments,omitempty"`
	// Headers are further header fields: of an outgoing message, or that mark a change of the timer.
	Headers map[string]string `json:"headers,omitempty"`
	// Previous is the Message-ID of the last message that the sender had seen.
	Previous string `json:"previous,omitempty"`
	// Stamp is the sender's logical clock: it exceeds the stamps of all messages that they had seen in
	// the chat. It is 0 if their program has none.
	Stamp int64 `json:"stamp,omitempty"`
	// Timer is the sender's time after which messages disappear, in seconds. IgnoresTimer
	// means that its absence says nothing.
	Timer        uint32 `json:"timer,omitempty"`
	IgnoresTimer bool   `json:"ignores_timer,omitempty"`
	Quote        string `json:"quote,omitempty"`
	IsForwarded  bool   `json:"forwarded,omitempty"`
	// IsFromNonMember means that the sender was not in the group when the message arrived.
	IsFromNonMember bool `json:"from_non_member,omitempty"`
	// IsGroupChange marks a fetched message that adds or removes a member, or renames the group.
	IsGroupChange bool `json:"group_change,omitempty"`
	// IsRepeat marks the repeat of an edit. It keeps that edit's SentAt, so that it outranks no later one.
	IsRepeat bool `json:"-"`
	// TimerChangedAt is when Timer was set as far as the sender knows, in Unix milliseconds, or 0.
	TimerChangedAt int64 `json:"timer_changed_at,omitempty"`
	// IsDiscarded marks the tombstone of a message that arrived while its sender was blocked.
	IsDiscarded bool `json:"discarded,omitempty"`
	// IsDeletedLocally marks the tombstone of a message that the user has deleted on this device only.
	IsDeletedLocally bool `json:"deleted_locally,omitempty"`
	// IsPlaceholder marks a sibling's copy of such a tombstone, which the message itself replaces.
	IsPlaceholder bool `json:"placeholder,omitempty"`
	// IsErasedWithContact marks a tombstone that the deletion of its contact has left.
	IsErasedWithContact bool `json:"erased_with_contact,omitempty"`
	// IsExpiryPostponed means that ExpiresAt has followed a correction of the device's clock.
	IsExpiryPostponed bool `json:"expiry_postponed,omitempty"`
	// MayHaveExpired marks an unsent message whose age no clock could tell. It is kept, but never sent.
	MayHaveExpired bool `json:"may_have_expired,omitempty"`
	// SendDeadline is when a sibling's message expires on the device that wrote it, by the relay's clock.
	SendDeadline time.Time `json:"send_deadline,omitzero"`
	// UptimeAtExpiry is ExpiresAt by the uptime of the system that queued the message.
	UptimeAtExpiry clock.Uptime `json:"uptime_at_expiry,omitzero"`
	// UptimeAtWriting is StoredAt by that uptime. Only a shown group message has it.
	UptimeAtWriting clock.Uptime `json:"uptime_at_writing,omitzero"`
	// EditedAt is the SentAt of the newest edit.
	EditedAt time.Time `json:"edited_at,omitzero"`
	// Reactions has the newest reaction of each user, withdrawn ones included.
	Reactions map[cert.Fingerprint]Reaction `json:"reactions,omitempty"`
	// Gossip lists the members whose keys the first submission of an outgoing group
	// message carries, unless GossipsAll is set.
	Gossip     []cert.Fingerprint `json:"gossip,omitempty"`
	GossipsAll bool               `json:"gossips_all,omitempty"`
	// Recipients has the start of each recipient's fingerprint, for an outgoing group message that the user sees.
	Recipients []byte `json:"recipients,omitempty"`
	// GroupState is the group at the writing of an outgoing notice of a removal.
	GroupState *group.Group `json:"group_state,omitempty"`
}

// Reaction is one user's reaction to a message. An empty Text withdraws it.
type Reaction struct {
	Text   string    `json:"text"`
	SentAt time.Time `json:"sent_at"`
}

func (d MessageDetails) encode() (string, error) {
	encoded, err := json.Marshal(d)
	return strings.TrimPrefix(string(encoded), "{}"), err
}

// newMessageDecoder returns a decoder that reuses its destinations for all rows,
// and gives them the types that database/sql assigns without reflection.
func newMessageDecoder() func(rowScanner) (Message, error) {
	var message Message
	var contact, state, from, details string
	var outgoing, sentAt, storedAt, kind, sortAt, expiresAt int64
	destinations := []any{
		&message.ID, &contact, &outgoing, &message.MessageID, &state, &message.Failure, &from,
		&sentAt, &storedAt, &message.Text, &message.Group, &details, &kind, &message.Target, &sortAt, &expiresAt,
	}
	return func(row rowScanner) (Message, error) {
		err := row.Scan(destinations...)
		message.Contact, message.Outgoing, message.State, message.From = cert.Fingerprint(contact), outgoing != 0, types.MessageState(state), address.Address(from)
		message.SentAt, message.StoredAt, message.Details = decodeTime(sentAt), decodeTime(storedAt), MessageDetails{}
		message.Kind, message.SortAt, message.ExpiresAt = MessageKind(kind), decodeTime(sortAt), decodeTime(expiresAt)
		if err == nil && details != "" {
			err = json.Unmarshal([]byte(details), &message.Details)
		}
		return message, err
	}
}

// minMessageIDStateName holds the least ID of the next message, as a decimal number.
const minMessageIDStateName = "min_message_id"

// selectSkippedID gives that ID if it is unused, and otherwise NULL, for the one after the greatest.
const selectSkippedID = "(SELECT CAST(value AS INTEGER) FROM state WHERE name = '" + minMessageIDStateName +
	"' AND CAST(value AS INTEGER) > (SELECT coalesce(max(id), 0) FROM messages))"

// SkipMessageIDs makes a copy of a profile assign none of the IDs that the original, or an earlier restore of
// the copy, may have assigned by now. The profile has existed since createdAt.
func (tx *Tx) SkipMessageIDs(createdAt, now time.Time) error {
	// No profile stores one message per minIDInterval for long. minSkipCount covers bursts and wrong clocks.
	const minIDInterval, minSkipCount = 10 * time.Millisecond, 1_000_000
	lastID, idErr := tx.GetLastMessageID()
	last, found, err := tx.GetMessage(lastID)
	if err := cmp.Or(idErr, err); err != nil {
		return err
	}
	if found {
		createdAt = last.StoredAt
	}
	nextID := lastID + minSkipCount + int64(max(now.Sub(createdAt), 0)/minIDInterval)
	// The first ID of a search block completes the previous block.
	nextID = (nextID/searchBlockSize + 1) * searchBlockSize
	return tx.PutState(minMessageIDStateName, State{Format: 1, Value: strconv.AppendInt(nil, nextID, 10)})
}

// InsertMessage stores message and returns its ID. If a message with the same
// deduplication key exists, it changes nothing and returns inserted = false.
func (tx *Tx) InsertMessage(message Message) (id int64, inserted bool, err error) {
	if message.State == types.MessageStateQueued {
		tx.Notify(TopicOutgoing)
	}
	details, err := message.Details.encode()
	if err != nil {
		return 0, false, err
	}
	id, inserted, err = getRow(tx, decodeColumn[int64],
		"INSERT INTO messages (id, "+messageColumns+") VALUES ("+selectSkippedID+", ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING RETURNING id",
		message.Contact.String(), message.Outgoing, message.MessageID, string(message.State), message.Failure,
		message.From.String(), encodeTime(message.SentAt), encodeTime(message.StoredAt), message.Text, message.Group, details,
		int(message.Kind), message.Target, cmp.Or(encodeTime(message.SortAt), encodeTime(message.StoredAt)), encodeTime(message.ExpiresAt))
	if inserted {
		tx.scheduleReindex(id)
	}
	return id, inserted, err
}

// GetMessage returns the message with the given ID.
func (tx *Tx) GetMessage(id int64) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), "SELECT id, "+messageColumns+" FROM messages WHERE id = ?", id)
}

// FindOutgoingMessage returns the outgoing message with the given Message-ID.
func (tx *Tx) FindOutgoingMessage(messageID string) (message Message, found bool, err error) {
	return getRow(tx, newMessageDecoder(), "SELECT id, "+messageColumns+" FROM messages WHERE message_id = ? AND outgoing", messageID)
}

// PutAttachmentData stores the content of the attachment with the given index. It compresses
// content that shrinks by half, so that a small mail cannot expand to fill the disk.
func (tx *Tx) PutAttachmentData(messageID int64, index int, data []byte) error {
	const minCompressedSize = 16 << 10
	isCompressed := false
	if len(data) >= minCompressedSize {
		if compressed := s2.Encode(nil, data); len(compressed) <= len(data)/2 {
			data, isCompressed = compressed, true
		}
	}
	_, err := tx.execute("INSERT INTO attachments (message, list_index, data, is_compressed) VALUES (?, ?, coalesce(?, x''), ?)", messageID, index, data, isCompressed)
	return err
}

// GetAttachmentData returns what PutAttachmentData stored.
func (tx *Tx) GetAttachmentData(messageID int64, index int) (data []byte, found bool, err error) {
	return getRow(tx, func(row rowScanner) (data []byte, err error) {
		var isCompressed bool
		if err := row.Scan(&data, &isCompressed); err != nil || !isCompressed {
			return data, err
		}
		return s2.Decode(nil, data)
	}, "SELECT data, is_compressed FROM attachments WHERE message = ? AND list_index = ?", messageID, index)
}

// SetSubmissionResult stores the State, Failure and From of message.
func (tx *Tx) SetSubmissionResult(message Message) error {
	if message.State == types.MessageStateQueued {
		tx.Notify(TopicOutgoing)
	}
	_, err := tx.execute("UPDATE messages SET state = ?, failure = ?, from_address = ? WHERE id = ?",
		string(message.State), message.Failure, message.From.String(), message.ID)
	return err
}
