package records

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// AddressReplaced is the event for an automatic move, whichever device has made it.
type AddressReplaced struct {
	Address profile.Address
	// Addresses is the relay list afterwards.
	Addresses []profile.Address
}

// IsEvent marks the type as an Event.
func (AddressReplaced) IsEvent() {}

// emitReplacements reports each address that an automatic move has removed since LoadAccount.
func (c *Service) emitReplacements(tx *store.Tx, stored *StoredAccount) {
	if len(stored.State.Changes) == len(stored.changes) {
		return
	}
	addresses, reported := stored.State.ListAddresses(), map[profile.Address]bool{}
	for _, change := range stored.State.Changes {
		if change.IsAutomatic() && !stored.hadChange(change.ID) && !reported[change.Removed[0]] {
			reported[change.Removed[0]] = true
			c.EmitOnCommit(tx, AddressReplaced{Address: change.Removed[0], Addresses: addresses})
		}
	}
}

func (s *StoredAccount) hadChange(id api.ID) bool {
	return slices.ContainsFunc(s.changes, func(known account.Change) bool { return known.ID == id })
}

// ClaimReplacement writes changed, whose newest change removes replaced, to the copy of the account record
// on the relay of login. If that copy has no such address any more, it merges the copy into the profile
// instead, and isTaken is true. The relay thus serializes the devices that have selected it.
//
// A failure of the relay is no error: the change then merges like any concurrent one.
func (p *RecordProxy) ClaimReplacement(ctx context.Context, login api.Credentials, changed *account.State, replaced profile.Address) (isTaken bool, err error) {
	c, host := p.client, login.Address.Domain()
	keys, written := c.deriveAccountRecord(), changed.Clone()
	var sequence uint64
	for range maxSwapAttempts {
		sealed, err := keys.seal(written, max(uint64(max(c.Clock.Now().UnixMilli(), 1)), sequence+1))
		if err != nil {
			return false, err
		}
		response := p.sendOperations(ctx, login, []api.RecordOperation{{Relay: host, Key: keys.signer.Key(), IfSequence: &sequence, Write: &sealed}})
		if response.err != nil || response.results[0].Error == nil || response.results[0].Error.Code != api.CodeConflict {
			break
		}
		stored := keys.open(host, response.results[0].Record)
		if stored.Err != nil {
			break
		}
		if slices.Contains(stored.State.ListRemovedAddresses(), replaced) && !changed.Includes(&account.State{Changes: stored.State.Changes}) {
			return true, c.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
				announce.ApplyCopies(a, []announce.CopyResult{stored}, now)
				tx.NotifyWatcher()
				return nil
			})
		}
		written.Merge(stored.State)
		sequence = stored.Sequence
	}
	return false, nil
}

// SearchAccountRecord merges the copies of the account record on hosts, if the account has siblings and no
// record relay that works. A sibling that has left the same dead relay has written one on its new relay.
func (c *Service) SearchAccountRecord(ctx context.Context, hosts []string) error {
	a, err := c.ReadAccount()
	if err != nil || !a.State.HasSiblings() || slices.ContainsFunc(a.State.ListRecordRelays(), func(host string) bool {
		isOwn := slices.ContainsFunc(a.State.ListAddresses(), func(own profile.Address) bool { return own.Domain() == host })
		return !isOwn && a.Progress.Copies[host].Failure.Since.IsZero()
	}) {
		return err
	}
	keys, saveErrors := c.deriveAccountRecord(), make([]error, len(hosts))
	var requests sync.WaitGroup
	for index, host := range hosts {
		requests.Go(func() {
			readCtx, cancel := context.WithTimeout(ctx, c.Clock.ShortenTimeout(profile.DirectReadTimeout))
			defer cancel()
			sealed, err := c.API.GetRecord(readCtx, host, keys.signer.Key())
			if result := keys.open(host, sealed); err == nil && sealed != nil && result.Err == nil {
				saveErrors[index] = c.applySiblingWrite(ctx, result)
			}
		})
	}
	requests.Wait()
	return errors.Join(saveErrors...)
}
