package pgpmime

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/mail"
	"slices"
	"strconv"
	"strings"
	"time"

	gomessage "github.com/emersion/go-message"
	gomail "github.com/emersion/go-message/mail"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const maxInnerHeaderSize = 4 << 20

// Message is the content of a chat message. All of it is encrypted and signed;
// From, MessageID and Date are repeated in cleartext.
type Message struct {
	From address.Address
	// FromName is the sender's display name.
	FromName string
	// To of a decrypted message has an empty entry for each malformed address,
	// because group headers refer to recipients by index.
	To []address.Address
	// MessageID has no angle brackets. See NewMessageID.
	MessageID string
	// Alias, unless empty, replaces MessageID in cleartext, and EncryptedAt then replaces Date there.
	Alias string
	Date  time.Time
	// EncryptedAt is the time at which the recipients' keys must be valid, if that
	// is later than Date. It is not transmitted.
	EncryptedAt time.Time
	// InReplyTo is the Message-ID that a reaction refers to, and otherwise that of
	// a quoted message or of the chat's previous one.
	InReplyTo string
	// Previous is the Message-ID of the chat's previous message, as the sender saw
	// it: the last entry of References.
	Previous string
	// Timer is the chat's time after which messages disappear, in seconds, or 0.
	Timer uint32
	// Text has LF line ends.
	Text string
	// IsReaction means that Text is a reaction to InReplyTo (RFC 9078).
	IsReaction bool
	// Decrypt separates what Delta Chat adds to a text: the quoted message, the
	// sender's bio and the mark of a forwarded message. Encrypt ignores them.
	Quote, Bio  string
	IsForwarded bool
	// Headers holds the fields whose names start with "Chat-", "Vostok-" or
	// "Secure-Join", except Chat-Version. Decrypt returns the names in lower case.
	Headers map[string]string
	// Gossip holds the certificates of third parties. Encrypt omits the largest if the
	// header cannot hold all.
	Gossip      []Gossip
	Attachments []Attachment
}

func (m Message) getEncryptionTime() time.Time {
	if m.EncryptedAt.After(m.Date) {
		return m.EncryptedAt
	}
	return m.Date
}

// Attachment is a file in a message.
type Attachment struct {
	// FileName comes from the sender, and is not safe to use as a path.
	FileName  string
	MediaType string
	Data      []byte
}

// NewMessageID returns a random Message-ID that names no relay.
func NewMessageID() string {
	return strings.ToLower(rand.Text()) + "@localhost"
}

// SplitMessageIDs returns the Message-IDs of a header value, without angle
// brackets. Delta Chat encloses a whole list in one pair.
func SplitMessageIDs(value string) []string {
	messageIDs := strings.FieldsFunc(value, func(character rune) bool {
		return character <= ' ' || character > '~' || character == '<' || character == '>'
	})
	for index, messageID := range messageIDs {
		messageIDs[index] = limitMessageID(messageID)
	}
	return messageIDs
}

func isExtensionHeader(lowerCaseName string) bool {
	return lowerCaseName != "chat-version" && slices.ContainsFunc([]string{"chat-", "vostok-", "secure-join"},
		func(prefix string) bool { return strings.HasPrefix(lowerCaseName, prefix) })
}

// encode returns the MIME entity that is signed and encrypted. It fails if Decrypt would refuse
// the entity.
func (m Message) encode(certificate *cert.Certificate) ([]byte, error) {
	header, err := m.buildHeader()
	if err != nil {
		return nil, err
	}
	if len(m.Attachments) > MaxAttachments {
		return nil, fmt.Errorf("message has %d attachments, the limit is %d", len(m.Attachments), MaxAttachments)
	}
	output := bytes.NewBuffer(AppendAutocryptHeader(nil, m.From, certificate.Bytes()))
	gossipOffset := output.Len()
	if err := m.writeEntity(output, header); err != nil {
		return nil, fmt.Errorf("encode message: %w", err)
	}
	written, body, err := cutHeader(output.Bytes(), maxInnerHeaderSize)
	if err != nil {
		return nil, fmt.Errorf("encode message: %w", err)
	}
	headerSize := output.Len() - len(body)
	// cutHeader counts the empty line as a field.
	gossip := encodeGossip(m.Gossip, maxInnerHeaderSize-headerSize, min(maxGossipCount, maxFieldCount-written.Len()-1))
	return slices.Insert(output.Bytes(), gossipOffset, gossip...), nil
}

