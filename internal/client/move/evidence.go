package move

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// gatherAnswers asks as few relays as decide what is pending and who can hold it.
func (p *reconciliation) gatherAnswers(ctx context.Context) {
	mailboxes := p.account.ListMailboxes()
	selectMailboxes := func(isSelected func(announce.Mailbox) bool) []announce.Mailbox {
		return slices.DeleteFunc(slices.Clone(mailboxes), func(mailbox announce.Mailbox) bool { return !isSelected(mailbox) })
	}
	if p.firstVersion == p.account.State.Version() && p.account.State.GetLastListChange().ID == p.account.Progress.OwnChange {
		// No draining relay can hold an upload of this burst.
		if p.askRelays(ctx, selectMailboxes(func(mailbox announce.Mailbox) bool { return !mailbox.Draining })); !p.hasUsableAnswer() {
			p.askRelays(ctx, mailboxes)
		}
	} else {
		p.askRelays(ctx, selectMailboxes(p.evidence.HasUpload))
		if !p.isSettled() || p.evidence.HasOnlyStockRelays(p.account) {
			p.askPossibleHolders(ctx)
			p.askRetiredHolders(ctx)
		}
	}
	if slices.ContainsFunc(p.answers, func(answer announce.Answer) bool { return answer.Err == nil || answer.IsUnsupported() }) {
		p.evidence.UseSummary(p.account, p.contactIndex)
	}
}

// askPossibleHolders is askRelays for all mailboxes, other than drains that are known to have no upload.
func (p *reconciliation) askPossibleHolders(ctx context.Context) {
	mailboxes := p.account.ListMailboxes()
	if !p.IsForced && p.evidence.AreDrainsEmpty(p.account, p.answers, p.GetTimers(), p.getTime()) {
		mailboxes = slices.DeleteFunc(mailboxes, func(mailbox announce.Mailbox) bool { return mailbox.Draining })
	}
	p.askRelays(ctx, mailboxes)
}

// askRetiredHolders reads the deliveries of holders whose drains ended while the device was off.
func (p *reconciliation) askRetiredHolders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	for _, login := range p.evidence.ListRetiredHolders(p.account, p.GetTimers()) {
		if err := p.VerifyFormerRelay(ctx, p.account, login); err != nil {
			p.LogFailure(ctx, "verify the relay of a retired address", err)
			continue
		}
		list, err := p.API.ListUploads(ctx, login, false)
		p.LogFailure(ctx, "list the uploads of a retired address", err)
		for _, status := range list.Uploads {
			if status.Version == p.evidence.Version {
				p.evidence.Delivered = p.evidence.Delivered.Union(status.Delivered)
			}
		}
	}
}

// gatherEvidence makes the requests after which the hold and p.assessment are up to date. A
// profile.RelayFailure means that only the queries have failed.
//
// A device that was off may know a contact only at an address that they have left, while
// another device has reached them at the new one. So new recipients need a fetch first.
func (p *reconciliation) gatherEvidence(ctx context.Context) error {
	if !p.HasFetched && p.evidence.IsConfirmed && p.assessment.HasNewRecipients() {
		return ErrNeedsFetch
	}
	if !p.IsForced && p.evidence.NeedsOnlyQueries(p.assessment, p.getTime()) {
		if err := p.queryDeliveries(ctx, false, false); err != nil || p.assessment.IsComplete() {
			return err
		}
	}
	if p.gatherAnswers(ctx); !p.hasSaved && !p.evidence.IsListed(p.answers) && len(p.evidence.Delivered) == 0 {
		// This device's clock decides the hold.
		if err := p.Records.CorrectClock(ctx, p.account); err != nil {
			return err
		}
		stored, err := p.Records.ReadAccount()
		if err != nil {
			return err
		}
		p.account.Progress = stored.Progress
	}
	if p.applyHold(); !p.HasFetched && p.assessment.HasNewRecipients() {
		return ErrNeedsFetch
	}
	err := p.queryDeliveries(ctx, !p.hasSaved && p.evidence.MayBeReleased(p.GetTimers(), p.getTime()), false)
	if !p.hasSaved && p.assessment.HasNewRecipients() {
		if !p.HasFetched {
			return ErrNeedsFetch
		}
		p.askPossibleHolders(ctx)
		p.applyHold()
		p.identifySiblingAddresses(ctx)
	}
	return err
}

