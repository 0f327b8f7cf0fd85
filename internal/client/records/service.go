package records

import (
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	// HasOutstandingWork, unless nil, reports whether the newest change needs a device whatever the stage of its updates.
	HasOutstandingWork func(*announce.Account) bool

	absence absenceCheck
}
