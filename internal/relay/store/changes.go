package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"example.org/vostok/internal/relay/store/segment"
)

// A change set starts with its version. Version 1, of the previous release, is a
// Pebble batch that has the blobs as rows. Version 2 is a row with the length of
// the payload, the new blobs' IDs and sizes, the deleted blobs' IDs and a Pebble
// batch, followed by the payload: the new blobs' blocks.
const legacyChangesVersion, changesVersion = 1, 2

// newBlob is a blob in the payload of a change set.
type newBlob struct {
	id           BlobID
	offset, size int64
}

// blobChanges is what a group of transactions does to blobs.
type blobChanges struct {
	// added has ascending IDs, apart from their flags.
	added   []newBlob
	deleted []BlobID
	payload []byte
}

func (c *blobChanges) add(id BlobID, data []byte) {
	c.added = append(c.added, newBlob{id, int64(len(c.payload)), int64(len(data))})
	c.payload = segment.AppendBlocks(c.payload, uint64(id), data)
}

func (c *blobChanges) find(id BlobID) (blob newBlob, found bool) {
	index, found := slices.BinarySearchFunc(c.added, id, func(blob newBlob, id BlobID) int { return int(blob.id) - int(id) })
	if found {
		blob = c.added[index]
	}
	return blob, found
}

// encode returns the change set that also has rows, which is a Pebble batch. It reuses
// buffer if that is large enough.
func (c *blobChanges) encode(buffer, rows []byte) []byte {
	encoder := NewEncoder(changesVersion)
	encoder.PutUint(uint64(len(c.payload))).PutUint(uint64(len(c.added)))
	for _, blob := range c.added {
		encoder.PutUint(uint64(blob.id)).PutUint(uint64(blob.size))
	}
	encoder.PutUint(uint64(len(c.deleted)))
	for _, id := range c.deleted {
		encoder.PutUint(uint64(id))
	}
	fields := encoder.PutUint(uint64(len(rows))).Bytes()
	buffer = slices.Grow(buffer[:0], len(fields)+len(rows)+len(c.payload))
	return append(append(append(buffer, fields...), rows...), c.payload...)
}

// decodeChanges returns parts of data.
func decodeChanges(data []byte) (blobs blobChanges, rows []byte, err error) {
	if len(data) > 0 && data[0] == legacyChangesVersion {
		return blobs, data[1:], nil
	}
	decoder := NewDecoder(data, changesVersion)
	payloadBytes, offset := decoder.ReadUint(), int64(0)
	blobs.added = make([]newBlob, decoder.ReadCount())
	for index := range blobs.added {
		id, size := BlobID(decoder.ReadUint()), int64(min(decoder.ReadUint(), uint64(len(data))))
		blobs.added[index], offset = newBlob{id, offset, size}, offset+segment.GetStoredSize(size)
	}
	blobs.deleted = make([]BlobID, decoder.ReadCount())
	for index := range blobs.deleted {
		blobs.deleted[index] = BlobID(decoder.ReadUint())
	}
	rows, blobs.payload = decoder.ReadSharedBytes(), decoder.ReadRemainingBytes()
	if err = decoder.Finish(); err == nil && (uint64(len(blobs.payload)) != payloadBytes || offset != int64(payloadBytes)) {
		err = fmt.Errorf("the payload has %d bytes, expected %d for blobs of %d", len(blobs.payload), payloadBytes, offset)
	}
	return blobs, rows, err
}

// MeasurePayload returns the length of the blobs at the end of a change set.
func MeasurePayload(changes []byte) int {
	return int(min(NewDecoder(changes, changesVersion).ReadUint(), uint64(len(changes))))
}

// addChanges puts the change set in record into the empty batch.
func (d *Disk) addChanges(batch *pebble.Batch, record segment.Record) error {
	blobs, rows, err := decodeChanges(record.Data)
	if err != nil {
		return err
	}
	// Unlike SetRepr, this keeps the buffer that Pebble reuses.
	err = visitBatch(rows, func(key []byte, written row) error {
		if written.exists {
			return batch.Set(key, written.value, nil)
		}
		return batch.Delete(key, nil)
	})
	payloadOffset := record.GetEnd().Offset - int64(len(blobs.payload))
	for _, blob := range blobs.added {
		location := segment.Location{File: segment.IdentifySegment(record.Start.Segment), Offset: payloadOffset + blob.offset, Size: blob.size}
		err = errors.Join(err, batch.Set(buildLocationKey(blob.id), encodeLocation(location), nil))
	}
	hasLegacyBlobs := d.hasLegacyBlobs.Load()
	for _, id := range blobs.deleted {
		if err = errors.Join(err, batch.Delete(buildLocationKey(id), nil)); hasLegacyBlobs {
			err = errors.Join(err, batch.Delete(buildLegacyBlobKey(id), nil))
		}
	}
	d.damage.removeBlobs(blobs.deleted...)
	return err
}

