package account

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

// MaxChanges limits the changes that one account can save, and with them the
// size of its state.
const MaxChanges = 1000

// MaxPartners limits Change.Partners.
const MaxPartners = 3

var errTooManyChanges = fmt.Errorf("the account has reached the limit of %d changes", MaxChanges)

// maxChangeTime leaves room in the 32-bit version for the number of changes,
// including concurrent ones beyond MaxChanges.
const maxChangeTime Timestamp = (math.MaxUint32 - 1<<20) * 1000

// Change is one immutable edit of the relay list or of the record relays.
type Change struct {
	ID api.ID `json:"id,omitempty"`
	// Sequence is the number of changes that the saving device knew. It orders
	// a change after every change that it was based on, whatever the clocks say.
	Sequence int       `json:"sequence"`
	Time     Timestamp `json:"time"`
	// Added goes to the front of the list, in this order.
	Added []api.Credentials `json:"added,omitempty"`
	// Removed, in an Unforwarded change, also has the result of [State.ListExposedAddresses].
	Removed []address.Address `json:"removed,omitempty"`
	// Immediate asks for a release without the hold.
	Immediate bool `json:"immediate,omitempty"`
	// Unforwarded keeps the current list from the relays of the removed addresses.
	Unforwarded bool `json:"unforwarded,omitempty"`
	// HasDeliveryIDs is false in a change of an earlier release, whose updates no query can find.
	HasDeliveryIDs bool `json:"has_delivery_ids,omitempty"`
	// Flags sets or clears the flag of addresses; see [State.ListFlaggedAddresses].
	Flags map[address.Address]bool `json:"flags,omitempty"`
	// Salt is not 0 in a change that hides the list, unless it is older than salts; see [State.GetSalt].
	Salt cert.Salt `json:"salt,omitempty"`
	// Partners has up to MaxPartners of those that the relay of Added named at the sign-up. A sibling
	// needs them if that relay dies before it has answered the sibling.
	Partners []string `json:"partners,omitempty"`

	// RecordRelays, unless empty, replaces the domains of the record relays.
	RecordRelays []string `json:"record_relays,omitempty"`
	// RetiresLocator gives the account a new locator record, which no earlier
	// certificate names.
	RetiresLocator bool `json:"retires_locator,omitempty"`
	// KnownListChanges is the number of changes of the list that the saving
	// device knew. It is set in a change that only replaces record relays.
	KnownListChanges int `json:"known_list_changes,omitempty"`
}

func (c Change) editsList() bool { return len(c.Added) > 0 || len(c.Removed) > 0 }

// Hides reports whether the change keeps the new list from those who knew the old one.
func (c Change) Hides() bool { return c.Unforwarded || c.RetiresLocator }

func compareChanges(a, b Change) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID, b.ID))
}

func (c Change) validate() error {
	if c.Time.Time().Unix() <= 0 || c.Time > maxChangeTime {
		return fmt.Errorf("change time %s does not fit a 32-bit version; check the clock", c.Time.Time().Format(time.RFC3339))
	}
	if len(c.Added) > api.MaxAddresses {
		return fmt.Errorf("a change adds %d addresses, the limit is %d", len(c.Added), api.MaxAddresses)
	}
	if slices.ContainsFunc(c.Added, func(login api.Credentials) bool { return login.Address == "" }) || slices.Contains(c.Removed, "") {
		return errors.New("a change names an empty address")
	}
	return locator.ValidateRelays(c.RecordRelays)
}

// AddChange appends a change that was made on this device and sets its
// Sequence, HasDeliveryIDs and Salt. It refuses a change that does not fit the current list.
func (s *State) AddChange(change Change) error {
	if err := change.validate(); err != nil {
		return err
	}
	if err := s.CheckEdit(len(change.Added), change.Removed); err != nil {
		return err
	}
	change.Sequence, change.HasDeliveryIDs = len(s.Changes), true
	if change.Removed = slices.Concat(change.Removed, s.ListExposedAddresses(change)); change.Hides() {
		digest := sha256.Sum256([]byte(change.ID))
		change.Salt = cert.Salt(max(binary.BigEndian.Uint64(digest[:]), 1))
	}
	s.Merge(&State{Changes: []Change{change}})
	return nil
}

// ListExposedAddresses returns the addresses that were removed before change, and whose drains would show
// its list to their relays although it is Unforwarded. The change removes them again, which every release
// takes for a removal without forwarding.
func (s *State) ListExposedAddresses(change Change) []address.Address {
	if !change.Unforwarded {
		return nil
	}
	next := computeList(append(slices.Clone(s.Changes), change))
	return slices.DeleteFunc(s.ListRemovedAddresses(), func(removed address.Address) bool {
		return s.IsUnforwarded(removed) || slices.ContainsFunc(next, func(kept address.Address) bool { return kept.Domain() == removed.Domain() })
	})
}

