package records

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
)

// maxMergeRounds suffices to read, to follow a move to its new relay, and to write back.
const maxMergeRounds = 4

// MergeAccountRecord writes the state to the copies of the account record that lack
// it, and merges what they have. It also reads those of scope. It returns when
// the next write is due, or zero. A relay's failure is recorded and is no error, nor
// is the end of ctx.
func (p *RecordProxy) MergeAccountRecord(ctx context.Context, scope announce.ReadScope) (next time.Time, err error) {
	c := p.client
	var asked []string
	for range maxMergeRounds {
		a, err := c.ReadAccount()
		if err != nil {
			return time.Time{}, err
		}
		now := c.GetCorrectedTime(a)
		hosts, next := a.PlanAccountMerge(c.GetTimers(), announce.ReadNone, now)
		if p.isReadOnly {
			hosts = nil
		}
		if scope != announce.ReadNone {
			forced, _ := a.PlanAccountMerge(c.GetTimers(), scope, now)
			hosts = slices.DeleteFunc(forced, func(host string) bool { return slices.Contains(asked, host) && !slices.Contains(hosts, host) })
		}
		hosts = slices.DeleteFunc(hosts, func(host string) bool { return host == p.postponedHost })
		if asked = append(asked, hosts...); len(hosts) == 0 || ctx.Err() != nil {
			return ConvertToDeviceTime(a, next), nil
		}
		results, err := p.MergeCopies(ctx, a, hosts)
		if err != nil {
			return time.Time{}, err
		}
		err = c.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, stored *announce.Account, now time.Time) error {
			before := stored.State.Digest()
			if announce.ApplyCopies(stored, results, now); stored.State.Digest() != before {
				tx.NotifyWatcher()
			}
			return nil
		})
		if err != nil {
			return time.Time{}, err
		}
	}
	return c.Clock.Now(), nil
}

// ReadAccountRecord is MergeAccountRecord without the writes, for a caller whose change would replace them.
func (c *Service) ReadAccountRecord(ctx context.Context) error {
	proxy := c.NewRecordProxy()
	proxy.isReadOnly = true
	ctx, cancel := context.WithTimeout(ctx, proxy.GetMergeTimeout())
	defer cancel()
	_, err := proxy.MergeAccountRecord(ctx, announce.ReadOwn)
	return err
}

// MergeCopies runs one round on hosts with the state of a, which need not be stored.
// The caller passes the results to announce.ApplyCopies.
//
// A relay from which the list is hidden gets its copy directly, because a write
// through the new relay would name that relay.
func (p *RecordProxy) MergeCopies(ctx context.Context, a *announce.Account, hosts []string) (results []announce.CopyResult, err error) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	startRound := func(proxy *RecordProxy, hosts []string, relays []announce.Mailbox) {
		requests.Go(func() {
			roundResults, roundErr := proxy.mergeCopies(ctx, a, hosts, relays)
			mutex.Lock()
			defer mutex.Unlock()
			results, err = append(results, roundResults...), errors.Join(err, roundErr)
		})
	}
	hosts, candidates := slices.Clone(hosts), a.ListHolderCandidates()
	hosts = slices.DeleteFunc(hosts, func(host string) bool {
		if profile.IsSkipped(ctx, host) {
			results = append(results, announce.CopyResult{Host: host, Err: profile.ErrRelaySkipped})
		}
		return profile.IsSkipped(ctx, host)
	})
	for _, mailbox := range a.ListMailboxes() {
		domain := mailbox.Address.Domain()
		isTrusted := slices.ContainsFunc(candidates, func(candidate announce.Mailbox) bool { return candidate.Address.Domain() == domain })
		if index := slices.Index(hosts, domain); index >= 0 && !isTrusted {
			hosts = slices.Delete(hosts, index, index+1)
			direct := p.client.NewRecordProxy()
			direct.isReadOnly = p.isReadOnly
			startRound(direct, []string{domain}, []announce.Mailbox{mailbox})
		}
	}
	if len(hosts) > 0 {
		startRound(p, hosts, p.listCandidates(a))
	}
	requests.Wait()
	return results, err
}

// PostponeCopy makes MergeAccountRecord leave out host, whose copy travels with an upload. Another
// proxy must follow, in case that fails.
func (p *RecordProxy) PostponeCopy(host string) { p.postponedHost = host }

// BuildPostponedWrite returns the compare-and-swap of the state of a for host, and its result after a success. The
// operation is nil unless host is that of PostponeCopy and lacks the state.
func (p *RecordProxy) BuildPostponedWrite(a *announce.Account, host string) (*api.RecordOperation, announce.CopyResult, error) {
	known := a.Progress.Copies[host]
	if host != p.postponedHost || known.Digest == a.State.Digest() {
		return nil, announce.CopyResult{}, nil
	}
	keys := p.client.deriveAccountRecord()
	var sealed record.Record
	var err error
	if last := p.lastWrite.Load(); last != nil && last.state.Digest() == a.State.Digest() && last.operation.Write.Sequence > known.Sequence {
		sealed = *last.operation.Write // The relay that has carried it need not verify it again.
	} else {
		sealed, err = keys.seal(a.State, p.client.selectSequence(known.Sequence))
	}
	return &api.RecordOperation{Relay: host, Key: keys.signer.Key(), Write: &sealed, IfSequence: &known.Sequence},
		announce.CopyResult{Host: host, State: a.State.Clone(), Sequence: sealed.Sequence}, err
}

// HasReached reports whether CountReached is at least count for any mailbox.
func (p *RecordProxy) HasReached(hosts []string, count int) bool {
	for mailbox := range p.reached {
		if p.CountReached(mailbox, hosts) >= count {
			return true
		}
	}
	return false
}

// CountReached returns how many of hosts have answered the relay of mailbox about the
// account record.
func (p *RecordProxy) CountReached(mailbox profile.Address, hosts []string) (count int) {
	for _, host := range hosts {
		if slices.Contains(p.reached[mailbox], host) {
			count++
		}
	}
	return count
}
