// Package records keeps the account state and the locator, in the profile and in
// signed records on relays.
package records

import (
	"context"
	"time"

	"example.org/vostok/internal/client/profile"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Hooks Hooks
}

// Hooks are the calls into packages that import this one.
type Hooks struct {
	ReconcileAnnouncements func(ctx context.Context, force bool) (next time.Time, err error)
}
