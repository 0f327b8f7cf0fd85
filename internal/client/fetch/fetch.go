package fetch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/format/mailbatch"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	// MaxMessageSize is above the 50 MiB that stock relays accept.
	MaxMessageSize = 64 << 20

	// A batch ends at whichever of these limits it reaches first.
	maxBatchMessages = 512
	maxBatchSize     = 4 << 20
	// maxSmallSize is the greatest size of a message that shares its batch with others.
	maxSmallSize = mailbatch.MaxMessageBytes
	// maxListedCount bounds the messages that await their download.
	maxListedCount = 1 << 21
	// pageSize is the number of UIDs that one command lists in a mailbox with more messages.
	pageSize = 1 << 16

	// digestPrefixSize covers the Message-ID or the DKIM signature of a message.
	digestPrefixSize = 1024
)

var (
	errTooLarge = fmt.Errorf("message is larger than %d bytes", MaxMessageSize)
	errDamaged  = errors.New("the relay's copy of the message is damaged")
)

// Message is one message of the mailbox.
type Message struct {
	UID uint32
	// Raw is nil if Err or IsCopy is set.
	Raw []byte
	// IsCopy means that the CopyFilter has recognized the message.
	IsCopy bool
	// ArrivedAt is when the mailbox got the message, by the relay's clock.
	ArrivedAt time.Time
	// IsAcknowledged means that one of the user's devices had stored the message before this session.
	IsAcknowledged bool
	// IsUnacknowledged means that none had. It is false if the relay reports no cursors.
	IsUnacknowledged bool
	// Err says why the message can never be downloaded.
	Err error
	// prefix is the start of a message without Raw, if the relay can read that.
	prefix []byte
}

// GetPrefix returns what the device has read of a message without Raw.
func (m Message) GetPrefix() []byte { return m.prefix }

// CopyFilter reports whether the large message that starts with head need not be downloaded. head has
// pgpmime.HeadSize bytes, unless the relay misbehaves.
type CopyFilter func(head []byte) (isCopy bool, err error)

// IsLarge reports whether a CopyFilter would be asked about a copy of the downloaded message. The
// fields that relays add can make that copy longer.
func (m Message) IsLarge() bool { return len(m.Raw) > maxSmallSize-pgpmime.HeadSize }

// ComputeDigest identifies a message by its first bytes and its arrival, since a relay that has
// lost a message can receive it again. The result is empty if the first bytes are unreadable.
func (m Message) ComputeDigest() string {
	if m.Raw != nil {
		m.prefix = m.Raw
	}
	if m.prefix == nil {
		return ""
	}
	digest := sha256.Sum256(m.prefix[:min(len(m.prefix), digestPrefixSize)])
	return fmt.Sprintf("%x@%d", digest[:16], m.ArrivedAt.Unix())
}

// listing holds the messages that the server has named and Fetch has not yet yielded. It keeps
// the content of only as many as fit a batch.
type listing struct {
	entries  []fetchData
	bodySize int
	// isPushed is set once the server sends new messages by itself.
	isPushed bool
}

func (l *listing) add(data fetchData) error {
	if len(l.entries) == maxListedCount {
		return fmt.Errorf("mailbox has more than %d new messages", maxListedCount)
	}
	if l.bodySize >= maxBatchSize {
		data.Raw = nil
	} else if data.isPartial && len(data.Raw) > maxSmallSize {
		data.Raw, data.prefix = nil, slices.Clone(data.Raw[:pgpmime.HeadSize])
	}
	l.entries, l.bodySize = append(l.entries, data), l.bodySize+len(data.Raw)+len(data.prefix)
	return nil
}

// download is a command for items, one of which is a body, of each of uids.
type download struct {
	command
	uids  []uint32
	found map[uint32]fetchData
}

