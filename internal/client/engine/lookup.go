package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

const (
	lookupLockName = "redirect"
)

// lookupRound is one run of reconcileRedirects. All its times are on the device's
// clock. A crash repeats the round, which is idempotent.
type lookupRound struct {
	client  *Client
	account *announce.Account
	tracker *lookup.Tracker
	delay   time.Duration
}

// reconcileRedirects finds the contacts that the user's update does not
// reach, and redirects the update to those who have moved. It returns when
// the next step is due, or zero.
func (c *Client) reconcileRedirects(ctx context.Context) (next time.Time, err error) {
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
			tx.Notify(store.TopicLookup)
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

	return r.tracker.ComputeCheckTime(r.delay, c.Clock.Now()), r.redirectUpdates(ctx)
}

// listUnreached returns the contacts that the user's update does not reach.
func (c *Client) listUnreached(context.Context) (map[profile.Fingerprint]int64, error) {
	tracker, err := profile.Read(c.Profile, contacts.LoadTracker)
	if err != nil {
		return nil, err
	}
	unreached := make(map[profile.Fingerprint]int64)
	for _, fingerprint := range tracker.ListOpenTargets() {
		unreached[fingerprint] = tracker.ReleasedAt.Unix()
	}
	return unreached, nil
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
