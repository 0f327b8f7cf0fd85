package pgpmime

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	gomessage "github.com/emersion/go-message"
)

const (
	maxPartCount = 200
	maxPartDepth = 10
	// MaxAttachments is the greatest number of attachments that Encrypt accepts. The
	// multipart and the text are parts too.
	MaxAttachments = maxPartCount - 2
	// htmlFileName is the name of the attachment that holds an HTML part.
	htmlFileName = "message.html"
)

// bodyReader collects the texts and the attachments of a MIME tree.
type bodyReader struct {
	message   *Message
	isChat    bool
	partCount int
	texts     []string
}

func (m *Message) readBody(header gomessage.Header, body []byte) error {
	reader := bodyReader{message: m, isChat: header.Has("Chat-Version")}
	if err := reader.readEntity(header, body, 0, false); err != nil {
		return err
	}
	// Mail programs split a text around its inline attachments.
	m.Text = strings.Join(reader.texts, "\n")
	if reader.isChat {
		m.setChatText(m.Text)
	} else if !hasContent(m.Text) && len(m.Attachments) == 0 {
		m.Text, _ = header.Text("Subject")
	}
	return nil
}

func hasContent(text string) bool { return strings.TrimSpace(text) != "" }

// readEntity omits HTML if hasPlainAlternative is set: an enclosing multipart/alternative has
// yielded the same content as plain text.
func (r *bodyReader) readEntity(header gomessage.Header, body []byte, depth int, hasPlainAlternative bool) error {
	if r.partCount++; r.partCount > maxPartCount || depth > maxPartDepth {
		return fmt.Errorf("message exceeds %d MIME parts or %d levels", maxPartCount, maxPartDepth)
	}
	mediaType, parameters := parseParameters(header.Get("Content-Type"))
	if !strings.HasPrefix(mediaType, "multipart/") {
		return r.readLeaf(header, body, hasPlainAlternative)
	}
	parts, isComplete := splitParts(body, parameters["boundary"], maxPartCount)
	if len(parts) == 0 && !isComplete && hasContent(string(body)) {
		return r.readLeaf(header, body, hasPlainAlternative) // The boundary is wrong, so the body becomes a file.
	}
	firstTextIndex := len(r.texts)
	for _, part := range parts {
		partHeader, partBody, err := cutPartHeader(part)
		if err == nil {
			err = r.readEntity(partHeader, partBody, depth+1, hasPlainAlternative)
		}
		if err != nil {
			return err
		}
		// Delta Chat adds HTML only for content that its plain text lacks.
		if mediaType == "multipart/alternative" && !r.isChat && slices.ContainsFunc(r.texts[firstTextIndex:], hasContent) {
			hasPlainAlternative = true
		}
	}
	return nil
}

// cutPartHeader splits a result of splitParts. The body excludes the line end that belongs to
// the next delimiter.
func cutPartHeader(part []byte) (header gomessage.Header, body []byte, err error) {
	header.Header, body, err = cutHeader(part, maxOuterHeaderSize)
	if errors.Is(err, errUnterminatedHeader) {
		// A part without a body needs no empty line (RFC 2046, section 5.1.1).
		header.Header, _, err = cutHeader(slices.Concat(part, []byte("\r\n\r\n")), maxOuterHeaderSize)
	}
	if bytes.HasSuffix(part[:len(part)-len(body)], []byte("\r\n")) && bytes.HasSuffix(body, []byte("\r\n")) {
		return header, body[:len(body)-2], err
	}
	return header, bytes.TrimSuffix(body, []byte("\n")), err
}

// decodeTransferEncoding returns body unchanged if encoding is unknown.
func decodeTransferEncoding(encoding string, body []byte) ([]byte, error) {
	// Without a Content-Type, the library converts no character set.
	var header gomessage.Header
	header.Set("Content-Transfer-Encoding", encoding)
	entity, _ := gomessage.New(header, bytes.NewReader(body))
	return io.ReadAll(entity.Body)
}

// readLeaf converts the message's own text to UTF-8, and leaves the bytes of a file unchanged.
func (r *bodyReader) readLeaf(header gomessage.Header, body []byte, hasPlainAlternative bool) error {
	data, err := decodeTransferEncoding(header.Get("Content-Transfer-Encoding"), body)
	if err != nil {
		return err
	}
	mediaType, parameters := parseParameters(cmp.Or(header.Get("Content-Type"), "text/plain"))
	disposition, dispositionParameters := parseParameters(header.Get("Content-Disposition"))
	fileName := cmp.Or(dispositionParameters["filename"], parameters["name"])
	switch isInline := disposition != "attachment" && fileName == ""; {
	case isInline && mediaType == "text/plain":
		text := normalizeText(convertCharset(parameters["charset"], data))
		if strings.EqualFold(parameters["format"], "flowed") {
			text = joinFlowedLines(text, strings.EqualFold(parameters["delsp"], "yes"))
		}
		r.texts = append(r.texts, text)
		r.message.IsReaction = r.message.IsReaction || disposition == "reaction"
		return nil
	case mediaType == "application/pgp-signature" && isInline, mediaType == "text/rfc822-headers" && isInline:
		return nil
	case isInline && mediaType == "text/html":
		if hasPlainAlternative {
			return nil
		}
		fileName, data = htmlFileName, convertCharset(parameters["charset"], data)
	}
	r.message.Attachments = append(r.message.Attachments, Attachment{FileName: fileName, MediaType: mediaType, Data: data})
	return nil
}
