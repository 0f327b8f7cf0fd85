package siblings

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/timing"
)

// The values of chat.HeaderContactSync for the mail of this package.
const (
	formatDigest    = "digest-1"
	formatInventory = "inventory-1"
	formatHistory   = "history-1"
	formatFragment  = "history-fragment-1"
)

const (
	lockName  = "siblings"
	stateName = "siblings"

	digestInterval = 24 * time.Hour
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Chat     *chat.Service
	Outgoing *outgoing.Service
}

// schedule says when this device sends its next digest.
type schedule struct {
	// ComparedAt is the time of its last digest, or of a sibling's equal one.
	ComparedAt time.Time `json:"compared_at"`
	// RequestCount counts the signs of a loss, and ServedCount those before the last digest.
	RequestCount int `json:"request_count,omitempty"`
	ServedCount  int `json:"served_count,omitempty"`
}

// summary is a digest or an inventory of what a device had at a time.
type summary struct {
	Device profile.DeviceID `json:"device"`
	At     time.Time        `json:"at"`
	Value  []byte           `json:"value"`
	// Revisions is like Value, for the entries of listRevisions.
	Revisions []byte `json:"revisions"`
	// Placeholders is, in a digest, the inventory of the rows with store.MessageDetails.IsPlaceholder.
	Placeholders []byte `json:"placeholders,omitempty"`
	// IsAnswer is set in an inventory that answers another, and ends the exchange.
	IsAnswer bool `json:"is_answer,omitempty"`
}

// storedRequest is the body of a store.SiblingRequest.
type storedRequest struct {
	summary
	// LastMessageID is the newest message that this device had when it read the summary. The sibling
	// lacked later ones whatever their dates, and fetches them by itself.
	LastMessageID int64 `json:"last_message_id"`
	// Sent is set after an answer has failed midway, so that the next attempt continues it.
	Sent round `json:"sent,omitzero"`
}

func editSchedule(tx *store.Tx, edit func(*schedule)) error {
	current, err := profile.LoadJSONState[schedule](tx, stateName)
	edit(&current)
	return errors.Join(err, profile.SaveJSONState(tx, stateName, current))
}

// RequestComparison makes a digest due, after a sign that this device or a sibling may
// have missed mail.
func (s *Service) RequestComparison(tx *store.Tx) error {
	if hasSiblings, err := s.Outgoing.Records.HasLinkedSiblings(tx); err != nil || !hasSiblings {
		return err
	}
	return ScheduleComparison(tx)
}

// ScheduleComparison is RequestComparison for a transaction that has yet to store the first sibling.
func ScheduleComparison(tx *store.Tx) error {
	tx.Notify(store.TopicSiblings)
	return editSchedule(tx, func(current *schedule) { current.RequestCount++ })
}

// ApplyMail stores the effects of a mail with chat.HeaderContactSync that the user's own
// key has signed.
func (s *Service) ApplyMail(tx *store.Tx, incoming *chat.IncomingMail) error {
	format, attachments := incoming.Received.Headers[chat.HeaderContactSync], incoming.Received.Attachments
	switch {
	case len(attachments) > 0 && format == formatHistory:
		return s.applyHistory(tx, incoming, attachments)
	case len(attachments) == 2 && format == formatFragment:
		return s.applyFragment(tx, incoming)
	case len(attachments) != 1 || format != formatDigest && format != formatInventory:
		return s.Outgoing.ApplyContactSync(tx, incoming)
	}
	var received summary
	if incoming.Err = json.Unmarshal(attachments[0].Data, &received); incoming.Err != nil || received.Device == s.GetDeviceID() {
		return nil //nolint:nilerr // The fault is that of the mail.
	}
	// The answer waits until the rest of the waiting mail is stored.
	lastID, lastErr := tx.GetLastMessageID()
	body, err := json.Marshal(storedRequest{summary: received, LastMessageID: lastID})
	if err := errors.Join(lastErr, err); err != nil {
		return err
	}
	return tx.PutSiblingRequest(store.SiblingRequest{Device: string(received.Device), Format: format, Body: body})
}

