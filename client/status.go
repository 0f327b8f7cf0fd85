package client

import (
	"cmp"
	"context"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/keyupdate"
)

// statusRequestTimeout is in real time.
const statusRequestTimeout = 5 * time.Second

// Status describes the profile's addresses and its newest change.
type Status struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Addresses and Version are the current relay list.
	Addresses []address.Address `json:"addresses"`
	Version   uint32            `json:"version"`
	State     ChangeState       `json:"state"`
	// OutboxRelay is the domain of the relay that is to deliver the updates.
	OutboxRelay string `json:"outbox_relay,omitempty"`
	// ChunkCount is the number of update messages that the change costs.
	ChunkCount int `json:"chunk_count"`
	// ReleaseAt is when a queued change is released, on the device's clock.
	ReleaseAt time.Time `json:"release_at,omitzero"`
	// Problem is the failure that holds up the change or hides its progress.
	Problem  string          `json:"problem,omitempty"`
	Contacts ContactProgress `json:"contacts"`
	Drains   []DrainStatus   `json:"drains"`
}

// ContactProgress counts the contacts by what they know of the newest change.
// All counts are 0 in ChangeStateUnchanged.
type ContactProgress struct {
	// Reached contacts have the update in at least one mailbox.
	Reached int `json:"reached"`
	// Pending contacts are not known to have it yet.
	Pending int `json:"pending"`
	// Refused contacts have no address left that accepts it.
	Refused int `json:"refused"`
	// LeftOut contacts are blocked, were last seen over three years ago, or are
	// not among the 5,000 most recently seen.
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
	a, err := c.readAccount()
	if err != nil {
		return Status{}, err
	}
	stage, carrier := announce.FindCarrier(a.State)
	status := Status{
		Fingerprint: c.identity.Fingerprint(),
		Addresses:   a.State.ListAddresses(),
		Version:     a.State.Version(),
		State:       ChangeState(stage),
		OutboxRelay: carrier.Outbox.Domain(),
		Drains:      listDrains(a),
	}
	if stage == announce.StageUnchanged {
		return status, nil
	}

	report := a.Progress.Report
	if report.ID != carrier.ID {
		report = announce.Report{}
	}
	status.Problem = describeProblem(a)
	if carrier.ID != "" && (report.Status.State != api.StateDone || report.Status.Refused > 0) {
		if fresh, err := c.requestReport(ctx, a, carrier); err != nil {
			status.Problem = cmp.Or(status.Problem, err.Error())
		} else {
			report = fresh
			announce.ApplyReport(a.State, report)
			stage, _ = announce.FindCarrier(a.State)
			status.State = ChangeState(stage)
			if stage != announce.StageSaved {
				status.Problem = ""
			}
		}
	}
	if stage == announce.StageQueued && report.Status.State == api.StateHeld {
		status.ReleaseAt = convertToDeviceTime(a, report.At.Add(time.Duration(report.Status.ReleaseIn)))
	}

	recipients, err := c.readRecipients(ctx, a)
	if err != nil {
		return Status{}, err
	}
	if stage == announce.StageSaved {
		report = announce.Report{} // It is about an older list.
	}
	status.ChunkCount = report.Status.ChunkCount
	status.Contacts = countContacts(recipients.eligible, report.Status)
	status.Contacts.LeftOut = len(recipients.all) - len(recipients.eligible)
	return status, nil
}

func (c *Client) requestReport(ctx context.Context, a *announce.Account, entry account.Announcement) (announce.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	login, _ := a.State.FindCredentials(entry.Outbox)
	status, err := c.api.GetAnnouncement(ctx, login, entry.ID, api.DetailUndelivered)
	return announce.Report{ID: entry.ID, At: c.getCorrectedTime(a), Status: status}, err
}

// countContacts translates the relay's outcomes per address into contacts.
func countContacts(eligible []keyupdate.Contact, status api.AnnouncementStatus) ContactProgress {
	isReleased := status.State == api.StateReleased || status.State == api.StateDone
	if !isReleased || (status.Pending > 0 && len(status.Undelivered) == 0) {
		return ContactProgress{Pending: len(eligible)}
	}
	refused := make(map[address.Address]bool, len(status.Undelivered))
	for _, recipient := range status.Undelivered {
		refused[recipient.Address] = recipient.Refused
	}
	var progress ContactProgress
	for _, contact := range eligible {
		undeliveredCount, refusedCount := 0, 0
		for _, mailbox := range contact.Addresses {
			if isRefused, isUndelivered := refused[mailbox]; isUndelivered {
				undeliveredCount++
				if isRefused {
					refusedCount++
				}
			}
		}
		switch len(contact.Addresses) {
		case refusedCount:
			progress.Refused++
		case undeliveredCount:
			progress.Pending++
		default:
			progress.Reached++
		}
	}
	// A contact that was added or has moved since the upload is in no list of
	// the relay, and must not count as reached beyond what was delivered.
	if excess := progress.Reached - status.Delivered; excess > 0 {
		progress.Reached -= excess
		progress.Refused += min(excess, max(status.Refused-progress.Refused, 0))
	}
	return progress
}

func listDrains(a *announce.Account) []DrainStatus {
	drains := []DrainStatus{}
	for _, mailbox := range a.ListMailboxes() {
		if drain := a.Progress.Drains[mailbox.Address]; mailbox.Draining {
			drains = append(drains, DrainStatus{
				Address:    mailbox.Address,
				EndsAt:     convertToDeviceTime(a, drain.EndsAt),
				Forwarding: drain.Forwarding,
				Problem:    drain.Failure.Reason,
			})
		}
	}
	return drains
}

// describeProblem returns the recorded failure that holds up the newest change.
func describeProblem(a *announce.Account) string {
	_, carrier := announce.FindCarrier(a.State)
	return cmp.Or(a.Progress.Failures[carrier.ID].Reason, a.Progress.NoOutbox.Reason)
}
