package drain

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

const (
	tableStates = store.TableDrain + iota // local part -> state
	tableTimers
	tableActiveCount
	tableBacklogCount
	tableOverrideCount
	// tableFormat4UnconfirmedCount is emptied by NewMigration.
	tableFormat4UnconfirmedCount
)

// A row of version 2 ends after the cursors of the targets, one of version 3 before their retry
// states, one of version 4 before stripsIDs, and one of version 5 before ownerPhase.
const rowVersion, revisionRowVersion, retryRowVersion, untrackedRowVersion = 6, 5, 4, 2

// scanPageSize rows are read in one view.
const scanPageSize = 16 << 10

// defaultDuration is the length of a drain in a row that lacks its start. It describes rows
// of earlier releases, so it does not follow timing.DrainDuration.
const defaultDuration = 30 * 24 * time.Hour

// state is the drain of one address. The row outlives the drain. Its times are on the expiry clock.
type state struct {
	owner address.Address
	// version is the greatest relay list version that a request has carried.
	version uint32
	// endsAt is zero if the address is not draining. See Service.getEnd.
	startedAt, endsAt time.Time
	targets           []target
	// generation counts the targets so far. It outlives the drain, as results do.
	generation uint32
	// replayDebtAt is when the replays so far are paid off; see chargeReplay.
	replayDebtAt time.Time
	// destination identifies the latest first target, to count each user once.
	destination uint64
	// isLocalMove is true if the latest targets include an address on this relay.
	isLocalMove bool
	// forwardedUID is, for a retired address, the UID up to which a target has its mail.
	forwardedUID uint32
	// isOverride is true while the targets were set for an app that knows no drains.
	isOverride bool
	// ownerPhase is, while isOverride, the phase in which the owner has left the address.
	ownerPhase phase
	// deliveredUID is the UID through which an earlier override has brought the mail to the app.
	deliveredUID uint32
	// deliveredTo are the targets of that override.
	deliveredTo []address.Address
	// reliesUntil is the time until which the reliedAddresses of the targets are checked.
	reliesUntil time.Time
	fetchCheckState
	omitted omittedMail
	// stripsIDs is api.DrainRequest.StripsIDs.
	stripsIDs bool
	// revision orders the changes within one version. It is the wall clock's time of the last, in
	// microseconds, which a restore does not set back.
	revision uint64

	// isStored is false for an address that has never had a drain.
	isStored bool
	// The counters include the state as it was loaded or last saved.
	isCountedActive, isCountedBacklog, isCountedOverride bool
}

// target is one forwarding address. The messages with a UID in
// [backlogNext, backlogEnd) are its backlog. Earlier ones are in the queue, and
// later ones are enqueued on arrival.
type target struct {
	address                 address.Address
	backlogNext, backlogEnd uint32
	generation              uint32
	// isReplay is true if another path may have brought it the backlog already.
	isReplay bool
	// reliedAddresses have the mail which its backlog has skipped; see skipDeliveredMail.
	reliedAddresses []address.Address
	// recentUIDs is the last unfetchedPeriod of that mail. It is forwarded if recentHolder, unless empty, stops being a target.
	recentUIDs   uidRange
	recentHolder address.Address
	// skippedUID, unless 0, ends the skipped mail whose fetch is in doubt. By fetchDeadline, a relay reports a fetch that preceded the skip.
	skippedUID    uint32
	fetchDeadline time.Time
	// The tracked forwards whose final result is outstanding.
	pendingCount uint32
	pendingBytes int64
	// confirmedUID precedes all of those.
	confirmedUID uint32
	retryState
	// problem is its latest reply, unless that was a success.
	problem string
}

func (t *target) hasBacklog() bool { return t.backlogNext < t.backlogEnd }

func (t *target) isInBacklog(uid uint32) bool { return t.backlogNext <= uid && uid < t.backlogEnd }

// lacksMail reports whether the target has yet to confirm any chat, or has a backlog.
func (t *target) lacksMail() bool { return t.hasBacklog() || t.pendingCount > 0 || t.hasRefused() }

