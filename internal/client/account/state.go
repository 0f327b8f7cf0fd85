package account

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

const formatVersion = 1

// State is the mergeable state of one account. Callers read its fields and
// change it only through its methods. It is not safe for concurrent use.
type State struct {
	// Changes is sorted in the order of application and is never empty.
	Changes []Change `json:"changes"`
	// Devices is sorted by ID.
	Devices []Device `json:"devices,omitempty"`
	Release Release  `json:"release,omitzero"`
	// Blocks is never modified in place.
	Blocks []Block `json:"blocks,omitempty"`
	// Deletions is like Blocks. The Revision of a deleted contact is the time of the deletion in
	// Unix milliseconds. One who has returned has the next Revision, without IsBlocked.
	Deletions []Block `json:"deletions,omitempty"`
	// Cancellations is never modified in place.
	Cancellations []Cancellation `json:"cancellations,omitempty"`
	// MemberChanges starts with the last, and is never modified in place.
	MemberChanges []MemberChange `json:"member_changes,omitempty"`
	// InviteRevisions is by group ID, or "" for the one-to-one link. A greater revision withdraws
	// the invite links of all devices. For the other keys, see RecordInviteEnd.
	InviteRevisions map[string]int64 `json:"invite_revisions,omitempty"`
	// AutoMove allows automatic moves.
	AutoMove Switch `json:"auto_move,omitzero"`
	// DrainStarts is read with FindDrainStart, and RelayPins is by domain. Digest ignores both, so they cause no write of a record.
	DrainStarts map[string]DrainStart `json:"drain_starts,omitempty"`
	RelayPins   map[string]RelayPin   `json:"relay_pins,omitempty"`
}

// New returns the state of an account whose relay list is logins. Its version
// is created in Unix seconds, and it needs no announcement. flagged has the addresses
// whose relays answer delivery queries.
func New(logins []api.Credentials, recordRelays []string, created time.Time, flagged ...address.Address) (*State, error) {
	flags := map[address.Address]bool{}
	for _, mailbox := range flagged {
		flags[mailbox] = true
	}
	state := &State{Changes: []Change{{Time: NewTimestamp(created), Added: logins, Flags: flags, RecordRelays: recordRelays}}}
	if err := state.validate(); err != nil {
		return nil, fmt.Errorf("create account state: %w", err)
	}
	return state, nil
}

// Timestamp is a time in Unix milliseconds.
type Timestamp int64

// NewTimestamp truncates instant to milliseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMilli()) }

// Time converts the timestamp to a time in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// NewID returns a random identifier of 96 bits.
func NewID(random io.Reader) (api.ID, error) {
	var value [12]byte
	if _, err := io.ReadFull(random, value[:]); err != nil {
		return "", fmt.Errorf("generate identifier: %w", err)
	}
	return api.ID(hex.EncodeToString(value[:])), nil
}

// Clone returns a copy that later method calls on s do not affect.
func (s *State) Clone() *State {
	return &State{
		Changes:         slices.Clone(s.Changes),
		Devices:         slices.Clone(s.Devices),
		Release:         s.Release,
		Blocks:          s.Blocks,
		Deletions:       s.Deletions,
		Cancellations:   s.Cancellations,
		MemberChanges:   s.MemberChanges,
		InviteRevisions: maps.Clone(s.InviteRevisions),
		AutoMove:        s.AutoMove,
		DrainStarts:     maps.Clone(s.DrainStarts),
		RelayPins:       maps.Clone(s.RelayPins),
	}
}

