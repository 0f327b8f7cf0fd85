package imapd

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxFetchItems bounds how often one FETCH reads each message.
	maxFetchItems = 16
	// maxSentUIDs bounds session.sentUIDs, which grows over consecutive FETCH commands.
	maxSentUIDs = 1 << 14
	// entryBytes estimates the memory of an entry, and contentOverheadBytes that of
	// an open message beside its bytes.
	entryBytes           = 256
	contentOverheadBytes = 8 << 10
	dateTimeLayout       = "02-Jan-2006 15:04:05 -0700"
)

// fetchItem is one data item of RFC 3501 section 6.4.5.
type fetchItem struct {
	// name is as in the response.
	name string
	// section is nil unless the item is a part of the message.
	section  *section
	setsSeen bool
	// maxSize, unless 0, omits the item from a larger message.
	maxSize int64
}

// section is a section-spec with its partial range.
type section struct {
	path []uint32
	// specifier is "", HEADER, HEADER.FIELDS, HEADER.FIELDS.NOT, MIME or TEXT.
	specifier  string
	fieldNames []string
	// length is 0 for the whole section.
	offset, length int64
}

func (s *session) runFetch(c *command) error {
	c.expect(' ')
	set := c.readNumberSet()
	c.expect(' ')
	var items []fetchItem
	c.readItemOrList(func() { items = append(items, c.readFetchItems()...) })
	if len(items) > maxFetchItems {
		c.fail("FETCH exceeds %d items", maxFetchItems)
	}
	if err := c.readEnd(); err != nil {
		return err
	}
	if c.isUID {
		var err error
		if set, err = s.widenForCatchUp(set, items); err != nil {
			return err
		}
	}
	setsSeen := !s.selection.isReadOnly && slices.ContainsFunc(items, func(item fetchItem) bool { return item.setsSeen })
	if setsSeen && !slices.Contains(items, fetchItem{name: "FLAGS"}) {
		items = slices.Insert(items, 0, fetchItem{name: "FLAGS"})
	}
	return s.visitPages(s.selection.uids.resolveSet(set, c.isUID), maxPageMessages, func(page []entry) error {
		if setsSeen {
			if err := s.updateFlags(page, 0, mailbox.FlagSeen, true); err != nil {
				return err
			}
		}
		return s.writePage(page, items)
	})
}

// readFetchItems returns no item for UID, which every response has.
func (c *command) readFetchItems() []fetchItem {
	switch name := c.readKeyword(); name {
	case "UID":
	case "FAST", "ALL", "FULL":
		items := []fetchItem{{name: "FLAGS"}, {name: "INTERNALDATE"}, {name: "RFC822.SIZE"}, {name: "ENVELOPE"}, {name: "BODY"}}
		return items[:3+slices.Index([]string{"FAST", "ALL", "FULL"}, name)]
	case "FLAGS", "INTERNALDATE", "RFC822.SIZE", "ENVELOPE", "BODYSTRUCTURE":
		return []fetchItem{{name: name}}
	case "RFC822", "RFC822.HEADER", "RFC822.TEXT":
		specifier := strings.TrimPrefix(name[len("RFC822"):], ".")
		return []fetchItem{{name: name, section: &section{specifier: specifier}, setsSeen: specifier != "HEADER"}}
	case "BODY", "BODY.PEEK":
		if name == "BODY" && !c.hasNext('[') {
			return []fetchItem{{name: name}}
		}
		item := c.readSectionItem()
		item.setsSeen = name == "BODY"
		return []fetchItem{item}
	default:
		c.fail("unknown FETCH item %.20s", name)
	}
	return nil
}

