package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

// SaveMove replaces the current addresses with one on relay, which is a domain, a
// URL or a dcaccount: link. The old addresses drain, and every eligible contact
// gets an update. If a current address is on relay already, SaveMove keeps it, so
// it is safe to repeat. A dclogin: link counts only if that address has its login.
//
// An error means that nothing changed. The caller first merges the account record
// and applies the waiting mail, so that the change starts from the present list and contacts.
func (c *Service) SaveMove(ctx context.Context, relay string, options types.MoveOptions) (*SavedChange, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return nil, profile.NewArgumentError("%w", err)
	}
	linked, linkErr := api.SignUpLink(relay).ParseLogin()
	a, err := c.Records.ReadAccount()
	if err := cmp.Or(linkErr, err); err != nil {
		return nil, err
	}
	return c.changeList(ctx, options, func(current []address.Address) listEdit {
		index := slices.IndexFunc(current, func(entry address.Address) bool { return entry.Domain() == domain })
		if linked != nil {
			if known, _ := a.State.FindCredentials(linked.Address); known != *linked || !slices.Contains(current, linked.Address) {
				removed := slices.DeleteFunc(slices.Clone(current), func(entry address.Address) bool { return entry == linked.Address })
				return listEdit{addedDomain: domain, link: api.SignUpLink(relay), removed: removed}
			}
			index = slices.Index(current, linked.Address)
		}
		if index < 0 {
			return listEdit{addedDomain: domain, link: api.SignUpLink(relay), removed: current}
		}
		return listEdit{subject: current[index], removed: slices.Delete(slices.Clone(current), index, index+1)}
	})
}

// SaveAddition adds a new address on relay to the relay list. It is otherwise like SaveMove.
func (c *Service) SaveAddition(ctx context.Context, relay string) (*SavedChange, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return nil, profile.NewArgumentError("%w", err)
	}
	return c.changeList(ctx, types.MoveOptions{}, func([]address.Address) listEdit {
		return listEdit{addedDomain: domain, link: api.SignUpLink(relay)}
	})
}

// SaveRemoval removes one of at least two current addresses. One of the others must be
// reachable. It is otherwise like SaveMove.
func (c *Service) SaveRemoval(ctx context.Context, text string) (*SavedChange, error) {
	removed, err := address.Parse(text)
	if err != nil {
		return nil, profile.NewArgumentError("%w", err)
	}
	return c.changeList(ctx, types.MoveOptions{}, func([]address.Address) listEdit {
		return listEdit{subject: removed, removed: []address.Address{removed}}
	})
}

// errOnlyProposed means that a change takes effect although its commit has failed.
var errOnlyProposed = errors.New("the change takes effect with the next sync, but this device could not store it now")

// listEdit is a change before its address exists.
type listEdit struct {
	// addedDomain is the relay of the address to create, or empty.
	addedDomain string
	link        api.SignUpLink
	removed     []address.Address
	// subject becomes ChangeResult.Address if no address is created.
	subject address.Address
	// isAutomatic marks the edit of SaveReplacement, whose subject is the only removed address.
	isAutomatic bool
}

// SavedChange is a change whose updates no relay has yet. It holds a lock until Announce
// returns, so the caller must call that.
type SavedChange struct {
	pass   *reconciliation
	result types.ChangeResult
	unlock func()
	// saveErr is set if the change is only proposed.
	saveErr error
	// isUnchanged means that there was nothing to save, and that the result says so.
	isUnchanged bool
}

// changeList saves the edit that plan returns for the current list.
func (c *Service) changeList(ctx context.Context, options types.MoveOptions, plan func(current []address.Address) listEdit) (*SavedChange, error) {
	if err := cmp.Or(c.GetTimers().Validate(), ctx.Err()); err != nil {
		return nil, err
	}
	unlock, err := c.Store.Lock(ctx, announcementLockName)
	if err != nil {
		return nil, err
	}
	request := Request{IsForced: true, HasFetched: true}
	saved := &SavedChange{pass: &reconciliation{Service: c, Request: request, proxy: c.Records.NewRecordProxy(), releasesNow: options.Now}, unlock: unlock}
	if saved.result, err = saved.pass.saveChange(ctx, options, plan); errors.Is(err, errOnlyProposed) {
		saved.saveErr = err
	} else if err != nil {
		unlock()
		return nil, err
	}
	return saved, nil
}

