package store

import (
	"cmp"
	"context"
	"fmt"
)

// Verify reads every row, which checks the checksum of every block, and checks
// that blobs and their reference counts correspond.
func (s *Store) Verify(ctx context.Context) error {
	return s.View(ctx, func(reader Reader) error {
		var blobCount, referencedCount int
		err := reader.Scan(nil, nil, func(key, _ []byte) (more bool, err error) {
			switch Table(key[0]) {
			case tableBlobs:
				blobCount++
			case tableChunkLists:
				var list chunkList
				list, err = readChunkList(reader, parseBlobKey(key))
				blobCount += 1 - len(list.chunks)
			case tableBlobReferences, tablePendingBodies:
				referencedCount++
				_, err = reader.GetBlob(parseBlobKey(key))
			}
			return ctx.Err() == nil, err
		})
		if err == nil && ctx.Err() == nil && blobCount != referencedCount {
			return fmt.Errorf("the store has %d blobs and %d reference counts", blobCount, referencedCount)
		}
		return cmp.Or(err, ctx.Err())
	})
}
