package push

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const tablePending = store.TablePush + 1 // local part -> number of messages without a wake-up

func buildPendingKey(owner address.Address) store.Key {
	return store.NewKey(tablePending).AppendString(owner.Local())
}

// schedulePending resumes the wake-ups that an earlier process or leader has not finished.
func (s *Service) schedulePending(ctx context.Context) {
	table := store.NewKey(tablePending)
	s.logStoreError(s.options.Store.View(ctx, func(reader store.Reader) error {
		return reader.Scan(table, table.End(), func(key, _ []byte) (bool, error) {
			s.schedule(address.Address(store.NewKeyDecoder(key).ReadString() + "@" + s.options.Accounts.Domain()))
			return true, nil
		})
	}))
}

func (s *Service) countPending(ctx context.Context, owner address.Address) (messageCount uint64) {
	s.logStoreError(s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		messageCount, err = store.GetUint(reader, buildPendingKey(owner))
		return err
	}))
	return messageCount
}

// clearPending takes the result of countPending from before the wake-up, so that later mail stays pending.
func (s *Service) clearPending(ctx context.Context, owner address.Address, messageCount uint64) {
	s.logStoreError(s.options.Store.Update(ctx, func(tx *store.Tx) error {
		storedCount, err := store.GetUint(tx, buildPendingKey(owner))
		tx.SetUint(buildPendingKey(owner), storedCount-min(storedCount, messageCount))
		return err
	}))
}

// logStoreError is for an error that leaves a row to the next wake-up or start.
func (s *Service) logStoreError(err error) {
	if err != nil {
		s.options.Logger.Debug("cannot access pending push notifications", "error", err)
	}
}
