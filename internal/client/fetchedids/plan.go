package fetchedids

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

const (
	// downloadInterval is the least time between two downloads from a relay that has announced
	// no shutdown. If it fails for good, the mail of that period is sent again.
	downloadInterval = 24 * time.Hour
	// closingCheckInterval is how often Run looks for acknowledgements to a closing relay.
	closingCheckInterval = 10 * time.Minute
)

// snapshot is all that the decisions depend on.
type snapshot struct {
	state            state
	account          *account.State
	mailboxes        []store.Mailbox
	acknowledgedUIDs map[address.Address]uint32
	isWorking        map[address.Address]bool
	closingDomains   []string
	now              time.Time
}

func readSnapshot(c *profile.Profile, closingDomains []string) (snapshot, error) {
	return profile.Read(c, func(tx *store.Tx) (s snapshot, err error) {
		s = snapshot{acknowledgedUIDs: map[address.Address]uint32{}, isWorking: map[address.Address]bool{}, closingDomains: closingDomains, now: c.Clock.Now()}
		stored, err := records.LoadAccount(tx)
		if err != nil {
			return s, err
		}
		if s.state, err = loadState(tx); err == nil {
			s.account = stored.State
			s.mailboxes, err = tx.ListMailboxes()
		}
		for _, mailbox := range s.mailboxes {
			progress, _, progressErr := tx.GetMailboxProgress(mailbox.Address)
			relay, relayErr := tx.GetRelayState(mailbox.Address)
			s.acknowledgedUIDs[mailbox.Address], s.isWorking[mailbox.Address] = progress.Acknowledged.UID, relay.FailingSince.IsZero()
			err = errors.Join(err, progressErr, relayErr)
		}
		return s, err
	})
}

// getState returns the zero value for a mailbox that the device has not logged in to.
func (s snapshot) getState(owner address.Address) mailboxState {
	if stored := s.state[owner]; stored != nil {
		return *stored
	}
	return mailboxState{}
}

func (s snapshot) isClosing(owner address.Address) bool {
	return slices.Contains(s.closingDomains, owner.Domain())
}

// planDownloads returns the mailboxes to download from now, and when to plan again.
func (s snapshot) planDownloads() (due []store.Mailbox, next time.Time) {
	for _, mailbox := range s.mailboxes {
		stored := s.state[mailbox.Address]
		// Only the last fetch logs in to a closing mailbox, after its relay's proof.
		if stored == nil || !s.isWorking[mailbox.Address] || mailbox.Closing {
			continue
		}
		// The UID also lags while a sibling has yet to acknowledge.
		isOutdated, elapsed := s.acknowledgedUIDs[mailbox.Address] != stored.UID, s.now.Sub(stored.DownloadedAt)
		hasAcknowledged := isOutdated && s.acknowledgedUIDs[mailbox.Address] != stored.AcknowledgedUID
		var isDue bool
		switch {
		case mailbox.Draining:
			// The new relay may have refused the forward of what the devices fetch here.
			isDue = !stored.IsFinal || hasAcknowledged && !s.account.IsHiddenFrom(mailbox.Address)
		case hasAcknowledged && slices.ContainsFunc(s.mailboxes, func(target store.Mailbox) bool { return s.awaitsFirstUpload(mailbox.Address, target) }):
			isDue = true
		case s.isClosing(mailbox.Address):
			isDue, next = isOutdated, clock.Earliest(next, s.now.Add(closingCheckInterval))
		case elapsed >= 0 && elapsed < downloadInterval:
			next = clock.Earliest(next, stored.DownloadedAt.Add(downloadInterval))
		default:
			isDue, next = isOutdated, clock.Earliest(next, s.now.Add(downloadInterval))
		}
		if isDue {
			due = append(due, mailbox)
		}
	}
	return due, next
}

func (s snapshot) takesUploads(target store.Mailbox) bool {
	keepsIndex := s.state[target.Address] != nil || slices.Contains(s.account.ListFlaggedAddresses(), target.Address)
	return !target.Draining && keepsIndex && s.isWorking[target.Address]
}

// awaitsFirstUpload reports whether target is newer than source, and has got none of its IDs.
func (s snapshot) awaitsFirstUpload(source address.Address, target store.Mailbox) bool {
	return s.takesUploads(target) && s.getState(target.Address).Uploads[source] == 0 && s.account.FindAddition(source) < s.account.FindAddition(target.Address)
}

// planUpload returns the revision of each copy that target is to get now.
//
// The IDs of a listed address go only to a newer one, and only once unless its relay is closing: they
// would let the holder of an update pair a user's addresses.
func (s snapshot) planUpload(target store.Mailbox) map[address.Address]int {
	if !s.takesUploads(target) {
		return nil
	}
	revisions, listed, uploads := map[address.Address]int{}, s.account.ListAddresses(), s.getState(target.Address).Uploads
	for source, stored := range s.state {
		if source == target.Address || stored.Revision <= uploads[source] || !s.account.CanConvertIDs(source) {
			continue
		}
		if !slices.Contains(listed, source) || s.isClosing(source) || s.awaitsFirstUpload(source, target) {
			revisions[source] = stored.Revision
		}
	}
	for _, source := range s.mailboxes {
		if source.Draining && s.state[source.Address] == nil && uploads[source.Address] == 0 {
			revisions[source.Address] = 1 // See buildReceivedBatch.
		}
	}
	return revisions
}

// listObsoleteSources returns the mailboxes that the device no longer fetches, and whose IDs have expired.
func (s snapshot) listObsoleteSources() (obsolete []address.Address) {
	for source, stored := range s.state {
		isFetched := slices.ContainsFunc(s.mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == source })
		if !isFetched && (stored.Revision == 0 || s.now.Sub(stored.DownloadedAt) >= maxIDAge) {
			obsolete = append(obsolete, source)
		}
	}
	return obsolete
}
