package mailbox

import (
	"context"
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// legacyStateVersion is a row of tableDevices from store format 2. It also has the
	// totals of the mailbox's earlier messages, and a mailbox may lack it.
	legacyStateVersion = 1
	// maxConvertedMailboxes bounds one transaction of the conversion.
	maxConvertedMailboxes = 512
)

// convertMailboxes gives each mailbox of store format 2 or 3 its header row. A converted
// mailbox is skipped, so the next call continues after a crash.
func (s *Service) convertMailboxes(ctx context.Context) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = s.store.Update(ctx, func(tx *store.Tx) (err error) {
			hasMore, err = s.convertJournal(tx)
			return err
		})
	}
	for _, table := range []store.Table{tableDevices, tableMessages} {
		for lower := store.NewKey(table); lower != nil && err == nil; {
			err = s.store.Update(ctx, func(tx *store.Tx) (err error) {
				for count := 0; count < maxConvertedMailboxes && lower != nil && err == nil; count++ {
					lower, err = s.convertNextMailbox(tx, table, lower)
				}
				return err
			})
		}
	}
	if err != nil {
		return fmt.Errorf("convert the mailboxes of an earlier store format: %w", err)
	}
	return nil
}

// convertNextMailbox returns the key after the rows that the mailbox has in table, or
// nil if none has a row from lower on.
func (s *Service) convertNextMailbox(tx *store.Tx, table store.Table, lower store.Key) (next store.Key, err error) {
	var owner address.Address
	err = tx.Scan(lower, store.NewKey(table).End(), func(key, _ []byte) (bool, error) {
		owner = address.Address(store.NewKeyDecoder(key).ReadString() + s.addressSuffix)
		return false, nil
	})
	if err != nil || owner == "" {
		return nil, err
	}
	if _, found, err := tx.BypassCache().Get(buildOwnerKey(tableHeaders, owner)); err != nil || found {
		return buildOwnerKey(table, owner).End(), err
	}
	return buildOwnerKey(table, owner).End(), s.convertMailbox(tx, owner)
}

// loadLegacyState reads the state row of store format 2 or 3, whose totals lack the
// messages from uncountedUID on.
func loadLegacyState(tx *store.Tx, owner address.Address) (current *state, uncountedUID uint32, err error) {
	current = &state{handle: handle{new(newHeader()), owner}}
	value, found, err := tx.BypassCache().Get(buildOwnerKey(tableDevices, owner))
	if err != nil || !found {
		return current, 1, err
	}
	version := store.SelectVersion(value, legacyStateVersion, format3StateVersion)
	row := store.NewDecoder(value, version)
	current.firstUID, current.nextUID, uncountedUID = uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint())
	current.messageCount, current.chatBytes, current.updateBytes, current.isDraining = uint32(row.ReadUint()), row.ReadInt(), row.ReadInt(), row.ReadBool()
	if current.readDevices(row); version == format3StateVersion {
		current.uidValidity, current.uidSkip, current.isFull = uint32(row.ReadUint()), row.ReadUint(), row.ReadBool()
		row.ReadBool() // It told whether the totals were complete.
	}
	if err := row.Finish(); err != nil {
		return nil, 0, fmt.Errorf("read mailbox state: %w", err)
	}
	return current, uncountedUID, nil
}

func (s *Service) convertMailbox(tx *store.Tx, owner address.Address) error {
	current, uncountedUID, err := loadLegacyState(tx, owner)
	if err != nil {
		return err
	}
	current.putDevices(tx)
	err = scanRuns(tx, owner, uncountedUID, func(_ uint32, run []Message) (bool, error) {
		for index := range run {
			if message := &run[index]; message.UID >= uncountedUID {
				current.addTotals(message, 1)
				current.nextUID = message.UID + 1
			}
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return s.saveHeader(tx, current.handle)
}
