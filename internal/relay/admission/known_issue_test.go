package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

// The limit per client is absolute, however few accounts the relay has room for.
func TestKnownIssueOneClientTakesAllSignUps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{})
		gate := New(f.Store, f.Clock, nil, Limits{Accounts: 10_000, Connections: 100, AccountsPerConnection: 2, SignUpsPerHour: 1000})
		signUp := func(ip string) error {
			if err := gate.AdmitSignUp(gate.ChargeConnection(t.Context(), newConnection(gate, ip))); err != nil {
				return err
			}
			return f.Store.Update(t.Context(), gate.CountSignUp)
		}
		require.NoError(t, signUp("192.0.2.1"))
		for signUp("192.0.2.1") == nil {
			time.Sleep(time.Millisecond)
		}
		err := signUp("192.0.2.2")
		knownissue.ExpectFailure(t, err == nil, "the first sign-up of another client = %v, expected nil", err)
	})
}
