package engine

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/testutil"
)

func TestKnownIssueInterruptedReplacementOfAKeyPacketDelaysTheUpdate(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	login, otherLogin := relays.CreateAccount(1), relays.CreateAccount(1)
	entity, _ := certtest.NewPlainKey(t, login.Address)
	otherEntity, _ := certtest.NewPlainKey(t, otherLogin.Address)
	alice.importEntity(entity, login.Address)
	alice.importEntity(otherEntity, otherLogin.Address)
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{})
	require.NoError(t, err)
	require.NoError(t, entity.Subkeys[0].Revoke(packet.KeyCompromised, "", nil))
	require.NoError(t, entity.AddEncryptionSubkey(&packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Curve: packet.Curve25519}))

	var uploadCount atomic.Int32
	options := alice.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathUploads && request.Method == http.MethodPut && uploadCount.Add(1) > 1 {
				return nil, errors.New("the device is offline")
			}
			return next.RoundTrip(request)
		})
	}
	interrupted := (&testDevice{t: t, relays: relays, directory: alice.directory}).adoptClient(Open(alice.directory, options))
	interrupted.importEntity(entity, login.Address)
	_ = interrupted.Sync(t.Context()) // Its second upload fails.
	require.Greater(t, uploadCount.Load(), int32(1))
	relays.WaitUntil("the other contact has the update", func() bool {
		relays.Clock().Jump(2 * time.Minute)
		return len(relays.FetchMail(otherLogin)) > 0
	})
	relays.WaitUntilSettled()
	knownissue.ExpectFailure(t, len(relays.FetchMail(login)) == 1, "the contact has no update while the device is offline, expected 1")
}
