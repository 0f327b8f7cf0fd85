package drains

import (
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records  *records.Service
	Outgoing *outgoing.Service
	Moves    *move.Service
}