func (s *Session) newDownload(uids []uint32, items string) *download {
	texts, found := make([]string, len(uids)), make(map[uint32]fetchData)
	for index, uid := range uids {
		texts[index] = strconv.FormatUint(uint64(uid), 10)
	}
	allowance := 2 * MaxMessageSize
	return &download{command{text: "UID FETCH " + strings.Join(texts, ",") + " (UID " + items + ")", onData: func(next response) bool {
		_, rest := cutValue(next.text)
		keyword, list := cutValue(rest)
		if !strings.EqualFold(keyword, "FETCH") {
			return false
		}
		data, err := parseFetch(list, next.literals)
		if _, isRequested := slices.BinarySearch(uids, data.UID); err != nil || !data.hasBody || !isRequested {
			return false
		}
		if allowance -= len(data.Raw); allowance < 0 {
			s.connection.socket.Drop() // The server has understated the sizes.
		}
		found[data.UID] = data
		return true
	}}, uids, found}
}

func (s *Session) newPrefixDownload(uid uint32, size int) *download {
	return s.newDownload([]uint32{uid}, fmt.Sprintf("INTERNALDATE BODY.PEEK[]<0.%d>", size))
}

// runDownload sends request unless the login has, and returns the items of each message that still exists.
func (s *Session) runDownload(ctx context.Context, request *download) (_ map[uint32]fetchData, err error) {
	if request == s.cursorDownload {
		s.cursorDownload, err = nil, s.connection.wait(ctx, &request.command)
	} else {
		err = s.connection.run(ctx, &request.command)
	}
	if _, isStatus := errors.AsType[*statusError](err); err != nil && !isStatus {
		return nil, fmt.Errorf("IMAP fetch: %w", err) // The reader may still write to found.
	} else if err != nil && !hasCode(err, "EXPUNGEISSUED") {
		return request.found, fmt.Errorf("IMAP fetch: %w", err)
	}
	return request.found, nil
}

// downloadPrefix returns the result of a request from newPrefixDownload.
func (s *Session) downloadPrefix(ctx context.Context, request *download) (message Message, exists bool, err error) {
	found, err := s.runDownload(ctx, request)
	if hasCode(err, "CORRUPTION") {
		return Message{}, true, nil
	}
	data, exists := found[request.uids[0]]
	return Message{ArrivedAt: data.ArrivedAt, prefix: data.Raw}, exists, err
}

// CheckCursor reports whether the mailbox continues the history in which the message with the
// given UID had the given digest. It does not if UIDVALIDITY has changed, or if the server has
// come back with an old disk and assigns that UID again.
func (s *Session) CheckCursor(ctx context.Context, uidValidity, uid uint32, digest string) (isValid bool, err error) {
	if uidNext := readLocked(s, &s.uidNext); uidValidity != s.UIDValidity() || (uidNext != 0 && uid >= uidNext) {
		return false, nil
	}
	request := s.cursorDownload
	if request == nil || request.uids[0] != uid {
		request = s.newPrefixDownload(uid, digestPrefixSize)
	}
	message, exists, err := s.downloadPrefix(ctx, request)
	actual := message.ComputeDigest()
	// Earlier releases stored the digest without the arrival.
	withoutArrival, _, _ := strings.Cut(actual, "@")
	// The message is missing if it was acknowledged and deleted. One that has taken its UID
	// cannot have been.
	return !exists || digest == actual || digest == withoutArrival, err
}

// getMaxNewCount returns how many messages there can be above afterUID, which UIDNEXT shows just after SELECT.
func (s *Session) getMaxNewCount(afterUID uint32) (maxCount int64, isCounted bool) {
	uidNext := readLocked(s, &s.uidNext)
	return int64(uidNext) - int64(afterUID) - 1, !s.hasFetched && len(s.newMail) == 0 && uidNext != 0
}

