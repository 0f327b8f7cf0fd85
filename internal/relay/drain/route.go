package drain

import (
	"context"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// maxMemoryBytes holds the routes of 550,000 drains.
const maxMemoryBytes = 80 << 20

// route is the targets of a drain that forwards each new slice on arrival, which is
// nearly every drain. It has no pointer, so that the routes of all drains cost the garbage
// collector nothing. Without targets, the state must decide.
type route struct {
	targetCount uint8
	// stripsIDs is state.stripsSliceIDs.
	stripsIDs bool
	// packedTargets has each address after its length.
	packedTargets [97]byte
}

func (s *state) buildRoute() (result route) {
	packed := result.packedTargets[:0]
	for index := range s.targets {
		entry := &s.targets[index]
		if entry.hasBacklog() || !s.takesNewMail(entry) || 1+len(entry.address) > cap(packed)-len(packed) {
			return route{stripsIDs: s.stripsSliceIDs()}
		}
		packed = append(append(packed, byte(len(entry.address))), entry.address...)
	}
	result.targetCount, result.stripsIDs = uint8(len(s.targets)), s.stripsSliceIDs()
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
	err := s.scanActiveStates(ctx, func(current *state) {
		locals, routes = append(locals, current.owner.Local()), append(routes, current.buildRoute())
	}, func() (hasRoom bool, err error) {
		if len(routes) == 0 {
			return true, nil
		}
		err = s.options.Store.UpdateUrgently(ctx, func(*store.Tx) error {
			for index, local := range locals {
				s.routes.Preload(local, routes[index])
			}
			locals, routes, hasRoom = locals[:0], routes[:0], !s.routes.IsFull()
			return nil
		})
		return hasRoom, err
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		s.options.Logger.Warn("cannot preload the drains", "error", err)
	}
}