// CheckEdit returns an error unless adding addedCount new addresses and
// removing the given ones leaves a valid list that differs from the current one.
func (s *State) CheckEdit(addedCount int, removed []address.Address) error {
	if len(s.Changes) >= MaxChanges {
		return errTooManyChanges
	}
	if addedCount == 0 && len(removed) == 0 {
		return errors.New("the change neither adds nor removes an address")
	}
	remaining := s.ListAddresses()
	for _, entry := range removed {
		index := slices.Index(remaining, entry)
		if index < 0 {
			return fmt.Errorf("%s is not a current address of this profile", entry)
		}
		remaining = slices.Delete(remaining, index, index+1)
	}
	switch count := len(remaining) + addedCount; {
	case count == 0:
		return errors.New("cannot remove the last address; add another one first, or move")
	case count > api.MaxAddresses:
		return fmt.Errorf("a profile has at most %d addresses; remove one first", api.MaxAddresses)
	}
	return nil
}

// ListAddresses returns the relay list: one to five addresses, newest first.
//
// Concurrent changes can conflict. If they remove every address, the list keeps the
// one whose first removal is dated last, because the drains of the others may have
// ended. An addition beyond the limit removes the oldest address.
func (s *State) ListAddresses() []address.Address { return computeList(s.Changes) }

func computeList(changes []Change) []address.Address {
	var list []address.Address
	var lastRemoved address.Address
	var lastRemovedAt Timestamp
	for _, change := range changes {
		for _, added := range slices.Backward(change.Added) {
			if !slices.Contains(list, added.Address) {
				list = slices.Insert(list, 0, added.Address)
			}
		}
		for _, removed := range change.Removed {
			if index := slices.Index(list, removed); index >= 0 {
				if list = slices.Delete(list, index, index+1); change.Time >= lastRemovedAt {
					lastRemoved, lastRemovedAt = removed, change.Time
				}
			}
		}
		if len(list) == 0 && lastRemoved != "" {
			list = append(list, lastRemoved)
		}
		list = list[:min(len(list), api.MaxAddresses)]
	}
	return list
}

// ListRemovedAddresses returns the addresses that the account once had and that
// are not in the relay list, newest first.
func (s *State) ListRemovedAddresses() (removed []address.Address) {
	for _, login := range s.ListRemovedLogins() {
		removed = append(removed, login.Address)
	}
	return removed
}

// ListRemovedLogins returns the last login of each of ListRemovedAddresses.
func (s *State) ListRemovedLogins() (removed []api.Credentials) {
	isListed := make(map[address.Address]bool, len(s.Changes))
	for _, current := range s.ListAddresses() {
		isListed[current] = true
	}
	for _, change := range slices.Backward(s.Changes) {
		for _, added := range change.Added {
			if !isListed[added.Address] {
				isListed[added.Address], removed = true, append(removed, added)
			}
		}
	}
	return removed
}

// FindRevivedAddress returns the list's only address if it is there because concurrent changes
// have removed all, and otherwise "". alternatives are the other removed ones, the last first.
func (s *State) FindRevivedAddress() (revived address.Address, alternatives []address.Address) {
	current := s.ListAddresses()
	if len(current) > 1 || !s.HasConcurrentChanges() {
		return "", nil
	}
	for _, change := range slices.Backward(s.Changes) {
		if revived == "" && slices.ContainsFunc(change.Added, func(added api.Credentials) bool { return added.Address == current[0] }) {
			return "", nil
		}
		for _, removed := range change.Removed {
			if removed == current[0] {
				revived = removed
			} else if !slices.Contains(alternatives, removed) {
				alternatives = append(alternatives, removed)
			}
		}
	}
	return revived, alternatives[:min(len(alternatives), api.MaxAddresses)]
}

// IsUnforwarded reports whether the relay of the removed address mailbox must get no drain targets.
func (s *State) IsUnforwarded(mailbox address.Address) bool {
	return s.hasLeftRelay(mailbox, func(change Change) bool { return change.Unforwarded })
}

// IsHiddenFrom reports whether the relay of a removed address must take no part in
// announcing later lists.
func (s *State) IsHiddenFrom(mailbox address.Address) bool {
	return s.hasLeftRelay(mailbox, Change.Hides)
}

// hasLeftRelay reports whether a change that satisfies matches has removed mailbox since its last addition, or another
// address on its relay. The latter counts if it left none there, until the user adds one again.
func (s *State) hasLeftRelay(mailbox address.Address, matches func(Change) bool) bool {
	if !slices.ContainsFunc(s.Changes, matches) {
		return false
	}
	isOnRelay := func(other address.Address) bool { return other.Domain() == mailbox.Domain() }
	hasReturned := false
	for index, change := range slices.Backward(s.Changes) {
		if matches(change) && (slices.Contains(change.Removed, mailbox) ||
			!hasReturned && slices.ContainsFunc(change.Removed, isOnRelay) && !slices.ContainsFunc(computeList(s.Changes[:index+1]), isOnRelay)) {
			return !slices.Contains(s.ListAddresses(), mailbox)
		}
		if slices.ContainsFunc(change.Added, func(added api.Credentials) bool { return added.Address == mailbox }) {
			break
		}
		hasReturned = hasReturned || slices.ContainsFunc(change.Added, func(added api.Credentials) bool { return isOnRelay(added.Address) })
	}
	return false
}