// GetSignUp returns the address that the change has created on a Vostok relay, or "", and that relay's answer.
func (s *SavedChange) GetSignUp() (address.Address, api.Info) {
	return s.pass.created, s.pass.signUpInfo
}

// Announce uploads the updates. After a failure, Sync or Run finishes the work.
func (s *SavedChange) Announce(ctx context.Context) error {
	defer s.unlock()
	if s.saveErr != nil {
		return s.saveErr
	}
	_, err := s.pass.run(ctx)
	return err
}

// GetResult describes the change after Announce. err is the failure of any step since it was saved.
func (s *SavedChange) GetResult(ctx context.Context, err error) types.ChangeResult {
	if err == nil && s.pass.assessment != nil {
		// Run may have learned an address since, and the device may go offline once the change is queued.
		var hasChanged bool
		if hasChanged, err = s.pass.reloadContacts(ctx); hasChanged {
			err = errors.New("your contacts have changed since the updates were uploaded")
		}
	}
	result := s.result
	result.State = types.ChangeStateSaved
	switch view := s.pass.getView(); {
	case s.isUnchanged || view.Stage == announce.StageUnchanged:
		result.State = types.ChangeStateUnchanged
	case view.IsHeldByDevice:
		result.Problem = view.Holders[0] + " has no outbox, so this device holds them and must be online to send them"
	case view.Stage != announce.StageSaved:
		result.State = types.ChangeStateQueued
	case err != nil:
		result.Problem = err.Error()
	default:
		result.Problem = view.Problem
	}
	return result
}

// MergeAccountRecord learns what other devices have saved, within a short deadline.
// It returns an error only if the profile fails.
func (c *Service) MergeAccountRecord(ctx context.Context) error {
	proxy := c.Records.NewRecordProxy()
	ctx, cancel := context.WithTimeout(ctx, proxy.GetMergeTimeout())
	defer cancel()
	_, err := proxy.MergeAccountRecord(ctx, announce.ReadOwn)
	return err
}

