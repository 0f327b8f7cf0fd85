package chat

import (
	"context"
	"sync/atomic"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

// messageCursor lets Run report the messages that other processes store.
type messageCursor struct {
	isActive atomic.Bool
	// reportedID is the ID up to which every message has had its event.
	reportedID atomic.Int64
}

// FollowOtherProcesses makes ReportForeignMessages cover the messages stored from now on.
func (c *Service) FollowOtherProcesses(ctx context.Context) error {
	return c.Store.View(ctx, func(tx *store.Tx) error {
		lastID, err := tx.GetLastMessageID()
		c.cursor.reportedID.Store(lastID)
		c.cursor.isActive.Store(err == nil && c.Options.OnEvent != nil)
		return err
	})
}

// ReportForeignMessages calls storeMail, which may be nil, and emits MessageStored for the
// incoming messages that other processes stored before it.
func (c *Service) ReportForeignMessages(tx *store.Tx, storeMail func() error) error {
	isActive := c.cursor.isActive.Load()
	if !isActive && storeMail == nil {
		return nil
	}
	if !isActive {
		tx.Notify(store.TopicChat) // Another process may be following.
		return storeMail()
	}
	filter := store.MessageFilter{AfterID: c.cursor.reportedID.Load(), IncomingOnly: true, OldestFirst: true, Now: c.Clock.Now()}
	err := tx.ScanMessages(filter, func(row store.Message) error {
		tx.OnCommit(func() {
			// The callbacks of an earlier transaction may have run meanwhile.
			if row.ID > c.cursor.reportedID.Load() {
				c.Emit(types.MessageStored{Message: NewMessage(row)})
			}
		})
		return nil
	})
	if err == nil && storeMail != nil {
		err = storeMail()
	}
	if err != nil {
		return err
	}
	lastID, err := tx.GetLastMessageID()
	tx.OnCommit(func() { c.cursor.reportedID.Store(lastID) })
	return err
}
