// Package move saves changes of the relay list and announces them.
package move

import (
	"context"

	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records  *records.Service
	Outgoing *outgoing.Service
	Hooks    Hooks
}

// Hooks are the calls into packages that import this one.
type Hooks struct {
	ReconcileChange func(ctx context.Context, force bool, announceChange func() error) error
	// Refresh, unless nil, applies the waiting mail within a short deadline. A relay's
	// failure is no error.
	Refresh func(ctx context.Context) error
}
