package queue

import (
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const blocksCopyName, blocksCopyVersion = "blocked domains", 1

// KeepCopies puts each later list of blocked domains in copies. Call it before the first transaction.
func (q *Queue) KeepCopies(copies *witness.Copies) {
	q.copies = copies
	copies.RegisterSet(blocksCopyName, witness.Set{Encode: encodeBlocksCopy, Apply: q.applyBlocksCopy})
}

func listStoredBlocks(reader store.Reader) (domains []string, _ error) {
	err := scanTable(reader, tableBlocked, func(key *store.KeyDecoder, _ []byte) error {
		domains = append(domains, key.ReadString())
		return nil
	})
	return domains, err
}

func encodeBlocksCopy(reader store.Reader) ([]byte, error) {
	domains, err := listStoredBlocks(reader)
	row := store.NewEncoder(blocksCopyVersion).PutUint(uint64(len(domains)))
	for _, domain := range domains {
		row.PutString(domain)
	}
	return row.Bytes(), err
}

func (q *Queue) applyBlocksCopy(tx *store.Tx, value []byte, changedDomains []string) error {
	row := store.NewDecoder(value, blocksCopyVersion)
	var expected []string
	for range row.ReadCount() {
		expected = append(expected, row.ReadString())
	}
	stored, err := listStoredBlocks(tx)
	if err := errors.Join(err, row.Finish()); err != nil {
		return err
	}
	for _, domain := range slices.Concat(stored, expected) {
		if isBlocked := slices.Contains(expected, domain); isBlocked != slices.Contains(stored, domain) && !slices.Contains(changedDomains, domain) {
			q.saveBlock(tx, domain, isBlocked)
		}
	}
	return nil
}
