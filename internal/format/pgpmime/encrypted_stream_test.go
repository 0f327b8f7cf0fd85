package pgpmime

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func encodeStreamSample(packets []byte) []byte {
	return Envelope{From: "a@relay.test", MessageID: "1", Payload: packets}.Encode()
}

func FuzzStreamAndSliceAgreeOnPackets(f *testing.F) {
	keyPacket := []byte{0xC1, 2, 6, 0}
	f.Add(slices.Concat(keyPacket, []byte{0xD2, 1, 2}))
	f.Add(slices.Concat(keyPacket, []byte{0xD2, 1, 2, 0}))
	f.Add(slices.Concat(keyPacket, []byte{0xCB, 1, 2}))
	f.Add([]byte{0xD2, 1, 2})
	f.Add(slices.Concat([]byte{0x84, 1, 3, 0xD2, 224 + 17}, make([]byte, 1<<17), []byte{192, 0}, make([]byte, 192)))
	f.Add(slices.Concat(keyPacket, []byte{0xD2, 255, 0, 1, 0, 0}, make([]byte, 1<<16-1)))
	f.Fuzz(func(t *testing.T, packets []byte) {
		message := encodeStreamSample(packets)
		if streamErr, err := CheckEncryptedStream(bytes.NewReader(message)), CheckEncrypted(message); (streamErr == nil) != (err == nil) {
			t.Fatalf("CheckEncryptedStream returned %v, and CheckEncrypted %v", streamErr, err)
		}
	})
}

func FuzzStreamAcceptsOnlyEncryptedMail(f *testing.F) {
	message := encodeStreamSample([]byte{0xC1, 2, 6, 0, 0xD2, 1, 2})
	f.Add(message)
	f.Add(bytes.Replace(message, []byte("MESSAGE-----\r\n"), []byte("MESSAGE-----\r\nVersion: x\r\n"), 1))
	f.Add(bytes.Replace(message, []byte("multipart/encrypted"), []byte("multipart/mixed"), 1))
	f.Add(bytes.Replace(message, []byte("-----END"), []byte("text\r\n-----END"), 1))
	f.Fuzz(func(t *testing.T, message []byte) {
		if err := CheckEncrypted(message); err != nil && CheckEncryptedStream(bytes.NewReader(message)) == nil {
			t.Fatalf("CheckEncryptedStream accepted a message for which CheckEncrypted returned %v", err)
		}
	})
}

func TestStreamErrorIsNoVerdict(t *testing.T) {
	errDisk, message := errors.New("disk error"), encodeStreamSample(append([]byte{0xC1, 0, 0xD2, 100}, make([]byte, 100)...))
	for length := range message {
		err := CheckEncryptedStream(io.MultiReader(bytes.NewReader(message[:length]), iotest.ErrReader(errDisk)))
		if !errors.Is(err, errDisk) || errors.Is(err, ErrNotEncrypted) {
			t.Fatalf("a failure after %d bytes returned %v, expected only %v", length, err, errDisk)
		}
	}
}
