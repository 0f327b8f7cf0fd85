// Package move saves changes of the relay list and announces them.
package move

import (
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records  *records.Service
	Outgoing *outgoing.Service
}
