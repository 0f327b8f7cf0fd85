package segment

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const firstSegmentPath = "/segments/00000001.seg"

// recoverWithoutHead recovers a copy of original whose first segment has content.
func recoverWithoutHead(t *testing.T, original *vfs.MemFS, content []byte) (count uint64, err error) {
	damaged := original.CrashClone(vfs.CrashCloneCfg{})
	replaceFile(t, damaged, firstSegmentPath, content)
	require.NoError(t, damaged.Remove("/HEAD"))
	_, _, _, count, err = recoverLog(t, damaged)
	return count, err
}

// writeSegment writes three records of several sectors, each in a write of its own.
func writeSegment(t *testing.T) (fileSystem *vfs.MemFS, lastStart int) {
	fileSystem = vfs.NewCrashableMem()
	files, end, _, _, err := recoverLog(t, fileSystem)
	require.NoError(t, err)
	log, err := files.StartLog(end, 1<<20)
	require.NoError(t, err)
	for index := range uint64(3) {
		lastStart = int(log.GetEnd().Offset)
		require.NoError(t, log.Append([]Record{buildRecord(index+1, 1200)}))
	}
	require.NoError(t, log.Close())
	return fileSystem, lastStart
}

func TestEveryFlipIsReportedWithoutTheHead(t *testing.T) {
	original, _ := writeSegment(t)
	content := readFile(t, original, firstSegmentPath)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		if count, err := recoverWithoutHead(t, original, flipped); !errors.Is(err, ErrCorrupt) && (err != nil || count != 3) {
			t.Fatalf("after a flip at offset %d, %d of 3 records were recovered with the error %v", offset, count, err)
		}
	}
}

func TestZeroedSectorIsDamageOnlyBeforeALaterWrite(t *testing.T) {
	original, lastStart := writeSegment(t)
	content := readFile(t, original, firstSegmentPath)
	for offset := 0; offset < len(content); offset += 512 {
		zeroed, isEarlier := slices.Clone(content), offset+512 <= lastStart
		if clear(zeroed[offset:min(offset+512, len(zeroed))]); !isEarlier {
			copy(zeroed, content[:lastStart])
		}
		if count, err := recoverWithoutHead(t, original, zeroed); isEarlier != errors.Is(err, ErrCorrupt) || !isEarlier && (err != nil || count != 2) {
			t.Errorf("without the sector at offset %d, %d records were recovered with the error %v", offset, count, err)
		}
	}
}