func (c *command) readSectionItem() fetchItem {
	var parsed section
	var labels []string
	c.expect('[')
	for hasMore := !c.hasNext(']'); hasMore && c.err == nil; hasMore = parsed.specifier == "" && c.accept('.') {
		if len(c.line) > 0 && isDigit(c.line[0]) && len(parsed.path) < maxPartDepth {
			parsed.path = append(parsed.path, c.readPositiveNumber())
			labels = append(labels, formatNumber(parsed.path[len(parsed.path)-1]))
		} else {
			parsed.specifier = c.readKeyword()
			labels = append(labels, parsed.specifier)
		}
	}
	name := "BODY[" + strings.Join(labels, ".")
	switch parsed.specifier {
	case "HEADER.FIELDS", "HEADER.FIELDS.NOT":
		c.expect(' ')
		labels = nil
		c.readList(func() {
			field := c.readString()
			if parsed.fieldNames = append(parsed.fieldNames, field); field == "" || strings.ContainsFunc(field, isSpecialInFieldName) {
				field = formatString(field)
			}
			labels = append(labels, field)
		})
		name += " (" + strings.Join(labels, " ") + ")"
	case "", "HEADER", "TEXT":
	default:
		if parsed.specifier != "MIME" || len(parsed.path) == 0 {
			c.fail("unknown section %.20s", parsed.specifier)
		}
	}
	c.expect(']')
	if name += "]"; c.accept('<') {
		parsed.offset = int64(c.readNumber())
		c.expect('.')
		parsed.length = int64(c.readPositiveNumber())
		c.expect('>')
		name += "<" + formatNumber(parsed.offset) + ">"
	}
	return fetchItem{name: name, section: &parsed}
}

func isSpecialInFieldName(character rune) bool {
	return character > '~' || !isKeywordCharacter(byte(character))
}

func (item fetchItem) appliesTo(message entry) bool {
	return item.maxSize == 0 || message.Size <= item.maxSize
}

// isWholeMessage is false for a push, which only linked devices ask for.
func (item fetchItem) isWholeMessage() bool {
	return (item.name == "BODY[]" || item.name == "RFC822") && item.maxSize == 0
}

// coversMessage reports whether the item has every byte of message, also in a push or in a partial range.
func (item fetchItem) coversMessage(message entry) bool {
	part := item.section
	return part != nil && len(part.path) == 0 && part.specifier == "" && part.offset == 0 && (part.length == 0 || part.length >= message.Size) && item.appliesTo(message)
}

func (item fetchItem) needsContent(message entry) bool {
	switch item.name {
	case "FLAGS", "INTERNALDATE":
		return false
	case "RFC822.SIZE":
		return message.IsSlice()
	}
	return item.appliesTo(message)
}

// writePage writes a FETCH response for each message that still exists. It holds
// one header and one chunk of one message at a time.
func (s *session) writePage(page []entry, items []fetchItem) error {
	var largestSize int64
	for _, message := range page {
		if slices.ContainsFunc(items, func(item fetchItem) bool { return item.needsContent(message) }) {
			largestSize = max(largestSize, message.Size+contentOverheadBytes)
		}
	}
	if largestSize > 0 || len(page) > maxPageMessages {
		owner := budget.GetOwner(s.ctx)
		if largestSize > store.ChunkBytes {
			owner = owner.ForTransfer()
		}
		release, err := s.reserveMemoryFor(owner, int64(len(page))*entryBytes+min(largestSize, store.ChunkBytes)+min(largestSize, maxHeaderBytes))
		if err != nil {
			return err
		}
		defer release()
	}
	for _, message := range page {
		if err := s.writeMessage(message, items); err != nil {
			return err
		}
	}
	return nil
}

// handleReadError returns nil if the response can go on without message: it was deleted after its
// page was read, or is now quarantined.
func (s *session) handleReadError(message entry, err error) error {
	switch {
	case errors.Is(err, store.ErrBlobNotFound):
		return nil
	case errors.Is(err, store.ErrUnreadable):
		return s.quarantineMessage(message, err)
	}
	return err
}

// quarantineMessage returns readErr for a retired address: clients that do not know XQUARANTINED
// never fetch it again after a success.
func (s *session) quarantineMessage(message entry, readErr error) error {
	if err := s.Mailboxes.QuarantineMessage(s.ctx, message.Message); err != nil {
		return err
	}
	var holder account.Account
	err := s.Store.ViewLocal(s.ctx, func(reader store.Reader) (err error) {
		holder, _, err = s.Accounts.Get(reader, s.owner)
		return err
	})
	if holder.State == account.Retired {
		return readErr
	}
	return err
}

