package network

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A stock relay routes by the offered protocol and confirms none. So does a plain web server.
func TestMailOnTheHTTPSPortNeedsAGreeting(t *testing.T) {
	web := httptest.NewTLSServer(http.NotFoundHandler())
	defer web.Close()
	errBlocked := errors.New("port is blocked")
	for _, greeting := range []string{"* OK Ready\r\n", ""} {
		relays := Public(PublicOptions{AllowedPrivate: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
		relays = relays.WithKeyPins(keyPinMap{}).WithDialer(func(_ context.Context, _, hostPort string) (net.Conn, error) {
			if hostPort != "127.0.0.1:443" {
				return nil, errBlocked
			}
			deviceSide, relaySide := net.Pipe()
			go func() {
				defer relaySide.Close()
				_, _ = io.WriteString(tls.Server(relaySide, &tls.Config{Certificates: web.TLS.Certificates, SessionTicketsDisabled: true}), greeting)
				if greeting != "" {
					_, _ = io.Copy(io.Discard, relaySide) // A pipe whose peer has closed takes no deadline.
				}
			}()
			return deviceSide, nil
		})
		connection, err := relays.DialMail(t.Context(), "[127.0.0.1]", IMAP)
		if greeting == "" {
			if !errors.Is(err, errBlocked) {
				t.Errorf("without a greeting, DialMail returned %v, expected the error of the IMAP port", err)
			}
			continue
		}
		require.NoError(t, err)
		if received, _ := io.ReadAll(io.LimitReader(connection, int64(len(greeting)))); string(received) != greeting {
			t.Errorf("the connection yields %q, expected %q", received, greeting)
		}
		connection.Close()
	}
}

func TestMailUsesTheHTTPSPortInTimeIfAFirewallAcceptsAndStaysSilent(t *testing.T) {
	web := httptest.NewTLSServer(http.NotFoundHandler())
	defer web.Close()
	for pinnedKey, expected := range map[string]error{"": nil, "earlier": ErrKeyChanged} {
		synctest.Test(t, func(t *testing.T) {
			relays := Public(PublicOptions{AllowedPrivate: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
			relays = relays.WithKeyPins(keyPinMap{"[127.0.0.1]": pinnedKey}).WithDialer(func(_ context.Context, _, hostPort string) (net.Conn, error) {
				deviceSide, relaySide := net.Pipe()
				go func() {
					defer relaySide.Close()
					if hostPort == "127.0.0.1:443" {
						_, _ = io.WriteString(tls.Server(relaySide, &tls.Config{Certificates: web.TLS.Certificates, SessionTicketsDisabled: true}), "* OK Ready\r\n")
					}
					_, _ = io.Copy(io.Discard, relaySide)
				}()
				return deviceSide, nil
			})
			// This is the shortest timeout of a client's login.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			connection, err := relays.DialMail(ctx, "[127.0.0.1]", IMAP)
			if err == nil {
				connection.Close()
			}
			if !errors.Is(err, expected) {
				t.Errorf("with the pinned key %q, DialMail returned %v, expected %v", pinnedKey, err, expected)
			}
		})
	}
}
