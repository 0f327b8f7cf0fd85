package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

const (
	// statusRequestTimeout and minStatusInterval are in real time.
	statusRequestTimeout = 5 * time.Second
	minStatusInterval    = 250 * time.Millisecond
	maxStatusInterval    = 10 * time.Second
)

// Status describes the profile's addresses and its newest change.
type Status struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Addresses and Version are the current relay list.
	Addresses []address.Address   `json:"addresses"`
	Version   uint32              `json:"version"`
	State     records.ChangeState `json:"state"`
	// OutboxRelay is the domain of the relay that is to deliver the updates.
	OutboxRelay string `json:"outbox_relay,omitempty"`
	// ChunkCount is the number of update messages that the change costs.
	ChunkCount int `json:"chunk_count"`
	// ReleaseAt is when a queued change is released, on the device's clock.
	ReleaseAt time.Time `json:"release_at,omitzero"`
	// FailoverAt is when this device, if it is online, gives the updates to
	// another relay because OutboxRelay is unreachable.
	FailoverAt time.Time `json:"failover_at,omitzero"`
	// WaitingFor is what has to happen next, and empty if nothing has to.
	WaitingFor WaitReason `json:"waiting_for,omitempty"`
	// Problem is the failure that holds up the change or hides its progress.
	Problem  string          `json:"problem,omitempty"`
	Contacts ContactProgress `json:"contacts"`
	Drains   []DrainStatus   `json:"drains"`
	// UncancelledRelays may hold an outdated announcement, and release it unless
	// Sync or Run reaches them first. Contacts would then get a second update.
	UncancelledRelays []string `json:"uncancelled_relays,omitempty"`
	// RecordRelays are where contacts look the user up if all addresses fail.
	RecordRelays []string `json:"record_relays"`
	// Shutdowns are the notices from the relays of the current addresses.
	Shutdowns []ShutdownNotice `json:"shutdowns,omitempty"`
}

// WaitReason says what a change of the relay list is waiting for.
type WaitReason string

// The values of WaitReason.
const (
	// WaitSync means that Sync or Run has to hand the updates to a relay.
	WaitSync WaitReason = "sync"
	// WaitDevice means that OutboxRelay is a stock relay, so a device holds the
	// updates. It must be online from ReleaseAt until it has submitted them.
	WaitDevice WaitReason = "device"
	// WaitOutboxRelay means that the relay that is to deliver the updates does
	// not answer.
	WaitOutboxRelay WaitReason = "outbox_relay"
	// WaitRelease means that the relay is holding the updates until ReleaseAt.
	WaitRelease WaitReason = "release"
	// WaitDelivery means that the relay is delivering them.
	WaitDelivery WaitReason = "delivery"
	// WaitContactRelays means that the relays of the pending contacts have
	// deferred the update or do not answer.
	WaitContactRelays WaitReason = "contact_relays"
)

// ContactProgress counts the contacts by what they know of the newest change.
// All counts are 0 in ChangeStateUnchanged.
type ContactProgress struct {
	// Reached contacts have the update in at least one mailbox.
	Reached int `json:"reached"`
	// Redirected contacts had moved. A relay has accepted the update for their
	// new addresses.
	Redirected int `json:"redirected"`
	// Repaired contacts were sent the update again, because they wrote to an old
	// address after their stock relay may have deleted it. They are also counted
	// in one of the other fields.
	Repaired int `json:"repaired"`
	// Pending contacts are not known to have it yet.
	Pending int `json:"pending"`
	// Refused contacts have no address left that accepts it.
	Refused int `json:"refused"`
	// LeftOut contacts are blocked, were last seen over three years ago, are not
	// among the 5,000 most recently seen, or were added after the release.
	LeftOut int `json:"left_out"`
}

// DrainStatus describes a removed address whose mail still arrives.
type DrainStatus struct {
	Address address.Address `json:"address"`
	// EndsAt is on the device's clock, and zero until the relay has answered.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// Forwarding is true if the relay forwards mail. The device fetches the
	// address in either case.
	Forwarding bool `json:"forwarding"`
	// Problem is the failure of the last request to the relay.
	Problem string `json:"problem,omitempty"`
}