func (m Message) buildHeader() (gomessage.Header, error) {
	var header gomail.Header
	messageID := sanitizeMessageID(m.MessageID)
	if m.From == "" || messageID == "" || m.Date.IsZero() {
		return header.Header, errors.New("message needs From, MessageID and Date")
	}
	header.SetAddressList("From", []*mail.Address{{Name: m.FromName, Address: m.From.String()}})
	recipients := make([]*mail.Address, len(m.To))
	for index, recipient := range m.To {
		recipients[index] = &mail.Address{Address: recipient.String()}
	}
	if header.SetAddressList("To", recipients); len(recipients) == 0 {
		header.Set("To", `"hidden-recipients": ;`)
	}
	header.SetDate(m.Date.UTC())
	header.SetMessageID(messageID)
	for _, field := range [][2]string{{"In-Reply-To", m.InReplyTo}, {"References", m.Previous}} {
		if id := sanitizeMessageID(field[1]); id != "" {
			header.Set(field[0], "<"+id+">")
		}
	}
	if m.Timer > 0 {
		header.Set("Ephemeral-Timer", strconv.FormatUint(uint64(m.Timer), 10))
	}
	if m.IsReaction {
		header.Set("Content-Disposition", "reaction")
	}
	header.Set("Subject", "Chat message")
	header.Set("Chat-Version", "1.0")
	for _, name := range slices.Sorted(maps.Keys(m.Headers)) {
		if !isExtensionHeader(strings.ToLower(name)) {
			return header.Header, fmt.Errorf("header name %q does not start with Chat-, Vostok- or Secure-Join", name)
		}
		header.SetText(name, m.Headers[name])
	}
	return header.Header, nil
}

func (m Message) writeEntity(output io.Writer, header gomessage.Header) error {
	// These parameters declare that the inner header replaces the outer one (RFC 9788).
	parameters := map[string]string{"hp": "cipher", "protected-headers": "v1"}
	text := encodeText(m.Text)
	createRoot := func(root gomessage.Header) (*gomessage.Writer, error) { return gomessage.CreateWriter(output, root) }
	if len(m.Attachments) == 0 {
		parameters["charset"] = "utf-8"
		header.SetContentType("text/plain", parameters)
		return writePart(createRoot, header, text)
	}
	header.SetContentType("multipart/mixed", parameters)
	root, err := createRoot(header)
	if err != nil {
		return err
	}
	var textHeader gomessage.Header
	textHeader.SetContentType("text/plain", map[string]string{"charset": "utf-8"})
	if err := writePart(root.CreatePart, textHeader, text); err != nil {
		return err
	}
	for _, attachment := range m.Attachments {
		var partHeader gomessage.Header
		mediaType, _, err := mime.ParseMediaType(attachment.MediaType)
		if err != nil || !strings.Contains(mediaType, "/") || strings.HasPrefix(mediaType, "multipart/") {
			mediaType = "application/octet-stream"
		}
		partHeader.SetContentType(mediaType, nil)
		partHeader.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": attachment.FileName}))
		if err := writePart(root.CreatePart, partHeader, attachment.Data); err != nil {
			return err
		}
	}
	return root.Close()
}

func writePart(createPart func(gomessage.Header) (*gomessage.Writer, error), header gomessage.Header, data []byte) error {
	header.Set("Content-Transfer-Encoding", "base64")
	writer, err := createPart(header)
	if err != nil {
		return err
	}
	_, err = writer.Write(data)
	return errors.Join(err, writer.Close())
}

// readHeader leaves a field at its zero value if the header is missing or
// malformed, because the rest of the message is still of use.
func (m *Message) readHeader(header gomail.Header) {
	m.From, m.FromName = readSender(header)
	m.To = readRecipients(header)
	m.MessageID = sanitizeMessageID(header.Get("Message-Id"))
	m.Date = readDate(header)
	if ids := SplitMessageIDs(header.Get("In-Reply-To")); len(ids) > 0 {
		m.InReplyTo = ids[0]
	}
	if ids := SplitMessageIDs(header.Get("References")); len(ids) > 0 {
		m.Previous = ids[len(ids)-1]
	}
	if seconds, err := strconv.ParseUint(header.Get("Ephemeral-Timer"), 10, 32); err == nil {
		m.Timer = uint32(seconds)
	}
	for fields := header.Fields(); fields.Next(); {
		if name := strings.ToLower(fields.Key()); isExtensionHeader(name) {
			if m.Headers == nil {
				m.Headers = make(map[string]string)
			}
			m.Headers[name], _ = fields.Text()
		}
	}
}
