package holder

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// majority is the number of record relays that must accept a write.
const majority = api.LeaseQuorum

// memory is the volatile state of one upload. Losing it costs time and no safety.
type memory struct {
	// newer has every newer version that the holder has seen.
	newer map[uint32]newerVersion
	// seen has the last progress record of each record relay, by domain.
	seen map[string]seenProgress
	// unconfirmed is from the progress records. readyRoundCount counts the rounds with a ready
	// recipient. It restarts after an outage, but not once hasAwaitedConfirmation is set.
	unconfirmed            release.TagSet
	readyRoundCount        int
	hasAwaitedConfirmation bool
	// isFailing means that the previous round had a ready recipient and no majority.
	isFailing bool
	// hasLackedMajority means that any round had, so another holder may have forced its release.
	hasLackedMajority bool
	// wroteAt is when the holder last wrote a claim or a report.
	wroteAt time.Time
	// failedAt is when a lease last could not be used, because the store refused the write.
	failedAt time.Time
	// hasUnusedClaim means that no report has ended that lease.
	hasUnusedClaim bool
	// signer is nil until a round has derived it.
	signer *record.Signer
	// quorum has the two record relays of the fast path. needsFullRound suspends that
	// path until the holder's next report.
	quorum         []string
	needsFullRound bool
	// busyRoundCount counts the leases that have left out a domain because it did not answer a query.
	busyRoundCount int
}

// waitTimes are the starts of an upload's waits, which run concurrently. They are
// durable, so that neither a restart nor a flapping destination extends them.
type waitTimes struct {
	// readySince is when a recipient was first ready and not sent to.
	readySince time.Time
	// pausedSince is set while the waits are interrupted, because none is ready.
	pausedSince time.Time
	// failingSince is when a recipient was first ready since a majority last answered.
	failingSince time.Time
	// replacedSince is when a round first found that another holder has the successors of held addresses.
	replacedSince time.Time
	// claim is the latest claim of another upload that the holder has seen.
	claim seenProgress
}

type seenProgress struct {
	sequence, claimant uint64
	since              time.Time
}

// round takes the decisions of one round of one upload. It does no I/O: each plan
// method returns record operations, and the matching apply method takes their results.
type round struct {
	upload *upload
	memory *memory
	timers timers
	isOpen isOpenFunc
	// hasLongOutage reports whether a domain has been down for longer than any lease that included it.
	hasLongOutage func(domain string) bool
	// incarnation changes when the relay is restored.
	incarnation uint64

	known evidence
	// hasLearned means that known has changed the upload.
	hasLearned bool
	// hasNewWaits means that upload.waits has changed, and isFirstAttempt that this round has set readySince.
	hasNewWaits, isFirstAttempt bool
	// answered has the record relays whose progress record this round has read.
	answered []string
	// reportCount counts those among them that need no report from this holder.
	reportCount int
	// isYielding means that the ready recipients wait for another holder. deferredUntil is
	// when that ends, if it holds a newer version.
	isYielding    bool
	deferredUntil time.Time
	// revision is the greatest release record of the upload's version that this round has read.
	// lacksSuccessors means that it replaces held addresses with ones that only another holder got.
	revision        openedRecord
	lacksSuccessors bool
	// opened caches the records of this round, so that equal copies cost one signature check.
	opened []openedRecord

	// written is the progress record that planWrite has sealed.
	written release.Progress
	// isClaiming means that the round wants to send, under a lease that ends at leaseEnd.
	isClaiming bool
	leaseEnd   time.Time
	// isForcing means that the claim needs no majority.
	isForcing bool

	outcome outcome
}

// outcome is what a round has to make durable, besides its evidence.
type outcome struct {
	maySend, isForced, isTakeover bool
	// hasClaim means that a record relay may have the round's claim.
	hasClaim bool
	// isReported means that two record relays have reported, and no claim of this holder.
	isReported bool
	reported   release.TagSet
}

