package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A blob is stored as blocks of blockDataBytes, each followed by its checksum, so
// that a range is one read. The checksum also covers the blob's ID and the
// block's index, and stays the same in every file and on every node.
const (
	blockDataBytes = 4 << 10
	checksumBytes  = 4
	blockBytes     = blockDataBytes + checksumBytes
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum returns the CRC-32C of data, which starts from a value that
// depends on first and second. Misplaced data therefore fails too.
func computeChecksum(first, second uint64, data []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15 // odd, with evenly spread bits
	return crc32.Update(uint32(((first+1)*multiplier+second)*multiplier>>32), checksumTable, data)
}

// GetStoredSize returns the length of the blocks of a blob of size bytes.
func GetStoredSize(size int64) int64 {
	return size + (size+blockDataBytes-1)/blockDataBytes*checksumBytes
}

// AppendBlocks appends the stored form of blob id to output.
func AppendBlocks(output []byte, id uint64, data []byte) []byte {
	output = slices.Grow(output, int(GetStoredSize(int64(len(data)))))
	var index uint64
	for block := range slices.Chunk(data, blockDataBytes) {
		output = binary.LittleEndian.AppendUint32(append(output, block...), computeChecksum(id, index, block))
		index++
	}
	return output
}

// ReadBlocks returns length bytes at offset of blob id, which has size bytes. The
// range must be inside the blob. read fills a buffer from the stored form. The
// result may be stored in the capacity of output, which is empty.
func ReadBlocks(id uint64, size, offset, length int64, output []byte, read func(buffer []byte, storedOffset int64) error) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	index := offset / blockDataBytes
	end := min(((offset+length-1)/blockDataBytes+1)*blockBytes, GetStoredSize(size))
	var stored, data []byte
	if storedBytes := end - index*blockBytes; length <= maxShortRangeBytes {
		buffer := shortRangeBuffers.Get().(*shortRangeBuffer)
		defer shortRangeBuffers.Put(buffer)
		stored, data = buffer[:storedBytes], slices.Grow(output, int(length))
	} else {
		stored = make([]byte, storedBytes)
		data = stored[:0]
	}
	if err := read(stored, index*blockBytes); err != nil {
		return nil, err
	}
	skippedBytes := offset % blockDataBytes
	for block := range slices.Chunk(stored, blockBytes) {
		if !isBlockIntact(id, uint64(index), block) {
			return nil, fmt.Errorf("%w: block %d fails its checksum", ErrCorrupt, index)
		}
		part := block[skippedBytes : len(block)-checksumBytes]
		data, skippedBytes = append(data, part[:min(len(part), int(length)-len(data))]...), 0
		index++
	}
	return slices.Clip(data), nil
}

// maxShortRangeBytes is the greatest length, such as that of a slice of an update, for which ReadBlocks
// allocates no whole blocks.
const maxShortRangeBytes = 2 * blockDataBytes

type shortRangeBuffer [maxShortRangeBytes/blockDataBytes*blockBytes + blockBytes]byte

var shortRangeBuffers = sync.Pool{New: func() any { return new(shortRangeBuffer) }}

// Location is where the blocks of a blob lie.
type Location struct {
	File   FileID
	Offset int64
	// Size is the length of the blob, without checksums.
	Size int64
}

// ReadBlob is ReadBlocks for the blob at location.
func (f *Files) ReadBlob(id uint64, location Location, offset, length int64, output []byte) ([]byte, error) {
	data, err := ReadBlocks(id, location.Size, offset, length, output, func(buffer []byte, storedOffset int64) error {
		return f.ReadAt(location.File, buffer, location.Offset+storedOffset)
	})
	if err != nil {
		return nil, fmt.Errorf("blob %d in %s: %w", id, location.File, err)
	}
	return data, nil
}

// ListUnreadableBlocks returns the indexes of the blocks that the device fails to read, among
// those that hold length bytes at offset of the blob at location.
func (f *Files) ListUnreadableBlocks(location Location, offset, length int64) (indexes []int64) {
	buffer := make([]byte, blockBytes)
	for index := offset / blockDataBytes; index*blockDataBytes < offset+length; index++ {
		block := buffer[:min(blockBytes, GetStoredSize(location.Size)-index*blockBytes)]
		if errors.Is(f.ReadAt(location.File, block, location.Offset+index*blockBytes), ErrUnreadable) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// SalvageBlocks fills blocks with the stored form of the blob at location, and with zeros
// for each block that is missing, or unreadable and in abandonedIndexes.
func (f *Files) SalvageBlocks(location Location, blocks []byte, abandonedIndexes []int64) error {
	var index int64
	for block := range slices.Chunk(blocks, blockBytes) {
		err := f.ReadAt(location.File, block, location.Offset+index*blockBytes)
		if errors.Is(err, ErrCorrupt) && (!errors.Is(err, ErrUnreadable) || slices.Contains(abandonedIndexes, index)) {
			clear(block)
		} else if err != nil {
			return err
		}
		index++
	}
	return nil
}

// Verifier checks blobs through one buffer, which stays in the processor's cache.
type Verifier struct {
	files *Files
	// window has the bytes at offset of file.
	window []byte
	file   FileID
	offset int64
}

// NewVerifier returns a Verifier, which is not safe for concurrent use.
func (f *Files) NewVerifier() *Verifier {
	return &Verifier{files: f, window: make([]byte, 0, 32*blockBytes)}
}

// IsIntact reports whether blob id can be read at location. It may read ahead to
// readEnd, which is not before the blob's end.
func (v *Verifier) IsIntact(id uint64, location Location, readEnd int64) bool {
	end := location.Offset + GetStoredSize(location.Size)
	for index, offset := uint64(0), location.Offset; offset < end; index, offset = index+1, offset+blockBytes {
		length := min(blockBytes, end-offset)
		if v.file != location.File || offset < v.offset || offset+length > v.offset+int64(len(v.window)) {
			v.file, v.offset, v.window = location.File, offset, v.window[:min(readEnd-offset, int64(cap(v.window)))]
			if v.files.ReadAt(v.file, v.window, offset) != nil {
				v.window = v.window[:0]
				return false
			}
		}
		if !isBlockIntact(id, index, v.window[offset-v.offset:][:length]) {
			return false
		}
	}
	return true
}

func isBlockIntact(id, index uint64, block []byte) bool {
	length := len(block) - checksumBytes
	return computeChecksum(id, index, block[:length]) == binary.LittleEndian.Uint32(block[length:])
}

const archiveBufferBytes = 256 << 10

// Archive is a new file that holds nothing but the blocks of blobs.
type Archive struct {
	id     FileID
	file   vfs.File
	writer *bufio.Writer
	size   int64
}

// CreateArchive starts an archive. The caller must close it.
func (f *Files) CreateArchive() (*Archive, error) {
	id := identifyArchive(f.lastArchiveNumber.Add(1))
	file, err := f.createFile(id)
	if err != nil {
		return nil, err
	}
	return &Archive{id: id, file: file, writer: bufio.NewWriterSize(file, archiveBufferBytes)}, nil
}

// Add appends the stored form of a blob of size bytes. Close reports a failure.
func (a *Archive) Add(blocks []byte, size int64) Location {
	location := Location{a.id, a.size, size}
	_, _ = a.writer.Write(blocks) // The writer keeps its error.
	a.size += int64(len(blocks))
	return location
}

// Close makes the archive durable.
func (a *Archive) Close() error { return errors.Join(a.writer.Flush(), a.file.Sync(), a.file.Close()) }