// Merge adds everything that other knows to s and reports whether s changed.
func (s *State) Merge(other *State) bool {
	changes := mergeSorted(&s.Changes, other.Changes, compareChanges, func(*Change, Change) bool { return false })
	devices := mergeSorted(&s.Devices, other.Devices, compareDevices, (*Device).merge)
	hasNewRelease := s.Release.merge(other.Release)
	hasNewRevision := s.mergeInviteRevisions(other.InviteRevisions)
	hasNewBlocks := s.PutBlocks(other.Blocks)
	hasNewDeletions := mergeBlocks(&s.Deletions, other.Deletions)
	hasNewCancellations := s.PutCancellations(other.Cancellations...)
	changes = s.mergeMemberChanges(other.MemberChanges) || changes
	hasNewSetting := s.AutoMove.merge(other.AutoMove)
	hasNewDrainStart := s.mergeDrainStarts(other.DrainStarts)
	hasNewPin := s.mergeRelayPins(other.RelayPins)
	return hasNewPin || hasNewDrainStart || hasNewSetting || changes || devices || hasNewRelease || hasNewBlocks || hasNewDeletions || hasNewCancellations || hasNewRevision
}

// Includes reports whether merging other would leave the Digest of s as it is.
func (s *State) Includes(other *State) bool {
	merged := s.Clone()
	merged.Merge(other)
	return merged.Digest() == s.Digest()
}

// Digest identifies what the devices have to tell each other.
func (s *State) Digest() string {
	data := make([]byte, 0, 512)
	for _, change := range s.Changes {
		if data = append(append(data, change.ID...), 0); change.IsAutomatic() {
			data = strconv.AppendInt(data, int64(change.Time), 10)
		}
	}
	if s.AutoMove != (Switch{}) {
		data = strconv.AppendBool(strconv.AppendInt(append(data, 8), s.AutoMove.Revision, 10), s.AutoMove.IsOff)
	}
	for _, device := range s.Devices {
		data = strconv.AppendBool(append(append(data, device.ID...), 1), device.Unlinked)
		data = strconv.AppendInt(data, int64(device.RelinkCount), 10)
		if device.Split != (Split{}) {
			data = strconv.AppendBool(append(append(data, 7), device.Split.Location...), device.Split.IsRemoved)
		}
	}
	for _, groupID := range slices.Sorted(maps.Keys(s.InviteRevisions)) {
		data = strconv.AppendInt(append(append(data, groupID...), 3), s.InviteRevisions[groupID], 10)
	}
	for _, block := range s.Blocks {
		data = strconv.AppendBool(strconv.AppendInt(append(append(data, block.Contact...), 4), block.Revision, 10), block.IsBlocked)
	}
	for _, deletion := range s.Deletions {
		data = strconv.AppendBool(strconv.AppendInt(append(append(data, deletion.Contact...), 5), deletion.Revision, 10), deletion.IsBlocked)
	}
	for _, change := range s.MemberChanges {
		data = fmt.Append(data, change)
	}
	for _, cancellation := range s.Cancellations {
		data = append(append(data, cancellation.MessageID...), 6)
	}
	sum := sha256.Sum256(s.Release.appendDigest(data))
	return hex.EncodeToString(sum[:12])
}

// mergeSorted inserts incoming into the sorted slice, calling merge for the
// elements that it already has. It reports whether the slice changed.
func mergeSorted[T any](sorted *[]T, incoming []T, compare func(a, b T) int, merge func(*T, T) bool) bool {
	changed := false
	for _, element := range incoming {
		index, found := slices.BinarySearchFunc(*sorted, element, compare)
		if !found {
			*sorted = slices.Insert(*sorted, index, element)
			changed = true
		} else if merge(&(*sorted)[index], element) {
			changed = true
		}
	}
	return changed
}

type encodedState struct {
	Format int `json:"format"`
	*State
	// Announcements is only read; see migrateAnnouncements.
	Announcements []formerAnnouncement `json:"announcements,omitempty"`
}

// Marshal encodes the state. Equal states have equal encodings. The result
// contains passwords.
func (s *State) Marshal() ([]byte, error) {
	return json.Marshal(encodedState{Format: formatVersion, State: s})
}