type openedRecord struct {
	key      record.Key
	sealed   record.Record
	release  release.Release
	progress release.Progress
}

// getNonce differs after a restore, so that a restored upload does not take a claim that
// it made in the lost history, or that its original still makes, for its own.
func (r *round) getNonce() uint64 { return r.upload.nonce ^ r.incarnation | 1 }

func (r *round) getSigner() record.Signer {
	if r.memory.signer == nil {
		r.memory.signer = new(record.NewSigner(r.upload.progressSeed))
	}
	return *r.memory.signer
}

func (r *round) getProgressKey() record.Key { return r.getSigner().Key() }

func (r *round) appendOperations(operations []api.RecordOperation, key record.Key, write *record.Record) []api.RecordOperation {
	for _, domain := range r.upload.recordRelays {
		operations = append(operations, api.RecordOperation{Relay: domain, Key: key, Write: write})
	}
	return operations
}

// planFastRound returns a whole round as one request to each of two record relays, or nil
// if the round has to read first. It assumes that their progress records are absent or
// this holder's last write. The compare-and-swap verifies that, and so replaces the read.
func (r *round) planFastRound(now time.Time) ([]api.RecordOperation, error) {
	u, state := r.upload, r.memory
	if state.quorum == nil && !state.needsFullRound && u.isLeased() && !u.isStandby && u.leaseCount == 0 {
		state.quorum = r.selectQuorum()
	}
	if state.needsFullRound = state.needsFullRound || state.quorum == nil || len(state.newer) > 0; state.needsFullRound {
		return nil, nil
	}
	r.answered = state.quorum
	operations, err := r.planWrite(now)
	// A newer version that hides the list may have kept only the third record relay.
	for _, domain := range u.recordRelays {
		if r.isClaiming && len(operations) > 0 && (slices.Contains(state.quorum, domain) || r.isOpen(domain)) {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: u.releaseKey, KnownSequence: u.sealedRelease.Sequence, IgnoresUnchanged: true})
		}
	}
	return operations, err
}

// selectQuorum prefers the record relays that answer, and otherwise the first two. Those that
// a change has kept come first, and the holders of older versions read only there.
func (r *round) selectQuorum() []string {
	relays := slices.Clone(r.upload.recordRelays)
	if len(relays) == majority {
		return relays
	}
	omitted := slices.IndexFunc(relays, func(domain string) bool { return !r.isOpen(domain) })
	if omitted < 0 {
		omitted = majority
	}
	return slices.Delete(relays, omitted, omitted+1)
}

// applyFastRound reports whether the round is finished. If not, it continues with planRead.
func (r *round) applyFastRound(operations []api.RecordOperation, results []api.RecordResult, now time.Time) (isFinished bool) {
	if len(operations) >= majority && operations[majority-1].Write != nil {
		r.applyRead(operations[majority:], results[majority:], now)
		hasFailed := false
		for index, result := range results {
			hasFailed = hasFailed || result.Error != nil && slices.Contains(r.memory.quorum, operations[index].Relay)
		}
		// The report withdraws the claim, which would keep the other holder from sending.
		r.upload.needsReport = r.upload.needsReport || r.lacksSuccessors
		if len(r.memory.newer) == 0 && !hasFailed && !r.lacksSuccessors {
			r.applyWrite(operations[:majority], results[:majority], now)
			return true
		}
	}
	r.answered, r.isClaiming, r.memory.needsFullRound = nil, false, true
	return false
}

// planRead returns the first requests of a round. A write of the release record
// also reads it, because a conflict returns the stored one.
func (r *round) planRead(needsPublication, needsRead bool) (operations []api.RecordOperation) {
	switch {
	case needsPublication:
		operations = r.appendOperations(nil, r.upload.releaseKey, new(r.upload.sealedRelease))
	case needsRead:
		operations = r.appendOperations(nil, r.upload.releaseKey, nil)
		for index := range operations {
			operations[index].KnownSequence, operations[index].IgnoresUnchanged = r.upload.sealedRelease.Sequence, true
		}
	}
	if needsRead {
		operations = r.appendOperations(operations, r.getProgressKey(), nil)
	}
	return operations
}

