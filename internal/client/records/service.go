package records

import (
	"sync/atomic"

	"example.org/vostok/internal/client/profile"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile

	absence   absenceCheck
	lastState atomic.Pointer[parsedState]
}
