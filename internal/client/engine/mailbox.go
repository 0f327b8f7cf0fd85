package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/fetchedids"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
)

// An acknowledgement lets the relay delete mail. It costs the relay far more than
// a delivery, so Run sends few.
const (
	// acknowledgementInterval is the least time between two acknowledgements,
	// unless acknowledgementSize bytes were fetched since the first.
	acknowledgementInterval = 10 * time.Minute
	acknowledgementSize     = 4 << 20
	// presenceInterval is the longest time between two. It tells the relay that
	// the device is still in use.
	presenceInterval = 24 * time.Hour
)

// mailboxReader is a connection to a mailbox with its position.
type mailboxReader struct {
	*fetch.Session
	owner profile.Address
	// lastUID may lag behind the stored cursor, which other processes advance too.
	lastUID    uint32
	hasFetched bool
	// stopUID, unless 0, makes fetchNewMail return errBacklogRead instead of a further batch above it.
	stopUID uint32
}

// mailboxOpener is openMailbox, possibly with a timeout.
type mailboxOpener func(context.Context, store.Mailbox) (*mailboxReader, error)

// openMailbox connects to a mailbox. If the relay has lost the history that the
// cursor refers to, the mailbox is read from the start, and the deduplication
// keys drop what is stored already.
func (c *Client) openMailbox(ctx context.Context, mailbox store.Mailbox) (*mailboxReader, error) {
	// The cursor is read first, because another process may advance it later.
	var relay store.RelayState
	progress, err := profile.Read(c.Profile, func(tx *store.Tx) (progress store.MailboxProgress, err error) {
		if relay, err = tx.GetRelayState(mailbox.Address); err == nil {
			progress, _, err = tx.GetMailboxProgress(mailbox.Address)
		}
		return progress, err
	})
	if err != nil {
		return nil, err
	}
	cursor := &progress.Stored.UID
	if c.checkMailFits(mailbox.Address) != nil {
		cursor = nil // fetchNewMail reports the error.
	}
	check := fetch.IdentityCheck{Fallback: func(ctx context.Context) error { return c.VerifyLogin(ctx, profile.GetCredentials(mailbox)) }}
	if check.Pin, err = c.Moves.SelectLoginPin(profile.GetCredentials(mailbox)); err != nil {
		return nil, err
	}
	reading := c.Clock.Mark()
	session, err := fetch.DialAndVerify(ctx, c.Network, mailbox.Address, mailbox.Password, cursor, check)
	if err != nil {
		return nil, err
	}
	c.Tunnels.Add(session)
	reader := &mailboxReader{Session: session, owner: mailbox.Address, lastUID: progress.Stored.UID}
	if err = c.detectRestore(ctx, reader, progress, relay.Incarnation); err == nil {
		err = errors.Join(c.detectProfileCopy(ctx, reader), fetchedids.RecordLineage(ctx, c.Profile, mailbox.Address, session.GetLineage()),
			c.Chat.ApplyRelayTime(ctx, mailbox.Address.Domain(), session.GetRelayTime(), reading))
	}
	if err == nil && session.IsRemoved() {
		err = c.Drains.NoteRemoval(ctx, mailbox.Address)
	}
	if err != nil {
		session.Close()
		return nil, err
	}
	return reader, nil
}

// detectRestore compares the relay's incarnation with lastIncarnation, which belongs to progress. A relay that has come back
// with an old disk keeps its incarnation, and shows only in the cursor.
func (c *Client) detectRestore(ctx context.Context, reader *mailboxReader, progress store.MailboxProgress, lastIncarnation string) (err error) {
	// Another incarnation may have mail below the cursor that the last one lacked, as after a return to the original disk.
	isCursorValid := lastIncarnation == "" || lastIncarnation == reader.Incarnation() || reader.GetDeviceCursor(string(c.GetDeviceID())) >= reader.lastUID
	if isCursorValid && reader.lastUID != 0 {
		isCursorValid, err = reader.CheckCursor(ctx, progress.Stored.UIDValidity, progress.Stored.UID, progress.StoredDigest)
	}
	if err != nil || isCursorValid && lastIncarnation == reader.Incarnation() {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := tx.GetRelayState(reader.owner)
		if !isCursorValid {
			reader.lastUID, err = 0, errors.Join(err, resetMailboxProgress(tx, reader.owner))
		}
		if !isCursorValid || state.Incarnation != "" && state.Incarnation != reader.Incarnation() {
			err = errors.Join(err, c.handleRestore(tx, reader.owner))
		}
		state.Incarnation = reader.Incarnation()
		return errors.Join(err, tx.PutRelayState(reader.owner, state))
	})
}

// handleRestore repeats what the relay of owner may have lost with part of its state.
func (c *Client) handleRestore(tx *store.Tx, owner profile.Address) error {
	tx.NotifyWatcher()
	tx.OnCommit(func() { c.hasRestoredRelay.Store(true) })
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	delete(stored.Progress.Copies, owner.Domain())
	delete(stored.Progress.Locators, owner.Domain())
	drains.ReopenOrders(&stored.Account)
	return errors.Join(c.Records.SaveAccount(tx, stored), tx.SetDeviceLinks(owner, nil), tx.SetAcknowledgedCursor(owner, store.Cursor{}, time.Time{}),
		c.Siblings.RequestComparison(tx))
}

