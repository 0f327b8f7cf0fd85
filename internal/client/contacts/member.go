package contacts

import (
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

// AddGroupMember makes member a contact, now or when their key arrives. The contact
// is not yet seen, so a stranger cannot push the user's contacts out of an
// announcement by inventing members.
func (c *Service) AddGroupMember(tx *store.Tx, member group.Member) error {
	if isContact, err := tx.HasContact(member.Fingerprint); err != nil || isContact || member.Fingerprint == c.Fingerprint() {
		return err
	}
	if err := tx.PutAwaitedKey(store.AwaitedKey{Fingerprint: member.Fingerprint, Address: member.Address}); err != nil {
		return err
	}
	cached, err := tx.GetKnownCertificate(member.Fingerprint)
	if cached != nil {
		_, err = c.MergeCertificate(tx, cached, types.SourceGossip, nil)
	}
	return err
}

// extendForAwaitedKey returns the edit for the certificate of a stranger. It is not
// nil if a group awaits that key.
func extendForAwaitedKey(tx *store.Tx, certificate *cert.Certificate, edit func(*store.Contact)) (func(*store.Contact), error) {
	awaited, isAwaited, err := tx.TakeAwaitedKey(certificate.Fingerprint())
	if err != nil || !isAwaited {
		return edit, err
	}
	if edit == nil && awaited.Address == "" && len(certificate.RelayList().Addresses) == 0 {
		return nil, tx.PutAwaitedKey(awaited)
	}
	return func(contact *store.Contact) {
		if edit != nil {
			edit(contact)
		}
		AdvanceLastSeen(contact, awaited.Address, awaited.LastSeen)
		contact.MergeEligibility(store.Eligibility{ApprovedAt: awaited.LastSeen, ActiveAt: awaited.LastSeen})
	}, nil
}

// GetLastSeenTime returns the time at which a contact counts as seen now. A clock that
// is far behind would make the contact look stale later, so the result is no earlier
// than the user's own relay list and than arrivedAt, a time from a relay or zero.
func (c *Service) GetLastSeenTime(tx *store.Tx, arrivedAt time.Time) (time.Time, error) {
	const tolerance = 24 * time.Hour
	now := c.Clock.Now()
	if !arrivedAt.IsZero() {
		if arrivedAt.Sub(now) > tolerance {
			return arrivedAt, nil
		}
		return now, nil
	}
	own, err := profile.GetOwnCertificate(tx)
	if err != nil {
		return now, err
	}
	if signedAt := time.Unix(int64(own.RelayList().Version), 0).UTC(); signedAt.Sub(now) > tolerance {
		return signedAt, nil
	}
	return now, nil
}

// Writing is a message by the user.
type Writing struct {
	Recipients []profile.Fingerprint
	// At is when it counts for LastSeen, or zero for now. SiblingSentAt is the date of a sibling's message, or zero.
	At, SiblingSentAt time.Time
	// YieldsToDeletion means that it undoes no deletion since At.
	YieldsToDeletion bool
}

// RecordWriting is called when the user writes to recipients, who then hold the user's
// addresses and so need the user's updates. It renews each of their times that is older than maxAge. It
// returns the contacts whose deletion it has undone.
func (c *Service) RecordWriting(tx *store.Tx, writing Writing, maxAge time.Duration) (undeleted []profile.Fingerprint, err error) {
	now, err := c.GetLastSeenTime(tx, time.Time{})
	if err != nil {
		return nil, err
	}
	if writing.YieldsToDeletion || now.Sub(writing.At) < maxAge { // Otherwise GetLastSeenTime has corrected the device's clock.
		now = clock.Earliest(now, writing.At)
	}
	// The sibling may have deleted the contact since, and have dated that by its own clock.
	approvedAt := clock.Earliest(now, writing.SiblingSentAt)
	for _, recipient := range writing.Recipients {
		if err := confirmLastSeen(tx, recipient); err != nil {
			return nil, err
		}
		contact, found, err := tx.GetContact(recipient)
		switch {
		case err != nil || recipient == c.Fingerprint():
		case writing.YieldsToDeletion && !writing.At.After(contact.DeletedAt):
		case !found:
			err = tx.PutAwaitedKey(store.AwaitedKey{Fingerprint: recipient, LastSeen: now})
		case contact.ActiveAt.Before(now.Add(-maxAge)) || contact.ApprovedAt.Before(approvedAt.Add(-maxAge)) || !contact.IsApproved():
			if contact.IsDeleted() {
				undeleted = append(undeleted, recipient)
			}
			if contact.LastSeen.Before(now.Add(-maxAge)) {
				contact.LastSeen = contact.OrderAfterDeletion(now)
			}
			contact.MergeEligibility(store.Eligibility{ApprovedAt: contact.OrderAfterDeletion(approvedAt), ActiveAt: now})
			err = tx.PutContact(contact)
			tx.NotifyWatcher()
		}
		if err != nil {
			return nil, err
		}
	}
	return undeleted, nil
}