// GetDueTime returns when Reconcile next has work, or zero if the device has no sibling.
func (s *Service) GetDueTime() (time.Time, error) {
	return profile.Read(s.Profile, func(tx *store.Tx) (time.Time, error) {
		if hasSiblings, err := s.Outgoing.Records.HasLinkedSiblings(tx); err != nil || !hasSiblings {
			return time.Time{}, err
		}
		_, hasRequest, requestErr := tx.GetNextSiblingRequest()
		current, scheduleErr := profile.LoadJSONState[schedule](tx, stateName)
		cancelled, cancelledErr := tx.ListQueuedCancelledMessages()
		ownRelays, err := tx.LoadOwnRelays()
		err = errors.Join(requestErr, scheduleErr, cancelledErr, err)
		if hasRequest || len(cancelled) > 0 || current.ComparedAt.IsZero() {
			return s.Clock.Now(), err
		}
		return current.computeDigestTime(ownRelays, s.Clock.Now()), err
	})
}

// computeDigestTime also covers a relay that has died with mail that only some of the
// devices had fetched.
func (c schedule) computeDigestTime(ownRelays ledger.OwnRelays, now time.Time) time.Time {
	if c.RequestCount != c.ServedCount || c.ComparedAt.After(now) {
		return now
	}
	due := c.ComparedAt.Add(digestInterval)
	for _, relay := range ownRelays.Relays {
		deadAt := relay.FailingSince.Add(timing.OutageThreshold)
		if relay.IsFailing() && ownRelays.HasWorkingRoute() && deadAt.After(c.ComparedAt) && deadAt.Before(due) {
			due = deadAt
		}
	}
	return due
}

// Reconcile answers the siblings, and sends a digest if one is due. The caller has read
// the mailboxes to their ends, or else siblings would send what is about to arrive.
func (s *Service) Reconcile(ctx context.Context) (next time.Time, err error) {
	if next, err = s.GetDueTime(); err != nil || next.IsZero() || next.After(s.Clock.Now()) {
		return next, err
	}
	unlock, err := s.Store.Lock(ctx, lockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	if err := errors.Join(s.deleteStaleTransfers(ctx), s.sendCancelledMessages(ctx), s.answerRequests(ctx)); err != nil {
		return time.Time{}, err
	}
	if err := s.sendDigestIfDue(ctx); err != nil {
		return time.Time{}, err
	}
	return s.GetDueTime()
}

func (s *Service) sendDigestIfDue(ctx context.Context) error {
	var current schedule
	var digest *summary
	now := s.Clock.Now()
	err := s.Store.View(ctx, func(tx *store.Tx) error {
		ownRelays, err := tx.LoadOwnRelays()
		if err == nil {
			current, err = profile.LoadJSONState[schedule](tx, stateName)
		}
		// A device that has never compared has just been linked, and starts its first day.
		if current.ComparedAt.IsZero() && current.RequestCount == 0 {
			return err
		}
		if err == nil && !current.computeDigestTime(ownRelays, now).After(now) {
			digest, err = computeDigest(tx, math.MaxInt64)
		}
		return err
	})
	if err == nil && digest != nil {
		digest.At = now
		err = s.sendDigest(ctx, *digest)
	}
	if err != nil || digest == nil && !current.ComparedAt.IsZero() {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error {
		return editSchedule(tx, func(stored *schedule) {
			stored.ComparedAt, stored.ServedCount = now, current.RequestCount
		})
	})
}

// sendDigest also sends the inventory that an upgrade has requested.
func (s *Service) sendDigest(ctx context.Context, digest summary) error {
	if err := s.sendSummary(ctx, formatDigest, digest); err != nil {
		return err
	}
	if isRequested, err := profile.Read(s.Profile, isInventoryRequested); err != nil || !isRequested {
		return err
	}
	return s.sendRequestedInventory(ctx)
}

func (s *Service) sendRequestedInventory(ctx context.Context) error {
	if err := s.sendInventory(ctx, false); err != nil {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteState(store.InventoryRequestStateName) })
}

func isInventoryRequested(tx *store.Tx) (bool, error) {
	return profile.LoadJSONState[bool](tx, store.InventoryRequestStateName)
}

