package records

import (
	"context"
	"errors"
	"slices"
	"sync"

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

// ClaimReplacement writes changed, whose newest change removes replaced from previous, to one copy of the account
// record. If that copy has no such address any more, it merges the copy into the profile instead, and isTaken is true.
//
// One relay thus serializes the devices: the first that answers among the record relays and the own relays of previous,
// which are the same whichever target a device has selected. The new relay comes last.
// The failure of all is no error: the change then merges like any concurrent one.
func (c *Service) ClaimReplacement(ctx context.Context, previous *account.State, changed *announce.Account, replaced profile.Address) (isTaken bool, err error) {
	proxy, hosts := c.NewRecordProxy(), slices.Clone(previous.ListRecordRelays())
	for _, own := range slices.Concat(previous.ListAddresses(), changed.State.ListAddresses()) {
		if !slices.Contains(hosts, own.Domain()) {
			hosts = append(hosts, own.Domain())
		}
	}
	for _, host := range hosts {
		result, isTaken := proxy.claimCopy(ctx, host, changed, replaced)
		if isTaken {
			return true, c.applySiblingWrite(ctx, result)
		} else if result.Err == nil {
			break
		}
	}
	return false, nil
}

// claimCopy runs the compare-and-swap loop on host. The result has the copy if it is taken, and otherwise only a failure.
func (p *RecordProxy) claimCopy(ctx context.Context, host string, changed *announce.Account, replaced profile.Address) (_ announce.CopyResult, isTaken bool) {
	keys, written, expected := p.client.deriveAccountRecord(), changed.State.Clone(), changed.Progress.Copies[host].Sequence
	for range maxSwapAttempts {
		sealed, err := keys.seal(written, max(uint64(max(p.client.Clock.Now().UnixMilli(), 1)), expected+1))
		if err != nil {
			return announce.CopyResult{Err: err}, false
		}
		results, err := p.Exchange(ctx, changed, []api.RecordOperation{{Relay: host, Key: keys.signer.Key(), IfSequence: &expected, Write: &sealed}})
		switch {
		case err != nil:
			return announce.CopyResult{Err: err}, false
		case results[0].Error == nil:
			return announce.CopyResult{}, false
		case results[0].Error.Code != api.CodeConflict:
			return announce.CopyResult{Err: results[0].Error}, false
		}
		stored := keys.open(host, results[0].Record)
		if stored.Err != nil {
			return stored, false
		}
		if slices.Contains(stored.State.ListRemovedAddresses(), replaced) && !changed.State.Includes(&account.State{Changes: stored.State.Changes}) {
			return stored, true
		}
		written.Merge(stored.State)
		expected = stored.Sequence
	}
	return announce.CopyResult{Err: errRecordContended}, false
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
