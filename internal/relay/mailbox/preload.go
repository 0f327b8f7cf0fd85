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
		var owners []address.Address
		accountCount := 0
		err := s.accounts.Scan(reader, after, func(holder account.Account) (bool, error) {
			if after, accountCount = holder.Address, accountCount+1; holder.State == account.Active {
				owners = append(owners, holder.Address)
			}
			return accountCount < store.PreloadPageSize, nil
		})
		if err != nil {
			return nil, false, err
		}
		page, err := rebuildActiveStates(ctx, reader, owners)
		return page, accountCount == store.PreloadPageSize, err
	})
	if err != nil {
		s.logger.Warn("cannot preload the mailbox states", "error", err)
	}
}

// rebuildActiveStates gives each worker adjacent owners, whose rows share blocks.
func rebuildActiveStates(ctx context.Context, reader store.Reader, owners []address.Address) ([]store.CacheEntry[*state], error) {
	ranges := slices.Collect(slices.Chunk(owners, len(owners)/preloadWorkerCount+1))
	entries, errs := make([][]store.CacheEntry[*state], len(ranges)), make([]error, len(ranges))
	parallel.ForEach(len(ranges), func(index int) {
		for _, owner := range ranges[index] {
			current, err := rebuildState(reader, owner)
			if errs[index] = cmp.Or(err, ctx.Err()); errs[index] != nil {
				return
			}
			current.isKnownActive = true
			entries[index] = append(entries[index], store.CacheEntry[*state]{Key: owner.Local(), Value: current})
		}
	})
	return slices.Concat(entries...), cmp.Or(errs...)
}
