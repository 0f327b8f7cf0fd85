package contacts

import (
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Hooks Hooks
}

// Hooks are the calls into packages that import this one.
type Hooks struct {
	QueueContactChanges func(tx *store.Tx, contacts ...profile.Fingerprint) error
}
