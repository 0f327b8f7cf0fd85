package move

import (
	"context"
	"fmt"
	"slices"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
)

// LeaveRelays is SaveMove for only the addresses on the domains in left. It changes nothing if
// another device has already replaced them, and the result then has ChangeStateUnchanged.
func (c *Service) LeaveRelays(ctx context.Context, left []string, relay string, options types.MoveOptions) (*SavedChange, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil && len(left) > 0 {
		return nil, profile.NewArgumentError("%w", err)
	}
	isLeft := func(entry address.Address) bool { return slices.Contains(left, entry.Domain()) }
	if options.RetireLocator {
		// The old locator keeps its last certificate, which names every current address.
		current, err := c.ListAddresses()
		if err != nil {
			return nil, err
		}
		if kept := slices.DeleteFunc(current, isLeft); len(kept) > 0 {
			return nil, fmt.Errorf("the locator is retired only by a move that replaces all addresses; it already names your address %s", kept[0])
		}
	}
	hasEdit := false
	saved, err := c.changeList(ctx, options, func(current []address.Address) listEdit {
		removed := slices.DeleteFunc(slices.Clone(current), func(entry address.Address) bool { return !isLeft(entry) })
		if hasEdit = len(removed) > 0; !hasEdit {
			return listEdit{subject: current[0]}
		}
		if index := slices.IndexFunc(current, func(entry address.Address) bool { return entry.Domain() == domain }); index >= 0 {
			removed = slices.DeleteFunc(removed, func(entry address.Address) bool { return entry == current[index] })
			hasEdit = len(removed) > 0
			return listEdit{subject: current[index], removed: removed}
		}
		return listEdit{addedDomain: domain, link: api.SignUpLink(relay), removed: removed}
	})
	if err == nil {
		saved.isUnchanged = !hasEdit
	}
	return saved, err
}