// listNewMessages returns the messages above afterUID and up to lastUID in order, some with
// their content.
func (s *Session) listNewMessages(ctx context.Context, afterUID, lastUID uint32) ([]fetchData, error) {
	maxCount, isCounted := s.getMaxNewCount(afterUID)
	s.clearNewMail()
	s.hasFetched = true
	if !s.isPushed && afterUID != math.MaxUint32 && (!isCounted || maxCount > 0) {
		items := "UID INTERNALDATE RFC822.SIZE"
		if s.usesKeyword() {
			items += " FLAGS"
		}
		if lastUID == math.MaxUint32 && (!isCounted || maxCount < maxBatchMessages) {
			items += fmt.Sprintf(" BODY.PEEK[]<0.%d>", maxSmallSize+1)
		}
		// With "*" as the upper bound, the server would send its last message again whenever
		// there is no new one (RFC 9051, section 6.4.9).
		request := fmt.Sprintf("UID FETCH %d:%d (%%s)", afterUID+1, lastUID)
		err := s.connection.run(ctx, &command{text: fmt.Sprintf(request, items)})
		if hasCode(err, "CORRUPTION") {
			err = s.connection.run(ctx, &command{text: fmt.Sprintf(request, "UID INTERNALDATE RFC822.SIZE")})
		}
		if err != nil && !hasCode(err, "EXPUNGEISSUED") {
			return nil, fmt.Errorf("IMAP fetch: %w", err)
		}
	}
	return s.takeListing(afterUID), nil
}

// takeListing empties the listing, and returns its messages above afterUID in order.
func (s *Session) takeListing(afterUID uint32) []fetchData {
	s.mutex.Lock()
	entries := s.listing.entries
	s.listing.entries, s.listing.bodySize = nil, 0
	s.mutex.Unlock()
	slices.SortStableFunc(entries, func(first, second fetchData) int { return cmp.Compare(first.UID, second.UID) })
	entries = slices.CompactFunc(entries, func(first, second fetchData) bool { return first.UID == second.UID })
	return slices.DeleteFunc(entries, func(entry fetchData) bool { return entry.UID <= afterUID })
}

// Fetch passes every message with a UID above afterUID to consume, in batches and in ascending
// order of UID. It stops at the first error of consume. afterUID must not decrease between calls.
func (s *Session) Fetch(ctx context.Context, afterUID uint32, consume func([]Message) error) error {
	return s.FetchFiltered(ctx, afterUID, nil, consume)
}

// FetchFiltered is Fetch, but asks filter, unless that is nil, before it downloads a large message.
func (s *Session) FetchFiltered(ctx context.Context, afterUID uint32, filter CopyFilter, consume func([]Message) error) error {
	s.lastUID = max(s.lastUID, afterUID)
	if s.cursorDownload != nil {
		// It would otherwise consume a later command's response for the same UID.
		if _, _, err := s.downloadPrefix(ctx, s.cursorDownload); err != nil {
			return err
		}
	}
	maxCount, isCounted := s.getMaxNewCount(afterUID)
	if s.hasExtension() && !s.isPushed && !s.lacksBatches && (s.prefetch != nil || !isCounted || maxCount > 0) {
		err := s.fetchBatches(ctx, afterUID, filter, consume)
		if s.lacksBatches = errors.Is(err, errNoBatches); !s.lacksBatches {
			return err
		}
	}
	if backlogEnd := s.GetLastAssignedUID(); !s.hasFetched && s.selectedCount > pageSize {
		for afterUID < backlogEnd {
			pageEnd := afterUID + min(backlogEnd-afterUID, pageSize)
			if err := s.fetchRange(ctx, afterUID, pageEnd, filter, consume); err != nil {
				return err
			}
			afterUID = pageEnd
		}
	}
	return s.fetchRange(ctx, afterUID, math.MaxUint32, filter, consume)
}

func (s *Session) fetchRange(ctx context.Context, afterUID, lastUID uint32, filter CopyFilter, consume func([]Message) error) error {
	entries, err := s.listNewMessages(ctx, afterUID, lastUID)
	if err != nil {
		return err
	}
	return s.consumeEntries(ctx, entries, filter, consume)
}

