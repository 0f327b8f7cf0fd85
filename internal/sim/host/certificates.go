package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"example.org/vostok/internal/format/cert"
)

const (
	// certificateFileName carries the version of the file's format.
	certificateFileName = "certificates-v2"

	// A slot has the CRC-32 and the 16-bit length of its body, and then the body:
	// the fingerprint and the certificate.
	slotHeaderSize, fingerprintSize = 6, 40
	// The size of a slot is baseSlotSize plus slotSizePerAddress for each address
	// that a user of the scenario can have.
	baseSlotSize, slotSizePerAddress = 768, 32
)

// encodedCertificate is a user's initial certificate.
type encodedCertificate struct {
	fingerprint cert.Fingerprint
	data        []byte
}

// certificateFile caches the initial certificates for all processes of a host.
// It is a sparse file with one slot per user. It needs no lock: all writers of a
// slot write the same bytes, and a torn slot fails its checksum.
type certificateFile struct {
	file     *os.File
	slotSize int
}

func openCertificateFile(directory string, maxAddressCount int) (*certificateFile, error) {
	file, err := os.OpenFile(filepath.Join(directory, certificateFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the certificate cache: %w", err)
	}
	return &certificateFile{file: file, slotSize: baseSlotSize + maxAddressCount*slotSizePerAddress}, nil
}

func (f *certificateFile) readCertificate(user int) (certificate encodedCertificate, found bool, err error) {
	slot := make([]byte, f.slotSize)
	if _, err := f.file.ReadAt(slot, int64(user)*int64(f.slotSize)); err != nil && !errors.Is(err, io.EOF) {
		return certificate, false, fmt.Errorf("read the cached certificate of user %d: %w", user, err)
	}
	certificate, found = decodeSlot(slot)
	return certificate, found, nil
}

// decodeSlot reports false for an empty or torn slot.
func decodeSlot(slot []byte) (certificate encodedCertificate, isValid bool) {
	if len(slot) < slotHeaderSize {
		return certificate, false
	}
	body, length := slot[slotHeaderSize:], int(binary.LittleEndian.Uint16(slot[4:]))
	if length <= fingerprintSize || length > len(body) || crc32.ChecksumIEEE(body[:length]) != binary.LittleEndian.Uint32(slot) {
		return certificate, false
	}
	return encodedCertificate{cert.Fingerprint(body[:fingerprintSize]), body[fingerprintSize:length]}, true
}

func (f *certificateFile) writeCertificate(user int, certificate encodedCertificate) error {
	slot := slices.Concat(make([]byte, slotHeaderSize), []byte(certificate.fingerprint), certificate.data)
	if len(slot) > f.slotSize {
		return fmt.Errorf("the certificate of user %d needs %d bytes in the cache, the limit is %d", user, len(slot), f.slotSize)
	}
	binary.LittleEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[slotHeaderSize:]))
	binary.LittleEndian.PutUint16(slot[4:], uint16(len(slot)-slotHeaderSize))
	if _, err := f.file.WriteAt(slot, int64(user)*int64(f.slotSize)); err != nil {
		return fmt.Errorf("cache the certificate of user %d: %w", user, err)
	}
	return nil
}
