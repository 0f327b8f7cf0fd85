package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// readAllFiles returns the contents of the files below path, by their paths.
func readAllFiles(t testingT, fileSystem vfs.FS, path string) map[string][]byte {
	t.Helper()
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		file, err := fileSystem.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		return map[string][]byte{path: content}
	}
	names, err := fileSystem.List(path)
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, name := range names {
		maps.Copy(contents, readAllFiles(t, fileSystem, fileSystem.PathJoin(path, name)))
	}
	return contents
}

func putBlob(t testingT, s *Store, data []byte) (id BlobID) {
	t.Helper()
	require.NoError(t, s.Update(WithOwner(s.disk.ctx, "test"), func(tx *Tx) (err error) {
		id, err = tx.PutBlob(data, 1)
		return err
	}))
	return id
}

func requireBlobs(t testingT, s *Store, expected map[BlobID][]byte) {
	t.Helper()
	for id, data := range expected {
		if actual, err := s.disk.ReadBlob(id); err != nil || !bytes.Equal(actual, data) {
			t.Fatalf("blob %d has %d bytes and error %v, expected %d other bytes", id, len(actual), err, len(data))
		}
	}
	require.NoError(t, s.Verify(s.disk.ctx))
}

func TestCommitSyncsItsRecordAndThenTheHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var operations []string
		s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operations != nil {
				operations = append(operations, fmt.Sprint(operation.Kind, " ", operation.Path))
			}
			return nil
		})))
		synctest.Wait()
		operations = []string{}
		putBlob(t, s, make([]byte, 100<<10))
		synctest.Wait()
		const path = " store/segments/00000001.seg"
		expected := []string{
			fmt.Sprint(errorfs.OpFileWrite, path), fmt.Sprint(errorfs.OpFileSyncData, path),
			fmt.Sprint(errorfs.OpFileWriteAt, " store/HEAD"), fmt.Sprint(errorfs.OpFileSyncData, " store/HEAD"),
		}
		if !slices.Equal(operations, expected) {
			t.Errorf("a commit made the operations %q, expected %q", operations, expected)
		}
		operations = nil
	})
}

func TestDeletedDataLeavesAQuietDiskWithinADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s, kept := openTestStore(t, fileSystem), map[BlobID][]byte{}
		// The second secret is deleted from files that the first purge has written.
		secrets, ids := [][]byte{buildRandomBytes(101, 32), buildRandomBytes(102, 32)}, []BlobID{}
		for index := range 20 {
			data := buildRandomBytes(byte(index), 50<<10)
			if kept[putBlob(t, s, data)] = data; index < len(secrets) {
				ids = append(ids, putBlob(t, s, secrets[index]))
				require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
					tx.Set(buildTestKey(index), secrets[index])
					return nil
				}))
			}
		}
		for index, secret := range secrets {
			time.Sleep(time.Hour)
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
				tx.Delete(buildTestKey(index))
				return tx.ReleaseBlob(ids[index], 1)
			}))
			time.Sleep(23 * time.Hour)
			synctest.Wait()
			for path, content := range readAllFiles(t, fileSystem, "store") {
				if bytes.Contains(content, secret) {
					t.Errorf("%s still holds secret %d", path, index)
				}
			}
		}
		requireBlobs(t, s, kept)
	})
}

func TestDeletedBlobsFreeTheirSpaceWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, kept := openTestStore(t, vfs.NewMem()), map[BlobID][]byte{}
		var deleted []BlobID
		for index := range 200 {
			if data := buildRandomBytes(byte(index), 20<<10); index%10 == 0 {
				kept[putBlob(t, s, data)] = data
			} else {
				deleted = append(deleted, putBlob(t, s, data))
			}
		}
		time.Sleep(time.Minute)
		for _, id := range deleted {
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(id, 1) }))
		}
		time.Sleep(time.Minute)
		if size, limit := s.Stats().DiskBytes, uint64(len(kept)*21<<10+2*testSegmentBytes); size > limit {
			t.Errorf("the store has %d bytes, expected at most %d", size, limit)
		}
		requireBlobs(t, s, kept)
	})
}

// Power fails before random operations of commits, flushes, collections and purges.
func TestPowerLossAtAnyOperationKeepsConfirmedBlobs(t *testing.T) {
	type crash struct {
		disk     *vfs.MemFS
		expected map[BlobID][]byte
	}
	synctest.Test(t, func(t *testing.T) {
		disk, random, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
		var mutex sync.Mutex
		var crashes []crash
		confirmed := map[BlobID][]byte{}
		s := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			isRare := operation.Kind == errorfs.OpRemove || strings.HasSuffix(operation.Path, ".arc")
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (crashRandom.IntN(20) == 0 || isRare && crashRandom.IntN(3) == 0) {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom}), maps.Clone(confirmed)})
			}
			return nil
		})))
		for step := range 200 {
			if ids := slices.Sorted(maps.Keys(confirmed)); len(ids) > 10 {
				id := ids[random.IntN(len(ids))]
				mutex.Lock()
				delete(confirmed, id)
				mutex.Unlock()
				require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(id, 1) }))
			}
			data := buildRandomBytes(byte(step), random.IntN(30<<10))
			id := putBlob(t, s, data)
			mutex.Lock()
			confirmed[id] = data
			mutex.Unlock()
			if time.Sleep(time.Second); step%100 == 99 {
				time.Sleep(purgeInterval)
			}
		}
		require.NoError(t, s.Close())
		for index, crashed := range crashes {
			recovered := openTestStore(t, crashed.disk)
			if err := recovered.disk.GetLogDamage(); err != nil {
				t.Fatalf("crash %d counts as damage: %v", index, err)
			}
			requireBlobs(t, recovered, crashed.expected)
			require.NoError(t, recovered.Close())
		}
	})
}