// FindCredentials returns the last login of a current or removed address.
func (s *State) FindCredentials(mailbox address.Address) (login api.Credentials, found bool) {
	for _, change := range slices.Backward(s.Changes) {
		for _, added := range change.Added {
			if added.Address == mailbox {
				return added, true
			}
		}
	}
	return api.Credentials{}, false
}

// Version returns the version of the relay list: the latest change time in Unix
// seconds plus the number of changes after the first. A state that knows more
// changes has a strictly greater version.
func (s *State) Version() uint32 {
	var latest Timestamp
	for _, change := range s.Changes {
		latest = max(latest, change.Time)
	}
	return computeVersion(latest, len(s.Changes))
}

func computeVersion(latest Timestamp, changeCount int) uint32 {
	return uint32(latest.Time().Unix() + int64(changeCount) - 1)
}

// RequiredVersion returns the lowest version whose announcement tells the
// contacts about every change of the list, or 0 if the list never changed.
//
// It leaves out the replacements of record relays that were saved with
// knowledge of every change of the list. Any state that includes one of them
// includes those changes too, so no state reaches this version without them.
func (s *State) RequiredVersion() uint32 {
	listChangeCount := s.countListChanges()
	if listChangeCount == 1 {
		return 0
	}
	var latest Timestamp
	changeCount := 0
	for _, change := range s.Changes {
		if change.editsList() || change.KnownListChanges != listChangeCount {
			latest = max(latest, change.Time)
			changeCount++
		}
	}
	return computeVersion(latest, changeCount)
}

func (s *State) countListChanges() int {
	count := 0
	for _, change := range s.Changes {
		if change.editsList() {
			count++
		}
	}
	return count
}

// HasConcurrentChanges reports whether any change was saved without knowledge
// of an earlier one.
func (s *State) HasConcurrentChanges() bool {
	for index, change := range s.Changes {
		if change.Sequence != index {
			return true
		}
	}
	return false
}

// MayHaveDrained reports whether a device may have started a drain of the current address mailbox.
func (s *State) MayHaveDrained(mailbox address.Address) bool {
	return s.HasConcurrentChanges() || slices.ContainsFunc(s.Changes, func(change Change) bool { return slices.Contains(change.Removed, mailbox) })
}

// GetLastListChange returns the last change that edits the list, in the order of
// application.
func (s *State) GetLastListChange() Change {
	for _, change := range slices.Backward(s.Changes) {
		if change.editsList() {
			return change
		}
	}
	return Change{}
}

// EndsHold reports whether change, one of s.Changes, releases its burst at once. Its request
// does not cover a held change that its device did not know: the merged list is a further set.
func (s *State) EndsHold(change Change) bool {
	return change.Immediate && !slices.ContainsFunc(s.Changes[min(max(change.Sequence, 1), len(s.Changes)):], func(other Change) bool {
		return other.editsList() && !other.Immediate && (other.Time <= change.Time || compareChanges(other, change) < 0)
	})
}

// GetLatestListTime returns the latest time of a change that edits the list.
func (s *State) GetLatestListTime() time.Time {
	var latest Timestamp
	for _, change := range s.Changes {
		if change.editsList() {
			latest = max(latest, change.Time)
		}
	}
	return latest.Time()
}

// FindFirstChangeSince returns the index of the first change of the list that is dated at or after since,
// or len(s.Changes). All that follow it are later, even if a wrong clock has dated them earlier.
func (s *State) FindFirstChangeSince(since time.Time) int {
	for index, change := range s.Changes {
		if index > 0 && change.editsList() && !change.Time.Time().Before(since) {
			return index
		}
	}
	return len(s.Changes)
}

// ListChangesSince returns the changes of the list from FindFirstChangeSince on.
func (s *State) ListChangesSince(since time.Time) []Change {
	return slices.DeleteFunc(slices.Clone(s.Changes[s.FindFirstChangeSince(since):]), func(change Change) bool { return !change.editsList() })
}

// ListAddressesSince returns the addresses that were in the list after one of
// ListChangesSince: the current ones first, then the others, newest first.
func (s *State) ListAddressesSince(since time.Time) []address.Address {
	addresses := s.ListAddresses()
	for count, first := len(s.Changes)-1, s.FindFirstChangeSince(since); count > first; count-- {
		for _, mailbox := range computeList(s.Changes[:count]) {
			if !slices.Contains(addresses, mailbox) {
				addresses = append(addresses, mailbox)
			}
		}
	}
	return addresses
}

// SelectClockOffset returns the correction of the device's clock, given how far
// the clocks of its relays are ahead of it. It is the median of all clocks, the
// lower one for an even count, so no single clock can push a version ahead.
func SelectClockOffset(relayOffsets []time.Duration) time.Duration {
	offsets := append([]time.Duration{0}, relayOffsets...)
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
