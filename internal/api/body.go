package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
)

// A request body is a JSON document. The groups of an upload follow it in binary form,
// after groupsSeparator, which JSON cannot contain.
const (
	groupsSeparator = 0
	groupsVersion   = 1

	mediaTypeJSON   = "application/json"
	mediaTypeUpload = "application/vnd.vostok.upload"
)

var errTruncatedBody = errors.New("binary part of the body is truncated")

// EncodeBody returns a request body and its media type.
func EncodeBody(body any) (encoded []byte, mediaType string, err error) {
	encoded, err = json.Marshal(body)
	upload, isUpload := body.(Upload)
	if !isUpload {
		return encoded, mediaTypeJSON, err
	}
	encoded = append(encoded, groupsSeparator, groupsVersion)
	for _, group := range upload.Groups {
		encoded = AppendGroup(encoded, group)
	}
	return encoded, mediaTypeUpload, err
}

// DecodeBody decodes a request body into the value that body points to. Key
// packets may be slices of data.
func DecodeBody(data []byte, body any) error {
	document, encodedGroups, hasGroups := bytes.Cut(data, []byte{groupsSeparator})
	if err := DecodeJSON(document, MaxBodyValues, body); err != nil || !hasGroups {
		return err
	}
	upload, isUpload := body.(*Upload)
	if !isUpload {
		return errors.New("binary groups follow a document that is not an upload")
	}
	encodedGroups, isSupported := bytes.CutPrefix(encodedGroups, []byte{groupsVersion})
	if !isSupported {
		return fmt.Errorf("binary groups do not start with version %d", groupsVersion)
	}
	return upload.decodeGroups(encodedGroups)
}

func appendField[Field ~string | ~[]byte](encoded []byte, field Field) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
}

// fieldReader reads the binary part of a body. After an error it returns zero values.
type fieldReader struct {
	remaining []byte
	err       error
}

func (r *fieldReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.remaining, r.err = nil, errTruncatedBody
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

func (r *fieldReader) readBytes(length uint64) (field []byte) {
	if length > uint64(len(r.remaining)) {
		r.remaining, r.err = nil, errTruncatedBody
		return nil
	}
	field, r.remaining = r.remaining[:length:length], r.remaining[length:]
	return field
}

func (r *fieldReader) readField() []byte { return r.readBytes(r.readNumber()) }