// postponeFrom leaves the message uid, and all later ones, to the backlog.
func (t *target) postponeFrom(uid uint32) {
	if !t.hasBacklog() {
		t.backlogNext, t.isReplay = uid, false
	} else if t.backlogEnd <= uid {
		t.isReplay = true // The messages in between were forwarded on arrival.
	}
	t.backlogEnd = math.MaxUint32
}

// getForwardedUID returns the UID up to which the target has confirmed all chat.
func (t *target) getForwardedUID() uint32 {
	if t.hasRefused() {
		return 0
	}
	return t.getSettledUID()
}

// getSettledUID returns the UID up to which the target has confirmed or refused all chat.
func (t *target) getSettledUID() uint32 {
	confirmedUID := uint32(math.MaxUint32)
	if t.pendingCount > 0 {
		confirmedUID = t.confirmedUID
	}
	if t.hasBacklog() {
		return min(confirmedUID, max(t.backlogNext, 1)-1)
	}
	return confirmedUID
}

func (s *state) isActive() bool { return !s.endsAt.IsZero() }

// hasMoved reports whether the user has left the address of holder. A minimal relay also retires
// the addresses of the other users, which have no row there.
func (s *state) hasMoved(holder account.Account) bool {
	return s.isActive() || s.isStored && holder.State == account.Retired
}

func (s *state) listTargets() (addresses []address.Address) {
	for _, entry := range s.targets {
		addresses = append(addresses, entry.address)
	}
	return addresses
}

func (s *state) hasBacklog() bool {
	return slices.ContainsFunc(s.targets, func(entry target) bool { return entry.hasBacklog() })
}

// setTargets replaces the targets. One that stays keeps its cursor, and gets a retry if it has
// refused mail. The result is true if mail that was forwarded earlier goes to a new target.
func (s *state) setTargets(forwardTo []address.Address, nextUID uint32) (isReplay bool) {
	previous, hasForwarded := s.targets, s.generation > 0
	s.targets = nil
	for _, recipient := range forwardTo {
		hasAddress := func(candidate target) bool { return candidate.address == recipient }
		if recipient == s.owner || slices.ContainsFunc(s.targets, hasAddress) {
			continue
		}
		added := target{address: recipient, backlogEnd: nextUID, isReplay: hasForwarded}
		if index := slices.IndexFunc(previous, hasAddress); index >= 0 {
			added = previous[index]
			added.isRetryRequested = added.hasRefused() || added.hasRefusedImport()
		} else {
			s.generation++
			added.generation, isReplay = s.generation, hasForwarded
		}
		s.targets = append(s.targets, added)
	}
	s.recordDestination()
	return isReplay
}

func computeDestination(recipient address.Address) uint64 {
	digest := sha256.Sum256([]byte(recipient))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

func (s *state) recordDestination() {
	if len(s.targets) > 0 {
		s.destination = computeDestination(s.targets[0].address)
		s.isLocalMove = slices.ContainsFunc(s.targets, func(entry target) bool { return entry.address.Domain() == s.owner.Domain() })
	}
}

func buildKey(owner address.Address) store.Key {
	return store.NewKey(tableStates).AppendString(owner.Local())
}

// loadState returns the current state. A transaction gets the same object at each call,
// since a forward to a local target can reach the same drain again. A caller that
// modifies it must save it.
func (s *Service) loadState(reader store.Reader, owner address.Address) (*state, error) {
	tx, isTransaction := reader.(*store.Tx)
	if isTransaction && s.loadedTx != tx {
		s.loadedTx, s.loadedStates = tx, map[address.Address]*state{}
	} else if isTransaction && s.loadedStates[owner] != nil {
		return s.loadedStates[owner], nil
	}
	current, err := readState(reader, owner)
	if err == nil && isTransaction {
		s.loadedStates[owner] = current
	}
	return current, err
}

// readState is loadState without the cache.
func readState(reader store.Reader, owner address.Address) (*state, error) {
	value, _, err := reader.Get(buildKey(owner))
	if err != nil {
		return nil, err
	}
	return decodeState(owner, value)
}

// scanActiveStates reads the drains in key order, scanPageSize in each view. After each view it
// calls finishPage, and ends if that returns false.
func (s *Service) scanActiveStates(ctx context.Context, visit func(*state), finishPage func() (bool, error)) error {
	table := store.NewKey(tableStates)
	for lower := table; lower != nil; {
		var next store.Key
		rowCount := 0
		err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return reader.Scan(lower, table.End(), func(key, value []byte) (bool, error) {
				if rowCount++; rowCount > scanPageSize {
					next = bytes.Clone(key)
					return false, nil
				}
				current, err := decodeState(address.Address(store.NewKeyDecoder(key).ReadString()+"@"+s.options.Accounts.Domain()), value)
				if err == nil && current.isActive() {
					visit(current)
				}
				return true, err
			})
		})
		if err != nil {
			return err
		}
		if continuesScan, err := finishPage(); err != nil || !continuesScan {
			return err
		}
		lower = next
	}
	return nil
}