// saveChange creates the new address, if any, and commits the change.
func (p *reconciliation) saveChange(ctx context.Context, options types.MoveOptions, plan func([]address.Address) listEdit) (types.ChangeResult, error) {
	c := p.Service
	a, err := c.adoptProposal(ctx)
	if err != nil {
		return types.ChangeResult{}, err
	}
	current := a.State.ListAddresses()
	edit := plan(current)
	if edit.isAutomatic && !slices.Contains(current, edit.subject) {
		return types.ChangeResult{}, ErrAlreadyReplaced
	}
	// The old locator keeps its last certificate, which names every current address.
	if options.RetireLocator && edit.addedDomain == "" && (len(edit.removed) > 0 || !a.State.GetLastListChange().RetiresLocator) {
		return types.ChangeResult{}, fmt.Errorf("the locator is retired only by a move to another relay; it already names your address %s", edit.subject)
	}
	if edit.addedDomain == "" && len(edit.removed) == 0 {
		return types.ChangeResult{Address: edit.subject, Addresses: current, Version: a.State.Version()}, nil
	}
	addedCount := 0
	if edit.addedDomain != "" {
		addedCount = 1
	}
	if err := a.State.CheckEdit(addedCount, edit.removed); err != nil {
		return types.ChangeResult{}, err
	}
	isVerified := addedCount > 0
	if !isVerified {
		if isVerified, err = c.checkKeptAddresses(ctx, a.State, edit.removed); err != nil {
			return types.ChangeResult{}, err
		} else if edit.isAutomatic && !isVerified {
			return types.ChangeResult{}, ErrNoReachableAddress
		}
	}

	change := account.Change{Removed: edit.removed, Immediate: options.Now, Unforwarded: options.NoForward, RetiresLocator: options.RetireLocator}
	if change.ID, err = account.NewID(rand.Reader); err != nil {
		return types.ChangeResult{}, err
	}
	change.Flags = c.probeFlags(ctx, a.State, edit.removed)
	result := types.ChangeResult{Address: edit.subject}
	offsets, measured := make(map[string]time.Duration), c.Clock.Mark()
	candidates := c.Records.NewCandidates()
	var signUpTime time.Time
	var signUpReading clock.Reading
	if edit.addedDomain != "" {
		// The address must exist before any contact can learn it.
		var login api.Credentials
		proposed := c.proposeCredentials(edit)
		signUp := func(ctx context.Context) (api.Info, error) {
			start := time.Now()
			info, isStock, err := c.CreateAddress(ctx, proposed, edit.link, a.State.ListLinkedDevices()...)
			signUpTime, signUpReading = info.Time, c.Clock.Mark()
			if err == nil {
				login = *info.Login
				change.Flags[login.Address] = info.AnswersQueries
			}
			if err == nil && !isStock {
				p.proxy.NoteSignUp(time.Since(start))
				p.signUpInfo, change.Partners = info, address.ParseDomains(info.PartnerRelays, account.MaxPartners)
				p.created, candidates.Suggested, candidates.Own = login.Address, info.RecordRelays, []string{edit.addedDomain}
			}
			return info, err
		}
		var offset time.Duration
		err := c.repeatWhileOverloaded(ctx, func() (err error) {
			offset, err = c.Records.MeasureClockOffset(ctx, profile.APITimeout, signUp)
			return err
		})
		if err != nil {
			return types.ChangeResult{}, &SignUpError{Domain: edit.addedDomain, Err: err}
		}
		crashpoint.Reach("client.move.after-sign-up")
		change.Added, result.Address, offsets[edit.addedDomain] = []api.Credentials{login}, login.Address, offset
	}
	offset := c.Records.SelectClockOffset(ctx, a, offsets)
	for c.Records.HasClockStepped(&measured) {
		// The new relay's answer stays usable even if no relay answers now.
		if clear(offsets); !signUpTime.IsZero() {
			offsets[edit.addedDomain] = c.Records.ComputeOffsetSince(signUpTime, signUpReading)
		}
		offset = c.Records.SelectClockOffset(ctx, a, offsets)
	}
	if len(offsets) == 0 {
		if err := c.Records.CheckUnconfirmedClock(a, offset); err != nil {
			return types.ChangeResult{}, err
		}
	}

	for _, removed := range slices.Concat(change.Removed, a.State.ListExposedAddresses(change)) {
		if change.Hides() {
			candidates.Hidden = append(candidates.Hidden, removed.Domain())
		}
	}
	// The holders of a burst must agree on the record relays, unless privacy needs others.
	isInBurst := a.IsInBurst(c.GetTimers(), c.Clock.Now().Add(offset))
	if !isInBurst || slices.ContainsFunc(a.State.ListRecordRelays(), func(host string) bool { return slices.Contains(candidates.Hidden, host) }) {
		change.RecordRelays = announce.SelectRecordRelays(a, candidates, isInBurst)
	}
	if edit.isAutomatic {
		if err := p.prepareReplacement(ctx, &change); err != nil {
			return types.ChangeResult{}, err
		}
	}
	// Another process, or this one after a crash, can find the change in the account record first.
	if err := c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, _ time.Time) error {
		if a.Progress.OwnChange = change.ID; !isVerified {
			a.Progress.UnverifiedChange = change.ID
		}
		return nil
	}); err != nil {
		return types.ChangeResult{}, fmt.Errorf("save change: %w", err)
	}
	saved, err := p.commitChange(ctx, change, offset, measured)
	result.Addresses, result.Version = saved.Addresses, saved.Version
	if errors.Is(err, errOnlyProposed) {
		return result, err
	} else if err != nil {
		return types.ChangeResult{}, fmt.Errorf("save change: %w", err)
	}
	crashpoint.Reach("client.move.after-save")
	if p.hasSaved, p.savedVersion = true, saved.Version; !isInBurst {
		p.firstVersion = saved.Version
	}
	return result, nil
}

