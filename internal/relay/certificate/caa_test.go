package certificate

import (
	"net"
	"testing"

	"github.com/miekg/dns"
)

func startNameServer(t *testing.T, zone []string) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	server := &dns.Server{PacketConn: socket, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		for _, line := range zone {
			if record, _ := dns.NewRR(line); record.Header().Name == query.Question[0].Name {
				reply.Answer = append(reply.Answer, record)
			}
		}
		_ = writer.WriteMsg(reply)
	})}
	go server.ActivateAndServe() //nolint:errcheck // It ends when the socket is closed.
	return socket.LocalAddr().String()
}

func TestCAARecordsThatDenyANewAccountAreFound(t *testing.T) {
	const bound = `chat.a.test. CAA 0 issue "ca.test;accounturi=https://ca.test/acct/1"`
	for name, test := range map[string]struct {
		zone          []string
		expectedCount int
	}{
		"none":                   {nil, 0},
		"bound to an account":    {[]string{bound}, 1},
		"also an unbound one":    {[]string{bound, `chat.a.test. CAA 0 issue "CA.test"`}, 0},
		"other issuer of parent": {[]string{`a.test. CAA 0 issue "other.test"`, `a.test. CAA 0 issue ";"`}, 2},
		"parent is overridden":   {[]string{`a.test. CAA 0 issue ";"`, `chat.a.test. CAA 0 iodef "mailto:a@a.test"`}, 0},
		"other challenge":        {[]string{`chat.a.test. CAA 0 issue "ca.test; validationmethods=http-01"`}, 1},
		"own challenge":          {[]string{`chat.a.test. CAA 0 issue "ca.test; validationmethods=http-01,tls-alpn-01"`}, 0},
	} {
		denying, err := CAAChecker{Issuer: "ca.test", NameServer: startNameServer(t, test.zone)}.FindDenial(t.Context(), "chat.a.test")
		if err != nil || len(denying) != test.expectedCount {
			t.Errorf("%s: FindDenial = %q, %v, expected %d records", name, denying, err, test.expectedCount)
		}
	}
}
