// Package outgoing carries out the ledger's decisions about mail: it submits queued
// messages, collects the evidence of their delivery, and keeps siblings in step.
package outgoing

import (
	"context"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Chat     *chat.Service
	Hooks    Hooks

	deferrals deferrals
}

// Hooks tell the other parts of the device what a relay has reported.
type Hooks struct {
	// ReadBeforeSending applies the waiting mail and the siblings' changes. An error
	// prevents the submission.
	ReadBeforeSending func(ctx context.Context) error
	// HandleRestore is called when the relay of owner has lost part of its state.
	HandleRestore func(tx *store.Tx, owner profile.Address) error
	// HandleIncident is called when a loss or an outage affects the account's mail,
	// its updates included. It must not block.
	HandleIncident func()
}
