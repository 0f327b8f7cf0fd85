package mailbox

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Flags is a set of IMAP system flags. Its bits are stored on disk.
type Flags byte

// The system flags (RFC 3501, section 2.3.2).
const (
	FlagSeen Flags = 1 << iota
	FlagAnswered
	FlagFlagged
	FlagDeleted
	FlagDraft
)

// Message describes a stored message. [Service.ReadMessage] returns its bytes.
type Message struct {
	UID uint32
	// From is the envelope sender. It is empty for a bounce.
	From  address.Address
	Class envelope.Class
	// Size is what the quota counts: the length of the message or, for a
	// slice, that of its payload and key packet.
	Size        int64
	Received    time.Time
	Flags       Flags
	IsForwarded bool

	owner     address.Address
	blob      store.BlobID
	keyPacket []byte // nil unless the message is a slice
	// chargedSource is the sending relay whose share of the update quota holds
	// the message, or empty for the unmetered part.
	chargedSource string
}

// IsSlice reports whether ReadMessage assembles the message from a shared
// payload.
func (m Message) IsSlice() bool { return m.keyPacket != nil }

func buildMessageKey(owner address.Address, uid uint32) store.Key {
	return buildOwnerKey(tableMessages, owner).AppendUint32(uid)
}

func putMessage(tx *store.Tx, owner address.Address, message Message) {
	tx.Set(buildMessageKey(owner, message.UID), store.NewEncoder(1).Grow(len(message.From)+len(message.keyPacket)+32).
		PutString(string(message.From)).PutUint(uint64(message.Class)).PutInt(message.Size).PutTime(message.Received).
		PutUint(uint64(message.Flags)).PutUint(uint64(message.blob)).PutString(message.chargedSource).PutBytes(message.keyPacket).
		PutBool(message.IsForwarded).Bytes())
}

func decodeMessage(owner address.Address, key, value []byte) (Message, error) {
	fields := store.NewKeyDecoder(key)
	fields.ReadString()
	row := store.NewDecoder(value, 1)
	message := Message{
		UID:  fields.ReadUint32(),
		From: address.Address(row.ReadString()), Class: envelope.Class(row.ReadUint()), Size: row.ReadInt(), Received: row.ReadTime(),
		Flags: Flags(row.ReadUint()), blob: store.BlobID(row.ReadUint()), chargedSource: row.ReadString(),
		keyPacket: row.ReadBytes(), IsForwarded: row.ReadBool(), owner: owner,
	}
	if err := row.Finish(); err != nil {
		return Message{}, fmt.Errorf("read message row: %w", err)
	}
	return message, fields.Err()
}

// Scan visits the messages of owner with a UID of at least firstUID, in
// ascending order, until visit returns false or an error.
func (s *Service) Scan(reader store.Reader, owner address.Address, firstUID uint32, visit func(Message) (more bool, err error)) error {
	current, err := loadCheckpoint(reader, owner)
	if err != nil {
		return err
	}
	return current.scanMessages(reader, firstUID, visit)
}

func (current *state) scanMessages(reader store.Reader, firstUID uint32, visit func(Message) (bool, error)) error {
	lower := buildMessageKey(current.owner, max(firstUID, current.firstUID))
	return reader.Scan(lower, buildOwnerKey(tableMessages, current.owner).End(), func(key, value []byte) (bool, error) {
		message, err := decodeMessage(current.owner, key, value)
		if err != nil {
			return false, err
		}
		return visit(message)
	})
}

// Listing is the part of a mailbox's UIDs that ListUIDs returns.
type Listing struct {
	UIDs []uint32
	// NextUID and MessageCount describe the whole mailbox, as in Status.
	NextUID      uint32
	MessageCount int
}

// ListUIDs returns the ascending UIDs of at least firstUID. It takes one lookup
// and one scan.
func (s *Service) ListUIDs(reader store.Reader, owner address.Address, firstUID uint32) (Listing, error) {
	checkpoint, err := loadCheckpoint(reader, owner)
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{NextUID: checkpoint.nextUID, MessageCount: checkpoint.messageCount}
	err = checkpoint.scanMessages(reader, min(firstUID, checkpoint.checkpointUID), func(message Message) (bool, error) {
		if message.UID >= checkpoint.checkpointUID {
			listing.NextUID, listing.MessageCount = message.UID+1, listing.MessageCount+1
		}
		if message.UID >= firstUID {
			listing.UIDs = append(listing.UIDs, message.UID)
		}
		return true, nil
	})
	return listing, err
}

