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
	"regexp"
	"slices"
	"strings"
	"time"

	gomessage "github.com/emersion/go-message"
	_ "github.com/emersion/go-message/charset" // Decodes text in character sets other than UTF-8.
	gomail "github.com/emersion/go-message/mail"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const (
	maxInnerHeaderSize = 4 << 20
	maxPartCount       = 200
	maxPartDepth       = 10
)

// Delta Chat hides everything after a line that starts with "--", as a mail
// footer, unless a zero-width space separates the hyphens. Adding and removing
// exactly one such space keeps every text intact.
var (
	footerMark        = regexp.MustCompile("(?m)^-(\u200B*-)")
	escapedFooterMark = regexp.MustCompile("(?m)^-\u200B(\u200B*-)")
)

func encodeText(text string) []byte {
	text = footerMark.ReplaceAllString(strings.ReplaceAll(text, "\r\n", "\n"), "-\u200B${1}")
	return []byte(strings.ReplaceAll(text, "\n", "\r\n"))
}

func decodeText(data []byte) string {
	text := strings.ToValidUTF8(strings.ReplaceAll(string(data), "\r\n", "\n"), "\uFFFD")
	return escapedFooterMark.ReplaceAllString(text, "-${1}")
}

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
	Date      time.Time
	// Text has LF line ends.
	Text string
	// Headers holds the fields whose names start with "Chat-", "Vostok-" or
	// "Secure-Join", except Chat-Version. Decrypt returns the names in lower case.
	Headers map[string]string
	// Gossip holds the certificates of third parties.
	Gossip      []Gossip
	Attachments []Attachment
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

func isExtensionHeader(lowerCaseName string) bool {
	return lowerCaseName != "chat-version" && slices.ContainsFunc([]string{"chat-", "vostok-", "secure-join"},
		func(prefix string) bool { return strings.HasPrefix(lowerCaseName, prefix) })
}

// encode returns the MIME entity that is signed and encrypted.
func (m Message) encode(certificate *cert.Certificate) ([]byte, error) {
	header, err := m.buildHeader()
	if err != nil {
		return nil, err
	}
	keyHeaders := AppendAutocryptHeader(nil, m.From, certificate.Bytes())
	for _, gossip := range m.Gossip {
		keyHeaders = appendKeyHeader(keyHeaders, "Autocrypt-Gossip", gossip.Address, gossip.Certificate.Bytes())
	}
	output := bytes.NewBuffer(keyHeaders)
	if err := m.writeEntity(output, header); err != nil {
		return nil, fmt.Errorf("encode message: %w", err)
	}
	return output.Bytes(), nil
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
	if senders, err := header.AddressList("From"); err == nil && len(senders) == 1 {
		m.From, _ = address.Parse(senders[0].Address)
		m.FromName = senders[0].Name
	}
	recipients, _ := header.AddressList("To")
	for _, recipient := range recipients {
		parsed, _ := address.Parse(recipient.Address)
		m.To = append(m.To, parsed)
	}
	m.MessageID = sanitizeMessageID(header.Get("Message-Id"))
	m.Date, _ = header.Date()
	for fields := header.Fields(); fields.Next(); {
		if name := strings.ToLower(fields.Key()); isExtensionHeader(name) {
			if m.Headers == nil {
				m.Headers = make(map[string]string)
			}
			m.Headers[name], _ = fields.Text()
		}
	}
}

// bodyReader collects the text and the attachments of a MIME tree.
type bodyReader struct {
	message   *Message
	partCount int
	hasText   bool
}

func (r *bodyReader) readEntity(entity *gomessage.Entity, depth int) error {
	if r.partCount++; r.partCount > maxPartCount || depth > maxPartDepth {
		return fmt.Errorf("message exceeds %d MIME parts or %d levels", maxPartCount, maxPartDepth)
	}
	parts := entity.MultipartReader()
	if parts == nil {
		return r.readLeaf(entity)
	}
	for {
		part, err := parts.NextPart()
		if errors.Is(err, io.EOF) && part == nil {
			return nil
		}
		if part == nil {
			return err
		}
		if err := r.readEntity(part, depth+1); err != nil {
			return err
		}
	}
}

func (r *bodyReader) readLeaf(entity *gomessage.Entity) error {
	data, err := io.ReadAll(entity.Body)
	if err != nil {
		return err
	}
	mediaType, _, _ := entity.Header.ContentType()
	disposition, _, _ := entity.Header.ContentDisposition()
	fileName, _ := (&gomail.AttachmentHeader{Header: entity.Header}).Filename()
	switch isFile := disposition == "attachment" || fileName != ""; {
	case isFile || !strings.HasPrefix(mediaType, "text/"):
		r.message.Attachments = append(r.message.Attachments, Attachment{FileName: fileName, MediaType: mediaType, Data: data})
	case mediaType == "text/plain" && !r.hasText:
		r.hasText = true
		r.message.Text = decodeText(data)
	}
	return nil
}
