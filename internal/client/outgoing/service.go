// Package outgoing submits queued mail, tracks its delivery and copies it to siblings.
package outgoing

import (
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Chat     *chat.Service
}
