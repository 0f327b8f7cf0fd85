package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const (
	// unstoredMailStateName holds an unstoredMail by address.
	unstoredMailStateName = "unstored_mail"
	// minFreeSpace is in bytes. With less, the profile may be unable to record an unstoredMail.
	minFreeSpace = 1 << 20
)

// unstoredMail describes a downloaded batch that the profile's disk has refused. It stays on the relay.
type unstoredMail struct {
	// Cursor is the position of its first mail.
	Cursor store.Cursor `json:"cursor"`
	// Size is the disk space that it needs, in bytes.
	Size    int64  `json:"size"`
	Problem string `json:"problem"`
}

// recordUnstoredMail makes checkMailFits refuse another download of mails, and GetStatus report them.
func (c *Client) recordUnstoredMail(ctx context.Context, mailbox profile.Address, uidValidity uint32, mails []chat.IncomingMail, cause error) {
	unstored := unstoredMail{Cursor: store.Cursor{UIDValidity: uidValidity, UID: mails[0].UID}, Problem: cause.Error()}
	for _, mail := range mails {
		// The content is written twice: to the write-ahead log, and then to the database file.
		contentSize := 0
		if mail.Received != nil {
			contentSize = len(mail.Received.Text)
			for _, attachment := range mail.Received.Attachments {
				contentSize += len(attachment.Data)
			}
		}
		unstored.Size += int64(max(len(mail.Raw), 2*contentSize))
	}
	c.unstoredSizes.Store(mailbox, unstored.Size)
	// If this fails too, describeDiskProblem reports the free space.
	_ = c.Store.Update(ctx, func(tx *store.Tx) error {
		byMailbox, err := loadUnstoredMail(tx)
		byMailbox[mailbox] = unstored
		return errors.Join(err, profile.SaveJSONState(tx, unstoredMailStateName, byMailbox))
	})
}

// checkMailFits fails while the disk cannot store the mail of mailbox that this Client has downloaded in vain.
func (c *Client) checkMailFits(mailbox profile.Address) error {
	if size, found := c.unstoredSizes.Load(mailbox); found {
		if err := c.Store.CheckWritable(size.(int64)); err != nil {
			return err
		}
		c.unstoredSizes.Delete(mailbox)
	}
	return nil
}

// loadUnstoredMail leaves out the mail that any process has stored since.
func loadUnstoredMail(tx *store.Tx) (map[profile.Address]unstoredMail, error) {
	recorded, err := profile.LoadJSONState[map[profile.Address]unstoredMail](tx, unstoredMailStateName)
	waiting := make(map[profile.Address]unstoredMail)
	for mailbox, unstored := range recorded {
		progress, found, progressErr := tx.GetMailboxProgress(mailbox)
		isBehind := progress.Stored.UID == 0 || progress.Stored.UIDValidity == unstored.Cursor.UIDValidity && progress.Stored.UID < unstored.Cursor.UID
		if err = errors.Join(err, progressErr); found && isBehind {
			waiting[mailbox] = unstored
		}
	}
	return waiting, err
}

// describeDiskProblem returns why the profile cannot store mail, or "".
func (c *Client) describeDiskProblem() string {
	byMailbox, err := profile.Read(c.Profile, loadUnstoredMail)
	if err == nil && len(byMailbox) > 0 {
		mailbox := slices.Min(slices.Collect(maps.Keys(byMailbox)))
		return fmt.Sprintf("mail waits on %s until this device can store %s: %s",
			mailbox.Domain(), bytesize.Format(byMailbox[mailbox].Size), byMailbox[mailbox].Problem)
	}
	if err = errors.Join(err, c.Store.CheckFreeSpace(minFreeSpace)); err != nil {
		return "this device may be unable to store mail: " + err.Error()
	}
	return ""
}

// recordFetchFailure marks the relay of mailbox as failing, unless the profile has caused failure.
func (c *Client) recordFetchFailure(ctx context.Context, mailbox profile.Address, failure error) error {
	if errors.Is(failure, store.ErrDatabase) {
		return nil
	}
	return c.Outgoing.RecordRelayResult(ctx, mailbox, failure)
}