// planNewerRead returns the reads of the newer versions' progress.
func (r *round) planNewerRead() (operations []api.RecordOperation) {
	for _, version := range slices.Sorted(maps.Keys(r.memory.newer)) {
		operations = r.appendOperations(operations, r.memory.newer[version].progressKey, nil)
	}
	return operations
}

// applyRead merges every reply to planRead or planNewerRead, even a single one. It
// returns how many record relays have the upload's release record or a greater one.
func (r *round) applyRead(operations []api.RecordOperation, results []api.RecordResult, now time.Time) (publishedCount int) {
	for index, operation := range operations {
		result := results[index]
		if result.Error != nil && result.Error.Code != api.CodeConflict {
			continue
		}
		switch operation.Key {
		case r.upload.releaseKey:
			if result.Record == nil && operation.Write != nil || r.applyRelease(result.Record) {
				publishedCount++
			}
		case r.getProgressKey():
			progress, isValid := r.applyProgress(operation.Relay, result.Record, now)
			if isValid {
				r.answered = append(r.answered, operation.Relay)
			}
			if isValid && progress.Claimant != r.getNonce() && progress.Delivered.Includes(r.upload.delivered) {
				r.reportCount++
			}
		default:
			if opened, isValid := r.openRecord(operation.Key, result.Record); isValid {
				r.applyNewerProgress(opened, now)
			}
		}
	}
	r.applyRevision()
	r.applyEarlierRedirects()
	r.hasLearned = r.upload.applyEvidence(r.known, now) || r.hasLearned
	return publishedCount
}

// openRecord returns the zero value for a relay that has no record.
func (r *round) openRecord(key record.Key, sealed *record.Record) (opened openedRecord, isValid bool) {
	if sealed == nil {
		return opened, true
	}
	for _, cached := range r.opened {
		if cached.key == key && cached.sealed.Equal(*sealed) {
			return cached, true
		}
	}
	var err error
	if opened = (openedRecord{key: key, sealed: *sealed}); key == r.upload.releaseKey {
		opened.release, err = release.OpenRelease(*sealed, key, r.upload.encryptionKey)
	} else {
		opened.progress, err = release.OpenProgress(*sealed, key, r.upload.encryptionKey)
	}
	if err != nil {
		return openedRecord{}, false
	}
	r.opened = append(r.opened, opened)
	return opened, true
}

// applyRelease reports whether sealed is at least as great as the upload's own record.
func (r *round) applyRelease(sealed *record.Record) bool {
	if own := r.upload.sealedRelease.Sequence; sealed == nil || sealed.Sequence <= own {
		return sealed != nil && sealed.Sequence == own
	}
	opened, isValid := r.openRecord(r.upload.releaseKey, sealed)
	switch {
	case !isValid:
	case opened.release.Version > r.upload.version:
		r.applyNewerRelease(opened.release)
	case sealed.Sequence > r.revision.sealed.Sequence:
		r.revision = opened
	}
	return isValid
}

func (r *round) applyProgress(domain string, sealed *record.Record, now time.Time) (progress release.Progress, isValid bool) {
	opened, isValid := r.openRecord(r.getProgressKey(), sealed)
	if isValid {
		r.updateSeen(domain, opened.sealed.Sequence, opened.progress.Claimant, now)
		r.known.delivered = r.known.delivered.Union(opened.progress.Delivered)
		r.memory.unconfirmed = r.memory.unconfirmed.Union(opened.progress.Unconfirmed)
	}
	return opened.progress, isValid
}

