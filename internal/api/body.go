package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.org/vostok/internal/address"
)

// A request body is a JSON document. The groups of an upload, or the chunks of an
// announcement or amendment, may follow it in binary form, after chunksSeparator,
// which JSON cannot contain.
const (
	chunksSeparator = 0
	chunksVersion   = 1

	mediaTypeJSON   = "application/json"
	mediaTypeChunks = "application/vnd.vostok.announcement"
	mediaTypeUpload = "application/vnd.vostok.upload"
)

var errTruncatedBody = errors.New("binary part of the body is truncated")

func encodeBody(body any) (encoded []byte, mediaType string, err error) {
	var chunks []Chunk
	switch value := body.(type) {
	case Upload:
		encoded, err = json.Marshal(value)
		encoded = append(encoded, chunksSeparator, chunksVersion)
		for _, group := range value.Groups {
			encoded = AppendGroup(encoded, group)
		}
		return encoded, mediaTypeUpload, err
	case Announcement:
		chunks, value.Recipients.Chunks = value.Recipients.Chunks, nil
		body = value
	case Amendment:
		if value.Recipients != nil {
			chunks, value.Recipients = value.Recipients.Chunks, &Recipients{Digest: value.Recipients.Digest}
			body = value
		}
	}
	if encoded, err = json.Marshal(body); err != nil || len(chunks) == 0 {
		return encoded, mediaTypeJSON, err
	}
	encoded = append(encoded, chunksSeparator, chunksVersion)
	for _, chunk := range chunks {
		encoded = AppendChunk(encoded, chunk)
	}
	return encoded, mediaTypeChunks, nil
}

// DecodeBody decodes a request body into the value that body points to. Key
// packets may be slices of data.
func DecodeBody(data []byte, body any) error {
	document, encodedChunks, hasChunks := bytes.Cut(data, []byte{chunksSeparator})
	if err := DecodeJSON(document, MaxBodyValues, body); err != nil || !hasChunks {
		return err
	}
	encodedChunks, isSupported := bytes.CutPrefix(encodedChunks, []byte{chunksVersion})
	if !isSupported {
		return fmt.Errorf("binary chunks do not start with version %d", chunksVersion)
	}
	var recipients *Recipients
	switch value := body.(type) {
	case *Upload:
		return value.decodeGroups(encodedChunks)
	case *Announcement:
		recipients = &value.Recipients
	case *Amendment:
		recipients = value.Recipients
	}
	if recipients == nil {
		return errors.New("binary chunks follow a document without recipients")
	}
	// One chunk past the limit suffices for Validate to report it.
	for len(encodedChunks) > 0 && len(recipients.Chunks) <= MaxChunks {
		chunk, remaining, err := ReadChunk(encodedChunks)
		for index := 0; index < len(chunk.Recipients) && err == nil; index++ {
			recipient := &chunk.Recipients[index]
			recipient.Address, err = address.Parse(string(recipient.Address))
		}
		if err != nil {
			return fmt.Errorf("recipients.chunks[%d]: %w", len(recipients.Chunks), err)
		}
		recipients.Chunks, encodedChunks = append(recipients.Chunks, chunk), remaining
	}
	return nil
}

// AppendChunk appends the binary form of chunk, which relays also store.
func AppendChunk(encoded []byte, chunk Chunk) []byte {
	const typicalRecipientBytes = 128
	encoded = slices.Grow(encoded, typicalRecipientBytes*len(chunk.Recipients))
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(chunk.SEIPDVersion)), uint64(len(chunk.Recipients)))
	for _, recipient := range chunk.Recipients {
		encoded = appendField(appendField(encoded, recipient.Address), recipient.KeyPacket)
	}
	return encoded
}

// ReadChunk reverses AppendChunk, and returns the bytes that follow the chunk.
// It does not check the addresses. Key packets are slices of encoded.
func ReadChunk(encoded []byte) (chunk Chunk, remaining []byte, err error) {
	reader := fieldReader{remaining: encoded}
	version, recipientCount := reader.readNumber(), reader.readNumber()
	if recipientCount > MaxChunkRecipients {
		return Chunk{}, nil, fmt.Errorf("recipients has %d entries, expected 1 to %d", recipientCount, MaxChunkRecipients)
	}
	chunk = Chunk{SEIPDVersion: int(min(version, math.MaxInt32)), Recipients: make([]Recipient, recipientCount)}
	for index := range chunk.Recipients {
		chunk.Recipients[index] = Recipient{Address: address.Address(reader.readField()), KeyPacket: reader.readField()}
	}
	return chunk, reader.remaining, reader.err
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
