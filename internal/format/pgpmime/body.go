package pgpmime

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	gomessage "github.com/emersion/go-message"
	gomail "github.com/emersion/go-message/mail"
)

const (
	maxPartCount = 200
	maxPartDepth = 10
	// htmlFileName is the name of the attachment that holds a mail without plain text.
	htmlFileName = "message.html"
)

// bodyReader collects the texts and the attachments of a MIME tree.
type bodyReader struct {
	message   *Message
	partCount int
	texts     []string
}

func (m *Message) readBody(header gomessage.Header, body []byte) error {
	// For an unknown character set or transfer encoding, New returns both an
	// error and an entity whose body is readable as it is.
	entity, err := gomessage.New(header, bytes.NewReader(body))
	if entity == nil {
		return err
	}
	reader := bodyReader{message: m}
	if err := reader.readEntity(entity, 0); err != nil {
		return err
	}
	// Mail programs split a text around its inline attachments.
	m.Text = strings.Join(reader.texts, "\n")
	if header.Has("Chat-Version") {
		m.setChatText(m.Text)
	} else if strings.TrimSpace(m.Text) == "" && len(m.Attachments) == 0 {
		m.Text, _ = header.Text("Subject")
	}
	return nil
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
	mediaType, parameters, _ := entity.Header.ContentType()
	disposition, _, _ := entity.Header.ContentDisposition()
	fileName, _ := (&gomail.AttachmentHeader{Header: entity.Header}).Filename()
	switch isInline := disposition != "attachment" && fileName == ""; {
	case isInline && mediaType == "text/plain":
		text := normalizeText(data)
		if strings.EqualFold(parameters["format"], "flowed") {
			text = joinFlowedLines(text, strings.EqualFold(parameters["delsp"], "yes"))
		}
		r.texts = append(r.texts, text)
		r.message.IsReaction = r.message.IsReaction || disposition == "reaction"
		return nil
	case mediaType == "application/pgp-signature" && isInline, mediaType == "text/rfc822-headers" && isInline:
		return nil
	case isInline && mediaType == "text/html":
		if len(r.texts) > 0 {
			return nil // It is the alternative of the plain text, which comes first.
		}
		fileName = htmlFileName
	}
	r.message.Attachments = append(r.message.Attachments, Attachment{FileName: fileName, MediaType: mediaType, Data: data})
	return nil
}
