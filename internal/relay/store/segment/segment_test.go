package segment

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testutil"
)

const testSegmentBytes = 400

func buildRecord(index uint64, size int) Record {
	return Record{Kind: KindChanges, Index: index, Data: bytes.Repeat([]byte{byte(index)}, size), PayloadBytes: size / 2}
}

// recoverLog fails the test if it is given a record that was not written.
func recoverLog(t testing.TB, fileSystem vfs.FS) (files *Files, end Position, intactCount, count uint64, err error) {
	t.Helper()
	files, err = OpenFiles(fileSystem, "/", 2)
	require.NoError(t, err)
	end, err = files.Recover(Position{}, func(record Record) error {
		count++
		if isIntact := bytes.Equal(record.Data, buildRecord(count, len(record.Data)).Data); record.Index != count || isIntact == record.IsPayloadDamaged {
			t.Fatalf("record %d was read as record %d; intact: %v, reported as damaged: %v", count, record.Index, isIntact, record.IsPayloadDamaged)
		} else if isIntact {
			intactCount++
		}
		return nil
	})
	return files, end, intactCount, count, err
}

func writeTestLog(t testing.TB, recordCount uint64) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	files, end, _, _, err := recoverLog(t, fileSystem)
	require.NoError(t, err)
	log, err := files.StartLog(end, testSegmentBytes)
	require.NoError(t, err)
	for index := range recordCount {
		require.NoError(t, log.Append([]Record{buildRecord(index+1, 60)}))
	}
	require.NoError(t, log.Close())
	return fileSystem
}

func readFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func replaceFile(t testing.TB, fileSystem vfs.FS, path string, content []byte) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestEveryFlipTruncationAndRemovalIsHarmlessOrReported(t *testing.T) {
	const recordCount = 10
	original := writeTestLog(t, recordCount)
	for _, path := range []string{"/HEAD", "/segments/00000001.seg", "/segments/00000002.seg", "/segments/00000003.seg"} {
		content := readFile(t, original, path)
		variants := [][]byte{nil}
		for offset := range content {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1 << (offset % 8)
			variants = append(variants, flipped, content[:offset])
		}
		for index, variant := range variants {
			damaged := original.CrashClone(vfs.CrashCloneCfg{})
			if variant == nil {
				require.NoError(t, damaged.Remove(path))
			} else {
				replaceFile(t, damaged, path, variant)
			}
			_, _, _, count, err := recoverLog(t, damaged)
			if err != nil && (!errors.Is(err, ErrCorrupt) || path == "/HEAD") || err == nil && count != recordCount {
				t.Fatalf("variant %d of %s: recovered %d of %d records with error %v", index, path, count, recordCount, err)
			}
		}
	}
}

func TestDamageBeforeALaterWriteIsReportedWithoutTheHead(t *testing.T) {
	fileSystem := writeTestLog(t, 3)
	content := readFile(t, fileSystem, "/segments/00000001.seg")
	content[2*headerBytes] ^= 1
	replaceFile(t, fileSystem, "/segments/00000001.seg", content)
	require.NoError(t, fileSystem.Remove("/HEAD"))
	if _, _, _, _, err := recoverLog(t, fileSystem); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Recover returned %v, expected ErrCorrupt", err)
	}
}

// Power fails before a random operation, also during the recovery itself, and
// keeps a random part of the unsynced blocks.
func TestRepeatedPowerLossKeepsConfirmedRecordsAndIsNoDamage(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(100) {
		random, disk, confirmedCount := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), uint64(0)
		for range 12 {
			var survivor *vfs.MemFS
			remainingCount := random.IntN(60)
			files, end, intactCount, count, err := recoverLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if remainingCount--; remainingCount == -1 {
						survivor = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: random})
					}
				}
				return nil
			})))
			if err != nil || count < confirmedCount || intactCount != count {
				t.Fatalf("seed %d: recovered %d records, %d intact, of %d confirmed, with error %v", seed, count, intactCount, confirmedCount, err)
			}
			log, err := files.StartLog(end, 30_000)
			require.NoError(t, err)
			for ; survivor == nil; count += 2 {
				confirmedCount = count
				require.NoError(t, log.Append([]Record{buildRecord(count+1, random.IntN(12_000)), buildRecord(count+2, random.IntN(100))}))
			}
			disk = survivor
		}
	}
}

func FuzzRecover(f *testing.F) {
	original := writeTestLog(f, 2)
	f.Add(readFile(f, original, "/segments/00000001.seg"), readFile(f, original, "/HEAD"))
	f.Fuzz(func(t *testing.T, segment, head []byte) {
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		replaceFile(t, fileSystem, "/segments/00000001.seg", segment)
		replaceFile(t, fileSystem, "/HEAD", head)
		if _, _, _, _, err := recoverLog(t, fileSystem); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func FuzzBlocks(f *testing.F) {
	f.Add(uint16(9000), uint16(4000), uint16(200), uint16(4100))
	f.Add(uint16(8192), uint16(4096), uint16(4096), uint16(0))
	f.Fuzz(func(t *testing.T, size, offset, length, flippedOffset uint16) {
		if int(offset)+int(length) > int(size) || length == 0 {
			return
		}
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		stored := AppendBlocks(nil, 7, data)
		readRange := func(id uint64) ([]byte, error) {
			return ReadBlocks(id, int64(size), int64(offset), int64(length), nil, func(buffer []byte, start int64) error {
				copy(buffer, stored[start:][:len(buffer)])
				return nil
			})
		}
		if _, err := readRange(8); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("another blob's blocks were read with error %v", err)
		}
		flippedIndex := int(flippedOffset) % len(stored)
		stored[flippedIndex] ^= 1
		block := flippedIndex / blockBytes
		isAffected := int(offset)/blockDataBytes <= block && block <= (int(offset)+int(length)-1)/blockDataBytes
		if actual, err := readRange(7); isAffected != errors.Is(err, ErrCorrupt) || !isAffected && !bytes.Equal(actual, data[offset:][:length]) {
			t.Fatalf("read %d bytes with error %v; the flipped bit is in their blocks: %v", len(actual), err, isAffected)
		}
	})
}