func TestCheckpointHasEveryCommitAndRefusesDamage(t *testing.T) {
	fileSystem := vfs.NewMem()
	s, expected := openTestStore(t, fileSystem), map[BlobID][]byte{}
	for index := range 30 {
		data := buildRandomBytes(byte(index), 20<<10)
		expected[putBlob(t, s, data)] = data
	}
	damaged, err := s.disk.Checkpoint(t.Context(), "copy")
	if err != nil || len(damaged) > 0 {
		t.Fatalf("Checkpoint returned %v, %v", damaged, err)
	}
	lost := putBlob(t, s, []byte("only in the last segment"))
	require.NoError(t, fileSystem.Remove("store/segments/"+slices.Max(must(fileSystem.List("store/segments")))))
	if damaged, err = s.disk.Checkpoint(t.Context(), "damaged"); !slices.Equal(damaged, []BlobID{lost}) {
		t.Errorf("Checkpoint returned %v, %v, expected blob %d", damaged, err, lost)
	}
	require.NoError(t, errors.Join(s.Close(), fileSystem.RemoveAll("store"), fileSystem.Rename("copy", "store")))
	requireBlobs(t, openTestStore(t, fileSystem), expected)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestScrubberFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		intactData, damagedData := buildRandomBytes(1, 100), buildRandomBytes(2, 100)
		intact, damaged := putBlob(t, s, intactData), putBlob(t, s, damagedData)
		synctest.Wait()
		for path, content := range readAllFiles(t, fileSystem, "store") {
			if offset := bytes.Index(content, damagedData); offset >= 0 {
				file := must(fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
				must(file.WriteAt([]byte{damagedData[0] ^ 1}, int64(offset)))
				require.NoError(t, file.Close())
			}
		}
		time.Sleep(2 * minScrubInterval)
		if ids := s.disk.ListDamagedBlobs(); !slices.Equal(ids, []BlobID{damaged}) {
			t.Fatalf("the damaged blobs are %v, expected %d", ids, damaged)
		}
		must(s.disk.AbandonDamagedBlobs())
		if _, err := s.disk.ReadBlob(damaged); !errors.Is(err, ErrBlobLost) {
			t.Errorf("reading an abandoned blob returned %v, expected ErrBlobLost", err)
		}
		requireBlobs(t, s, map[BlobID][]byte{intact: intactData})
	})
}

func FuzzDecodeChanges(f *testing.F) {
	var seed blobChanges
	seed.add(2, []byte("blob"))
	seed.deleted = []BlobID{4}
	f.Add(seed.encode(nil, []byte("rows")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if blobs, _, err := decodeChanges(data); err == nil && len(blobs.payload) != MeasurePayload(data) {
			t.Errorf("the payload has %d bytes, and MeasurePayload returns %d", len(blobs.payload), MeasurePayload(data))
		}
	})
}

func TestOversizedTransactionFailsAlone(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	results := updateAsOneGroup(t, s, []func(*Tx) error{putTestBlob, func(tx *Tx) error {
		_, err := tx.PutBlob(make([]byte, MaxTransactionBytes), 1)
		return err
	}, putTestBlob})
	if results[0] != nil || !errors.Is(results[1], ErrTooLarge) || results[2] != nil {
		t.Fatalf("the transactions returned %v, expected ErrTooLarge for the second only", results)
	}
	require.NoError(t, s.Verify(t.Context()))
}

func TestWritesLeaveASegmentThatWasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		synctest.Wait()
		require.NoError(t, fileSystem.Remove("store/segments/00000001.seg"))
		lost := putBlob(t, s, []byte("lost"))
		time.Sleep(2 * collectInterval)
		if ids := s.disk.ListDamagedBlobs(); !slices.Equal(ids, []BlobID{lost}) {
			t.Errorf("the damaged blobs are %v, expected %d", ids, lost)
		}
		if data, err := s.disk.ReadBlob(putBlob(t, s, []byte("kept"))); string(data) != "kept" {
			t.Errorf("a later blob is %q, %v", data, err)
		}
	})
}

func TestStoreIsScrubbedSoonAfterItBecomesQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		for range 30 {
			putBlob(t, s, make([]byte, 1<<20))
		}
		// After the pass in this time, the next regular one is 8 minutes away.
		time.Sleep(minScrubInterval + time.Second)
		putBlob(t, s, make([]byte, quietBytes))
		require.NoError(t, fileSystem.Remove("store/segments/00000005.seg"))
		time.Sleep(3 * minScrubInterval)
		if damage := s.disk.GetDamage(); damage.BlobCount != 1 {
			t.Errorf("the store reports %q, expected one blob", damage)
		}
	})
}
