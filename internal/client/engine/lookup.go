package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

const (
	lookupLockName = "lookup"
)

// lookupRound is one run of reconcileLookups. All its times are on the device's
// clock. A crash repeats the round, which is idempotent.
type lookupRound struct {
	client  *Client
	account *announce.Account
	tracker *lookup.Tracker
	delay   time.Duration
}

// reconcileLookups looks up the contacts that neither chat nor the user's update
// reaches, and redirects the update to those who have moved. It returns when
// the next step is due, or zero.
func (c *Client) reconcileLookups(ctx context.Context) (next time.Time, err error) {
	unlock, err := c.Store.Lock(ctx, lookupLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	round := lookupRound{client: c, delay: cmp.Or(c.Options.Announcement.LookupDelay, lookup.DefaultDelay)}
	if round.account, err = c.Records.ReadAccount(); err != nil {
		return time.Time{}, err
	}
	if round.tracker, err = profile.Read(c.Profile, contacts.LoadTracker); err != nil {
		return time.Time{}, err
	}
	before, err := json.Marshal(round.tracker)
	if err != nil {
		return time.Time{}, err
	}

	next, roundErr := round.run(ctx)

	after, err := json.Marshal(round.tracker)
	if err == nil && !bytes.Equal(before, after) {
		err = c.Store.Update(ctx, func(tx *store.Tx) error {
			return tx.PutState(contacts.TrackerStateName, store.State{Format: contacts.TrackerStateFormat, Value: after})
		})
	}
	return next, cmp.Or(err, roundErr)
}

func (r *lookupRound) run(ctx context.Context) (next time.Time, err error) {
	c := r.client
	// Before an announcement is served, its pending addresses may just be
	// waiting in the relay's queue.
	if carrier := announce.FindLastServed(r.account.State); carrier.ID != "" && !carrier.Complete {
		r.tracker.Follow(carrier.ID, records.ConvertToDeviceTime(r.account, announce.EstimateRelease(r.account.State, carrier, c.GetTimers())), c.Clock.Now())
	} else {
		r.tracker.Follow("", time.Time{}, c.Clock.Now())
	}
	if checkAt := r.tracker.ComputeCheckTime(r.delay, c.Clock.Now()); !checkAt.IsZero() && !c.Clock.Now().Before(checkAt) {
		if err := r.checkUndelivered(ctx); err != nil {
			return time.Time{}, err
		}
	}

	failingChats, err := profile.Read(c.Profile, (*store.Tx).ListFailingContacts)
	if err != nil {
		return time.Time{}, err
	}
	// Contacts whose newer list is known already need no lookup.
	redirectErr := r.redirectUpdates(ctx)
	due, _ := r.tracker.PlanLookups(failingChats, r.delay, c.Clock.Now())
	if len(due) > 0 {
		err = r.lookUpContacts(ctx, due)
		redirectErr = r.redirectUpdates(ctx)
	}
	_, next = r.tracker.PlanLookups(failingChats, r.delay, c.Clock.Now())
	return clock.Earliest(next, r.tracker.ComputeCheckTime(r.delay, c.Clock.Now())), errors.Join(err, redirectErr)
}

// checkUndelivered asks the outbox relay whom the announcement has not reached.
func (r *lookupRound) checkUndelivered(ctx context.Context) error {
	c := r.client
	start := c.Clock.Now()
	carrier, _ := r.account.State.FindAnnouncement(r.tracker.Announcement)
	report, err := c.requestReport(ctx, r.account, carrier, profile.AccountRequestTimeout)
	r.tracker.MarkChecked(err == nil && report.Status.Served, start)
	if api.HasCode(err, api.CodeNotFound) {
		// The relay has lost the updates that were pending, so all are sent again.
		return c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, _ time.Time) error {
			announce.ApplyReport(a.State, report)
			return nil
		})
	}
	if err != nil || !report.Status.Served {
		c.LogFailure(ctx, "list undelivered updates", err)
		return nil
	}
	var eligible []lookup.Contact
	if len(report.Status.Undelivered) > 0 || len(r.tracker.Targets) > 0 {
		recipients, err := c.Moves.ReadRecipients(ctx, r.account)
		if err != nil {
			return err
		}
		eligible = recipients.ListEligibleForLookup()
	}
	r.tracker.ApplyUndelivered(report.Status.Undelivered, eligible)
	return nil
}

