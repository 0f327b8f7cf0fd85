package engine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

// An acknowledgement lets the relay delete mail. It costs the relay a request
// and usually a TLS handshake, far more than a delivery, so Run sends few.
const (
	// acknowledgementInterval is the least time between two acknowledgements,
	// unless acknowledgementSize bytes were fetched since the first.
	acknowledgementInterval = 10 * time.Minute
	acknowledgementSize     = 4 << 20
	// presenceInterval is the longest time between two. It tells the relay that
	// the device is still in use.
	presenceInterval = 24 * time.Hour
)

// maxClosingFailures is how often the last fetch of a mailbox is tried after the
// end of its drain. It is a count, so that a wrong clock cannot cut it short.
const maxClosingFailures = 50

// drainingBackoff replaces retryBackoff for a draining mailbox, whose relay may
// be gone for good.
var drainingBackoff = clock.Backoff{Initial: time.Second, Max: 10 * time.Minute}

// mailboxReader is a connection to a mailbox with its position.
type mailboxReader struct {
	*fetch.Session
	owner profile.Address
	// lastUID may lag behind the stored cursor, which other processes advance too.
	lastUID uint32
}

// openMailbox connects to a mailbox. If the relay has lost the history that the
// cursor refers to, the mailbox is read from the start, and the deduplication
// keys drop what is stored already.
func (c *Client) openMailbox(ctx context.Context, mailbox store.Mailbox) (*mailboxReader, error) {
	// The cursor is read first, because another process may advance it later.
	progress, err := profile.Read(c.Profile, func(tx *store.Tx) (store.MailboxProgress, error) {
		progress, _, err := tx.GetMailboxProgress(mailbox.Address)
		return progress, err
	})
	if err != nil {
		return nil, err
	}
	session, err := fetch.Dial(ctx, c.Network, mailbox.Address, mailbox.Password)
	if err != nil {
		return nil, err
	}
	reader := &mailboxReader{Session: session, owner: mailbox.Address, lastUID: progress.Stored.UID}
	if reader.lastUID == 0 {
		return reader, nil
	}
	isValid, err := session.CheckCursor(ctx, progress.Stored.UIDValidity, progress.Stored.UID, progress.StoredDigest)
	if err == nil && !isValid {
		// The relay may have lost the links of the devices as well.
		reader.lastUID = 0
		err = c.Store.Update(ctx, func(tx *store.Tx) error { return tx.ResetMailboxProgress(mailbox.Address) })
	}
	if err != nil {
		session.Close()
		return nil, err
	}
	return reader, nil
}

// syncMailbox stores the new mail of mailbox and acknowledges it.
func (c *Client) syncMailbox(ctx context.Context, mailbox store.Mailbox) error {
	reader, err := c.openMailbox(ctx, mailbox)
	if err == nil {
		_, err = c.fetchNewMail(ctx, reader)
		reader.Close()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("fetch mail of %s: %w", mailbox.Address, err), c.recordFetchFailure(ctx, mailbox, err))
	}
	_, err = c.acknowledgeMail(ctx, mailbox, 0)
	if mailbox.Closing {
		// Without the acknowledgement, the relay only keeps the mail longer.
		err = errors.Join(err, c.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteClosingMailbox(mailbox.Address) }))
	}
	return err
}

// recordFetchFailure takes a draining mailbox that cannot be read as a sign that
// its relay is lost, together with the mail in its queue.
func (c *Client) recordFetchFailure(ctx context.Context, mailbox store.Mailbox, cause error) error {
	if !mailbox.Draining || ctx.Err() != nil {
		return nil
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		if err := tx.RequeueSubmissions(mailbox.Address, outgoing.LostSubmissionWindow); err != nil || !mailbox.Closing {
			return err
		}
		failureCount, err := tx.RecordClosingFailure(mailbox.Address)
		if err != nil || (failureCount < maxClosingFailures && !errors.Is(cause, fetch.ErrLoginRefused)) {
			return err
		}
		return tx.DeleteClosingMailbox(mailbox.Address)
	})
}