func (r *round) updateSeen(domain string, sequence, claimant uint64, now time.Time) {
	if r.memory.seen == nil {
		r.memory.seen = map[string]seenProgress{}
	}
	if seen, found := r.memory.seen[domain]; !found || seen.sequence != sequence || seen.claimant != claimant || now.Before(seen.since) {
		r.memory.seen[domain] = r.dateClaim(seenProgress{sequence, claimant, now})
	}
}

// dateClaim returns seen with the time at which the holder first saw that claim, which
// may have been before a restart.
func (r *round) dateClaim(seen seenProgress) seenProgress {
	switch stored := &r.upload.waits.claim; {
	case seen.claimant == 0 || seen.claimant == r.getNonce():
	case seen.sequence == stored.sequence && seen.claimant == stored.claimant && !stored.since.After(seen.since):
		return *stored
	case seen.sequence > stored.sequence:
		*stored, r.hasNewWaits = seen, true
	}
	return seen
}

// isClaimedByOther reports whether domain has another upload's claim that has not expired.
func (r *round) isClaimedByOther(domain string, now time.Time) bool {
	seen := r.memory.seen[domain]
	return seen.claimant != 0 && seen.claimant != r.getNonce() && now.Sub(seen.since) < r.timers.takeover
}

// notePause records that no recipient is ready. That ends the wait for a newer version only
// if some have left the upload: a destination that is down briefly must not restart it.
func (r *round) notePause(now time.Time) {
	r.memory.isFailing = false
	waits := &r.upload.waits
	if r.upload.progressAt.After(waits.readySince) || r.isFirstAttempt {
		r.endWait(&waits.readySince)
	}
	if !waits.readySince.IsZero() || !waits.failingSince.IsZero() {
		r.startWait(&waits.pausedSince, now)
	}
}

// noteReady starts the wait for a newer version, or resumes it and the wait for a majority. Of
// a pause they count at most shortOutage, because it shows no failure of what they wait for.
func (r *round) noteReady(now time.Time) {
	waits := &r.upload.waits
	r.isFirstAttempt = r.isFirstAttempt || waits.readySince.IsZero()
	for _, since := range []*time.Time{&waits.readySince, &waits.failingSince} {
		if !since.IsZero() && !waits.pausedSince.IsZero() {
			*since = since.Add(max(now.Sub(waits.pausedSince)-shortOutage, 0))
		}
	}
	if !r.memory.hasAwaitedConfirmation && (r.isFirstAttempt || !waits.pausedSince.IsZero()) {
		r.memory.readyRoundCount = 0
	}
	r.memory.readyRoundCount++
	r.endWait(&waits.pausedSince)
	r.startWait(&waits.readySince, now)
}

// startWait returns the duration of a wait, which restarts if the clock was set back.
func (r *round) startWait(since *time.Time, now time.Time) time.Duration {
	if since.IsZero() || since.After(now) {
		*since, r.hasNewWaits = now, true
	}
	return now.Sub(*since)
}

func (r *round) endWait(since *time.Time) {
	*since, r.hasNewWaits = time.Time{}, r.hasNewWaits || !since.IsZero()
}

// noteFailure records a ready round without a majority.
func (r *round) noteFailure(now time.Time) {
	r.startWait(&r.upload.waits.failingSince, now)
	r.memory.isFailing, r.memory.hasLackedMajority = true, true
}

// mayForceRelease reports whether the wait for a majority is over. One failed round never
// suffices, because its requests may have spanned a pause. Another holder's claim, which may
// be that of a forced release, gets the same timeout. Without a lease it has started the wait.
func (r *round) mayForceRelease(now time.Time) bool {
	waits := r.upload.waits
	if r.upload.isLeased() && r.isContested(now) && now.Sub(waits.claim.since).Abs() < r.timers.forcedRelease {
		return false
	}
	return r.memory.isFailing && !waits.failingSince.IsZero() && now.Sub(waits.failingSince) >= r.timers.forcedRelease
}

func (r *round) noteMajority() {
	r.memory.isFailing = false
	r.endWait(&r.upload.waits.failingSince)
}

