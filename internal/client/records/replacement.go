package records

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
)

// emitReplacements reports each address that an automatic move has removed since LoadAccount.
func (c *Service) emitReplacements(tx *store.Tx, stored *StoredAccount) {
	if len(stored.State.Changes) == len(stored.changes) {
		return
	}
	addresses, reported := stored.State.ListAddresses(), map[profile.Address]bool{}
	for _, change := range stored.State.Changes {
		if change.IsAutomatic() && !stored.hadChange(change.ID) && !reported[change.Removed[0]] {
			reported[change.Removed[0]] = true
			c.EmitOnCommit(tx, types.AddressReplaced{Address: change.Removed[0], Addresses: addresses})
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
	hosts := slices.Clone(previous.ListRecordRelays())
	for _, own := range slices.Concat(previous.ListAddresses(), changed.State.ListAddresses()) {
		if !slices.Contains(hosts, own.Domain()) {
			hosts = append(hosts, own.Domain())
		}
	}
	for _, host := range hosts {
		result, isTaken := c.claimCopy(ctx, host, changed, replaced)
		if isTaken {
			return true, c.applySiblingWrite(ctx, result)
		} else if result.Err == nil {
			break
		}
	}
	return false, nil
}

// claimCopy runs the compare-and-swap loop on host. The result has the copy if it is taken, and otherwise only a failure.
//
// Each write follows a read. An unanswered write can still take effect after the device has lost on the next host.
func (c *Service) claimCopy(ctx context.Context, host string, changed *announce.Account, replaced profile.Address) (_ announce.CopyResult, isTaken bool) {
	keys, written := c.deriveAccountRecord(), changed.State.Clone()
	sendOperation := func(operation api.RecordOperation) (*record.Record, error) {
		operation.Relay, operation.Key = host, keys.signer.Key()
		// A new proxy also asks an own relay that has timed out.
		results, err := c.NewRecordProxy().Exchange(ctx, changed, []api.RecordOperation{operation})
		if err != nil {
			return nil, err
		} else if results[0].Error != nil {
			return nil, results[0].Error
		}
		return results[0].Record, nil
	}
	for range maxSwapAttempts {
		current, err := sendOperation(api.RecordOperation{})
		if err != nil {
			return announce.CopyResult{Err: err}, false
		}
		stored := keys.open(host, current)
		if stored.Err != nil {
			return stored, false
		}
		if slices.Contains(stored.State.ListRemovedAddresses(), replaced) {
			if changed.State.Includes(&account.State{Changes: stored.State.Changes}) {
				return announce.CopyResult{}, false // An earlier write has taken effect.
			}
			return stored, true
		}
		written.Merge(stored.State)
		sealed, err := keys.seal(written, c.selectSequence(stored.Sequence))
		if err != nil {
			return announce.CopyResult{Err: err}, false
		}
		_, err = sendOperation(api.RecordOperation{IfSequence: &stored.Sequence, Write: &sealed})
		if err == nil || api.HasCode(err, api.CodeForbidden) || api.HasCode(err, api.CodeRateLimited) {
			return announce.CopyResult{Err: err}, false
		}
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
