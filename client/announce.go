package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

const (
	announcementLockName = "announcement"
	drainLockName        = "drain"

	// The timeouts are in real time.
	directReadTimeout     = 5 * time.Second
	accountRequestTimeout = 15 * time.Second
	chunksRequestTimeout  = 3 * time.Minute
	// retryPause is in protocol time, and maxRetryPause in real time.
	retryPause    = 30 * time.Second
	maxRetryPause = 2 * time.Second
)

// AnnouncementOptions are the timers of announcements. Zero fields take their
// defaults. All devices of an account should use the same values.
type AnnouncementOptions struct {
	// Hold is the time from the last change of a burst until the relay releases
	// the updates. The default is 12 minutes.
	Hold time.Duration
	// MaxHold limits the time from the first change of a burst to the release.
	// The default is 5/3 of Hold.
	MaxHold time.Duration
	// FailoverGrace is how long after MaxHold an unreachable relay is still
	// trusted to have delivered. The default is 4 minutes.
	FailoverGrace time.Duration
	// LookupDelay is how long delivery to a contact has to fail before the
	// device looks for a newer relay list. The default is 5 minutes.
	LookupDelay time.Duration
}

// AnnouncementChanged is the event for the newest change of the relay list
// reaching another state.
type AnnouncementChanged struct {
	Version uint32
	State   ChangeState
}

func (AnnouncementChanged) isEvent() {}

func (c *Client) getTimers() announce.Timers {
	options := c.options.Announcement
	return announce.Timers{Hold: options.Hold, MaxHold: options.MaxHold, FailoverGrace: options.FailoverGrace}
}

func (c *Client) newPass(force bool) *announce.Pass {
	return announce.NewPass(c.getTimers(), rand.Reader, force)
}

// reconcileAnnouncements runs one pass, and returns when the next is due, or
// zero. With force it does not wait for timers.
func (c *Client) reconcileAnnouncements(ctx context.Context, force bool) (next time.Time, err error) {
	unlock, err := c.store.Lock(ctx, announcementLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	return c.runPass(ctx, c.newPass(force), true, c.clock.Mark())
}

// passExecutor performs the steps of one announce.Pass.
type passExecutor struct {
	client *Client
	// account is a copy from the transaction that chose the current step.
	account    announce.Account
	recipients recipientSet
	proxy      *recordProxy
}

// runPass runs pass to its end. The caller holds announcementLockName, which
// only saves duplicate work: concurrent passes are as safe as sibling devices.
// With needsClock it corrects the clock before any timer can decide a step. It
// also does so if the clock has been set since measured.
func (c *Client) runPass(ctx context.Context, pass *announce.Pass, needsClock bool, measured clock.Mark) (next time.Time, err error) {
	executor := passExecutor{client: c, proxy: c.newRecordProxy()}
	var step announce.Step
	var result announce.Result
	for {
		var hasStepped bool
		err := c.updateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) (err error) {
			// A clock that is set during a request, or while this transaction waits
			// for its lock, would decide the timers of the following steps.
			if hasStepped = c.hasClockStepped(&measured); !hasStepped {
				pass.Apply(a, step, result, now)
				step, err = pass.Next(a, now)
			}
			executor.account = *a
			return err
		})
		if err != nil {
			return time.Time{}, fmt.Errorf("announce relay list: %w", err)
		}
		if hasStepped {
			if err := c.correctClock(ctx, &executor.account); err != nil {
				return time.Time{}, err
			}
			continue
		}
		if step.Action == announce.ActionWait {
			next = convertToDeviceTime(&executor.account, step.Until)
			if err := c.mailAccountState(ctx, &executor.account); err != nil {
				return clock.Earliest(next, c.clock.Now().Add(retryBackoff.Max)), c.dropRelayFailure(ctx, "mail account state", err)
			}
			return next, nil
		}
		if needsClock && (step.Action == announce.ActionObserve || step.Action == announce.ActionProbe) {
			needsClock = false
			if err := c.correctClock(ctx, &executor.account); err != nil {
				return time.Time{}, err
			}
		}
		if result, err = executor.performWithRechecks(ctx, step); err != nil {
			return time.Time{}, fmt.Errorf("announce relay list: %w", err)
		}
		if result.IsAnswered() {
			// A relay that answers again can also carry the account record.
			delete(executor.proxy.failureCounts, step.Login.Address)
		}
	}
}

