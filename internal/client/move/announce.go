package move

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

const (
	announcementLockName = "announcement"
	// DrainLockName names the lock that serializes drain requests.
	DrainLockName = "drain"

	// The timeouts are in real time.
	chunksRequestTimeout = 3 * time.Minute
	// retryPause is in protocol time, and maxRetryPause in real time.
	retryPause    = 30 * time.Second
	maxRetryPause = 2 * time.Second
)

func (c *Service) newPass(force bool) *announce.Pass {
	return announce.NewPass(c.GetTimers(), rand.Reader, force)
}

// ReconcileAnnouncements runs one pass, and returns when the next is due, or
// zero. With force it does not wait for timers.
func (c *Service) ReconcileAnnouncements(ctx context.Context, force bool) (next time.Time, err error) {
	unlock, err := c.Store.Lock(ctx, announcementLockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	return c.runPass(ctx, c.newPass(force), true, c.Clock.Mark())
}

// passExecutor performs the steps of one announce.Pass.
type passExecutor struct {
	client *Service
	// account is a copy from the transaction that chose the current step.
	account    announce.Account
	recipients RecipientSet
	proxy      *records.RecordProxy
}

// runPass runs pass to its end. The caller holds announcementLockName, which
// only saves duplicate work: concurrent passes are as safe as sibling devices.
// With needsClock it corrects the clock before any timer can decide a step. It
// also does so if the clock has been set since measured.
func (c *Service) runPass(ctx context.Context, pass *announce.Pass, needsClock bool, measured clock.Mark) (next time.Time, err error) {
	executor := passExecutor{client: c, proxy: c.Records.NewRecordProxy()}
	var step announce.Step
	var result announce.Result
	for {
		var hasStepped bool
		err := c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) (err error) {
			// A clock that is set during a request, or while this transaction waits
			// for its lock, would decide the timers of the following steps.
			if hasStepped = c.Records.HasClockStepped(&measured); !hasStepped {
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
			if err := c.Records.CorrectClock(ctx, &executor.account); err != nil {
				return time.Time{}, err
			}
			continue
		}
		if step.Action == announce.ActionWait {
			next = records.ConvertToDeviceTime(&executor.account, step.Until)
			if err := c.mailAccountState(ctx, &executor.account); err != nil {
				return clock.Earliest(next, c.Clock.Now().Add(profile.RetryBackoff.Max)), c.DropRelayFailure(ctx, "mail account state", err)
			}
			return next, nil
		}
		if needsClock && (step.Action == announce.ActionObserve || step.Action == announce.ActionProbe) {
			needsClock = false
			if err := c.Records.CorrectClock(ctx, &executor.account); err != nil {
				return time.Time{}, err
			}
		}
		if result, err = executor.performWithRechecks(ctx, step); err != nil {
			return time.Time{}, fmt.Errorf("announce relay list: %w", err)
		}
		if result.IsAnswered() {
			// A relay that answers again can also carry the account record.
			delete(executor.proxy.FailureCounts, step.Login.Address)
		}
	}
}

// performStep returns a relay's failure in the result, and a local one as err.
func (e *passExecutor) performStep(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	if step.IsRetry {
		if err := SleepRealTime(ctx, min(e.client.Clock.ToRealDuration(retryPause), maxRetryPause)); err != nil {
			return result, err
		}
	}
	if step.Announcement.Holder != "" {
		return e.performHeldStep(ctx, step)
	}
	timeout := profile.AccountRequestTimeout
	switch {
	case step.Action == announce.ActionUpload || step.Recipients != announce.RecipientsKeep:
		timeout = chunksRequestTimeout
	case step.Action == announce.ActionObserve || step.Action == announce.ActionProbe:
		// A relay that hangs must not hold up the steps on the other relays.
		timeout = e.client.Clock.ShortenTimeout(timeout)
	}
	if step.Action == announce.ActionSyncRecord {
		result.Copies, err = e.proxy.SyncAccountRecord(ctx, &e.account, step)
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	relays, id := e.client.API, step.Announcement.ID
	switch step.Action {
	case announce.ActionReadRecipients:
		e.recipients, err = e.client.ReadRecipients(ctx, &e.account)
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
	if upload.Recipients, err = e.client.BuildRecipients(step.Announcement, e.recipients); err != nil {
		return result, err
	}
	crashpoint.Reach("client.announce.before-upload")
	result.Status, result.Err = e.client.API.PutAnnouncement(ctx, step.Login, step.Announcement.ID, upload)
	crashpoint.Reach("client.announce.after-upload")
	return result, nil
}

func (e *passExecutor) amend(ctx context.Context, step announce.Step) (result announce.Result, err error) {
	relays, id := e.client.API, step.Announcement.ID
	amendment := api.Amendment{IfRevision: step.IfRevision, ReleaseAfter: step.ReleaseAfter}
	if step.Version != 0 {
		content, err := e.buildContent(step)
		if err != nil {
			return result, err
		}
		amendment.Content = &content
	}
	if step.Recipients != announce.RecipientsKeep {
		own, err := e.client.BuildRecipients(step.Announcement, e.recipients)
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
	certificate, err := e.client.Records.Certify(e.account.State)
	if err != nil {
		return api.Content{}, err
	}
	return BuildContent(step.Announcement, certificate)
}

// SleepRealTime waits for a duration of real time, or until ctx ends.
func SleepRealTime(ctx context.Context, duration time.Duration) error {
	return clock.System().Sleep(ctx, duration)
}
