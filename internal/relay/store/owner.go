package store

import (
	"context"
	"strings"
)

// Owner names who is charged for a request: an account, a client prefix, a peer
// or a destination, with a prefix for its kind, such as "peer:example.org".
// Owners share commit time equally. The empty Owner is the relay itself.
type Owner string

// isInternal reports whether o is the relay itself, one of its tasks, or a destination
// for which it works.
func (o Owner) isInternal() bool {
	return o == "" || strings.HasPrefix(string(o), "task:") || strings.HasPrefix(string(o), "destination:")
}

type ownerKey struct{}

// WithOwner returns a context whose writes are charged to owner.
func WithOwner(ctx context.Context, owner Owner) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// GetOwner returns the Owner that WithOwner put in ctx, or the empty one.
func GetOwner(ctx context.Context) Owner {
	owner, _ := ctx.Value(ownerKey{}).(Owner)
	return owner
}