// GetStatus returns the status. It asks the outbox relay for the progress, and
// if that fails, it reports the failure in Status.Problem and counts every
// contact as pending that is not known to be reached.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return Status{}, err
	}
	status := Status{
		Fingerprint:  c.Identity.Fingerprint(),
		Addresses:    a.State.ListAddresses(),
		Version:      a.State.Version(),
		State:        records.ChangeStateUnchanged,
		Drains:       listDrains(a),
		RecordRelays: append([]string{}, a.State.ListRecordRelays()...),
	}
	if status.Shutdowns, err = c.ListShutdownNotices(); err != nil || a.State.RequiredVersion() == 0 {
		return status, err
	}

	report, problem := c.refreshReport(ctx, a)
	stage, carrier := announce.FindCarrier(a.State)
	if stage == announce.StageQueued && problem == "" && report.Status.State == "" {
		stage = announce.StageSaved // The relay has lost the announcement.
	}
	if (stage == announce.StageSaved && carrier.Holder == "") || report.ID != carrier.ID {
		report = announce.Report{} // It is about another list.
	}
	status.State, status.Problem = records.ChangeState(stage), problem
	status.OutboxRelay, status.ChunkCount = carrier.Outbox.Domain(), report.Status.ChunkCount
	if stage != announce.StageServed && report.Status.State == api.StateHeld {
		status.ReleaseAt = records.ConvertToDeviceTime(a, report.At.Add(time.Duration(report.Status.ReleaseIn)))
	}
	if problem != "" && stage != announce.StageServed {
		status.FailoverAt = records.ConvertToDeviceTime(a, a.Progress.Checked.FailoverAt)
	}

	for _, entry := range a.State.Announcements {
		if entry.IsOpen() && entry.ID != carrier.ID && entry.OfferedVersion != 0 {
			status.UncancelledRelays = append(status.UncancelledRelays, entry.Outbox.Domain())
		}
	}

	recipients, err := c.Moves.ReadRecipients(ctx, a)
	if err != nil {
		return Status{}, err
	}
	tracker, err := profile.Read(c.Profile, contacts.LoadTracker)
	if err != nil {
		return Status{}, err
	}
	tracker.Follow(carrier.ID, time.Time{}, c.Clock.Now())
	tracker.IsChecked = tracker.IsChecked || (carrier.Complete && stage == announce.StageServed)
	status.Contacts = countContacts(recipients, report.Status, tracker)
	repairs, err := profile.Read(c.Profile, func(tx *store.Tx) (repairState, error) { return loadRepairs(tx, carrier) })
	if err != nil {
		return Status{}, err
	}
	status.Contacts.Repaired = len(repairs.Repaired)
	if status.WaitingFor = status.selectWaitReason(); move.NeedsDevice(a.State) {
		status.WaitingFor = WaitDevice
	}
	return status, nil
}

func (s Status) selectWaitReason() WaitReason {
	switch {
	case s.State == records.ChangeStateServed && s.Contacts.Pending == 0:
		return ""
	case s.Problem != "":
		return WaitOutboxRelay
	case s.State == records.ChangeStateSaved:
		return WaitSync
	case s.State == records.ChangeStateQueued:
		return WaitRelease
	case s.State == records.ChangeStateReleased:
		return WaitDelivery
	}
	return WaitContactRelays
}

// refreshReport asks the outbox relay about the newest change and applies the
// answer to a, without storing it. If the relay fails, it returns the last
// stored report with the failure.
func (c *Client) refreshReport(ctx context.Context, a *announce.Account) (report announce.Report, problem string) {
	_, carrier := announce.FindCarrier(a.State)
	stored := a.Progress.Report
	switch {
	case carrier.ID == "":
		return stored, move.DescribeProblem(a)
	case carrier.Served && carrier.Holder != "" && carrier.Holder != c.DeviceID:
		return announce.Report{}, ""
	case stored.ID == carrier.ID && stored.Status.State == api.StateDone && stored.Status.Refused == 0:
		return stored, ""
	}
	report, err := c.requestReport(ctx, a, carrier, statusRequestTimeout)
	if err != nil && (carrier.Complete || !api.HasCode(err, api.CodeNotFound)) {
		return stored, err.Error()
	}
	announce.ApplyReport(a.State, report)
	if stage, _ := announce.FindCarrier(a.State); stage == announce.StageSaved {
		return report, move.DescribeProblem(a)
	}
	return report, ""
}

