package chat

import (
	"context"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Records  *records.Service
	Hooks    Hooks

	certificates certificateCache
	cursor       messageCursor
	stampClock   stampClock
}

// Hooks are the calls into packages that import this one.
type Hooks struct {
	// Refresh applies the waiting mail. With the returned context, SubmitOutgoing does not repeat that.
	Refresh          func(ctx context.Context) (context.Context, error)
	SubmitOutgoing   func(ctx context.Context) error
	PlanRepair       func(tx *store.Tx, contact store.Contact, message *pgpmime.Received) error
	ApplyAccountSync func(tx *store.Tx, incoming *IncomingMail) error
	// IsListHiddenFromSender reports whether message must not make its sender eligible for updates.
	IsListHiddenFromSender func(tx *store.Tx, message *pgpmime.Received) (bool, error)
	ApplyContactSync       func(tx *store.Tx, incoming *IncomingMail) error
}