// followMailbox stores the mail of mailbox as it arrives, until ctx ends.
func (c *Client) followMailbox(ctx context.Context, mailbox store.Mailbox) {
	backoff := profile.RetryBackoff
	if mailbox.Draining {
		backoff = drainingBackoff
	}

	if mailbox.Closing {
		closer := c.NewTask("fetch closing mailbox", func(ctx context.Context) (time.Time, error) {
			return time.Time{}, c.syncMailbox(ctx, mailbox)
		})
		closer.Backoff = backoff
		closer.Wake()
		closer.Run(ctx)
		return
	}

	var unacknowledgedSize atomic.Int64
	// isScheduled is true while the acknowledger is going to run within
	// acknowledgementInterval anyway, so that new mail need not wake it.
	var isScheduled atomic.Bool
	// isOnline is true while the connection that has checked the cursor lasts.
	var isOnline atomic.Bool
	acknowledger := c.NewTask("acknowledge mail", func(ctx context.Context) (time.Time, error) {
		if isScheduled.Store(false); !isOnline.Load() {
			return time.Time{}, nil
		}
		interval := acknowledgementInterval
		if unacknowledgedSize.Load() >= acknowledgementSize {
			unacknowledgedSize.Store(0)
			interval = 0
		}
		next, err := c.acknowledgeMail(ctx, mailbox, interval)
		isScheduled.Store(err != nil || (!next.IsZero() && next.Sub(c.Clock.Now()) <= acknowledgementInterval))
		return next, err
	})
	acknowledger.Backoff = backoff
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { acknowledger.Run(ctx) })

	for failureCount := 0; ; failureCount++ {
		fetchCount := 0
		err := c.followSession(ctx, mailbox, func(size int64) {
			if fetchCount++; fetchCount == 1 {
				isOnline.Store(true)
				acknowledger.Wake()
				c.Emit(profile.MailboxOnline{Mailbox: mailbox.Address})
			}
			if unacknowledgedSize.Add(size) >= acknowledgementSize || !isScheduled.Load() {
				acknowledger.Wake()
			}
		})
		isOnline.Store(false)
		if fetchCount > 0 {
			failureCount = 0
		} else {
			err = errors.Join(err, c.recordFetchFailure(ctx, mailbox, err))
		}
		// An outage can last for the whole drain, so only its start is logged: the
		// lost connection, and the first attempt to restore it.
		if failureCount < 2 {
			c.LogFailure(ctx, "fetch mail", fmt.Errorf("%s: %w", mailbox.Address.Domain(), err))
		}
		if c.Clock.Sleep(ctx, backoff.Delay(failureCount)) != nil {
			return
		}
	}
}

// followSession follows mailbox on one connection until that fails. It calls
// onFetched with the number of bytes of each completed fetch.
func (c *Client) followSession(ctx context.Context, mailbox store.Mailbox, onFetched func(size int64)) error {
	reader, err := c.openMailbox(ctx, mailbox)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		size, err := c.fetchNewMail(ctx, reader)
		if err != nil {
			return err
		}
		onFetched(size)
		if err := reader.WaitForMail(ctx); err != nil {
			return err
		}
	}
}

// fetchNewMail stores the mail beyond the position of reader, and returns its size
// in bytes.
func (c *Client) fetchNewMail(ctx context.Context, reader *mailboxReader) (size int64, err error) {
	err = reader.Fetch(ctx, reader.lastUID, func(batch []fetch.Message) error {
		if err := c.receiveBatch(ctx, reader.owner, reader.UIDValidity(), batch); err != nil {
			return err
		}
		for _, message := range batch {
			size, reader.lastUID = size+int64(len(message.Raw)), message.UID
		}
		return nil
	})
	return size, err
}

// getLastStoredUID returns the cursor of a mailbox, or 0 if that belongs to
// another UIDVALIDITY.
func getLastStoredUID(tx *store.Tx, owner profile.Address, uidValidity uint32) (uint32, error) {
	progress, _, err := tx.GetMailboxProgress(owner)
	if err != nil || progress.Stored.UIDValidity != uidValidity {
		return 0, err
	}
	return progress.Stored.UID, nil
}

// acknowledgeMail reports the cursor of mailbox to its relay, if the cursor has
// moved and the last report is at least interval old, or if that report is
// presenceInterval old. It returns when the next report is due. The caller has
// read the mailbox to its end.
func (c *Client) acknowledgeMail(ctx context.Context, mailbox store.Mailbox, interval time.Duration) (time.Time, error) {
	progress, siblings, err := c.Devices.ApplyDeviceLinks(ctx, mailbox)
	if err != nil || progress == nil {
		return time.Time{}, err
	}
	if progress.Stored == progress.Acknowledged {
		interval = presenceInterval
	}
	now := c.Clock.Now()
	// The age is negative if the clock was set back.
	if age := now.Sub(progress.AcknowledgedAt); age >= 0 && age < interval {
		return progress.AcknowledgedAt.Add(interval), nil
	}
	err = devices.CallDeviceAPI(ctx, func(ctx context.Context) error {
		return c.API.PutDevice(ctx, profile.GetCredentials(mailbox), c.DeviceID, api.DeviceCursor(progress.Stored), siblings...)
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("acknowledge mail on %s: %w", mailbox.Address.Domain(), err)
	}
	crashpoint.Reach("client.fetch.after-acknowledge")
	return now.Add(presenceInterval), c.Store.Update(ctx, func(tx *store.Tx) error {
		if err := tx.DeleteOldDeliveries(mailbox.Address, now.Add(-outgoing.DeliveryLifetime)); err != nil {
			return err
		}
		return tx.SetAcknowledgedCursor(mailbox.Address, progress.Stored, now)
	})
}
