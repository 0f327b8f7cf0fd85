package locate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

const (
	lockName  = "lookup"
	stateName = "lookups"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records  *records.Service
	Contacts *contacts.Service
}

// Reconcile makes the lookups that are due, without watches. It does not wait for their
// backoff, and a crash repeats them.
func (s *Service) Reconcile(ctx context.Context) error {
	_, err := s.reconcile(ctx, nil)
	return err
}

// reconcile returns when the next lookup is due, or zero. watcher is nil outside Run.
func (s *Service) reconcile(ctx context.Context, watcher *Watcher) (next time.Time, err error) {
	unlock, err := s.Store.Lock(ctx, lockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	if err := cmp.Or(s.lookUpAllIfRequested(ctx), s.lookUpRequested(ctx)); err != nil {
		return time.Time{}, err
	}
	causes, lookups, err := s.listCauses(ctx)
	if err == nil {
		err = watcher.update(ctx, causes)
	}
	if err != nil {
		return time.Time{}, err
	}
	storedCount, start := len(lookups), s.Clock.Now()
	planned, next := lookups.Plan(causes.numbers, watcher.listWatched(), watcher == nil, start)
	due := watcher.addChanged(slices.Clone(planned), causes, start)
	if len(due) == 0 && len(lookups) == storedCount {
		return clock.Earliest(next, watcher.getNextChangeTime()), nil
	}
	unresolved, err := s.lookUpContacts(ctx, due, lookupOptions{isThorough: true, needsWatch: watcher != nil})
	if err != nil {
		return time.Time{}, err
	}
	watcher.recordLookups(due, unresolved)
	for _, contact := range due {
		if _, isPlanned := slices.BinarySearch(planned, contact); isPlanned {
			lookups.Record(contact, causes.numbers[contact], start)
		} else {
			lookups.RecordNotified(contact, start)
		}
	}
	_, next = lookups.Plan(causes.numbers, watcher.listWatched(), false, start)
	return clock.Earliest(next, watcher.getNextChangeTime()), s.Store.Update(ctx, func(tx *store.Tx) error {
		return errors.Join(profile.SaveJSONState(tx, stateName, lookups), dropAnswered(tx, due, unresolved))
	})
}

// lookUpRequested makes the lookups of store.Tx.RequestLookup. A user with only stock relays
// gets one attempt, because those may never make a lookup.
func (s *Service) lookUpRequested(ctx context.Context) error {
	requested, err := profile.Read(s.Profile, (*store.Tx).ListLookupRequests)
	if err != nil || len(requested) == 0 {
		return err
	}
	_, err = s.lookUpContacts(ctx, requested, lookupOptions{})
	if _, isRelayFailure := errors.AsType[profile.RelayFailure](err); isRelayFailure {
		if a, readErr := s.Records.ReadAccount(); readErr != nil || len(a.State.ListFlaggedAddresses()) == 0 {
			err = readErr
		}
	}
	if err != nil {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteLookupRequests(requested) })
}

// lookupCauses says why contacts are looked up.
type lookupCauses struct {
	// numbers has the argument of ledger.Lookups.Plan, and hasChat the contacts for whom a message waits.
	numbers map[profile.Fingerprint]int64
	hasChat map[profile.Fingerprint]bool
}

func (s *Service) listCauses(ctx context.Context) (causes lookupCauses, lookups ledger.Lookups, err error) {
	unreached, err := profile.Read(s.Profile, move.ListUnreached)
	if err != nil {
		return causes, nil, err
	}
	causes, lookups = lookupCauses{make(map[profile.Fingerprint]int64), make(map[profile.Fingerprint]bool)}, make(ledger.Lookups)
	for contact, since := range unreached {
		causes.numbers[contact] = since.Unix()
	}
	err = s.Store.View(ctx, func(tx *store.Tx) error {
		stored, stateErr := profile.LoadJSONState[ledger.Lookups](tx, stateName)
		maps.Copy(lookups, stored)
		unanswered, unansweredErr := profile.LoadJSONState[[]profile.Fingerprint](tx, unansweredStateName)
		for _, contact := range unanswered {
			causes.numbers[contact]++
		}
		open, err := tx.ListUnconfirmedDeliveries(true)
		for _, deliveries := range open {
			causes.numbers[deliveries.Contact] += deliveries.NewestMessage
			causes.hasChat[deliveries.Contact] = true
		}
		return cmp.Or(stateErr, unansweredErr, err)
	})
	return causes, lookups, err
}

// query is a contact with the record relays that are still to be asked.
type query struct {
	contact profile.Fingerprint
	version uint32
	locator locator.Locator
	// isWatched is true while every record relay that was asked has answered, and is watched.
	isWatched bool
	// answerCount and failureCount count the record relays that were asked.
	answerCount, failureCount int
	// hiddenRelays are asked only if no other record relay answers. They may know the key from
	// the user's earlier lookups, and would see which relay the user has moved to.
	hiddenRelays []string
}

// selectNextRelay reports whether a further record relay is to be asked.
func (q *query) selectNextRelay() bool {
	if q.locator.Relays = q.locator.Relays[1:]; len(q.locator.Relays) == 0 {
		q.locator.Relays, q.hiddenRelays = q.hiddenRelays, nil
	}
	return len(q.locator.Relays) > 0
}

