package interop

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

// startTunnel returns the URL of an HTTP proxy that reaches the first relayCount relays and
// nothing else. It maps port 443 to the relay's, and no other standard port.
func startTunnel(t *testing.T, relays *relaytest.Network, relayCount int) string {
	targets := map[string]net.Addr{}
	for index := range relayCount {
		targets[relays.Domain(index)+":443"] = relays.Addr(index, network.HTTPS)
		for _, service := range []network.Service{network.IMAP, network.Submission} {
			target := relays.Addr(index, service)
			targets[relays.Domain(index)+":"+strconv.Itoa(target.Port)], targets[target.String()] = target, target
		}
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		target := targets[request.Host]
		if request.Method != http.MethodConnect || target == nil {
			writer.WriteHeader(http.StatusBadGateway) // The core hangs on a refusal with a body.
			return
		}
		upstream, err := net.Dial("tcp", target.String())
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer downstream.Close()
		// A failed write or copy ends the tunnel, which the core then reports.
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream); upstream.Close() }()
		_, _ = io.Copy(downstream, upstream)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The relay's ports are random, so the core can find them only in the
// autoconfiguration. It cannot be given the test's certificate authority, so the
// test supplies the login that the core would make up for the link.
func TestDeltaChatJoinsByAutoconfiguration(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	tunnel := startTunnel(t, relays, 1)
	user := &deltaChatUser{t: t, relays: relays, process: startCore(t)}
	user.process.callMethod(t, &user.accountID, "add_account")
	for _, setting := range [][2]string{
		{"autorelay", "0"}, {"stats_sending", "0"}, {"webxdc_realtime_enabled", "0"}, {"proxy_url", tunnel}, {"proxy_enabled", "1"},
	} {
		user.callMethod(nil, "set_config", setting[0], setting[1])
	}
	var invitation struct{ Kind, Domain string }
	if user.callMethod(&invitation, "check_qr", "dcaccount:relay1.test"); invitation.Kind != "account" || invitation.Domain != "relay1.test" {
		t.Fatalf("the core reads the invitation as %+v, expected an account on relay1.test", invitation)
	}
	login := api.Credentials{Address: "newcomer1@relay1.test", Password: rand.Text()}
	user.callMethod(nil, "add_or_update_transport", map[string]any{
		"addr": login.Address, "password": login.Password, "certificateChecks": "acceptInvalidCertificates",
	})
	if userCount := relays.GetStatus(0).RemainingUsers; userCount != 1 {
		t.Fatalf("relay has %d users, expected 1", userCount)
	}
}
