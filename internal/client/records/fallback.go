package records

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// The devices of an account that began without another relay's copy of its record share no relay
// once their own is gone. They still share contacts, so they keep a fallback record with the
// account state on some of the contacts' relays.

const (
	// fallbackStateName holds the last RequiredVersion that the device has merged with the fallback record.
	fallbackStateName = "fallback_record_version"
	// maxFallbackHosts allows for stock relays, dead relays, and address books that differ.
	maxFallbackHosts = 8
)

// MergeFallbackRecord merges the state of a with the fallback record, once per version.
// A relay's failure is no error.
func (c *Service) MergeFallbackRecord(ctx context.Context, a *announce.Account, contacts []announce.Contact) error {
	if !a.State.HasSiblings() || a.State.HadIndependentRecordRelay() {
		return nil
	}
	version := a.State.RequiredVersion()
	mergedVersion, err := profile.Read(c.Profile, func(tx *store.Tx) (uint32, error) { return profile.LoadJSONState[uint32](tx, fallbackStateName) })
	if err != nil || mergedVersion == version {
		return err
	}
	hosts := c.selectFallbackHosts(a.State, contacts)
	if len(hosts) == 0 {
		return nil
	}
	proxy, withoutCopies := c.NewRecordProxy(), *a
	proxy.isFallback, withoutCopies.Progress.Copies = true, nil
	results, err := proxy.mergeCopies(ctx, &withoutCopies, hosts, proxy.listCandidates(a))
	if err != nil {
		return err
	}
	isMerged := slices.ContainsFunc(results, func(result announce.CopyResult) bool { return result.Err == nil })
	isRetryable := slices.ContainsFunc(results, func(result announce.CopyResult) bool { return !api.HasCode(result.Err, api.CodeForbidden) })
	return c.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		for _, result := range results {
			if result.State != nil && stored.State.Merge(result.State) {
				tx.NotifyWatcher()
			}
		}
		if !isMerged && isRetryable {
			return nil
		}
		return profile.SaveJSONState(tx, fallbackStateName, version)
	})
}

// selectFallbackHosts returns the contacts' domains that come first in the order of a keyed hash.
// Former addresses count, because a sibling may have missed a contact's move.
func (c *Service) selectFallbackHosts(state *account.State, contacts []announce.Contact) []string {
	tagger, ranks := release.NewTagger(c.Identity.DeriveSecret("fallback host order")), map[string]release.Tag{}
	for _, contact := range contacts {
		if contact.Blocked || contact.LastSeen.IsZero() {
			continue
		}
		for _, mailbox := range slices.Concat(contact.Addresses, contact.FormerAddresses) {
			ranks[mailbox.Domain()] = tagger.ComputeTextTag(mailbox.Domain())
		}
	}
	for _, login := range state.Changes[0].Added {
		delete(ranks, login.Address.Domain())
	}
	for _, removed := range state.ListRemovedAddresses() {
		if state.IsHiddenFrom(removed) {
			delete(ranks, removed.Domain())
		}
	}
	hosts := slices.SortedFunc(maps.Keys(ranks), func(first, second string) int { return cmp.Compare(ranks[first], ranks[second]) })
	return hosts[:min(len(hosts), maxFallbackHosts)]
}

// deriveFallbackRecord has keys for each host, which could otherwise find the other contacts' relays by reading its key there.
func (c *Service) deriveFallbackRecord(host string) accountRecord {
	return accountRecord{
		signer:        record.NewSigner(c.Identity.DeriveSecret("fallback record signing " + host)),
		encryptionKey: c.Identity.DeriveSecret("fallback record encryption " + host),
	}
}
