package account

import (
	"context"
	"errors"
	"fmt"

	"example.org/vostok/internal/relay/store"
)

const (
	tableCounts     = store.TableAccount + 1 // State -> number of accounts
	tableAllRetired = store.TableAccount + 2 // -> 1 after RetireUnknownAddresses
)

var (
	// ErrLimited matches a temporary refusal by a rate limit. The text of such
	// an error is safe to show to the peer.
	ErrLimited = errors.New("try again later")
	// ErrSignUpsClosed matches ErrDenied.
	ErrSignUpsClosed = fmt.Errorf("%w: this relay accepts no new accounts", ErrDenied)
)

// Gate decides whether a client may try to log in or sign up. An error from it
// is returned by Login. The context is that of the call to Login.
type Gate interface {
	AdmitLogin(ctx context.Context) error
	AdmitSignUp(ctx context.Context) error
	// CountSignUp runs in the transaction that creates an admitted account. An error cancels that.
	CountSignUp(tx *store.Tx) error
	RecordWrongPassword(ctx context.Context)
}

// openGate admits everyone.
type openGate struct{}

func (openGate) AdmitLogin(context.Context) error    { return nil }
func (openGate) AdmitSignUp(context.Context) error   { return nil }
func (openGate) CountSignUp(*store.Tx) error         { return nil }
func (openGate) RecordWrongPassword(context.Context) {}

func buildCountKey(state State) store.Key { return store.NewKey(tableCounts).AppendByte(byte(state)) }

// Count returns the number of accounts in a state.
func Count(reader store.Reader, state State) (uint64, error) {
	return store.GetUint(reader, buildCountKey(state))
}

type remoteAddressKey struct{}

// WithRemoteAddress tells a Gate the "host:port" address of the client that logs
// in with the returned context.
func WithRemoteAddress(ctx context.Context, remoteAddress string) context.Context {
	return context.WithValue(ctx, remoteAddressKey{}, remoteAddress)
}

// GetRemoteAddress returns the value given to WithRemoteAddress, or "".
func GetRemoteAddress(ctx context.Context) string {
	remoteAddress, _ := ctx.Value(remoteAddressKey{}).(string)
	return remoteAddress
}