// identifySiblingAddresses finds the new recipients whom a sibling has uploaded under other addresses. After a failure they get the update twice.
func (p *reconciliation) identifySiblingAddresses(ctx context.Context) {
	for _, source := range p.evidence.ListUnidentifiedSources(p.account, p.assessment, p.answers, p.GetTimers()) {
		groups, err := p.fetchGroups(ctx, source)
		if p.LogFailure(ctx, "read the recipients of another device's upload", err); p.evidence.IdentifySiblingAddresses(p.assessment, p.keys.newTagger(), groups) {
			p.tagContacts()
			p.assess()
		}
	}
}

// isSettled reports whether the answers so far leave nothing to upload anywhere.
func (p *reconciliation) isSettled() bool {
	p.assess()
	return p.assessment.IsComplete() && !p.evidence.HoldEnd.IsZero()
}

func (p *reconciliation) applyHold() {
	p.evidence.SetHold(p.account, p.answers, p.isImmediate(), p.GetTimers(), p.getTime())
	p.assess()
}

func (p *reconciliation) hasUsableAnswer() bool {
	return slices.ContainsFunc(p.answers, func(answer announce.Answer) bool { return p.evidence.IsUsable(answer, p.GetTimers()) })
}

func (p *reconciliation) findAnswer(mailbox announce.Mailbox) int {
	return slices.IndexFunc(p.answers, func(answer announce.Answer) bool { return answer.Mailbox.Address == mailbox.Address })
}

func (p *reconciliation) applyAnswer(answer announce.Answer) {
	p.evidence.ApplyAnswer(answer, p.getTime())
	if index := p.findAnswer(answer.Mailbox); index >= 0 {
		p.answers[index] = answer
		return
	}
	mailboxes := p.account.ListMailboxes()
	p.answers = append(p.answers, answer)
	slices.SortFunc(p.answers, func(a, b announce.Answer) int {
		return slices.Index(mailboxes, a.Mailbox) - slices.Index(mailboxes, b.Mailbox)
	})
}

// askRelays asks, concurrently, those of mailboxes that the reconciliation has not asked. Once a
// usable relay has answered, a draining one without the upload gets only the hedge delay.
func (p *reconciliation) askRelays(ctx context.Context, mailboxes []announce.Mailbox) {
	mailboxes = slices.DeleteFunc(slices.Clone(mailboxes), func(mailbox announce.Mailbox) bool { return p.findAnswer(mailbox) >= 0 })
	ctx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	optionalCtx, cancelOptional := context.WithCancel(ctx)
	defer cancelOptional()
	startDeadline := sync.OnceValue(func() *time.Timer { return time.AfterFunc(p.Records.GetHedgeDelay(), cancelOptional) })
	defer func() { startDeadline().Stop() }()
	if p.hasUsableAnswer() {
		startDeadline()
	}

	answers := make([]announce.Answer, len(mailboxes))
	var requests sync.WaitGroup
	for index, mailbox := range mailboxes {
		requestCtx := ctx
		if mailbox.Draining && !p.evidence.HasUpload(mailbox) && !p.hasSaved {
			requestCtx = optionalCtx
		}
		requests.Go(func() {
			if answers[index] = p.askRelay(requestCtx, mailbox); p.evidence.IsUsable(answers[index], p.GetTimers()) {
				startDeadline()
			}
		})
	}
	requests.Wait()
	for _, answer := range answers {
		p.applyAnswer(answer)
	}
}