// Parse decodes and validates the output of [State.Marshal].
func Parse(data []byte) (*State, error) {
	encoded := encodedState{State: &State{}}
	if err := json.Unmarshal(data, &encoded); err != nil {
		return nil, fmt.Errorf("decode account state: %w", err)
	}
	if encoded.Format != formatVersion {
		return nil, fmt.Errorf("account state has format %d, this release reads format %d", encoded.Format, formatVersion)
	}
	if err := encoded.validate(); err != nil {
		return nil, fmt.Errorf("invalid account state: %w", err)
	}
	encoded.migrateAnnouncements(encoded.Announcements)
	encoded.dropOversizedSummary()
	return encoded.State, nil
}

func (s *State) validate() error {
	if len(s.Changes) == 0 || len(s.Changes[0].Added) == 0 {
		return errors.New("the first change adds no address")
	}
	if !isStrictlySorted(s.Changes, compareChanges) || !isStrictlySorted(s.Devices, compareDevices) || !isStrictlySorted(s.Release.Reopenings, compareReopenings) {
		return errors.New("entries are repeated or out of order")
	}
	for _, change := range s.Changes {
		if err := change.validate(); err != nil {
			return err
		}
	}
	for _, device := range s.Devices {
		if _, err := api.ParseID(string(device.ID)); err != nil {
			return fmt.Errorf("device: %w", err)
		}
	}
	return nil
}

func isStrictlySorted[T any](elements []T, compare func(a, b T) int) bool {
	for index := 1; index < len(elements); index++ {
		if compare(elements[index-1], elements[index]) >= 0 {
			return false
		}
	}
	return true
}

// Device is one installation that reads the account's mailboxes.
type Device struct {
	ID       api.ID    `json:"id"`
	LinkedAt Timestamp `json:"linked_at"`
	Name     string    `json:"name,omitempty"`
	// Reserved marks the placeholder of a link file. It holds mail back until a
	// device imports the file and unlinks it.
	Reserved bool `json:"reserved,omitempty"`
	// Unlinked is final for one value of RelinkCount, which a device raises only if no
	// device is left or a copy of its profile has succeeded it. A restore or a removal raises that of its target.
	Unlinked    bool `json:"unlinked,omitempty"`
	RelinkCount int  `json:"relink_count,omitempty"`
	// SharedCursor is zero unless the device is a successor. A copy that lacks that mail is outdated too.
	SharedCursor SharedCursor `json:"shared_cursor,omitzero"`
	// Location is that of the profile for this value of RelinkCount. In a removal, it says which copy is meant.
	Location Location `json:"location,omitempty"`
	// Split is zero unless the device is a successor.
	Split Split `json:"split,omitzero"`
}

func compareDevices(a, b Device) int { return cmp.Compare(a.ID, b.ID) }

func (d *Device) merge(other Device) bool {
	before := *d
	d.LinkedAt = min(d.LinkedAt, other.LinkedAt)
	d.Name = max(d.Name, other.Name)
	d.Reserved = d.Reserved || other.Reserved
	if other.RelinkCount > d.RelinkCount {
		d.Location = ""
	}
	if other.RelinkCount >= d.RelinkCount {
		d.Location = d.Location.merge(other.Location)
		d.Unlinked, d.RelinkCount = other.Unlinked || d.Unlinked && other.RelinkCount == d.RelinkCount, other.RelinkCount
	}
	d.SharedCursor = cmp.Or(d.SharedCursor, other.SharedCursor)
	d.Split = Split{Location: d.Split.Location.merge(other.Split.Location), IsRemoved: d.Split.IsRemoved || other.Split.IsRemoved}
	return *d != before
}

// PutDevice merges device into the state.
func (s *State) PutDevice(device Device) {
	s.Merge(&State{Devices: []Device{device}})
}

// ListLinkedDevices returns the IDs of the devices for which IsLinked is true.
func (s *State) ListLinkedDevices() []api.ID {
	var linked []api.ID
	for _, device := range s.Devices {
		if s.IsLinked(device) {
			linked = append(linked, device.ID)
		}
	}
	return linked
}
