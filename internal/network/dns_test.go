package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// zone answers the queries of Go's own resolver over pipes. It is keyed by a type and a
// name. A missing key is an empty answer if the name has another type.
type zone struct {
	records  map[string][]dnsmessage.ResourceBody
	failures map[string]bool
}

func (z *zone) buildNetwork() *Network {
	return Public(PublicOptions{OwnHost: "own.test", DNS: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go z.serveQuery(server)
		return client, nil
	}}})
}

func (z *zone) serveQuery(connection net.Conn) {
	defer connection.Close()
	var length uint16
	var message dnsmessage.Message
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(connection, query); err != nil || message.Unpack(query) != nil {
		return
	}
	question := message.Questions[0]
	name := " " + question.Name.String()
	key := strings.TrimPrefix(question.Type.String(), "Type") + name
	message.Response, message.RecursionAvailable, message.RCode, message.Additionals = true, true, dnsmessage.RCodeNameError, nil
	for other := range z.records {
		if strings.HasSuffix(other, name) {
			message.RCode = dnsmessage.RCodeSuccess
		}
	}
	for _, body := range z.records[key] {
		message.Answers = append(message.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}, Body: body})
	}
	if z.failures[key] {
		message.RCode = dnsmessage.RCodeServerFailure
	}
	if reply, err := message.Pack(); err == nil {
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}
}

func newMX(preference uint16, host string) dnsmessage.ResourceBody {
	return &dnsmessage.MXResource{Pref: preference, MX: dnsmessage.MustNewName(host)}
}

func newA(last byte) dnsmessage.ResourceBody {
	return &dnsmessage.AResource{A: [4]byte{192, 0, 2, last}}
}

// The test calls only the resolver, so it opens no connection.
func TestOnlyAMissingDomainOrANullMXIsPermanent(t *testing.T) {
	type bodies = []dnsmessage.ResourceBody
	relays := (&zone{
		records: map[string]bodies{
			"MX ordered.test.": {newMX(20, "backup.test."), newMX(10, "Primary.test."), newMX(5, "missing.test.")}, "A ordered.test.": {newA(9)},
			"A primary.test.": {newA(1), newA(2), newA(3), newA(4), newA(5), newA(6), newA(7), newA(8), newA(9), newA(10)}, "A backup.test.": {newA(20)},
			"MX null.test.": {newMX(0, ".")}, "MX mixed.test.": {newMX(0, "."), newMX(1, "backup.test.")},
			"MX backed.test.": {newMX(1, "backup.test."), newMX(2, "primary.test."), newMX(2, "Own.test."), newMX(3, "ordered.test.")},
			"MX loop.test.":   {newMX(1, "own.test."), newMX(2, "backup.test.")}, "A own.test.": {newA(30)},
			"MX dangling.test.": {newMX(1, "dangling.test.")}, "TXT no-a.test.": nil, "TXT no-aaaa.test.": nil, "A no-mx.test.": {newA(1)},
		},
		failures: map[string]bool{"A no-a.test.": true, "AAAA no-aaaa.test.": true, "MX no-mx.test.": true, "AAAA backup.test.": true},
	}).buildNetwork()
	for domain, expected := range map[string]string{
		"ordered.test":  "[{192.0.2.1:25 primary.test} {192.0.2.2:25 primary.test} {192.0.2.3:25 primary.test} {192.0.2.20:25 backup.test}]",
		"backup.test":   "[{192.0.2.20:25 backup.test}]",
		"mixed.test":    "[{192.0.2.20:25 backup.test}]",
		"[192.0.2.7]":   "[{192.0.2.7:25 192.0.2.7}]",
		"backed.test":   "[{192.0.2.20:25 backup.test}]",
		"loop.test":     "permanent",
		"null.test":     "permanent",
		"missing.test":  "permanent",
		"dangling.test": "temporary", "no-a.test": "temporary", "no-aaaa.test": "temporary", "no-mx.test": "temporary",
	} {
		endpoints, err := relays.resolver.resolve(t.Context(), domain, SMTP)
		actual := fmt.Sprint(endpoints)
		if errors.Is(err, ErrUnknownDomain) {
			actual = "permanent"
		} else if err != nil {
			actual = "temporary"
		}
		if actual != expected {
			t.Errorf("%s resolves to %s (%v), expected %s", domain, actual, err, expected)
		}
	}
}