// GetMessage returns the message of owner with the given UID.
func (s *Service) GetMessage(reader store.Reader, owner address.Address, uid uint32) (message Message, found bool, err error) {
	key := buildMessageKey(owner, uid)
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return Message{}, false, err
	}
	message, err = decodeMessage(owner, key, value)
	return message, err == nil, err
}

// ReadMessage returns the RFC 5322 bytes of a message that was read from the
// same reader. The caller must not modify them.
func (s *Service) ReadMessage(reader store.Reader, message Message) ([]byte, error) {
	data, err := reader.GetBlob(message.blob)
	if err != nil || !message.IsSlice() {
		return data, err
	}
	return keyupdate.Assemble(message.From, message.deriveMessageID(), message.Received, [][]byte{message.keyPacket}, data), nil
}

// deriveMessageID returns a slice's Message-ID, in the form of a random one.
// Other recipients cannot predict it, because they never see the key packet.
func (m Message) deriveMessageID() string {
	seed := sha256.Sum256(store.NewEncoder(1).PutBytes(m.keyPacket).PutString(string(m.owner)).
		PutUint(uint64(m.UID)).PutTime(m.Received).Bytes())
	return strings.ToLower(base32.StdEncoding.EncodeToString(seed[:])[:26]) + "@localhost"
}

// ReadEnvelope returns a message that was read from the same reader in the form
// in which it was delivered, so a slice stays sliced. The result has no
// deduplication key, and only that of a slice has a source domain.
func (s *Service) ReadEnvelope(reader store.Reader, message Message) (envelope.Envelope, error) {
	data, err := reader.GetBlob(message.blob)
	result := envelope.Envelope{
		From: message.From, Recipients: []address.Address{message.owner}, Class: message.Class, Data: data, IsForwarded: message.IsForwarded,
	}
	if message.IsSlice() {
		result.KeyPackets, result.SourceDomain = [][]byte{message.keyPacket}, message.From.Domain()
	}
	return result, err
}

// UpdateFlags clears and then sets flags of one message, and returns the result.
func (s *Service) UpdateFlags(tx *store.Tx, owner address.Address, uid uint32, cleared, set Flags) (result Flags, found bool, err error) {
	message, found, err := s.GetMessage(tx.BypassCache(), owner, uid)
	if err != nil || !found {
		return 0, false, err
	}
	if flags := message.Flags&^cleared | set; flags != message.Flags {
		message.Flags = flags
		putMessage(tx, owner, message)
	}
	return message.Flags, true, nil
}

// Expunge deletes those of the given messages that have FlagDeleted and that no
// linked device lacks.
func (s *Service) Expunge(tx *store.Tx, owner address.Address, uids []uint32) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	for _, uid := range uids {
		message, found, err := s.GetMessage(tx.BypassCache(), owner, uid)
		if err == nil && found && message.Flags&FlagDeleted != 0 && uid <= current.getLowestCursor() {
			err = current.deleteMessage(tx, message)
		}
		if err != nil {
			return err
		}
	}
	s.saveState(tx, current)
	return nil
}

// deleteMessage removes message. The caller saves the state.
func (current *state) deleteMessage(tx *store.Tx, message Message) error {
	tx.Delete(buildMessageKey(current.owner, message.UID))
	if err := current.addUsage(tx, message, -1); err != nil {
		return err
	}
	return tx.ReleaseBlob(message.blob, 1)
}

// deleteMessagesThrough removes the messages up to and including lastUID. The
// caller saves the state.
func (current *state) deleteMessagesThrough(tx *store.Tx, lastUID uint32) error {
	lastUID = min(lastUID, current.nextUID-1)
	if lastUID < current.firstUID {
		return nil
	}
	err := current.scanMessages(tx, 0, func(message Message) (bool, error) {
		if message.UID > lastUID {
			return false, nil
		}
		return true, current.deleteMessage(tx, message)
	})
	current.firstUID = lastUID + 1
	return err
}
