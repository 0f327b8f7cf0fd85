package imapd

import (
	"bufio"
	"bytes"
	"errors"
	"slices"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
	"github.com/emersion/go-message/textproto"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// A page ends at either limit. No snapshot stays open while a page is written
// to a slow client, and no command makes a transaction larger than a page.
const (
	maxPageMessages = 256
	maxPageBytes    = 256 << 10
)

// entry is a selected message.
type entry struct {
	mailbox.Message
	sequenceNumber uint32
	raw            []byte // nil unless requested
}

// visitPages calls visit with consecutive pages of the messages in spans. It
// reads the contents of those that needsContents selects, unless that is nil.
// The caller holds the mutex.
func (s *session) visitPages(spans []span, needsContents func(mailbox.Message) bool, visit func(page []entry) error) error {
	for len(spans) > 0 {
		var page []entry
		byteCount := 0
		isPageOpen := func() bool { return len(page) < maxPageMessages && byteCount < maxPageBytes }
		err := s.view(func(reader store.Reader) error {
			for ; len(spans) > 0; spans = spans[1:] {
				err := s.scanSpan(reader, spans[0], func(index int, message mailbox.Message) (more bool, err error) {
					next := entry{Message: message, sequenceNumber: uint32(index + 1)}
					if needsContents != nil && needsContents(message) {
						next.raw, err = s.Mailboxes.ReadMessage(reader, message)
						next.Size = int64(len(next.raw))
					}
					page, byteCount, spans[0].start = append(page, next), byteCount+len(next.raw), index+1
					return isPageOpen(), err
				})
				if err != nil || !isPageOpen() {
					return err
				}
			}
			return nil
		})
		if err == nil && len(page) > 0 {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) Fetch(writer *imapserver.FetchWriter, set imap.NumSet, options *imap.FetchOptions) error {
	if len(options.BinarySection) > 0 || len(options.BinarySectionSize) > 0 {
		return newRefusal(imap.ResponseCodeCannot, "the BINARY extension is not supported")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needsContents := options.Envelope || options.BodyStructure != nil || len(options.BodySection) > 0
	contentFilter := func(message mailbox.Message) bool { return needsContents || options.RFC822Size && message.IsSlice() }
	setsSeen := !s.selected.readOnly && slices.ContainsFunc(options.BodySection, func(section *imap.FetchItemBodySection) bool {
		return !section.Peek
	})
	options.Flags = options.Flags || setsSeen
	return s.visitPages(s.selected.resolveSet(set), contentFilter, func(page []entry) error {
		if setsSeen {
			if err := s.updateFlags(page, 0, mailbox.FlagSeen); err != nil {
				return err
			}
		}
		return writePage(writer, page, options)
	})
}

func writePage(writer *imapserver.FetchWriter, page []entry, options *imap.FetchOptions) error {
	for _, message := range page {
		if err := writeMessage(writer.CreateMessage(message.sequenceNumber), message, options); err != nil {
			return err
		}
	}
	return nil
}

func writeMessage(response *imapserver.FetchResponseWriter, message entry, options *imap.FetchOptions) (err error) {
	// Close releases the connection's encoder, so it must also run on failure.
	defer func() { err = errors.Join(err, response.Close()) }()
	response.WriteUID(imap.UID(message.UID))
	if options.Flags {
		response.WriteFlags(formatFlags(message.Flags))
	}
	if options.InternalDate {
		response.WriteInternalDate(message.Received)
	}
	if options.RFC822Size {
		response.WriteRFC822Size(message.Size)
	}
	if options.Envelope {
		// A malformed header yields the fields that precede the error.
		header, _ := textproto.ReadHeader(bufio.NewReader(bytes.NewReader(message.raw)))
		response.WriteEnvelope(imapserver.ExtractEnvelope(header))
	}
	if options.BodyStructure != nil {
		response.WriteBodyStructure(imapserver.ExtractBodyStructure(bytes.NewReader(message.raw)))
	}
	for _, section := range options.BodySection {
		contents := extractSection(message.raw, section)
		literal := response.WriteBodySection(section, int64(len(contents)))
		_, err := literal.Write(contents)
		if err := errors.Join(err, literal.Close()); err != nil {
			return err
		}
	}
	return nil
}

// extractSection returns the whole message byte for byte, without parsing it.
func extractSection(raw []byte, section *imap.FetchItemBodySection) []byte {
	if section.Specifier == imap.PartSpecifierNone && len(section.Part) == 0 && section.Partial == nil {
		return raw
	}
	return imapserver.ExtractBodySection(bytes.NewReader(raw), section)
}
