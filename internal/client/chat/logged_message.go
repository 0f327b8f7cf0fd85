package chat

import (
	"errors"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

// CompleteMessage returns the present state of the message of a logged event, or logged itself if that is deleted.
func (c *Service) CompleteMessage(tx *store.Tx, logged types.Message) (types.Message, error) {
	row, err := c.requireMessage(tx, logged.ID)
	if errors.Is(err, ErrMessageNotFound) || err == nil && row.MessageID != logged.MessageID {
		return logged, nil
	}
	return NewMessage(row), err
}
