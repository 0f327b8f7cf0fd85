package drain

import (
	"bytes"
	"context"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxMemoryBytes holds the routes of 550,000 drains.
	maxMemoryBytes = 80 << 20
	// preloadPageSize routes are read in one view, and added in one transaction.
	preloadPageSize = 16 << 10
)

// route is the targets of a drain that forwards each new slice on arrival, which is
// nearly every drain. It has no pointer, so that the routes of all drains cost the garbage
// collector nothing. The zero value means that the state must decide.
type route struct {
	targetCount uint8
	// packedTargets has each address after its length.
	packedTargets [98]byte
}

func (s *state) buildRoute() (result route) {
	packed := result.packedTargets[:0]
	for index := range s.targets {
		entry := &s.targets[index]
		if entry.hasBacklog() || !s.takesNewMail(entry) || 1+len(entry.address) > cap(packed)-len(packed) {
			return route{}
		}
		packed = append(append(packed, byte(len(entry.address))), entry.address...)
	}
	result.targetCount = uint8(len(s.targets))
	return result
}

func (s *Service) loadRoute(tx *store.Tx, owner address.Address) (*route, error) {
	if cached := s.routes.Get(tx, owner.Local()); cached != nil {
		return cached, nil
	}
	current, err := s.loadState(tx, owner)
	if err != nil {
		return nil, err
	}
	return s.routes.Put(tx, owner.Local(), current.buildRoute()), nil
}

// preloadRoutes reads the drains in key order and outside the write path, where a
// delivery would read them at random and delay every other write.
func (s *Service) preloadRoutes(ctx context.Context) {
	var locals []string
	var routes []route
	var err error
	table := store.NewKey(tableStates)
	for lower, hasMore := table, true; hasMore && err == nil; {
		locals, routes, hasMore = locals[:0], routes[:0], false
		err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return reader.Scan(lower, table.End(), func(key, value []byte) (bool, error) {
				if hasMore = len(routes) == preloadPageSize; hasMore {
					lower = bytes.Clone(key)
					return false, nil
				}
				local := store.NewKeyDecoder(key).ReadString()
				current, err := decodeState(address.Address(local+"@"+s.options.Accounts.Domain()), value)
				if err == nil && current.isActive() {
					locals, routes = append(locals, local), append(routes, current.buildRoute())
				}
				return true, err
			})
		})
		if err == nil && len(routes) > 0 {
			err = s.options.Store.UpdateUrgently(ctx, func(*store.Tx) error {
				for index, local := range locals {
					s.routes.Preload(local, routes[index])
				}
				hasMore = hasMore && !s.routes.IsFull()
				return nil
			})
		}
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		s.options.Logger.Warn("cannot preload the drains", "error", err)
	}
}
