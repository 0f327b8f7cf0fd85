package engine

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/relay/relaytest"
)

func TestCreateDoesNotSignUpIfTheProfileCannotBeWritten(t *testing.T) {
	relays, directory := relaytest.Start(t, 1, relaytest.Options{}), filepath.Join(t.TempDir(), "profile")
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "missing", "profile"), directory))
	options := types.Options{Network: relays.Network(), WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			t.Errorf("Create has sent %s %s", request.Method, request.URL.Path)
			return next.RoundTrip(request)
		})
	}}
	if _, err := Create(t.Context(), directory, relays.Domain(0), options); err == nil {
		t.Error("Create has succeeded")
	}
}