// deferHiddenRelays moves the relays that must not learn the user's addresses to hiddenRelays, unless a query has no other.
func deferHiddenRelays(state *account.State, queries []query) {
	isHidden := make(map[string]bool)
	for _, removed := range state.ListRemovedAddresses() {
		isHidden[removed.Domain()] = isHidden[removed.Domain()] || state.IsUnforwarded(removed)
	}
	for index := range queries {
		relays := map[bool][]string{}
		for _, relay := range queries[index].locator.Relays {
			relays[isHidden[relay]] = append(relays[isHidden[relay]], relay)
		}
		if len(relays[false]) > 0 {
			queries[index].locator.Relays, queries[index].hiddenRelays = relays[false], relays[true]
		}
	}
}

type lookupOptions struct {
	// Without isThorough, a record of the known version ends a lookup too.
	isThorough, needsWatch bool
}

// listQueries leaves out blocked contacts, and keys without a locator, such as those
// of Delta Chat and GnuPG.
func listQueries(tx *store.Tx, fingerprints []profile.Fingerprint) (queries []query, err error) {
	for _, fingerprint := range fingerprints {
		contact, found, err := tx.GetContact(fingerprint)
		if err != nil {
			return nil, err
		}
		if !found || contact.Blocked {
			continue
		}
		certificate, err := cert.ParseTrusted(contact.Certificate)
		if err != nil {
			return nil, err
		}
		if found, err := locator.Parse(certificate.Locator()); err == nil {
			rand.Shuffle(len(found.Relays), func(i, j int) { found.Relays[i], found.Relays[j] = found.Relays[j], found.Relays[i] })
			// A record relay that also has the contact's address is probably the one that is down.
			slices.SortStableFunc(found.Relays, func(a, b string) int { return countAddresses(contact, a) - countAddresses(contact, b) })
			queries = append(queries, query{contact: fingerprint, version: contact.Version, locator: found, isWatched: true})
		}
	}
	return queries, nil
}

func countAddresses(contact store.Contact, domain string) (count int) {
	for _, mailbox := range contact.Addresses {
		if mailbox.Domain() == domain {
			count++
		}
	}
	return count
}

// lookUpContacts asks one record relay per contact, and the next one only if that has
// no newer list. It returns the queries that have asked all in vain.
func (s *Service) lookUpContacts(ctx context.Context, fingerprints []profile.Fingerprint, options lookupOptions) (exhausted []query, err error) {
	queries, err := profile.Read(s.Profile, func(tx *store.Tx) ([]query, error) { return listQueries(tx, fingerprints) })
	if err != nil || len(queries) == 0 {
		return nil, err
	}
	a, err := s.Records.ReadAccount()
	if err != nil {
		return nil, err
	}
	deferHiddenRelays(a.State, queries)
	proxy := s.Records.NewRecordProxy()
	for len(queries) > 0 {
		// Sorting puts a relay that does not answer into few batches.
		slices.SortFunc(queries, func(a, b query) int { return cmp.Compare(a.locator.Relays[0], b.locator.Relays[0]) })
		var remaining []query
		for batch := range slices.Chunk(queries, api.MaxRecordOperations) {
			operations := make([]api.RecordOperation, len(batch))
			for index, query := range batch {
				operations[index] = api.RecordOperation{Relay: query.locator.Relays[0], Key: query.locator.Key, IsLookup: true, Watch: options.needsWatch}
				if options.isThorough {
					operations[index].KnownSequence = locator.ComputeLastSequence(query.version)
				}
			}
			results, err := proxy.Exchange(ctx, a, operations)
			if err != nil {
				return nil, profile.RelayFailure{Err: fmt.Errorf("look up contacts: %w", err)}
			}
			unresolved, err := s.applyResults(ctx, batch, results, options.isThorough)
			if err != nil {
				return nil, err
			}
			for _, query := range unresolved {
				if query.selectNextRelay() {
					remaining = append(remaining, query)
				} else {
					exhausted = append(exhausted, query)
				}
			}
		}
		queries = remaining
	}
	return exhausted, nil
}

// applyResults merges the newer certificates, and returns the other queries.
func (s *Service) applyResults(ctx context.Context, batch []query, results []api.RecordResult, isThorough bool) (unresolved []query, err error) {
	var found []*cert.Certificate
	for index, query := range batch {
		if sealed := results[index].Record; sealed != nil && locator.GetVersion(*sealed) > query.version {
			if certificate, err := query.locator.Open(*sealed, query.contact); err == nil {
				found = append(found, certificate)
				continue
			}
		} else if sealed != nil && !isThorough && locator.GetVersion(*sealed) == query.version {
			continue
		}
		if results[index].Error == nil {
			query.hiddenRelays = nil
			query.answerCount++
		} else {
			query.failureCount++
		}
		query.isWatched = query.isWatched && results[index].IsWatched && results[index].Error == nil
		unresolved = append(unresolved, query)
	}
	if len(found) == 0 {
		return unresolved, nil
	}
	defer crashpoint.Reach("client.lookup.after-merge")
	return unresolved, s.Store.Update(ctx, func(tx *store.Tx) error {
		for _, certificate := range found {
			if _, err := s.Contacts.MergeCertificate(tx, certificate, types.SourceLookup, nil); err != nil {
				return err
			}
		}
		return nil
	})
}
