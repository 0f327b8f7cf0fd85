package move

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// flagProbeTimeout is in real time. An address whose relay is slower keeps its flag.
const flagProbeTimeout = 2 * time.Second

// probeFlags returns the flags to set or clear for the addresses that a change keeps. A server without
// the API clears a flag only if the login works there, because a foreign server may have taken the domain.
func (c *Service) probeFlags(ctx context.Context, state *account.State, removed []address.Address) map[address.Address]bool {
	ctx, cancel := context.WithTimeout(ctx, flagProbeTimeout)
	defer cancel()
	flags, flagged := map[address.Address]bool{}, state.ListFlaggedAddresses()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, mailbox := range state.ListAddresses() {
		if slices.Contains(removed, mailbox) {
			continue
		}
		probes.Go(func() {
			wasFlagged := slices.Contains(flagged, mailbox)
			info, err := c.API.GetInfo(ctx, mailbox.Domain())
			if wasFlagged && errors.Is(err, api.ErrUnsupported) {
				login, _ := state.FindCredentials(mailbox)
				info, _, err = c.EnsureAccount(ctx, login, "")
			}
			if err == nil && info.AnswersQueries != wasFlagged {
				mutex.Lock()
				defer mutex.Unlock()
				flags[mailbox] = info.AnswersQueries
			}
		})
	}
	probes.Wait()
	return flags
}