// commitChange dates change and stores it. offset is the clock correction that was
// valid at measured. The change goes to the account record first, so that a sibling
// announces it even if this device never runs again.
func (p *reconciliation) commitChange(ctx context.Context, change account.Change, offset time.Duration, measured clock.Reading) (saved types.ChangeSaved, err error) {
	c := p.Service
	changed, err := c.Records.ReadAccount()
	if err != nil {
		return saved, err
	}
	changed.Progress.SetClockOffset(c.Records.AdjustOffsetForStep(offset, measured))
	change.Time = account.NewTimestamp(c.Records.GetCorrectedTime(changed))
	if change.IsAutomatic() && !slices.Contains(changed.State.ListAddresses(), change.Removed[0]) {
		return saved, ErrAlreadyReplaced
	}
	previous := changed.State.Clone()
	if err := changed.State.AddChange(change); err != nil {
		return saved, err
	}
	exclusions, err := profile.Read(c.Profile, records.ReadExclusions)
	if err != nil {
		return saved, err
	}
	changed.State.Merge(exclusions)
	saved = types.ChangeSaved{Addresses: changed.State.ListAddresses(), Version: changed.State.Version()}
	proposal := types.ChangeProposed{Addresses: slices.Clone(saved.Addresses), Version: saved.Version}
	if change.IsAutomatic() {
		proposal.Replaced = change.Removed[0]
	}
	if c.Emit(proposal); change.IsAutomatic() {
		if isTaken, err := c.Records.AgreeOnReplacement(ctx, previous, changed, proposal.Replaced, c.requireWorkingAddress); isTaken || err != nil {
			return saved, cmp.Or(err, ErrAlreadyReplaced)
		}
	}
	if err := p.attachRecords(ctx, changed); err != nil {
		return saved, err
	}
	locatorKey, err := p.proxy.AttachLocator(previous, changed)
	if err == nil {
		err = c.storeProposal(ctx, changed.State, change.ID)
	}
	if err != nil {
		return saved, err
	}
	crashpoint.Reach("client.locator.before-write")
	copies, err := p.publishChange(ctx, previous, changed)
	if err != nil {
		return saved, fmt.Errorf("%w: %w", errOnlyProposed, err)
	}
	crashpoint.Reach("client.move.after-publish")
	// A sibling may have the change now, so the end of ctx must not report it as not made.
	err = c.Records.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		// The clock can also be set while the transaction waits for its lock.
		a.Progress.SetClockOffset(c.Records.AdjustOffsetForStep(offset, measured))
		a.State.Merge(changed.State)
		a.Progress.Proposal = nil
		announce.ApplyCopies(a, copies, c.Records.GetCorrectedTime(a))
		for _, host := range p.proxy.ListConfirmed(locatorKey) {
			announce.ApplyLocatorWrite(a, host, saved.Version, nil, c.Records.GetCorrectedTime(a))
		}
		c.EmitOnCommit(tx, types.ChangeSaved{Addresses: slices.Clone(saved.Addresses), Version: saved.Version, Replaced: proposal.Replaced})
		return nil
	})
	if err != nil {
		err = fmt.Errorf("%w: %w", errOnlyProposed, err)
	}
	return saved, err
}

// attachRecords makes the release record of changed travel with its account record.
func (p *reconciliation) attachRecords(ctx context.Context, changed *announce.Account) error {
	if !changed.State.HasLease() {
		return nil
	}
	contacts, err := p.readContacts(ctx)
	if err != nil {
		return err
	}
	contactIndex := announce.NewContactIndex(changed.CorrectContactAges(contacts, p.Clock.Now()), p.deriveKeys(changed).newTagger(), changed.State.GetRelease(), changed.State.GetLatestListTime())
	first := changed.PlanFirstRelease(contactIndex, p.GetTimers())
	upload, err := p.newUpload(changed, first)
	if err == nil {
		p.proxy.AttachWrite(changed.State.ListRecordRelays(), upload.ReleaseKey, upload.Release)
		p.attachedRelease, p.attachedSkip = upload.Release, first.Skip
	}
	return err
}
