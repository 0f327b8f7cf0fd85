package store

// migrateSearchIndex adds the order across chats and the search index.
func migrateSearchIndex(tx *Tx) error {
	// guard keeps content out of the b-tree's own pages, where SQLite can leave copies of rows that
	// it has moved. It overwrites the overflow pages that it frees.
	err := tx.executeScript(`
CREATE INDEX all_messages_in_order ON messages (sort_at, stamp, sent_at) WHERE kind = 0;
CREATE TABLE search_blocks (
	block       INTEGER PRIMARY KEY,
	min_sort_at INTEGER NOT NULL,
	max_sort_at INTEGER NOT NULL,
	guard       BLOB NOT NULL DEFAULT (zeroblob(4096)),
	content     BLOB NOT NULL
) STRICT;`)
	if err != nil {
		return err
	}
	return tx.appendSearchBlocks()
}