// lookupQuery is a contact with the record relays that are still to be asked.
type lookupQuery struct {
	contact store.Contact
	locator locator.Locator
	// isAnswered is true once one of the record relays has answered.
	isAnswered bool
}

// lookUpContacts asks one record relay per contact, and the next one only if
// that has no newer list.
func (r *lookupRound) lookUpContacts(ctx context.Context, fingerprints []profile.Fingerprint) error {
	c, start := r.client, r.client.Clock.Now()
	contacts, err := c.readContacts(fingerprints)
	if err != nil {
		return err
	}
	var queries []lookupQuery
	for _, contact := range contacts {
		certificate, err := cert.ParseTrusted(contact.Certificate)
		if err != nil {
			return err
		}
		// Delta Chat and GnuPG keys have no locator.
		if found, err := locator.Parse(certificate.Locator()); err == nil && !contact.Blocked {
			rand.Shuffle(len(found.Relays), func(i, j int) { found.Relays[i], found.Relays[j] = found.Relays[j], found.Relays[i] })
			queries = append(queries, lookupQuery{contact: contact, locator: found})
		}
	}

	proxy, isUnanswered := c.Records.NewRecordProxy(), make(map[profile.Fingerprint]bool)
	for len(queries) > 0 {
		// Sorting puts a relay that does not answer into few batches.
		slices.SortFunc(queries, func(a, b lookupQuery) int { return cmp.Compare(a.locator.Relays[0], b.locator.Relays[0]) })
		var remaining []lookupQuery
		for batch := range slices.Chunk(queries, api.MaxRecordOperations) {
			unresolved, err := r.lookUpBatch(ctx, proxy, batch)
			if err != nil {
				return err
			}
			for _, query := range unresolved {
				if len(query.locator.Relays) > 0 {
					remaining = append(remaining, query)
				} else {
					isUnanswered[query.contact.Fingerprint] = !query.isAnswered
				}
			}
		}
		queries = remaining
	}
	for _, fingerprint := range fingerprints {
		r.tracker.MarkLookedUp(fingerprint, !isUnanswered[fingerprint], start)
	}
	return nil
}

// lookUpBatch merges the newer certificates, and returns the other queries
// without the relay that they have asked.
func (r *lookupRound) lookUpBatch(ctx context.Context, proxy *records.RecordProxy, batch []lookupQuery) (unresolved []lookupQuery, err error) {
	operations := make([]api.RecordOperation, len(batch))
	for index, query := range batch {
		operations[index] = api.RecordOperation{Relay: query.locator.Relays[0], Key: query.locator.Key}
	}
	results, err := proxy.Exchange(ctx, r.account, operations)
	if err != nil {
		return nil, profile.RelayFailure{Err: fmt.Errorf("look up contacts: %w", err)}
	}
	var found []*cert.Certificate
	for index, query := range batch {
		if sealed := results[index].Record; sealed != nil && locator.GetVersion(*sealed) > query.contact.Version {
			if certificate, err := query.locator.Open(*sealed, query.contact.Fingerprint); err == nil {
				found = append(found, certificate)
				continue
			}
		}
		query.locator.Relays, query.isAnswered = query.locator.Relays[1:], query.isAnswered || results[index].Error == nil
		unresolved = append(unresolved, query)
	}
	if len(found) == 0 {
		return unresolved, nil
	}
	defer crashpoint.Reach("client.lookup.after-merge")
	return unresolved, r.client.Store.Update(ctx, func(tx *store.Tx) error {
		for _, certificate := range found {
			if _, err := r.client.Contacts.MergeCertificate(tx, certificate, contacts.SourceLookup, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// readContacts leaves out the fingerprints that belong to no contact.
func (c *Client) readContacts(fingerprints []profile.Fingerprint) ([]store.Contact, error) {
	if len(fingerprints) == 0 {
		return nil, nil
	}
	return profile.Read(c.Profile, func(tx *store.Tx) (contacts []store.Contact, err error) {
		for _, fingerprint := range fingerprints {
			contact, found, err := tx.GetContact(fingerprint)
			if err != nil {
				return nil, err
			}
			if found {
				contacts = append(contacts, contact)
			}
		}
		return contacts, nil
	})
}