// shouldYield is for a round that has ready recipients.
func (r *round) shouldYield(now time.Time) bool {
	r.noteReady(now)
	awaitsSuccessors := r.awaitsSuccessors(now) // That wait also runs during a deferral.
	r.isYielding = r.isDeferring(now) || r.awaitsNewerRetry(now) || awaitsSuccessors || r.awaitsConfirmation(now) || r.awaitsFirstHolder(now)
	return r.isYielding
}

// awaitsFirstHolder keeps a standby without a lease from racing the holder to a destination that has
// just returned. It then asks what that holder has delivered.
func (r *round) awaitsFirstHolder(now time.Time) bool {
	return r.upload.isStandby && !r.upload.isLeased() && now.Sub(r.upload.waits.readySince) < timing.UnleasedStandbyRounds*r.timers.round
}

// awaitsConfirmation reports whether another holder may have stored the update of a ready
// recipient. That holder learns the outcome when it next reaches the destination.
func (r *round) awaitsConfirmation(now time.Time) bool {
	state := r.memory
	if len(state.unconfirmed) == 0 || state.readyRoundCount > timing.MaxUnconfirmedRounds {
		return false
	}
	for target := range r.upload.iterateDestinations {
		if target.isReady(r.isOpen, now) && r.hasUnconfirmedRecipient(*target) {
			state.hasAwaitedConfirmation = true
			return true
		}
	}
	return false
}

// hasUnconfirmedRecipient reports whether another holder has sent to a recipient of target without a reply.
func (r *round) hasUnconfirmedRecipient(target destination) bool {
	return len(r.memory.unconfirmed) > 0 &&
		slices.ContainsFunc(target.recipients, func(held recipient) bool { return r.memory.unconfirmed.Contains(held.getDeliveryTag()) })
}

// listUnclaimed returns the answering record relays without an unexpired claim of another upload.
func (r *round) listUnclaimed(now time.Time) []string {
	return slices.DeleteFunc(slices.Clone(r.answered), func(domain string) bool { return r.isClaimedByOther(domain, now) })
}

func (r *round) isContested(now time.Time) bool { return len(r.listUnclaimed(now)) < len(r.answered) }

func (r *round) lacksMajority() bool { return r.upload.isLeased() && len(r.answered) < majority }

// shouldWithdraw reports whether the holder gives up an unused claim that lacks a majority. Two
// such claims would block each other until they expire, so the one with the lower nonce goes.
// A holder that reaches no majority would block one that does.
func (r *round) shouldWithdraw(now time.Time) bool {
	var hasClaim, isOutranked bool
	for _, domain := range r.answered {
		claimant := r.memory.seen[domain].claimant
		hasClaim, isOutranked = hasClaim || claimant == r.getNonce(), isOutranked || claimant > r.getNonce() && r.isClaimedByOther(domain, now)
	}
	return hasClaim && (isOutranked || r.lacksMajority()) && !r.upload.isSending(r.hasLongOutage, now)
}

