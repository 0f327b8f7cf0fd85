// Package records keeps the account state and the locator, in the profile and in
// signed records on relays.
package records

import (
	"example.org/vostok/internal/client/profile"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile

	absence absenceCheck
}
