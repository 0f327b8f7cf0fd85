package store

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store/segment"
	"example.org/vostok/internal/relay/store/storetest"
	"example.org/vostok/internal/testutil"
)

var damageSeedCount = flag.Int("seed-count", 2, "the number of seeds for each fault of the damage test")

// writeMessages stores each blob with a row that refers to it.
func writeMessages(t *testing.T, s *Store, confirmed map[int][]byte, count int) {
	for range count {
		index := len(confirmed)
		data := buildRandomBytes(byte(index), 3000)
		if s.Update(t.Context(), func(tx *Tx) error {
			id, err := tx.PutBlob(data, 1)
			tx.SetUint(buildTestKey(index), uint64(id))
			return err
		}) == nil {
			confirmed[index] = data
		}
	}
}

// fillStore leaves messages in an archive, in a flushed segment and in the log's end.
func fillStore(t *testing.T, s *Store) map[int][]byte {
	confirmed := map[int][]byte{}
	for _, delay := range []time.Duration{purgeInterval + time.Hour, 2 * steadyScrubInterval, 0} {
		writeMessages(t, s, confirmed, 10)
		time.Sleep(delay)
	}
	synctest.Wait()
	return confirmed
}

// countReadable fails the test if a message is wrong, or absent without a recorded loss.
func countReadable(t *testing.T, s *Store, confirmed map[int][]byte) (count int) {
	require.NoError(t, s.View(t.Context(), func(reader Reader) error {
		loss, _ := GetLoss(reader) // An error is no recorded loss.
		for index, expected := range confirmed {
			var data []byte
			id, err := GetUint(reader, buildTestKey(index))
			if id != 0 {
				data, err = reader.GetBlob(BlobID(id))
			}
			switch {
			case bytes.Equal(data, expected):
				count++
			case errors.Is(err, ErrCorrupt) && s.disk.GetDamage() != Damage{}:
			case id != 0 || err != nil || loss == "":
				t.Errorf("message %d has blob %d with %d bytes and error %v; the recorded loss is %q", index, id, len(data), err, loss)
			}
		}
		return nil
	}))
	return count
}

func TestOneNodeLosesNothingSilently(t *testing.T) {
	testutil.SkipIfShort(t)
	var faults []storetest.Fault
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		fillStore(t, openTestStore(t, fileSystem))
		faults = storetest.ListFaults(fileSystem, "store")
	})
	for index, fault := range faults {
		for _, state := range []string{"stopped", "killed", "running"} {
			if state == "stopped" && fault.Kind == "store/"+runMarkerPrefix+"N" {
				continue // A stopped store has no such file.
			}
			t.Run(fault.String()+" while "+state, func(t *testing.T) {
				t.Parallel()
				for seed := range *damageSeedCount {
					synctest.Test(t, func(t *testing.T) {
						checkOneNodeFault(t, fault, state, rand.New(rand.NewPCG(uint64(seed), uint64(index))))
					})
				}
			})
		}
	}
}

func checkOneNodeFault(t *testing.T, fault storetest.Fault, state string, random *rand.Rand) {
	fileSystem := vfs.NewCrashableMem()
	killProcess := func(s *Store) {
		synctest.Wait()
		survivor := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		_ = s.Close() // It may have failed.
		fileSystem = survivor
	}
	s := openTestStore(t, fileSystem)
	confirmed := fillStore(t, s)
	switch state {
	case "stopped":
		require.NoError(t, s.Close())
	case "killed":
		killProcess(s)
	}
	description, err := fault.Inject(fileSystem, "store", random)
	require.NoError(t, errors.Join(err, segment.SyncDirectory(fileSystem, "")))
	t.Log(description)
	if fault.Kind != "store" {
		_ = segment.SyncDirectory(fileSystem, "store/segments") // It may be what was deleted.
		require.NoError(t, segment.SyncDirectory(fileSystem, "store"))
	}
	if state == "running" {
		writeMessages(t, s, confirmed, 5)
		time.Sleep(time.Duration(random.IntN(2)) * 2 * steadyScrubInterval)
		countReadable(t, s, confirmed)
		killProcess(s)
	}
	// These are the files without which no row can be trusted.
	mayRefuse := map[string]bool{
		"store": true, "store/N.sst": true, "store/marker.manifest.N.MANIFEST-N": true, "store/marker.format-version.N.N": true,
	}[fault.Kind]
	if s, err = Open("store", Options{FS: fileSystem, MustExist: true, MemTableBytes: 256 << 10}); err != nil {
		if !errors.Is(err, ErrCorrupt) || !mayRefuse {
			t.Fatal(err)
		}
		return
	}
	defer func() { require.NoError(t, s.Close()) }()
	time.Sleep(time.Second)
	isReported := s.disk.GetDamage() != Damage{} || s.disk.GetLogDamage() != nil
	count := countReadable(t, s, confirmed)
	holdsData := mayRefuse || fault.Kind == "store/segments" || fault.Kind == "store/segments/N.seg" || fault.Kind == "store/segments/N.arc"
	switch {
	case count < len(confirmed) && (!holdsData || !isReported):
		t.Errorf("%d of %d messages are readable; damage was reported before they were read: %v", count, len(confirmed), isReported)
	case count < len(confirmed)-1 && fault.Action == storetest.Flip && !mayRefuse && state == "stopped":
		t.Errorf("one flipped bit left %d of %d messages readable", count, len(confirmed))
	}
}
