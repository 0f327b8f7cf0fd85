package mailbox

import (
	"cmp"
	"context"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/parallel"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// preloadWorkerCount leaves the commit loop a core of four.
const preloadWorkerCount = 3

// preloadStates fills the state cache once it has missed often.
func (s *Service) preloadStates(ctx context.Context) {
	var after address.Address
	err := s.states.Preload(ctx, s.store, func(reader store.Reader) ([]store.CacheEntry[*state], bool, error) {
		var owners []account.Account
		accountCount := 0
		err := s.accounts.Scan(reader, after, func(holder account.Account) (bool, error) {
			if after, accountCount = holder.Address, accountCount+1; holder.IsReceiving() {
				owners = append(owners, holder)
			}
			return accountCount < store.PreloadPageSize, nil
		})
		if err != nil {
			return nil, false, err
		}
		page, err := s.rebuildActiveStates(ctx, reader, owners)
		return page, accountCount == store.PreloadPageSize, err
	})
	if err != nil {
		s.logger.Warn("cannot preload the mailbox states", "error", err)
	}
}

// rebuildActiveStates gives each worker adjacent owners, whose rows share blocks.
func (s *Service) rebuildActiveStates(ctx context.Context, reader store.Reader, owners []account.Account) ([]store.CacheEntry[*state], error) {
	ranges := slices.Collect(slices.Chunk(owners, len(owners)/preloadWorkerCount+1))
	entries, errs := make([][]store.CacheEntry[*state], len(ranges)), make([]error, len(ranges))
	parallel.ForEach(len(ranges), func(index int) {
		for _, owner := range ranges[index] {
			current, err := s.loadState(reader, owner.Address)
			if errs[index] = cmp.Or(err, ctx.Err()); errs[index] != nil {
				return
			}
			current.isKnownActive, current.lastLogin = true, owner.LastLogin.Unix()
			entries[index] = append(entries[index], store.CacheEntry[*state]{Key: owner.Address.Local(), Value: current})
		}
	})
	return slices.Concat(entries...), cmp.Or(errs...)
}
