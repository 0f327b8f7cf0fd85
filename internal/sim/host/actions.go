package host

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

// maxAttemptsWithStoppedRelay limits the attempts of a Sync that may be failing
// only because one of the user's relays is gone.
const maxAttemptsWithStoppedRelay = 2

// destinationTimeout is how long a user tries one relay before choosing another.
const destinationTimeout = 10 * time.Minute

// A user whose device stays online for unattendedStay leaves a saved change to it, and goes on to chat. That
// exceeds the wait for a contact's former relay, for which a change can remain saved.
const unattendedStay = 15 * time.Minute

// retryBackoff spaces the attempts of a user whose command has failed.
var retryBackoff = clock.Backoff{Initial: time.Second, Max: 30 * time.Second}

// retry repeats attempt until it succeeds. If ctx ends, it returns the last failure.
func (d *device) retry(ctx context.Context, operation string, attempt func() error) error {
	for failureCount := 0; ; failureCount++ {
		err := attempt()
		if err == nil {
			return nil
		}
		d.logger.Warn("simulated user will retry", "operation", operation, "error", err)
		if d.host.network.Clock().Sleep(ctx, retryBackoff.Delay(failureCount)) != nil {
			return fmt.Errorf("%s: %w", operation, err)
		}
	}
}

// recordChangeRequest records the list before change, with its record relays. Those of the
// initial list are the seeded ones, which the contacts know.
func (d *device) recordChangeRequest(change population.Change) {
	request := observe.NewListEvent(history.ChangeRequested, d.getOwnList())
	if change.Now {
		request.Flags = history.Immediate
	}
	if request.List == history.DigestList(d.host.users.GetInitialList(d.id.User).Addresses) {
		d.recorder.Record(request)
		d.recorder.Record(history.Event{Kind: history.RecordRelaysSeen, Text: history.FormatList(d.host.users.ListRecordRelays(d.id.User))})
	} else if certificate, err := observe.ReadOwnCertificate(d.client); err == nil {
		d.recorder.RecordOwnCertificate(history.ChangeRequested, certificate, request.Flags)
	} else {
		d.recorder.Record(request)
	}
}