// visitBatch calls visit for each write in the encoded Pebble batch.
func visitBatch(encoded []byte, visit func(key []byte, written row) error) error {
	for reader := batchrepr.Read(encoded); ; {
		kind, key, value, hasNext, err := reader.Next()
		if !hasNext {
			return err
		}
		if len(key) == 0 || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			return fmt.Errorf("a batch has the unsupported operation %s on a key of %d bytes", kind, len(key))
		}
		if err := visit(key, row{value, kind == pebble.InternalKeyKindSet}); err != nil {
			return err
		}
	}
}

// A location row says where one node keeps a blob. It is not replicated.
const locationVersion = 1

func encodeLocation(location segment.Location) []byte {
	return NewEncoder(locationVersion).PutUint(uint64(location.File)).PutInt(location.Offset).PutInt(location.Size).Bytes()
}

func decodeLocation(value []byte) (segment.Location, error) {
	row := NewDecoder(value, locationVersion)
	location := segment.Location{File: segment.FileID(row.ReadUint()), Offset: row.ReadInt(), Size: row.ReadInt()}
	return location, row.Finish()
}

func readLocation(reader rowReader, id BlobID) (location segment.Location, found bool, err error) {
	value, found, err := reader.Get(buildLocationKey(id))
	if found && err == nil {
		location, err = decodeLocation(value)
	}
	return location, found, err
}

// locatedBlob is a location row.
type locatedBlob struct {
	id BlobID
	segment.Location
}

// locationPageSize bounds how long a scan of all blobs keeps one state open.
const locationPageSize = 4096

// scanLocations calls visit with the location rows, a page at a time, until the
// Disk is closed. It sees every blob that exists during the whole call.
func (d *Disk) scanLocations(visit func(page []locatedBlob) error) error {
	table := NewKey(tableBlobLocations)
	var page []locatedBlob
	for lower := table; d.ctx.Err() == nil; lower = buildLocationKey(page[len(page)-1].id + 1) {
		page = page[:0]
		err := d.getRows().Scan(lower, table.End(), func(key, value []byte) (bool, error) {
			location, err := decodeLocation(value)
			page = append(page, locatedBlob{parseBlobKey(key), location})
			return len(page) < locationPageSize, err
		})
		if err == nil {
			err = visit(page)
		}
		if err != nil || len(page) < locationPageSize {
			return err
		}
	}
	return ErrClosed
}

// replaceRows calls change for each index for which getRow's key still has
// getRow's value, and commits the resulting batch.
func (d *Disk) replaceRows(count int, getRow func(index int) (key, value []byte), change func(batch *pebble.Batch, index int) error) error {
	const rowsPerBatch = 256 // Commits wait meanwhile.
	for start := 0; start < count; start += rowsPerBatch {
		var readErr error
		err := d.write(func() error {
			batch := d.db.NewBatch()
			for index := start; index < min(start+rowsPerBatch, count) && readErr == nil; index++ {
				key, expected := getRow(index)
				value, found, err := d.getRows().Get(key)
				if readErr = err; found && (expected == nil || bytes.Equal(value, expected)) {
					if err := change(batch, index); err != nil {
						return err
					}
				}
			}
			return d.commitBatch(batch)
		})
		if err != nil || readErr != nil {
			return errors.Join(err, readErr)
		}
	}
	return nil
}

// moveBlobs points the blobs that still exist at their new locations. If
// isUnconditional is false, it skips those that have moved meanwhile.
func (d *Disk) moveBlobs(blobs []locatedBlob, destinations []segment.Location, isUnconditional bool) error {
	return d.replaceRows(len(blobs), func(index int) (key, value []byte) {
		if !isUnconditional {
			value = encodeLocation(blobs[index].Location)
		}
		return buildLocationKey(blobs[index].id), value
	}, func(batch *pebble.Batch, index int) error {
		return batch.Set(buildLocationKey(blobs[index].id), encodeLocation(destinations[index]), nil)
	})
}
