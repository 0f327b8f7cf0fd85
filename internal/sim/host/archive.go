package host

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"

	"github.com/klauspost/compress/zstd"

	"example.org/vostok/internal/client/store"
)

// An archive is the database of a closed profile, compressed with the seeded
// certificates of its contacts as the dictionary. Uncompressed, the movers'
// profiles take more disk than the relays; see journal/many-hosts.md.
//
// The process may be killed at any step: while the database file exists, it is
// the current state.
const archiveExtension, dictionaryID = ".zst", 1

// archiveProfile replaces the database of an offline user's closed profile with its
// archive, if the scenario has a seed horizon. It leaves a profile on a simulated disk, whose faults refer to the
// database file.
func (h *Host) archiveProfile(id DeviceID) error {
	path := store.GetDatabasePath(h.settings.GetProfileDirectory(id))
	if isMissing(path) || h.settings.Scenario.Hosts.SeedHorizon.Duration == 0 || h.users.IsOnline(id.User) || h.settings.Scenario.NeedsMachine() {
		return nil
	}
	return h.convertFile(id.User, path, path+archiveExtension, func(data, dictionary []byte) ([]byte, error) {
		// SpeedFastest would miss most matches in a dictionary of this size.
		// The window is a power of 2 that reaches from the end of data to the start of dictionary.
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(dictionaryID, dictionary), zstd.WithEncoderLevel(zstd.SpeedDefault),
			zstd.WithWindowSize(1<<bits.Len(uint(len(data)+len(dictionary)))), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
		if err != nil {
			return nil, err
		}
		return encoder.EncodeAll(data, nil), nil
	})
}

// extractProfile reverses archiveProfile. It does nothing if the profile has a
// database, or has no archive.
func (h *Host) extractProfile(id DeviceID) error {
	directory := h.settings.GetProfileDirectory(id)
	path := store.GetDatabasePath(directory)
	if !isMissing(path) || !isArchived(directory) {
		return nil
	}
	return h.convertFile(id.User, path+archiveExtension, path, func(data, dictionary []byte) ([]byte, error) {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(dictionaryID, dictionary), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
		return decoder.DecodeAll(data, nil)
	})
}

func (h *Host) buildDictionary(user int) (dictionary []byte, err error) {
	contacts := h.listSeededContacts(user)
	dictionary = make([]byte, 0, len(contacts)*h.keyring.certificates.slotSize)
	for _, contact := range contacts {
		certificate, err := h.keyring.getEncodedCertificate(contact)
		if err != nil {
			return nil, err
		}
		dictionary = append(append(dictionary, certificate.fingerprint...), certificate.data...)
	}
	return dictionary, nil
}

func isArchived(directory string) bool {
	return !isMissing(store.GetDatabasePath(directory) + archiveExtension)
}

// convertFile creates destination atomically, and then removes source.
func (h *Host) convertFile(user int, source, destination string, convert func(data, dictionary []byte) ([]byte, error)) error {
	dictionary, err := h.buildDictionary(user)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if data, err = convert(data, dictionary); err != nil {
		return fmt.Errorf("convert %s: %w", source, err)
	}
	temporary := destination + ".tmp"
	if err := os.WriteFile(temporary, data, 0o600); err != nil {
		return err
	}
	if err := os.Rename(temporary, destination); err != nil {
		return err
	}
	return os.Remove(source)
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
