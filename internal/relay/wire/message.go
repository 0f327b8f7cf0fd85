package wire

import (
	"bytes"
	"context"
	"io"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxSmallBytes is the size up to which a message is read before its
	// reservation. Most chat is smaller, and needs only a small one.
	maxSmallBytes = 16 << 10
	// A small message is charged for the copies that its checks and its
	// transaction make.
	smallCopyCount = 4
)

// Message is a received message with the resources that it holds.
type Message struct {
	// Envelope has only Data or Body at first.
	envelope.Envelope
	database    *store.Store
	body        store.Body
	Reservation *budget.Reservation
}

// ReadMessage reads source, which reads from c and limits its own length. It charges
// the memory to the owner of ctx, and streams a large message to database. An error
// of source is returned as it is. beforeLarge runs before a long transfer.
func (c *Conn) ReadMessage(ctx context.Context, database *store.Store, memory *budget.Budget, source io.Reader, beforeLarge func()) (*Message, error) {
	start, err := io.ReadAll(io.LimitReader(source, maxSmallBytes+1))
	if err != nil {
		return nil, err
	}
	message := &Message{database: database}
	if len(start) <= maxSmallBytes {
		message.Data = start
		message.Reservation, err = memory.Reserve(ctx, budget.GetOwner(ctx), smallCopyCount*int64(len(start)))
		return message, err
	}
	beforeLarge()
	if message.Reservation, err = memory.Reserve(ctx, budget.GetOwner(ctx).ForTransfer(), intake.ReadMemoryBytes); err != nil {
		return nil, err
	}
	defer c.Watch(message.Reservation)()
	if message.Envelope, err = intake.ReadMessage(ctx, database, io.MultiReader(bytes.NewReader(start), source)); err != nil {
		message.Reservation.Release()
		return nil, err
	}
	message.body = message.Body
	return message, nil
}

// Release frees the memory, and the body unless a transaction has retained it.
func (m *Message) Release(ctx context.Context) {
	m.Reservation.Release()
	m.database.DiscardBody(ctx, m.body)
}