// syncMailbox stores the new mail of mailbox, and acknowledges it.
func (c *Client) syncMailbox(ctx context.Context, mailbox store.Mailbox, open mailboxOpener) error {
	if mailbox.Closing {
		_, err := c.syncClosingMailbox(ctx, mailbox, open)
		return err
	}
	reader, err := c.fetchMailbox(ctx, mailbox, open)
	if err != nil {
		return errors.Join(fmt.Errorf("fetch mail of %s: %w", mailbox.Address, err), c.recordFetchFailure(ctx, mailbox.Address, err))
	}
	context.AfterFunc(ctx, reader.Close) // The remaining requests use its connection.
	return c.reportFetch(ctx, mailbox, reader)
}

// reportFetch makes the requests that follow the fetch of reader.
func (c *Client) reportFetch(ctx context.Context, mailbox store.Mailbox, reader *mailboxReader) error {
	c.LogFailure(ctx, "ask for the shutdown notice", c.recoverNotice(ctx, mailbox.Address))
	err := errors.Join(c.repeatDrain(ctx, mailbox.Address), c.RecordRelayResult(ctx, mailbox.Address, nil))
	if err == nil {
		_, err = c.acknowledgeMail(reader.PinRequests(ctx), mailbox, 0)
	}
	return err
}

// fetchMailbox returns an open reader at the end of mailbox. A relay that finds damage in the
// middle of a message can only close the connection, so each position gets a second one.
func (c *Client) fetchMailbox(ctx context.Context, mailbox store.Mailbox, open mailboxOpener) (*mailboxReader, error) {
	var fetchErr error
	for failedAfterUID := int64(-1); ; {
		reader, err := open(ctx, mailbox)
		if err != nil {
			return nil, errors.Join(err, fetchErr)
		}
		if _, err = c.fetchNewMail(ctx, reader); err == nil {
			return reader, nil
		}
		fetchErr = markUnread(reader, err)
		if reader.Close(); !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) || int64(reader.lastUID) <= failedAfterUID {
			return nil, fetchErr
		}
		failedAfterUID = int64(reader.lastUID)
	}
}

// repeatDrain follows each login, because the relay may have lost the drain while it was away.
func (c *Client) repeatDrain(ctx context.Context, owner profile.Address) error {
	return c.DropRelayFailure(ctx, "repeat drain", c.Drains.RepeatDrain(ctx, owner))
}

// fetchNewMail stores the mail beyond the position of reader, and returns its size
// in bytes.
func (c *Client) fetchNewMail(ctx context.Context, reader *mailboxReader) (size int64, err error) {
	if err := c.checkMailFits(reader.owner); err != nil {
		return 0, err
	}
	hasGap := false
	copies := &copyFilter{client: c, remainingWait: maxCopyWait}
	defer copies.releaseLock()
	isCopy := func(head []byte) (bool, error) { return copies.isCopy(ctx, head) }
	err = reader.FetchFiltered(ctx, reader.lastUID, isCopy, func(batch []fetch.Message) error {
		defer copies.releaseLock()
		if reader.stopUID != 0 && size > 0 && batch[0].UID > reader.stopUID {
			return errBacklogRead
		}
		if err := c.receiveBatch(ctx, reader.owner, reader.UIDValidity(), batch); err != nil {
			return err
		}
		for _, message := range batch {
			hasGap = hasGap || message.UID != reader.lastUID+1
			size, reader.lastUID = size+int64(len(message.Raw)), message.UID
		}
		return nil
	})
	// Mail that is gone unread was lost in a restore of the relay, or was acknowledged by
	// this device before its own restore.
	if hasGap = hasGap || reader.lastUID < reader.GetLastAssignedUID() && !reader.hasFetched; (err == nil || errors.Is(err, errBacklogRead)) && hasGap {
		err = cmp.Or(c.Store.Update(ctx, c.Siblings.RequestComparison), err)
	}
	reader.hasFetched = true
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
// read the mailbox to its end, and has pinned ctx to that connection: another one may reach a
// relay that has come back with an old disk, where the cursor covers unread mail.
func (c *Client) acknowledgeMail(ctx context.Context, mailbox store.Mailbox, interval time.Duration) (time.Time, error) {
	progress, siblings, err := c.Devices.ApplyDeviceLinks(ctx, mailbox)
	if err != nil || progress == nil {
		return time.Time{}, err
	}
	// The first acknowledgement links the device, and a due presence report may do so again.
	now := c.Clock.Now()
	isDeferrable := interval > 0 && now.Sub(progress.AcknowledgedAt) < presenceInterval
	if progress.Stored == progress.Acknowledged {
		interval = presenceInterval
	}
	// The age is negative if the clock was set back.
	if age := now.Sub(progress.AcknowledgedAt); age >= 0 && age < interval {
		return progress.AcknowledgedAt.Add(interval), nil
	}
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	if err != nil {
		return time.Time{}, err
	}
	hasOtherAddress := slices.ContainsFunc(mailboxes, func(other store.Mailbox) bool {
		return !other.Draining && other.Address.Domain() != mailbox.Address.Domain()
	})
	err = devices.CallDeviceAPI(ctx, func(ctx context.Context) error {
		return c.API.AcknowledgeMail(ctx, profile.GetCredentials(mailbox), c.GetDeviceID(), api.DeviceRequest{
			DeviceCursor: api.DeviceCursor(progress.Stored), AccountRequest: api.AccountRequest{Devices: siblings}, IsDeferrable: isDeferrable,
			HasOtherAddress: hasOtherAddress && !mailbox.Draining,
		})
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("acknowledge mail on %s: %w", mailbox.Address.Domain(), err)
	}
	crashpoint.Reach("client.fetch.after-acknowledge")
	return now.Add(presenceInterval), c.Store.Update(ctx, func(tx *store.Tx) error {
		return tx.SetAcknowledgedCursor(mailbox.Address, progress.Stored, now)
	})
}