// performStep returns a relay's failure in the result, and a local one as err.
func (e *passExecutor) performStep(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	if step.IsRetry {
		if err := sleepRealTime(ctx, min(e.client.clock.ToRealDuration(retryPause), maxRetryPause)); err != nil {
			return result, err
		}
	}
	if step.Announcement.Holder != "" {
		return e.performHeldStep(ctx, step)
	}
	timeout := accountRequestTimeout
	switch {
	case step.Action == announce.ActionUpload || step.Recipients != announce.RecipientsKeep:
		timeout = chunksRequestTimeout
	case step.Action == announce.ActionObserve || step.Action == announce.ActionProbe:
		// A relay that hangs must not hold up the steps on the other relays.
		timeout = e.client.clock.ShortenTimeout(timeout)
	}
	if step.Action == announce.ActionSyncRecord {
		result.Copies, err = e.proxy.syncAccountRecord(ctx, &e.account, step)
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	relays, id := e.client.api, step.Announcement.ID
	switch step.Action {
	case announce.ActionReadRecipients:
		e.recipients, err = e.client.readRecipients(ctx, &e.account)
		result.Digest = e.recipients.digest
	case announce.ActionProbe:
		result = e.client.probeMailbox(ctx, step.Login)
	case announce.ActionObserve:
		result.Status, result.Err = relays.GetAnnouncement(ctx, step.Login, id, api.DetailNone)
	case announce.ActionUpload:
		return e.upload(ctx, step)
	case announce.ActionAmend:
		return e.amend(ctx, step)
	case announce.ActionCancel:
		crashpoint.Reach("client.announce.before-cancel")
		result.Status, result.Err = relays.CancelAnnouncement(ctx, step.Login, id, step.Version)
		crashpoint.Reach("client.announce.after-cancel")
	}
	return result, err
}

func (e *passExecutor) upload(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	upload := api.Announcement{ReleaseAfter: *step.ReleaseAfter, ReleaseDeadline: step.ReleaseDeadline}
	if upload.Content, err = e.buildContent(step); err != nil {
		return result, err
	}
	if upload.Recipients, err = e.client.buildRecipients(step.Announcement, e.recipients); err != nil {
		return result, err
	}
	crashpoint.Reach("client.announce.before-upload")
	result.Status, result.Err = e.client.api.PutAnnouncement(ctx, step.Login, step.Announcement.ID, upload)
	crashpoint.Reach("client.announce.after-upload")
	return result, nil
}

func (e *passExecutor) amend(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	relays, id := e.client.api, step.Announcement.ID
	amendment := api.Amendment{IfRevision: step.IfRevision, ReleaseAfter: step.ReleaseAfter}
	if step.Version != 0 {
		content, err := e.buildContent(step)
		if err != nil {
			return result, err
		}
		amendment.Content = &content
	}
	if step.Recipients != announce.RecipientsKeep {
		own, err := e.client.buildRecipients(step.Announcement, e.recipients)
		if err != nil {
			return result, err
		}
		amendment.Recipients = &own
	}
	if step.Recipients == announce.RecipientsMerge {
		// If the chunks change after this request, IfRevision refuses the amendment.
		held, err := relays.GetAnnouncement(ctx, step.Login, id, api.DetailChunks)
		if err != nil {
			return announce.Result{Err: err}, nil
		}
		heldRecipients := api.Recipients{Chunks: held.Chunks, Digest: held.RecipientsDigest}
		*amendment.Recipients = announce.MergeRecipients(*amendment.Recipients, heldRecipients, e.recipients.indexContacts())
	}
	crashpoint.Reach("client.announce.before-amend")
	result.Status, result.Err = relays.AmendAnnouncement(ctx, step.Login, id, amendment)
	crashpoint.Reach("client.announce.after-amend")
	return result, nil
}

func (e *passExecutor) buildContent(step announce.Step) (api.Content, error) {
	certificate, err := e.client.certify(e.account.State)
	if err != nil {
		return api.Content{}, err
	}
	return buildContent(step.Announcement, certificate)
}

// reconcileDrains sends the drain requests that are due, and returns when the
// next is due, or zero.
func (c *Client) reconcileDrains(ctx context.Context, force bool) (next time.Time, err error) {
	unlock, err := c.store.Lock(ctx, drainLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	a, err := c.readAccount()
	if err != nil {
		return time.Time{}, err
	}
	steps, next := announce.PlanDrains(a, c.getTimers(), force, c.getCorrectedTime(a))
	if len(steps) == 0 {
		return convertToDeviceTime(a, next), nil
	}

	stepErrors := make([]error, len(steps))
	var requests sync.WaitGroup
	for index, step := range steps {
		requests.Go(func() { stepErrors[index] = c.performDrainStep(ctx, a, step) })
	}
	requests.Wait()
	if err := errors.Join(stepErrors...); err != nil {
		return time.Time{}, fmt.Errorf("record drain: %w", err)
	}

	if a, err = c.readAccount(); err != nil {
		return time.Time{}, err
	}
	if steps, next = announce.PlanDrains(a, c.getTimers(), false, c.getCorrectedTime(a)); len(steps) > 0 {
		return c.clock.Now(), nil
	}
	return convertToDeviceTime(a, next), nil
}

func (c *Client) performDrainStep(ctx context.Context, a *announce.Account, step announce.DrainStep) error {
	if step.MayGiveUp {
		offsets := make(map[string]time.Duration)
		c.selectClockOffset(ctx, a, offsets)
		step.MayGiveUp = len(offsets) > 0
	}
	requestCtx, cancel := context.WithTimeout(ctx, accountRequestTimeout)
	defer cancel()
	var status api.DrainStatus
	var requestErr error
	crashpoint.Reach("client.drain.before-request")
	if step.Stop {
		requestErr = c.api.DeleteDrain(requestCtx, step.Login, step.Request.Version)
	} else {
		status, requestErr = c.api.PutDrain(requestCtx, step.Login, step.Request)
	}
	crashpoint.Reach("client.drain.after-request")
	if announce.NeedsDrainOrder(a, step, requestErr) {
		err := c.mailDrainOrder(ctx, a, step)
		c.logFailure(ctx, "mail drain order", err)
		step.IsOrdered = err == nil
	}
	return c.updateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) error {
		announce.ApplyDrain(a, step, status, requestErr, now)
		return nil
	})
}

func sleepRealTime(ctx context.Context, duration time.Duration) error {
	return clock.System().Sleep(ctx, duration)
}