func (s *session) writeMessage(message entry, items []fetchItem) error {
	var root *part
	if slices.ContainsFunc(items, func(item fetchItem) bool { return item.needsContent(message) }) {
		content, err := s.Mailboxes.OpenMessage(s.ctx, message.Message)
		if err != nil {
			return s.handleReadError(message, err)
		}
		root = newMessagePart(content)
	}
	s.conn.Print("* ", formatNumber(message.index+1), " FETCH (UID ", formatNumber(message.UID))
	for _, item := range items {
		if !item.appliesTo(message) {
			continue
		}
		s.conn.Print(" ", item.name, " ")
		switch item.name {
		case "FLAGS":
			s.conn.Print(formatFlags(message.Flags))
		case "INTERNALDATE":
			s.conn.Print(`"`, message.Received.UTC().Format(dateTimeLayout), `"`)
		case "RFC822.SIZE":
			size := message.Size
			if root != nil {
				size = root.content.Size()
			}
			s.conn.Print(formatNumber(size))
		case "ENVELOPE":
			s.conn.Print(formatEnvelope(root.readHeader()))
		case "BODY", "BODYSTRUCTURE":
			s.writeStructure(root, item.name == "BODYSTRUCTURE")
		default:
			s.writeSection(root, item.section)
		}
	}
	if root != nil && root.state.err != nil {
		// Completing the response would confirm wrong content.
		s.conn.Fail(root.state.err)
		if !errors.Is(root.state.err, store.ErrBlobNotFound) && s.ctx.Err() == nil {
			s.Logger.Error("cannot read a message", "error", root.state.err)
		}
	}
	s.conn.Print(")\r\n")
	if !s.selection.hasDevices && message.NeedsFetchRecord() && len(s.sentUIDs) < maxSentUIDs && slices.ContainsFunc(items, fetchItem.isWholeMessage) {
		s.sentUIDs = append(s.sentUIDs, message.UID)
	}
	isSeenWhole := func(item fetchItem) bool { return item.setsSeen && item.isWholeMessage() }
	if !s.selection.hasDevices && !s.selection.isReadOnly && len(s.seenUIDs) < maxSentUIDs && slices.ContainsFunc(items, isSeenWhole) {
		s.seenUIDs = append(s.seenUIDs, message.UID)
	}
	if slices.ContainsFunc(items, func(item fetchItem) bool { return item.coversMessage(message) }) {
		s.recordDownload(message)
	}
	return s.conn.Err()
}

// confirmDownloads follows input which proves that the client has read all earlier responses.
func (s *session) confirmDownloads() {
	if len(s.sentUIDs) > 0 {
		s.Mailboxes.RecordFetch(s.owner, s.sentUIDs)
		s.sentUIDs = nil
	}
}

// confirmSeenFlags follows a command that has arrived after all earlier responses were sent. After an error, the messages stay unfetched.
func (s *session) confirmSeenFlags() {
	if uids := s.seenUIDs; len(uids) > 0 {
		s.seenUIDs = nil
		_ = s.Store.Update(s.ctx, func(tx *store.Tx) error { return s.Mailboxes.ConfirmSeen(tx, s.owner, uids) })
	}
}

// recordDownload follows the output of a whole message.
func (s *session) recordDownload(message entry) {
	if message.From == "" && message.Class == envelope.Chat && s.RecordDownload != nil && s.conn.Err() == nil {
		s.RecordDownload(s.ctx, s.owner, message.Received, s.selection.hasDevices)
	}
}

func (s *session) writeSection(root *part, requested *section) {
	content := root.openSection(requested)
	if content == nil {
		content = io.NewSectionReader(bytes.NewReader(nil), 0, 0)
	}
	offset := min(requested.offset, content.Size())
	size := content.Size() - offset
	if requested.length > 0 {
		size = min(size, requested.length)
	}
	s.conn.Print("{", formatNumber(size), "}\r\n")
	s.conn.CopyFrom(io.NewSectionReader(content, offset, size), size)
}
