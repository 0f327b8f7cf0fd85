package mailbox

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Totals counts the contents of all mailboxes.
type Totals struct {
	// Accounts excludes deleted ones.
	Accounts int `json:"accounts"`
	Messages int `json:"messages"`
}

// verificationPageSize is the number of adjacent accounts that one goroutine verifies.
const verificationPageSize = 1024

// Verify checks that every message has its body, and that every mailbox's state
// agrees with its messages. It uses all cores, so reader must be that of a view.
func (s *Service) Verify(reader store.Reader) (totals Totals, err error) {
	preloaded, err := preloadBodyRows(reader)
	if err != nil {
		return totals, err
	}
	var messageCount atomic.Int64
	workers, ctx := errgroup.WithContext(context.Background())
	workers.SetLimit(runtime.GOMAXPROCS(0))
	verifyPage := func(owners []address.Address) {
		workers.Go(func() error {
			return store.ReadSequentially(reader, func(reader store.Reader) error {
				reader = preloadedReader{reader, preloaded}
				for _, owner := range owners {
					count, err := s.verifyMailbox(reader, owner)
					if messageCount.Add(int64(count)); err != nil {
						return fmt.Errorf("mailbox of %s: %w", owner, err)
					}
				}
				return nil
			})
		})
	}
	var page []address.Address
	err = s.accounts.Scan(reader, "", func(holder account.Account) (bool, error) {
		if holder.State != account.Deleted {
			totals.Accounts++
		}
		if page = append(page, holder.Address); len(page) == verificationPageSize {
			verifyPage(page)
			page = nil
		}
		return ctx.Err() == nil, nil
	})
	verifyPage(page)
	err = cmp.Or(err, workers.Wait())
	totals.Messages = int(messageCount.Load())
	return totals, err
}

// bodyRows has the rows that verifyBody reads for each message, in no useful order.
type bodyRows struct {
	sizes       *store.BlobSizes
	relocations map[string][]byte
}

func preloadBodyRows(reader store.Reader) (rows bodyRows, err error) {
	if rows.sizes, err = store.LoadBlobSizes(reader); err != nil {
		return rows, err
	}
	rows.relocations = make(map[string][]byte)
	table := store.NewKey(tableRelocations)
	return rows, reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		rows.relocations[string(key)] = bytes.Clone(value)
		return true, nil
	})
}

type preloadedReader struct {
	store.Reader
	bodyRows
}

func (r preloadedReader) Get(key []byte) (value []byte, found bool, err error) {
	if store.Table(key[0]) != tableRelocations {
		return r.Reader.Get(key)
	}
	value, found = r.relocations[string(key)]
	return bytes.Clone(value), found, nil
}

func (r preloadedReader) GetBlobSize(id store.BlobID) (int64, error) {
	return r.sizes.Get(r.Reader, id)
}

func (s *Service) verifyMailbox(reader store.Reader, owner address.Address) (messageCount uint32, err error) {
	expected, err := s.openMailbox(reader, owner)
	if err != nil {
		return 0, err
	}
	// The scan must find the messages that the header does not count, too.
	var actual header
	err = s.scanMessages(reader, handle{&header{tailUID: expected.tailUID, messageCount: 1}, owner}, 0, func(message *Message) (bool, error) {
		if actual.addTotals(message, 1); message.UID < expected.firstUID || message.UID >= expected.nextUID {
			return false, fmt.Errorf("message %d is outside the UIDs from %d to before %d", message.UID, expected.firstUID, expected.nextUID)
		}
		return true, verifyBody(reader, message)
	})
	if err != nil {
		return 0, err
	}
	if actual.messageCount != expected.messageCount || actual.chatBytes != expected.chatBytes || actual.updateBytes != expected.updateBytes {
		return 0, fmt.Errorf("found %d messages of %d bytes, expected %d of %d", actual.messageCount, actual.chatBytes+actual.updateBytes,
			expected.messageCount, expected.chatBytes+expected.updateBytes)
	}
	return actual.messageCount, verifyFetchedIndex(reader, expected)
}

func verifyFetchedIndex(reader store.Reader, expected handle) error {
	idCount := 0
	err := scanFetchedRows(reader, handle{&header{fetchedIDCount: 1}, expected.owner}, 0, func(_ []byte, _ weekNumber, row fetchedRow) (bool, error) {
		idCount += row.countIDs()
		return true, nil
	})
	if err == nil && idCount != int(expected.fetchedIDCount) {
		err = fmt.Errorf("found %d fetched IDs, expected %d", idCount, expected.fetchedIDCount)
	}
	return err
}

func verifyBody(reader store.Reader, message *Message) error {
	if message.hasPackLocation() {
		blob, _, keyPacket, err := locateSlice(reader, message)
		if err != nil {
			return fmt.Errorf("message %d: %w", message.UID, err)
		}
		if size, err := reader.GetBlobSize(blob); err != nil {
			return err
		} else if size < int64(keyPacket.end) {
			return fmt.Errorf("the pack of message %d has %d bytes, expected at least %d", message.UID, size, keyPacket.end)
		} else if !message.hasBodyBlob() {
			return nil
		}
	}
	size, err := reader.GetBlobSize(message.blob)
	if err == nil && size != message.getBodySize() {
		err = fmt.Errorf("the blob of message %d has %d bytes, expected %d", message.UID, size, message.getBodySize())
	}
	return err
}
