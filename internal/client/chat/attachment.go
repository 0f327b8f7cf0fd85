package chat

import (
	"cmp"
	"errors"
	"fmt"
	"mime"
	"path"
	"slices"
	"strings"
	"unicode"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// MaxFileSize is the greatest size of the file of a Draft, in bytes. MIME and
// OpenPGP each encode it in base64, and relays accept 50 MiB.
const MaxFileSize = 24 << 20

const (
	// MaxFileNameSize is in bytes. File systems allow 255, and a repeated name
	// gets a prefix.
	MaxFileNameSize  = 250
	defaultFileName  = "attachment"
	defaultMediaType = "application/octet-stream"
)

// ErrAttachmentNotFound means that a message has no attachment with the index.
var ErrAttachmentNotFound = errors.New("no such attachment")

// ReadAttachment returns Attachments[index] of the message with the given ID.
func (c *Service) ReadAttachment(messageID int64, index int) (types.File, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) (types.File, error) {
		message, err := c.requireMessage(tx, messageID)
		if err != nil {
			return types.File{}, err
		}
		return ReadAttachment(tx, message, index)
	})
}

// ReadAttachment returns the content of a stored attachment.
func ReadAttachment(tx *store.Tx, message store.Message, index int) (types.File, error) {
	data, found, err := tx.GetAttachmentData(message.ID, index)
	if err != nil {
		return types.File{}, err
	}
	if !found {
		return types.File{}, fmt.Errorf("%w: message %d has %d", ErrAttachmentNotFound, message.ID, len(message.Details.Attachments))
	}
	attachment := message.Details.Attachments[index]
	return types.File{Name: attachment.Name, MediaType: attachment.MediaType, Data: data}, nil
}

// insertRow stores row with its files and sets row.ID, which stays 0 if the
// message is a duplicate.
func insertRow(tx *store.Tx, row *store.Message, files []pgpmime.Attachment) error {
	for _, file := range files {
		name := SanitizeFileName(file.FileName)
		for number, original := 2, name; isNameTaken(row.Details.Attachments, name); number++ {
			name = fmt.Sprintf("%d-%s", number, original)
		}
		mediaType, _, err := mime.ParseMediaType(cmp.Or(file.MediaType, mime.TypeByExtension(path.Ext(name))))
		if err != nil {
			mediaType = defaultMediaType
		}
		row.Details.Attachments = append(row.Details.Attachments, types.Attachment{Name: name, MediaType: mediaType, Size: len(file.Data)})
	}
	id, inserted, err := tx.InsertMessage(*row)
	if err != nil || !inserted {
		return err
	}
	row.ID = id
	for index, file := range files {
		if err := tx.PutAttachmentData(id, index, file.Data); err != nil {
			return err
		}
	}
	return nil
}

func isNameTaken(attachments []types.Attachment, name string) bool {
	return slices.ContainsFunc(attachments, func(attachment types.Attachment) bool { return attachment.Name == name })
}

// SanitizeFileName returns a name that is safe to show and to create in a
// directory. A long name loses its start, so that the extension remains.
func SanitizeFileName(name string) string {
	name = name[strings.LastIndexAny(name, `/\`)+1:]
	name = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) {
			return -1
		}
		return r
	}, name)
	name = strings.ToValidUTF8(name[max(len(name)-MaxFileNameSize, 0):], "")
	return cmp.Or(strings.TrimLeft(name, ". -"), defaultFileName)
}