func (s *Service) answerRequests(ctx context.Context) error {
	for {
		var request store.SiblingRequest
		found, err := profile.Read(s.Profile, func(tx *store.Tx) (found bool, err error) {
			request, found, err = tx.GetNextSiblingRequest()
			return found, err
		})
		if err != nil || !found {
			return err
		}
		var body storedRequest
		if err = json.Unmarshal(request.Body, &body); err != nil {
			return fmt.Errorf("profile is damaged: %w", err)
		}
		previousSize := body.Sent.Size
		if request.Format == formatDigest {
			err = s.answerDigest(ctx, body.summary, body.LastMessageID, &body.Sent)
		} else {
			err = s.answerInventory(ctx, body.summary, body.LastMessageID, &body.Sent)
		}
		if err == nil {
			err = s.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteSiblingRequest(request.ID) })
		} else if body.Sent.Size != previousSize {
			err = errors.Join(err, s.saveRequest(context.WithoutCancel(ctx), request.ID, body))
		}
		if err != nil {
			return err
		}
	}
}

func (s *Service) saveRequest(ctx context.Context, id int64, body storedRequest) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error { return tx.SetSiblingRequestBody(id, encoded) })
}

func (s *Service) answerDigest(ctx context.Context, received summary, lastID int64, sent *round) error {
	if err := s.answerPlaceholders(ctx, received, sent); err != nil {
		return err
	}
	own, err := profile.Read(s.Profile, func(tx *store.Tx) (*summary, error) { return computeDigest(tx, lastID) })
	if err != nil {
		return err
	}
	isRequested, err := profile.Read(s.Profile, isInventoryRequested)
	if err != nil {
		return err
	}
	if isRequested {
		return s.sendRequestedInventory(ctx) // An equal digest postpones that of this device.
	}
	if !bytes.Equal(own.Value, received.Value) || !bytes.Equal(own.Revisions, received.Revisions) {
		return s.sendInventory(ctx, false)
	}
	if len(own.Placeholders) > 0 {
		return nil // Only the digest of this device lists them.
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error {
		return editSchedule(tx, func(stored *schedule) {
			if received.At.After(stored.ComparedAt) && !received.At.After(s.Clock.Now()) {
				stored.ComparedAt = received.At
			}
		})
	})
}

func (s *Service) answerInventory(ctx context.Context, received summary, lastID int64, sent *round) error {
	own, err := profile.Read(s.Profile, loadCatalog)
	if err != nil {
		return err
	}
	missing, lacksItems, err := own.compareInventory(received, lastID)
	if err != nil {
		s.Logger.Warn("inventory of another device discarded", "error", err)
		return nil
	}
	if err := s.sendHistory(ctx, missing, sent); err != nil || !lacksItems || received.IsAnswer {
		return err
	}
	return s.sendInventory(ctx, true)
}

func (s *Service) sendInventory(ctx context.Context, isAnswer bool) error {
	now := s.Clock.Now()
	own, err := profile.Read(s.Profile, loadCatalog)
	if err != nil {
		return err
	}
	return s.sendSummary(ctx, formatInventory, summary{At: now, Value: newInventory(own.entries).Encode(), Revisions: newInventory(own.revisions).Encode(), IsAnswer: isAnswer})
}

func (s *Service) sendSummary(ctx context.Context, format string, sent summary) error {
	sent.Device = s.GetDeviceID()
	encoded, err := json.Marshal(sent)
	if err != nil {
		return err
	}
	return s.dropRefusal(s.send(ctx, format, encoded, nil))
}

// send mails document, followed by files, to the user's own addresses.
func (s *Service) send(ctx context.Context, format string, document []byte, files []pgpmime.Attachment) error {
	mail, err := profile.Read(s.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		return s.Outgoing.NewSiblingMail(tx, format, document, files)
	})
	if err != nil {
		return err
	}
	if _, _, err := s.Outgoing.SubmitMail(ctx, mail); err != nil {
		return profile.RelayFailure{Err: fmt.Errorf("compare with your other devices: %w", err)}
	}
	return nil
}

// dropRefusal logs a permanent refusal and returns nil, because repeating the mail would block
// the rest. The next comparison finds the gap again.
func (s *Service) dropRefusal(err error) error {
	if !errors.Is(err, submit.ErrRefused) {
		return err
	}
	s.Logger.Warn("mail to your other devices refused", "error", err)
	return nil
}
