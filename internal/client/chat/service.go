package chat

import (
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Contacts *contacts.Service
	Records  *records.Service

	certificates certificateCache
	cursor       messageCursor
	stampClock   stampClock
}