// decodeState takes an empty value for a missing row.
func decodeState(owner address.Address, value []byte) (*state, error) {
	if len(value) == 0 {
		return &state{owner: owner}, nil
	}
	version := store.SelectVersion(value, untrackedRowVersion, rowVersion)
	row := store.NewDecoder(value, version)
	result := &state{owner: owner, isStored: true, version: uint32(row.ReadUint()), endsAt: row.ReadTime(), isCountedBacklog: row.ReadBool(), isOverride: row.ReadBool()}
	result.isCountedActive, result.isCountedOverride = result.isActive(), result.isOverride
	for range row.ReadCount() {
		result.targets = append(result.targets, target{
			address: address.Address(row.ReadString()), backlogNext: uint32(row.ReadUint()), backlogEnd: uint32(row.ReadUint()),
		})
	}
	if version == untrackedRowVersion {
		for index := range result.targets {
			result.generation++
			if result.targets[index].generation = result.generation; !result.isCountedBacklog {
				result.targets[index].backlogEnd = 0 // Such a row keeps a finished backlog's range.
			}
		}
		result.recordDestination()
		return result, row.Finish()
	}
	result.startedAt, result.generation, result.replayDebtAt = row.ReadTime(), uint32(row.ReadUint()), row.ReadTime()
	result.destination, result.isLocalMove, result.forwardedUID = row.ReadUint(), row.ReadBool(), uint32(row.ReadUint())
	for index := range result.targets {
		entry := &result.targets[index]
		entry.generation, entry.isReplay, entry.pendingCount, entry.pendingBytes = uint32(row.ReadUint()), row.ReadBool(), uint32(row.ReadUint()), row.ReadInt()
		// Version 3 says neither what was refused, nor which sequences were confirmed.
		entry.firstSequence, entry.lastSequence = 1, math.MaxUint64
		if entry.confirmedUID, entry.hasRefusedSlice, entry.problem = uint32(row.ReadUint()), row.ReadBool(), row.ReadString(); entry.hasRefusedSlice {
			entry.missingChat = uidRanges{allUIDs}
		}
	}
	if version == retryRowVersion {
		_, _ = row.ReadBool(), row.ReadBool() // Whether a target lacked mail at the retirement, and now.
	}
	if version >= retryRowVersion {
		for index := range result.targets {
			result.targets[index].retryState = decodeRetryState(row)
		}
	}
	if version >= revisionRowVersion {
		result.stripsIDs, result.revision = row.ReadBool(), row.ReadUint()
		for index := range result.targets {
			for range row.ReadCount() {
				result.targets[index].sentQuarantinedUIDs = append(result.targets[index].sentQuarantinedUIDs, uint32(row.ReadUint()))
			}
		}
	}
	if version == rowVersion {
		result.ownerPhase, result.deliveredUID, result.reliesUntil = phase(row.ReadUint()), uint32(row.ReadUint()), row.ReadTime()
		result.deliveredTo = decodeAddresses(row)
		for index := range result.targets {
			entry := &result.targets[index]
			entry.reliedAddresses, entry.recentHolder = decodeAddresses(row), address.Address(row.ReadString())
			entry.recentUIDs = uidRange{uint32(row.ReadUint()), uint32(row.ReadUint())}
		}
		result.decodeFetchChecks(row)
	}
	return result, row.Finish()
}