// askRelay lists the relay's uploads. Unless they are all delivered, or the result of
// another relay suffices, it also calls readRecords.
func (p *reconciliation) askRelay(ctx context.Context, mailbox announce.Mailbox) announce.Answer {
	answer := announce.Answer{Mailbox: mailbox}
	if mailbox.Address != p.created {
		list, err := p.API.ListUploads(ctx, mailbox.Credentials, false)
		if answer.Uploads, answer.Err = list.Uploads, err; err != nil {
			return answer
		}
	}
	relays := p.account.State.ListRecordRelays()
	isFinished := slices.ContainsFunc(answer.Uploads, func(status api.UploadStatus) bool {
		return status.Version == p.evidence.Version && len(status.Held) == 0 && len(status.Delivered) > 0
	})
	switch {
	case len(relays) == 0, isFinished, mailbox.Draining && p.account.State.IsHiddenFrom(mailbox.Address):
		return answer
	case p.hasSaved && p.proxy.CountReached(mailbox.Address, relays) >= min(len(relays), api.LeaseQuorum):
		return answer // The version is new, so it has no progress record.
	case p.savedVersion == p.evidence.Version && p.account.State.HasLease() && p.proxy.HasReached(relays, api.LeaseQuorum),
		mailbox.Draining && len(answer.Uploads) == 0 && p.hasUsableAnswer():
		answer.IsUnprobed = true // Another relay reaches the same records.
		return answer
	case !p.IsForced && p.evidence.IsOnlyWriter(p.account, answer, p.getTime()):
		return answer
	}
	return p.readRecords(ctx, answer)
}

// probeHolders calls readRecords for the relays whose connection to the record relays decides who gets the upload, and
// reports whether there were any. If one is cut off, it probes all others at once, because each round can take a timeout.
func (p *reconciliation) probeHolders(ctx context.Context) (hasProbed bool) {
	for range 2 {
		probes := p.evidence.ListDecisiveProbes(p.account, p.answers, p.GetTimers(), p.getTime())
		if len(probes) == 0 {
			break
		}
		answers := slices.DeleteFunc(slices.Clone(p.answers), func(answer announce.Answer) bool {
			return !answer.IsUnprobed || answer.Err != nil || !hasProbed && !slices.Contains(probes, answer.Mailbox)
		})
		requestCtx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
		var requests sync.WaitGroup
		for index, answer := range answers {
			requests.Go(func() { answers[index] = p.readRecords(requestCtx, answer) })
		}
		requests.Wait()
		cancel()
		for _, answer := range answers {
			p.applyAnswer(answer)
		}
		hasProbed = true
	}
	return hasProbed
}

// readRecords adds the version's progress and release records to answer. It reads them
// through the relay of answer, which shows whether that can connect out.
func (p *reconciliation) readRecords(ctx context.Context, answer announce.Answer) announce.Answer {
	relays := p.account.State.ListRecordRelays()
	requiredCount := min(len(relays), api.LeaseQuorum)
	key := record.NewSigner(p.keys.deriveProgressSeed(p.evidence.Version)).Key()
	releaseKey := p.keys.deriveReleaseSigner().Key()
	var operations []api.RecordOperation
	for _, domain := range relays {
		operations = append(operations, api.RecordOperation{Relay: domain, Key: key}, api.RecordOperation{Relay: domain, Key: releaseKey})
	}
	// After an error the relay counts as cut off, and may still take the upload.
	results, _ := p.API.ExchangeRecords(ctx, answer.Mailbox.Credentials, operations)
	for index, result := range results {
		isProgress := operations[index].Key == key
		if isProgress && result.Error == nil {
			requiredCount--
		}
		switch {
		case result.Record == nil:
		case isProgress:
			if progress, err := release.OpenProgress(*result.Record, key, p.keys.deriveEncryptionKey()); err == nil {
				answer.Delivered = answer.Delivered.Union(progress.Delivered)
			}
		default:
			if content, err := release.OpenRelease(*result.Record, releaseKey, p.keys.deriveEncryptionKey()); err == nil && content.Version == p.evidence.Version {
				answer.Published.Merge(announce.SkipList{Revision: content.Revision, Skip: content.Skip, Replaced: content.Replaced})
			}
		}
	}
	answer.IsCutOff, answer.IsUnprobed = requiredCount > 0, false
	return answer
}
