package host

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"example.org/vostok/internal/client/store"
)

func TestArchiveKeepsTheCurrentDatabase(t *testing.T) {
	t.Parallel()
	h := openSeedingHost(t, loadPopulation(t))
	var id DeviceID
	for !h.users.IsActive(id.User, 0) || !h.isDeferred(id) {
		id.User++
	}
	path := store.GetDatabasePath(h.settings.GetProfileDirectory(id))
	seedErr := h.seedProfile(id)
	original, err := os.ReadFile(path)
	if err := errors.Join(seedErr, err, h.archiveProfile(id)); err != nil || !isMissing(path) {
		t.Fatalf("the database was not replaced, error %v", err)
	}
	archive, err := os.ReadFile(path + archiveExtension)
	t.Logf("%d contacts: database %d bytes, archive %d", len(h.listSeededContacts(id.User)), len(original), len(archive))
	if err != nil || len(archive) > len(original)/4 {
		t.Errorf("archive has %d bytes, expected at most a quarter of %d, error %v", len(archive), len(original), err)
	}
	requireDatabase := func(expected []byte) {
		t.Helper()
		extractErr := h.extractProfile(id)
		if actual, err := os.ReadFile(path); errors.Join(extractErr, err) != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("database has %d bytes, expected %d, error %v", len(actual), len(expected), errors.Join(extractErr, err))
		}
	}
	requireDatabase(original)

	// A process that is killed in extractProfile leaves an archive that becomes stale.
	newer := []byte("newer")
	if err := errors.Join(h.archiveProfile(id), os.WriteFile(path, newer, 0o600)); err != nil {
		t.Fatal(err)
	}
	requireDatabase(newer)
}
