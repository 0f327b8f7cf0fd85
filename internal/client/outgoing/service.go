// Package outgoing carries out the ledger's decisions about mail: it submits queued
// messages, asks the relays whether they have arrived, and keeps siblings in step. Its
// steps are Review, QueryDeliveries and Reconcile. The caller fetches mail before the last two.
package outgoing

import (
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Chat     *chat.Service
	Records  *records.Service

	deferrals deferrals
}