func (s *Session) consumeEntries(ctx context.Context, entries []fetchData, filter CopyFilter, consume func([]Message) error) (err error) {
	for len(entries) > 0 && err == nil {
		// A large message is a batch of its own.
		length, size := 1, entries[0].size
		for ; entries[0].size <= maxSmallSize && length < min(len(entries), maxBatchMessages) && size < maxBatchSize && entries[length].size <= maxSmallSize; length++ {
			size += entries[length].size
		}
		if err = s.applyFilter(ctx, &entries[0], filter); err != nil {
			break
		}
		if err = s.consumeBatch(ctx, entries[:length], consume); err == nil {
			s.lastUID = entries[length-1].UID
		}
		clear(entries[:length])
		entries = entries[length:]
	}
	return err
}

// applyFilter sets entry.IsCopy.
func (s *Session) applyFilter(ctx context.Context, entry *fetchData, filter CopyFilter) (err error) {
	if filter == nil || entry.Raw != nil || entry.size <= maxSmallSize || entry.size > MaxMessageSize {
		return nil
	}
	if entry.prefix == nil {
		start, _, err := s.downloadPrefix(ctx, s.newPrefixDownload(entry.UID, pgpmime.HeadSize))
		if entry.prefix = start.prefix; err != nil {
			return err
		}
	}
	entry.IsCopy, err = filter(entry.prefix)
	return err
}

func (s *Session) consumeBatch(ctx context.Context, entries []fetchData, consume func([]Message) error) (err error) {
	var batch []Message
	if first := entries[0]; first.size > MaxMessageSize {
		batch = []Message{{UID: first.UID, ArrivedAt: first.ArrivedAt, Err: errTooLarge}}
	} else if batch, err = s.completeBatch(ctx, entries); err != nil || len(batch) == 0 {
		return err
	}
	acknowledgedUID, hasCursors := readLocked(s, &s.acknowledgedUID), readLocked(s, &s.deviceCursors) != ""
	for index, message := range batch {
		batch[index].IsAcknowledged = message.IsAcknowledged || message.UID <= acknowledgedUID
		batch[index].IsUnacknowledged = hasCursors && message.UID > acknowledgedUID
		// The cursor needs a digest at every message.
		if message.Err != nil {
			start, _, err := s.downloadPrefix(ctx, s.newPrefixDownload(message.UID, digestPrefixSize))
			if err != nil {
				return err
			}
			batch[index].prefix = start.prefix
		}
	}
	if err := consume(batch); err != nil {
		return err
	}
	return s.markStored(ctx, batch)
}

// completeBatch downloads the missing content of entries, and leaves out expunged messages.
func (s *Session) completeBatch(ctx context.Context, entries []fetchData) (batch []Message, err error) {
	var missing []uint32
	for _, entry := range entries {
		if entry.Raw == nil && !entry.IsCopy {
			missing = append(missing, entry.UID)
		}
	}
	var found map[uint32]fetchData
	if len(missing) > 0 {
		s.isBusy.Store(true)
		defer s.isBusy.Store(false)
		found, err = s.runDownload(ctx, s.newDownload(missing, "BODY.PEEK[]"))
	}
	isDamaged := hasCode(err, "CORRUPTION")
	if err != nil && !isDamaged {
		return nil, err
	}
	for index, entry := range entries {
		switch data, isFound := found[entry.UID]; {
		case entry.Raw != nil || entry.IsCopy:
		case isFound && data.Raw == nil:
			entry.Err = errTooLarge
		case isFound:
			entry.Raw = data.Raw
		case isDamaged && len(missing) == 1:
			entry.Err = errDamaged
		case isDamaged:
			// The damaged message may have ended the response, so each is tried alone.
			alone, err := s.completeBatch(ctx, entries[index:index+1])
			if err != nil {
				return nil, err
			}
			batch = append(batch, alone...)
			continue
		default:
			continue
		}
		batch = append(batch, entry.Message)
	}
	return batch, nil
}