// performChange returns once a relay has queued the announcement, or a device that stays online has saved it.
func (d *device) performChange(ctx context.Context, change population.Change) error {
	if change.Action == scenario.ActionAutomatic {
		return d.observeAutomaticMove(ctx)
	}
	requestedAt, plannedRelay := d.host.GetElapsed(), change.Relay
	d.recordChangeRequest(change)
	var result client.ChangeResult
	chosenAt, hasFailedToSave := requestedAt, false
	err := d.retry(ctx, fmt.Sprintf("%s on relay %d", change.Action, change.Relay), func() (err error) {
		result, err = d.requestChange(ctx, change)
		hasFailedToSave = hasFailedToSave || isSaveFailure(err)
		if now := d.host.GetElapsed(); err != nil && change.Action != scenario.ActionRemove {
			d.host.addCounts(Counts{FailedChanges: 1})
			d.recorder.Record(history.Event{Kind: history.DestinationFailed, Mailbox: history.Digest(population.FormatRelayDomain(change.Relay))})
			if now-chosenAt > destinationTimeout || d.host.isRelayLost(population.FormatRelayDomain(change.Relay)) {
				change.Relay, chosenAt = d.chooseOtherRelay(change.Relay), now
			}
		}
		return err
	})
	state := result.State
	if err == nil && state == "" && !hasFailedToSave {
		d.recorder.Record(history.Event{Kind: history.ChangeOmitted})
	}
	if err == nil && state != client.ChangeStateQueued && (state != client.ChangeStateSaved || change.StayOnline < unattendedStay) {
		err = d.retry(ctx, "queue the announcement", func() error {
			syncErr := d.client.Sync(ctx)
			status, err := d.client.GetStatus(ctx)
			if err == nil && status.Version < result.Version {
				return errors.Join(errors.New("only the account record has the change"), syncErr)
			}
			if state = status.State; err == nil && state == client.ChangeStateSaved && d.canUpload(status.Addresses) {
				err = errors.Join(fmt.Errorf("the state is still %q", state), syncErr)
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	list := d.reloadOwnList()
	if certificate, err := observe.ReadOwnCertificate(d.client); err == nil && certificate.RelayList().Version == list.Version {
		d.recorder.RecordOwnCertificate(history.OwnListSeen, certificate, 0) // The change may have replaced a record relay.
	} else {
		d.recorder.Record(observe.NewListEvent(history.OwnListSeen, list))
	}
	if state != client.ChangeStateSaved {
		d.recorder.Record(history.Event{Kind: history.ChangeQueued, Version: list.Version, Reference: requestedAt})
	}
	// With several devices or after another destination, the result is not the planned one.
	if d.host.users.GetDeviceCount(d.id.User) == 1 && change.Relay == plannedRelay && len(d.host.users.ListChanges(d.id.User)) == 1 &&
		!d.host.isResumed() && (state != "" || change.Action != scenario.ActionRemove) && !isListOnRelays(list.Addresses, change.Relays) {
		return fmt.Errorf("%s on relay %d gave the addresses %v, expected one on each of the relays %v", change.Action, change.Relay, list.Addresses, change.Relays)
	}
	d.host.addCounts(Counts{Changes: 1})
	return nil
}

// canUpload reports whether a relay of one of addresses can still take the updates. If none can, the
// user goes on to the next action, which may be the move that provides one.
func (d *device) canUpload(addresses []client.Address) bool {
	isRunning := func(own client.Address) bool { return !d.host.users.HasStopped(own.Domain(), d.host.GetElapsed()) }
	return slices.ContainsFunc(addresses, isRunning) && d.host.users.IsReachable(d.id.User) && !d.hasLostRelay()
}

// isSaveFailure reports whether err is a failure of the profile to store a change. The account record
// may have that change, so the next attempt can find nothing to do although the call has changed the list.
func isSaveFailure(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "save change: ")
}

// chooseOtherRelay returns the next relay after failed that the user does not use
// and that is not known to close.
func (d *device) chooseOtherRelay(failed int) int {
	count := d.host.settings.Scenario.Relays.Count
	for offset := 1; offset < count; offset++ {
		candidate := 1 + (failed-1+offset)%count
		domain := population.FormatRelayDomain(candidate)
		if !slices.Contains(d.host.users.ListUsedDomains(d.id.User), domain) && !d.host.users.IsStopped(domain) && !d.host.isRelayLost(domain) {
			return candidate
		}
	}
	return failed
}

// requestChange does nothing if the list already has the change, as it may after
// a restart, or if a sibling's change has made this one impossible.
func (d *device) requestChange(ctx context.Context, change population.Change) (client.ChangeResult, error) {
	list := d.reloadOwnList()
	own, exists := findAddress(list.Addresses, change.Relay)
	domain := population.FormatRelayDomain(change.Relay)
	var result client.ChangeResult
	var err error
	switch count := len(list.Addresses); {
	case change.Action == scenario.ActionMove && (!exists || count > 1):
		result, err = d.client.Move(ctx, domain, client.MoveOptions{Now: change.Now})
	case change.Action == scenario.ActionAdd && !exists && count < scenario.MaxAddressCount:
		result, err = d.client.AddAddress(ctx, domain)
	case change.Action == scenario.ActionRemove && exists && count > 1:
		result, err = d.client.RemoveAddress(ctx, own.String())
		if isExpectedRefusal(err, list.Addresses, own, func(domain string) bool { return d.host.users.IsStopped(domain) || d.host.isRelayLost(domain) }) {
			return client.ChangeResult{}, nil
		}
	}
	return result, err
}

// isExpectedRefusal reports whether err refuses to remove the last working address, and
// isRelayGone is true for all of addresses but removed.
func isExpectedRefusal(err error, addresses []client.Address, removed client.Address, isRelayGone func(domain string) bool) bool {
	return errors.Is(err, move.ErrNoReachableAddress) &&
		!slices.ContainsFunc(addresses, func(kept client.Address) bool { return kept != removed && !isRelayGone(kept.Domain()) })
}

// sendMessage sends without fetching first, so an offline user writes to the
// addresses that the device knew when it last ran.
func (d *device) sendMessage(ctx context.Context, message population.Message) error {
	// Each send would wait for its timeout, which puts a frequent writer far behind the schedule.
	if d.hasOnlyLostRelays() {
		return nil
	}
	fingerprint, err := d.host.keyring.getFingerprint(message.Recipient)
	if err != nil {
		return err
	}
	contact, err := d.client.GetContact(fingerprint)
	if err != nil {
		return err
	}
	var sent client.Message
	var isSaved bool
	if d.host.isResumed() {
		if sent, isSaved, err = d.findSentMessage(fingerprint, message); isSaved {
			d.handleEvent(client.MessageQueued{Message: sent})
		}
	}
	if err == nil && !isSaved {
		draft := client.Draft{Contact: fingerprint, Text: formatChatPrefix(message) + contact.Addresses[0].String()}
		if size := d.host.users.GetFileSize(message); size > 0 {
			draft.File = &client.File{Name: "attachment.bin", Data: make([]byte, size)}
			rand.Read(draft.File.Data)
		}
		err = d.retry(ctx, "send", func() (err error) {
			sent, err = d.client.SendDraft(ctx, draft)
			return err
		})
	}
	if err == nil && sent.State == client.MessageStateQueued && !d.host.users.IsOnline(d.id.User) {
		err = d.catchUp(ctx)
	}
	if err == nil {
		d.host.addCounts(Counts{SentMessages: 1})
	}
	return err
}

func (d *device) findSentMessage(recipient client.Fingerprint, message population.Message) (client.Message, bool, error) {
	stored, err := d.client.ListMessages(client.MessageQuery{Contact: recipient})
	index := slices.IndexFunc(stored, func(candidate client.Message) bool {
		return strings.HasPrefix(candidate.Text, formatChatPrefix(message))
	})
	if index < 0 {
		return client.Message{}, false, err
	}
	return stored[index], true, nil
}

// catchUp repeats Sync until it succeeds. It cannot while the device lists an address on a stopped
// relay, so those failures are only logged. A former address makes no Sync fail.
func (d *device) catchUp(ctx context.Context) error {
	attemptCount := 0
	isStopped := func(own client.Address) bool { return d.host.users.IsStopped(own.Domain()) }
	return d.retry(ctx, "sync", func() error {
		err := d.client.Sync(ctx)
		if attemptCount++; attemptCount >= maxAttemptsWithStoppedRelay && err != nil && (slices.ContainsFunc(d.reloadOwnList().Addresses, isStopped) || d.hasLostRelay()) {
			d.logger.Warn("simulated user gives up", "operation", "sync", "error", err)
			return nil
		}
		return err
	})
}

func (d *device) goOffline(context.Context) error {
	d.recorder.Record(history.Event{Kind: history.DeviceOffline})
	return nil
}
