// Package move saves changes of the relay list and announces them.
package move

import (
	"golang.org/x/sync/singleflight"

	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records  *records.Service
	Outgoing *outgoing.Service

	// identityChecks lets concurrent logins at one relay share a proof.
	identityChecks singleflight.Group
}