func decodeAddresses(row *store.Decoder) (addresses []address.Address) {
	for range row.ReadCount() {
		addresses = append(addresses, address.Address(row.ReadString()))
	}
	return addresses
}

func encodeAddresses(row *store.Encoder, addresses []address.Address) {
	row.PutUint(uint64(len(addresses)))
	for _, each := range addresses {
		row.PutString(each.String())
	}
}

// saveState writes current, with the counters.
func (s *Service) saveState(tx *store.Tx, current *state) error {
	s.routes.Put(tx, current.owner.Local(), current.buildRoute())
	return writeState(tx, current)
}

// writeState is saveState for a store that no Service is using.
func writeState(tx *store.Tx, current *state) error {
	err := errors.Join(
		updateCount(tx, tableActiveCount, &current.isCountedActive, current.isActive()),
		updateCount(tx, tableOverrideCount, &current.isCountedOverride, current.isOverride),
		updateCount(tx, tableBacklogCount, &current.isCountedBacklog, current.hasBacklog()))
	row := store.NewEncoder(rowVersion).PutUint(uint64(current.version)).PutTime(current.endsAt).
		PutBool(current.isCountedBacklog).PutBool(current.isOverride).PutUint(uint64(len(current.targets)))
	for _, entry := range current.targets {
		row.PutString(entry.address.String()).PutUint(uint64(entry.backlogNext)).PutUint(uint64(entry.backlogEnd))
	}
	row.PutTime(current.startedAt).PutUint(uint64(current.generation)).PutTime(current.replayDebtAt).PutUint(current.destination).
		PutBool(current.isLocalMove).PutUint(uint64(current.forwardedUID))
	for _, entry := range current.targets {
		row.PutUint(uint64(entry.generation)).PutBool(entry.isReplay).PutUint(uint64(entry.pendingCount)).PutInt(entry.pendingBytes).
			PutUint(uint64(entry.confirmedUID)).PutBool(entry.hasRefused()).PutString(entry.problem)
	}
	for _, entry := range current.targets {
		entry.encodeFields(row)
	}
	row.PutBool(current.stripsIDs).PutUint(current.revision)
	for _, entry := range current.targets {
		row.PutUint(uint64(len(entry.sentQuarantinedUIDs)))
		for _, uid := range entry.sentQuarantinedUIDs {
			row.PutUint(uint64(uid))
		}
	}
	row.PutUint(uint64(current.ownerPhase)).PutUint(uint64(current.deliveredUID)).PutTime(current.reliesUntil)
	encodeAddresses(row, current.deliveredTo)
	for _, entry := range current.targets {
		encodeAddresses(row, entry.reliedAddresses)
		row.PutString(entry.recentHolder.String()).PutUint(uint64(entry.recentUIDs.first)).PutUint(uint64(entry.recentUIDs.last))
	}
	current.encodeFetchChecks(row)
	tx.Set(buildKey(current.owner), row.Bytes())
	return err
}

// modifyState saves what modify does to the state of owner.
func (s *Service) modifyState(tx *store.Tx, owner address.Address, modify func(*state) error) error {
	current, err := s.loadState(tx, owner)
	if err == nil {
		err = modify(current)
	}
	if err != nil {
		return err
	}
	return s.saveState(tx, current)
}

func updateCount(tx *store.Tx, table store.Table, wasCounted *bool, isCounted bool) error {
	if *wasCounted == isCounted {
		return nil
	}
	if *wasCounted = isCounted; isCounted {
		return tx.AddUint(store.NewKey(table), 1)
	}
	return tx.AddUint(store.NewKey(table), -1)
}
