// Package segment keeps a store's log and its blobs in append-only files.
//
// Start at [Log], whose segments hold checksummed records. A record's payload is
// blobs, which carry checksums of their own ([AppendBlocks]) and are later read
// where they lie. Blobs that outlive their segment move to an [Archive].
//
// The layouts are on-disk format.
//
// A segment is a sequence of records. The first has the format version, 1, and the previous
// segment's length. Numbers are little-endian, and checksums CRC-32C. A record starts with:
//
//	4 bytes     checksum of the next 34 bytes and the record's position
//	1 byte      kind: start, change set, Raft entry, configuration or vote
//	1 byte      1 for the first record of a write
//	4, 4 bytes  length of the data, and of the blobs at its end
//	4, 4 bytes  checksum of the data before the blobs, and of the blobs
//	8, 8 bytes  Raft term and index
//
// Each 4 KiB of a blob has a checksum that also covers the blob's ID and the block's index.
package segment