func (c *Client) requestReport(ctx context.Context, a *announce.Account, entry account.Announcement, timeout time.Duration) (announce.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if entry.Holder != "" {
		status, err := c.Moves.GetHeldStatus(a, entry)
		return announce.Report{ID: entry.ID, At: c.Records.GetCorrectedTime(a), Status: status}, err
	}
	login, _ := a.State.FindCredentials(entry.Outbox)
	status, err := c.API.GetAnnouncement(ctx, login, entry.ID, api.DetailUndelivered)
	return announce.Report{ID: entry.ID, At: c.Records.GetCorrectedTime(a), Status: status}, err
}

// countContacts translates the relay's outcomes per address into contacts.
// tracker belongs to the same announcement as status, and is changed.
func countContacts(recipients move.RecipientSet, status api.AnnouncementStatus, tracker *lookup.Tracker) ContactProgress {
	progress := ContactProgress{LeftOut: len(recipients.All) - len(recipients.Eligible)}
	isReleased := status.State == api.StateReleased || status.State == api.StateDone
	switch {
	case isReleased && len(status.Undelivered) >= status.Pending+status.Refused:
		tracker.ApplyUndelivered(status.Undelivered, recipients.ListEligibleForLookup())
	case !tracker.IsChecked:
		// While the relay is delivering, it names only some of the undelivered
		// addresses. Each of them can keep at most one contact from the update.
		progress.Reached = min(max(len(recipients.Eligible)-status.Pending-status.Refused, 0), status.Delivered)
		progress.Pending = len(recipients.Eligible) - progress.Reached
		return progress
	}
	isRefused := make(map[address.Address]bool)
	for _, recipient := range status.Undelivered {
		isRefused[recipient.Address] = recipient.Refused
	}
	for _, contact := range recipients.Eligible {
		switch target, isTarget := tracker.Targets[contact.Fingerprint]; {
		case !isTarget:
			progress.Reached++
		case target.IsRedirected:
			progress.Redirected++
		case slices.ContainsFunc(contact.Addresses, func(mailbox address.Address) bool { return !isRefused[mailbox] }):
			progress.Pending++
		default:
			progress.Refused++
		}
	}
	// The relay has no record of a contact that was added after the release.
	if excess := progress.Reached - status.Delivered; isReleased && excess > 0 {
		progress.Reached -= excess
		progress.LeftOut += excess
	}
	return progress
}

// WaitUntilServed advances the newest change until it is in ChangeStateServed
// or ctx ends, and passes each status that it reads to onStatus. The last one is
// also returned.
func (c *Client) WaitUntilServed(ctx context.Context, onStatus func(Status)) (Status, error) {
	for force := false; ; {
		if _, err := c.Moves.ReconcileAnnouncements(ctx, force); err != nil {
			return Status{}, err
		}
		checkedAt := c.Clock.Now()
		status, err := c.GetStatus(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return Status{}, err
		}
		onStatus(status)
		if status.State == records.ChangeStateServed || status.State == records.ChangeStateUnchanged {
			return status, nil
		}
		force = status.WaitingFor == WaitSync
		next := checkedAt.Add(maxStatusInterval)
		switch status.WaitingFor {
		case WaitRelease, WaitDevice:
			next = clock.Earliest(next, status.ReleaseAt)
		case WaitDelivery:
			next = checkedAt
		}
		if err := cmp.Or(move.SleepRealTime(ctx, minStatusInterval), c.Clock.WaitUntil(ctx, next, nil)); err != nil {
			return Status{}, err
		}
	}
}

func listDrains(a *announce.Account) []DrainStatus {
	drains := []DrainStatus{}
	for _, mailbox := range a.ListMailboxes() {
		if drain := a.Progress.Drains[mailbox.Address]; mailbox.Draining {
			drains = append(drains, DrainStatus{
				Address:    mailbox.Address,
				EndsAt:     records.ConvertToDeviceTime(a, drain.EndsAt),
				Forwarding: drain.Forwarding,
				Problem:    drain.Failure.Reason,
			})
		}
	}
	return drains
}