// A name with a final dot is the only one that is asked for, whatever resolv.conf says.
func TestFailedKeyLookupTriesNoSearchDomainAndOnlySuccessIsCached(t *testing.T) {
	answers := &zone{
		records:  map[string][]dnsmessage.ResourceBody{"TXT key.test.": {&dnsmessage.TXTResource{TXT: []string{"p=", "key"}}}},
		failures: map[string]bool{"TXT failing.test.": true},
	}
	relays := answers.buildNetwork()
	var names []string
	spy := relays.resolver.(*dnsResolver)
	spy.DNS = recordingDNS{spy.DNS, &names}
	for range 2 {
		records, err := relays.LookupTXT(t.Context(), "key.test")
		if _, failure := relays.LookupTXT(t.Context(), "failing.test"); err != nil || fmt.Sprint(records) != "[p=key]" || failure == nil || isNotFound(failure) {
			t.Errorf("the lookups returned %q, %v and %v, expected a key and a temporary error", records, err, failure)
		}
	}
	if expected := "[key.test. failing.test. failing.test.]"; fmt.Sprint(names) != expected {
		t.Errorf("the resolver was asked for %s, expected %s", names, expected)
	}
}

type recordingDNS struct {
	DNS
	names *[]string
}

func (d recordingDNS) LookupTXT(ctx context.Context, name string) ([]string, error) {
	*d.names = append(*d.names, name)
	return d.DNS.LookupTXT(ctx, name)
}

// slowDNS answers each query for a TXT record after a delay.
type slowDNS struct {
	DNS
	isUp *atomic.Bool
}

func (d slowDNS) LookupTXT(context.Context, string) ([]string, error) {
	if time.Sleep(5 * time.Second); d.isUp.Load() {
		return []string{"key"}, nil
	}
	return nil, &net.DNSError{IsTimeout: true}
}

func TestSlowNameDelaysOnlyItsFirstCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUp atomic.Bool
		var results []string
		relays := Public(PublicOptions{DNS: slowDNS{isUp: &isUp}})
		for index := range 4 {
			isUp.Store(index >= 2)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			start := time.Now()
			records, _ := relays.LookupTXT(ctx, "key.test")
			results = append(results, fmt.Sprint(records, time.Since(start)))
			cancel()
			time.Sleep(10 * time.Second)
		}
		if expected := "[[] 1s [] 0s [] 0s [key] 0s]"; fmt.Sprint(results) != expected {
			t.Errorf("the lookups returned %s, expected %s", results, expected)
		}
	})
}

func TestNextMailHostIsTriedAfterAFailedGreeting(t *testing.T) {
	relays := (&zone{records: map[string][]dnsmessage.ResourceBody{
		"MX a.test.": {newMX(1, "first.test."), newMX(2, "second.test.")}, "A first.test.": {newA(1)}, "A second.test.": {newA(2)},
	}}).buildNetwork().WithDialer(func(context.Context, string, string) (net.Conn, error) {
		client, _ := net.Pipe()
		return client, nil
	})
	host, err := DialWithHandshake(t.Context(), relays, "a.test", SMTP, func(_ net.Conn, endpoint Endpoint) (string, error) {
		if endpoint.ServerName == "first.test" {
			return "", errors.New("421 busy")
		}
		return endpoint.ServerName, nil
	})
	if host != "second.test" || err != nil {
		t.Errorf("DialWithHandshake returned %q and %v, expected the second host", host, err)
	}
}

func TestOnlyHostsThatCannotHaveACertificateMaySelfSign(t *testing.T) {
	relays := Public(PublicOptions{})
	for host, expected := range map[string]bool{"_test.example.org": true, "192.0.2.1": true, "example.org": false, "a._b.example.org": false} {
		if actual := relays.WithSelfSignedRelays().TLSConfig(host).InsecureSkipVerify; actual != expected || relays.TLSConfig(host).InsecureSkipVerify {
			t.Errorf("verification of %s is skipped: %t, expected %t, and only for relays", host, actual, expected)
		}
	}
}
