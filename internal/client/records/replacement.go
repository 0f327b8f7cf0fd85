package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/timing"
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

// maxCandidateAge is the age from which a candidate counts as abandoned. Its change would be dated too far back.
const maxCandidateAge = 24 * time.Hour

// AddressProbe returns nil if one of addresses, whose logins are in state, takes mail.
type AddressProbe func(ctx context.Context, state *account.State, addresses ...profile.Address) error

// AgreeOnReplacement lets the devices agree on one change that removes replaced from previous. changed has that of this
// device. If another one wins, it is merged into the profile, and isTaken is true.
//
// A candidate is a record of its own, so one that loses has no effect, however late it is stored. The devices visit
// the same relays in the same order. Each relay keeps the first candidate, and a device continues with the one that it
// finds, so all agree if any relay answers all. If none answers, the device is offline and must not move, unless
// the new list has only stock relays: the change then merges like any concurrent one.
//
// The device of a candidate may have crashed, and its target may have died since. So no device adopts a candidate that
// fails probe. It returns an error, or replaces the candidate once that is timing.OutageThreshold old.
func (c *Service) AgreeOnReplacement(ctx context.Context, previous *account.State, changed *announce.Account, replaced profile.Address, probe AddressProbe) (isTaken bool, err error) {
	if !previous.HasSiblings() {
		return false, nil
	}
	hosts := slices.Clone(previous.ListRecordRelays())
	for _, own := range slices.Concat(previous.ListAddresses(), changed.State.ListAddresses()) {
		if !slices.Contains(hosts, own.Domain()) {
			hosts = append(hosts, own.Domain())
		}
	}
	keys := c.deriveAccountRecord()
	keys.signer = record.NewSigner(c.Identity.DeriveSecret("claim signing " + replaced.String()))
	candidate, err := keys.seal(changed.State, uint64(max(c.GetCorrectedTime(changed).UnixMilli(), 1)))
	if err != nil {
		return false, err
	}
	probeErrors := map[uint64]error{candidate.Sequence: nil}
	probeCandidate := func(other record.Record) error {
		if _, isProbed := probeErrors[other.Sequence]; !isProbed {
			state := keys.open("", &other).State
			added := slices.DeleteFunc(state.ListAddresses(), func(own profile.Address) bool { return slices.Contains(previous.ListAddresses(), own) })
			if len(added) == 0 {
				added = state.ListAddresses()
			}
			probeErrors[other.Sequence] = probe(ctx, state, added...)
		}
		return probeErrors[other.Sequence]
	}
	ownSequence := candidate.Sequence
	isAbandoned := func(other record.Record) bool {
		age := time.Duration(int64(ownSequence)-int64(other.Sequence)) * time.Millisecond
		return age >= maxCandidateAge || age >= timing.OutageThreshold && probeCandidate(other) != nil
	}
	isOffline := len(changed.State.ListFlaggedAddresses()) > 0
	for _, host := range hosts {
		var hasAnswered bool
		candidate, hasAnswered = c.offerCandidate(ctx, changed, host, keys, candidate, isAbandoned)
		isOffline = isOffline && !hasAnswered
	}
	if isOffline {
		return false, profile.RelayFailure{Err: errors.New("no relay has answered whether another device has moved")}
	}
	winner := keys.open("", &candidate)
	if winner.Err != nil || changed.State.Includes(&account.State{Changes: winner.State.Changes}) {
		return false, winner.Err
	}
	if err := probeCandidate(candidate); err != nil {
		return false, profile.RelayFailure{Err: fmt.Errorf("check the address that another device has chosen: %w", err)}
	}
	return true, c.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
		announce.ApplyStateMail(a, winner.State, now)
		tx.NotifyWatcher()
		return nil
	})
}

// offerCandidate stores offered on host unless that has a candidate that is not abandoned, which it then returns. Otherwise it returns offered.
func (c *Service) offerCandidate(ctx context.Context, a *announce.Account, host string, keys accountRecord, offered record.Record,
	isAbandoned func(record.Record) bool,
) (_ record.Record, hasAnswered bool) {
	operation := api.RecordOperation{Relay: host, Key: keys.signer.Key(), IfSequence: new(uint64), Write: &offered}
	for range maxSwapAttempts {
		// A new proxy also asks an own relay that has timed out.
		results, err := c.NewRecordProxy().Exchange(ctx, a, []api.RecordOperation{operation})
		if err != nil || results[0].Error != nil && results[0].Error.Code == api.CodeUnavailable {
			break
		} else if results[0].Record == nil || keys.open(host, results[0].Record).Err != nil {
			return offered, true
		}
		stored := *results[0].Record
		if stored.Sequence >= offered.Sequence || !isAbandoned(stored) {
			return stored, true
		}
		operation.IfSequence = &stored.Sequence
	}
	return offered, false
}

// hasWorkingRecordRelay ignores the user's own relays.
func hasWorkingRecordRelay(a *announce.Account) bool {
	return slices.ContainsFunc(a.State.ListRecordRelays(), func(host string) bool {
		isOwn := slices.ContainsFunc(a.State.ListAddresses(), func(own profile.Address) bool { return own.Domain() == host })
		return !isOwn && a.Progress.Copies[host].Failure.Since.IsZero()
	})
}

// SpreadAccountRecord follows a move from previous. If that had siblings and no record relay that works, it writes the account
// record once to hosts, the targets of the move. A sibling then finds the change on any relay that it could move to.
func (c *Service) SpreadAccountRecord(ctx context.Context, previous *announce.Account, hosts []string) error {
	a, err := c.ReadAccount()
	if err != nil || !previous.State.HasSiblings() || hasWorkingRecordRelay(previous) {
		return err
	}
	proxy := c.NewRecordProxy()
	ctx, cancel := context.WithTimeout(ctx, proxy.GetMergeTimeout())
	defer cancel()
	_, err = proxy.MergeCopies(ctx, a, hosts)
	return err
}

// SearchAccountRecord merges the copies of the account record on hosts, if the account has no record relay that works.
// A sibling that has left the same dead relay has written one on its new relay. So may the original of a restored profile have.
func (c *Service) SearchAccountRecord(ctx context.Context, hosts []string) error {
	a, err := c.ReadAccount()
	if err != nil || hasWorkingRecordRelay(a) {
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
