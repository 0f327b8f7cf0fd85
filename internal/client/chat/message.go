package chat

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/notice"
)

// ErrMessageNotFound means that no message has the given ID.
var ErrMessageNotFound = errors.New("no such message")

// NewMessage converts a stored row.
func NewMessage(row store.Message) types.Message {
	var reactions map[profile.Fingerprint]string
	for user, reaction := range row.Details.Reactions {
		if reaction.Text == "" {
			continue
		}
		if reactions == nil {
			reactions = make(map[profile.Fingerprint]string)
		}
		reactions[user] = reaction.Text
	}
	return types.Message{
		ExpiresAt:       row.ExpiresAt,
		Quote:           row.Details.Quote,
		IsForwarded:     row.Details.IsForwarded,
		IsEdited:        !row.Details.EditedAt.IsZero(),
		IsNotice:        isNotice(row),
		IsFromNonMember: row.Details.IsFromNonMember,
		Reactions:       reactions,
		ID:              row.ID,
		MessageID:       row.MessageID,
		Contact:         row.Contact,
		Group:           row.Group,
		Attachments:     row.Details.Attachments,
		Outgoing:        row.Outgoing,
		From:            row.From,
		Text:            row.Text,
		State:           row.State,
		Failure:         row.Failure,
		SentAt:          row.SentAt,
		StoredAt:        row.StoredAt,
	}
}

func isNotice(row store.Message) bool {
	return isTimerChange(row) || row.Details.IsGroupChange || group.IsChange(row.Details.Headers) ||
		!row.Outgoing && row.From == notice.Sender(row.From.Domain())
}

// maxPreallocatedMessages bounds the memory that a range of IDs reserves.
const maxPreallocatedMessages = 2048

// ListMessages returns the messages that query selects, oldest first.
func (c *Service) ListMessages(query types.MessageQuery) ([]types.Message, error) {
	messages := []types.Message{}
	if span := query.BeforeID - query.AfterID; query.BeforeID > 0 && span > 0 && span <= maxPreallocatedMessages {
		messages = make([]types.Message, 0, span)
	}
	filter := store.MessageFilter{
		Contact: query.Contact, Group: query.Group, IncomingOnly: query.IncomingOnly, AfterID: query.AfterID, BeforeID: query.BeforeID,
		Limit: query.Limit, OldestFirst: query.FromOldest || (query.AfterID > 0 && query.BeforeID <= 0),
		SenderOrder: query.SenderOrder, Search: query.Search, Now: c.Clock.Now(),
	}
	err := c.Store.View(context.Background(), func(tx *store.Tx) error {
		err := tx.ScanMessages(filter, func(row store.Message) error {
			messages = append(messages, NewMessage(row))
			return nil
		})
		if err != nil {
			return err
		}
		return addDeliveryStates(tx, messages)
	})
	if err != nil {
		return nil, err
	}
	if !filter.OldestFirst {
		slices.Reverse(messages)
	}
	return messages, nil
}

// GetMessage returns the message with the given ID, or ErrMessageNotFound.
func (c *Service) GetMessage(id int64) (types.Message, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) (types.Message, error) {
		row, err := c.requireMessage(tx, id)
		if err != nil {
			return types.Message{}, err
		}
		messages := []types.Message{NewMessage(row)}
		err = addDeliveryStates(tx, messages)
		return messages[0], err
	})
}

// requireMessage finds only a message that the user sees.
func (c *Service) requireMessage(tx *store.Tx, id int64) (store.Message, error) {
	message, found, err := tx.GetMessage(id)
	if err == nil && (!found || message.Kind != store.KindShown || message.IsDeleted(c.Clock.Now())) {
		return store.Message{}, fmt.Errorf("%w: %d", ErrMessageNotFound, id)
	}
	return message, err
}
