package store

// Table is the first byte of every key.
type Table byte

// The store's own tables.
const (
	tableFormat Table = 0x01 + iota
	tableCounters
	// tableBlobs holds the blobs of store format 2, and names the counter of all.
	tableBlobs
	tableBlobReferences
	tablePosition
	tableChunkLists
	tablePendingBodies
	tableBlobLocations
	// tableLocal describes one Disk.
	tableLocal
	tableLineage
)

// The rows of tableLocal.
var (
	cursorKey  = NewKey(tableLocal).AppendByte(1)
	purgeKey   = NewKey(tableLocal).AppendByte(2)
	lossKey    = NewKey(tableLocal).AppendByte(3)
	newLossKey = NewKey(tableLocal).AppendByte(4)
	logGapKey  = NewKey(tableLocal).AppendByte(5)
	// newAbandonmentKey is set from AbandonDamagedBlobs until the next Store.BeginEpoch.
	newAbandonmentKey = NewKey(tableLocal).AppendByte(7)
)

func buildAbandonedKey(id BlobID) Key {
	return NewKey(tableLocal).AppendByte(6).AppendUint64(uint64(id))
}

// Each package owns the 16 table numbers that start at its constant, and names
// them itself:
//
//	const (
//		tableEntries = store.TableQueue + iota
//		tableSchedule
//	)
//
// The numbers are on-disk format and never change.
const (
	TableAccount      Table = 0x10
	TableMailbox      Table = 0x20
	TableQueue        Table = 0x30
	TableFederation   Table = 0x40
	TableAnnouncement Table = 0x50
	TableDrain        Table = 0x60
	TableRecord       Table = 0x70
	TableRelay        Table = 0x80
	TableReplica      Table = 0x90
	TableShutdown     Table = 0xa0
	TableCertificate  Table = 0xb0
	// TableMailboxExtension is the second range of the mailboxes.
	TableMailboxExtension Table = 0xc0
	TableAdmission        Table = 0xd0
	TablePush             Table = 0xe0
	// TableQueueExtension is the second range of the queue.
	TableQueueExtension Table = 0xf0
)

// TableMessages is the mailbox table that holds most rows of a relay.
const TableMessages = TableMailbox + 1
