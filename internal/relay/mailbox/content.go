package mailbox

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/mailbatch"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// maxDamagedBodies bounds damageLog.
const maxDamagedBodies = 1 << 16

// ErrDamaged means that the body of a message is damaged, and that no other node
// can repair it.
var ErrDamaged = errors.New("the body of the message is permanently damaged")

var damagedMessageCount = counter.New("damaged_messages", "Reads of a message whose body is permanently damaged.")

// ReadMessage returns the RFC 5322 bytes of a message that was read from the same
// reader. The caller must not modify them. Use OpenMessage above store.ChunkBytes, and for
// what a client gets.
//
// A message that is permanently damaged reads as a notice that says so, so that a
// client can go on to the next one.
func (s *Service) ReadMessage(reader store.Reader, message Message) ([]byte, error) {
	entry, err := s.readEntry(reader, &message)
	if errors.Is(err, ErrDamaged) {
		return message.formatDamageNotice(), nil
	}
	return entry.Assemble(), err
}

func (s *Service) readEntry(reader store.Reader, message *Message) (entry mailbatch.Entry, err error) {
	entry.UID, entry.ArrivedAt = message.UID, message.Received
	if entry.Data, err = s.readBody(reader, message); err == nil && message.IsSlice() {
		entry.From, entry.MessageID, entry.KeyPacket = message.From, message.deriveMessageID(), message.keyPacket
	}
	return entry, err
}

// ReadEntry is OpenMessage for a slice, which it does not assemble, or for a message of
// at most store.ChunkBytes. Unless buffer is nil, the result is valid only until its next use.
func (s *Service) ReadEntry(ctx context.Context, message Message, buffer *store.ReadBuffer) (entry mailbatch.Entry, err error) {
	err = s.store.ViewLocalWithBuffer(ctx, buffer, func(reader store.Reader) (err error) {
		entry, err = s.readEntry(reader, &message)
		return err
	})
	if errors.Is(err, ErrDamaged) {
		entry.Data, err = s.replaceDamagedMessage(ctx, &message)
	}
	return entry, err
}

// OpenMessage is ReadMessage for any size, outside a transaction. The result holds at most
// store.ChunkBytes in memory. It fails with store.ErrBlobNotFound once the message is deleted.
//
// It returns a damage notice only after a commit has cleared the message's IDs, so that
// acknowledging the notice does not tell the sender that the message was fetched.
func (s *Service) OpenMessage(ctx context.Context, message Message) (*io.SectionReader, error) {
	if message.IsSlice() || message.Size <= store.ChunkBytes {
		entry, err := s.ReadEntry(ctx, message, nil)
		return newSectionReader(entry.Assemble()), err
	}
	body, err := s.openBody(ctx, &message)
	if errors.Is(err, ErrDamaged) {
		text, err := s.replaceDamagedMessage(ctx, &message)
		return newSectionReader(text), err
	}
	return body, err
}

func newSectionReader(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// replaceDamagedMessage returns the notice that a client gets in place of message.
func (s *Service) replaceDamagedMessage(ctx context.Context, message *Message) (text []byte, err error) {
	if owner, uid := message.owner, message.UID; !message.isLost {
		var hadMarks bool
		err = s.store.Update(ctx, func(tx *store.Tx) (err error) {
			if s.deleteChatMarks != nil && message.From != "" && !message.IsSlice() {
				hadMarks, err = s.deleteChatMarks(tx, message.From.Domain())
			}
			return errors.Join(err, s.markLost(tx, owner, uid))
		})
		if err == nil && hadMarks {
			err = s.store.BeginEpoch(ctx) // Another relay reads its marks when it sees a new epoch.
		}
	}
	return message.formatDamageNotice(), err
}

// markLost clears the IDs of a permanently damaged message, and makes its next repeat be stored.
func (s *Service) markLost(tx *store.Tx, owner address.Address, uid uint32) error {
	current, err := s.openMailbox(tx, owner)
	if err == nil && current.tailLength > 0 {
		err = s.indexTail(tx, current)
	}
	if err != nil {
		return err
	}
	return editMessages(tx, current, []uint32{uid}, func(stored *Message) (isKept bool, err error) {
		if !stored.isLost {
			err = removeFromDeliveryRecord(tx, stored)
		}
		stored.isLost, stored.DeliveryID, stored.aliasIDs = true, api.DeliveryID{}, nil
		return true, err
	})
}

func (s *Service) openBody(ctx context.Context, message *Message) (*io.SectionReader, error) {
	body, err := s.store.OpenBody(ctx, message.blob)
	if err == nil && s.damage.contains(message.getBodyKey()) {
		// An earlier reader has failed after it had promised the client a length.
		_, err = io.Copy(io.Discard, body)
	} else if err == nil {
		return io.NewSectionReader(checkedBody{body, s, message.getBodyKey()}, 0, body.Size()), nil
	}
	if err := s.judgeRead(message.getBodyKey(), err); err != nil {
		return nil, err
	}
	return s.openBody(ctx, message)
}

// checkedBody records the damage that it finds.
type checkedBody struct {
	body    io.ReaderAt
	service *Service
	key     bodyKey
}

func (c checkedBody) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := c.body.ReadAt(buffer, offset)
	if errors.Is(err, store.ErrCorrupt) {
		err = c.service.judgeRead(c.key, err)
	}
	return length, err
}