// planWrite decides whether to send, and returns the writes of the claim or of the report.
func (r *round) planWrite(now time.Time) ([]api.RecordOperation, error) {
	state := r.memory
	switch {
	case !r.upload.hasReady(r.isOpen, now):
		r.notePause(now)
	case now.Sub(state.failedAt).Abs() < r.timers.lease:
		// Another holder gets its turn.
	case !r.shouldYield(now):
		r.isClaiming, r.isForcing, r.leaseEnd = true, r.mayForceRelease(now), now.Add(r.timers.lease)
	case r.lacksMajority():
		r.noteFailure(now)
	default:
		r.noteMajority()
	}
	r.written = release.Progress{Delivered: r.upload.delivered}
	switch {
	case r.isClaiming || r.upload.needsReport && r.upload.isSending(r.hasLongOutage, now):
		// A report would let another holder send what this one can still send, or may have sent.
		r.written.Claimant = r.getNonce()
	case !r.upload.needsReport:
		return nil, nil
	case r.reportCount >= majority:
		r.outcome.isReported, r.outcome.reported = true, r.upload.delivered
		return nil, nil
	}

	unclaimed, requiredCount := r.listUnclaimed(now), majority
	if !r.upload.isLeased() {
		requiredCount = len(r.answered)
	} else if r.isForcing && r.lacksMajority() {
		// Two forced releases exclude each other if they reach the same record relay.
		unclaimed, requiredCount = r.answered, 0
	}
	// A holder that is sending records its deliveries wherever it can, also after a forced release.
	if r.isClaiming && len(unclaimed) < requiredCount {
		if !r.shouldWithdraw(now) {
			return nil, nil
		}
		if r.written.Claimant, r.isClaiming = 0, false; r.lacksMajority() {
			r.noteFailure(now)
		}
	}
	if len(unclaimed) == 0 {
		return nil, nil
	}
	if r.written.Claimant == 0 {
		r.written.Unconfirmed = state.unconfirmed.Union(r.upload.listUnconfirmedTags()).Subtract(r.upload.delivered)
	}
	var operations []api.RecordOperation
	var sequence uint64
	for _, domain := range r.answered {
		seen := state.seen[domain]
		if sequence = max(sequence, seen.sequence+1); slices.Contains(unclaimed, domain) {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: r.getProgressKey(), IfSequence: &seen.sequence})
		}
	}
	sealed, err := r.written.Seal(r.getSigner(), r.upload.encryptionKey, sequence)
	for index := range operations {
		operations[index].Write = &sealed
	}
	state.wroteAt = now
	return operations, err
}

// applyWrite takes the results of planWrite, and sets the outcome.
func (r *round) applyWrite(operations []api.RecordOperation, results []api.RecordResult, now time.Time) {
	var accepted []string
	var replacesClaim, hasConflict bool
	for index, operation := range operations {
		switch result := results[index]; {
		case result.Error == nil:
			claimant := r.memory.seen[operation.Relay].claimant
			accepted, replacesClaim = append(accepted, operation.Relay), replacesClaim || claimant != 0 && claimant != r.getNonce()
			r.updateSeen(operation.Relay, operation.Write.Sequence, r.written.Claimant, now)
		case result.Error.Code == api.CodeConflict:
			r.applyProgress(operation.Relay, result.Record, now)
			hasConflict = true
		}
	}
	isContested := r.isContested(now)
	isAccepted, isBlocked := len(accepted) >= majority, len(r.answered) >= majority && isContested
	if !r.upload.isLeased() {
		// No record relay has to answer, and a competing claim delays only until the forced release.
		isAccepted, isBlocked = !isContested && !hasConflict, false
	}
	r.isYielding = r.isYielding || r.isClaiming && isContested && !isAccepted
	if isAccepted || isBlocked {
		r.noteMajority()
	}
	switch {
	case !r.isClaiming:
		if r.written.Claimant == 0 && len(accepted) >= r.upload.getQuorum() {
			r.outcome.isReported, r.outcome.reported = true, r.written.Delivered
		}
		if r.written.Claimant == 0 && len(accepted) >= majority && r.upload.isLeased() {
			// What this round has learned is not durable yet, and the fast path would not read it again.
			r.memory.quorum, r.memory.needsFullRound = accepted[:majority], r.hasLearned
		}
	case isAccepted:
		r.outcome.maySend, r.outcome.isTakeover = true, replacesClaim
	case !isBlocked:
		r.noteFailure(now)
		r.outcome.isForced = r.isForcing && r.mayForceRelease(now) // A conflict may have shown a claim.
		r.outcome.maySend = r.outcome.isForced
	}
	r.outcome.hasClaim = r.isClaiming && len(operations) > 0
	if r.outcome.maySend && r.isFirstAttempt {
		r.endWait(&r.upload.waits.readySince)
	}
}