// readBody returns the data, or the payload of a slice. It also sets the From and the
// keyPacket of a packed slice, which must not be stored again afterwards.
func (s *Service) readBody(reader store.Reader, message *Message) (data []byte, err error) {
	if message.hasPackLocation() {
		data, err = readPackedSlice(reader, message)
	}
	if _, isTransaction := reader.(*store.Tx); !isTransaction && message.isPacked() && errors.Is(err, store.ErrBlobNotFound) {
		// Since reader's state, the pack may have been rewritten and its old file removed.
		// The caller would take the slice for deleted, and a client would skip it.
		err = s.store.ViewLocal(context.Background(), func(current store.Reader) (err error) {
			data, err = readPackedSlice(current, message)
			return err
		})
	}
	if err == nil && message.hasBodyBlob() {
		data, err = reader.GetBlob(message.blob)
	}
	return data, s.judgeRead(message.getBodyKey(), err)
}

// judgeRead takes the result of reading a whole body, and turns damage that no node
// can repair into ErrDamaged.
func (s *Service) judgeRead(key bodyKey, err error) error {
	if err == nil {
		s.damage.remove(key)
	}
	if errors.Is(err, store.ErrCorrupt) {
		s.damage.add(key)
	}
	if !errors.Is(err, store.ErrBlobLost) {
		return err
	}
	damagedMessageCount.Add(1)
	s.logger.Error("a stored message is damaged", "error", err)
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

type bodyKey struct {
	blob, pack        store.BlobID
	offset, gapLength uint32
}

func (m *Message) getBodyKey() bodyKey {
	return bodyKey{m.blob, m.pack.id, m.pack.offset, m.pack.gapLength}
}

// damageLog has the bodies that were found damaged.
type damageLog struct {
	mutex sync.RWMutex
	keys  map[bodyKey]bool
}

func (d *damageLog) contains(key bodyKey) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.keys[key]
}

func (d *damageLog) add(key bodyKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.keys == nil || len(d.keys) > maxDamagedBodies {
		d.keys = map[bodyKey]bool{}
	}
	d.keys[key] = true
}

func (d *damageLog) remove(key bodyKey) {
	if d.contains(key) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.keys, key)
	}
}

func (m *Message) formatDamageNotice() []byte {
	return notice.FormatDamage(m.owner.Domain(), m.deriveMessageID(), m.From, m.Received)
}

// deriveMessageID returns a slice's Message-ID, in the form of a random one.
// Other recipients cannot predict it, because they never see the key packet.
func (m *Message) deriveMessageID() string {
	var buffer [256]byte
	input := appendField(appendField(append(buffer[:0], 1), m.keyPacket), m.owner)
	seed := sha256.Sum256(binary.AppendUvarint(binary.AppendUvarint(input, uint64(m.UID)), uint64(max(m.Received.UnixMicro(), 0))))
	return string(append(lowerCaseBase32.AppendEncode(buffer[:0], seed[:20])[:26], "@localhost"...))
}

var lowerCaseBase32 = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

// ReadEnvelope returns a message that was read from the same reader in the form in
// which it was delivered, or ErrDamaged. A slice stays sliced. A whole message
// has its Body and its deduplication key, except that one from store format 2 has
// its Data and no key.
func (s *Service) ReadEnvelope(reader store.Reader, message Message) (result envelope.Envelope, err error) {
	if isLargeImport := message.IsImported() && message.Size > store.ChunkBytes; message.IsSlice() || len(message.deduplicationKey) == 0 && !isLargeImport {
		result.Data, err = s.readBody(reader, &message)
	} else {
		result.Body = store.Body{ID: message.blob, Size: message.Size}
	}
	result.From, result.Recipients, result.Class, result.IsForwarded = message.From, []address.Address{message.owner}, message.Class, message.IsForwarded
	if !message.DeliveryID.IsZero() {
		result.DeliveryIDs = []api.DeliveryID{message.DeliveryID}
	}
	if result.SourceDomain, result.DeduplicationKey = message.sourceDomain, message.deduplicationKey; message.IsSlice() {
		result.KeyPackets, result.SourceDomain = [][]byte{message.keyPacket}, message.From.Domain()
	}
	return result, err
}
