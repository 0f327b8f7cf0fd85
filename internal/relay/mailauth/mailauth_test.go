package mailauth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
)

const sampleMessage = "From: Alice <Alice@Origin.test>\r\nMessage-ID: <1@localhost>\r\nSubject: [...]\r\n\r\nbody\r\n"

func createSigner(t testing.TB, domain string) *Signer {
	t.Helper()
	key, err := GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	signer, err := NewSigner(domain, DefaultSelector, key)
	if err != nil {
		t.Fatal(err)
	}
	return signer
}

func createLookup(signer *Signer) LookupTXT {
	return func(_ context.Context, name string) ([]string, error) {
		if recordName, value := signer.GetRecord(); name == recordName {
			return []string{value}, nil
		}
		return nil, &net.DNSError{Name: name, IsNotFound: true}
	}
}

func signMessage(t testing.TB, signer *Signer, message string) string {
	t.Helper()
	signature, err := signer.Sign([]byte(message))
	if err != nil {
		t.Fatal(err)
	}
	return signature + message
}

func TestVerifyRequiresAValidSignatureByTheAuthorDomain(t *testing.T) {
	signer, other := createSigner(t, "origin.test"), createSigner(t, "other.test")
	signed := signMessage(t, signer, sampleMessage)
	failLookup := func(context.Context, string) ([]string, error) { return nil, context.DeadlineExceeded }
	for _, test := range []struct {
		name, message, domain string
		lookup                LookupTXT
		expectedError         string
	}{
		{"valid", signed, "origin.test", createLookup(signer), ""},
		{"added trace field", "Received: by x\r\n" + signed, "origin.test", createLookup(signer), ""},
		{"unsigned", sampleMessage, "origin.test", createLookup(signer), "no DKIM signature"},
		{"other domain", signed, "other.test", createLookup(signer), "no DKIM signature"},
		{"subdomain", signed, "sub.origin.test", createLookup(signer), "no DKIM signature"},
		{"changed body", signed + "more\r\n", "origin.test", createLookup(signer), "body hash"},
		{"changed sender", strings.Replace(signed, "Alice@", "bob@", 1), "origin.test", createLookup(signer), "did not verify"},
		{"second From", "From: bob@origin.test\r\n" + signed, "origin.test", createLookup(signer), "did not verify"},
		{"unpublished key", signed, "origin.test", createLookup(other), "no key"},
		{"DNS failure", signed, "origin.test", failLookup, ErrKeyUnavailable.Error()},
	} {
		t.Run(test.name, func(t *testing.T) {
			err := Verify(t.Context(), []byte(test.message), test.domain, test.lookup)
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("Verify returned %v, expected %q", err, test.expectedError)
			}
			if errors.Is(err, ErrKeyUnavailable) != (test.name == "DNS failure") {
				t.Errorf("Verify returned %v, but only a DNS failure is temporary", err)
			}
		})
	}
	if forwarded := signMessage(t, other, signed); forwarded != signed {
		t.Errorf("a forwarding relay changed the message to %q", forwarded)
	}
}

func TestParseHeaderRefusesAnAmbiguousAuthor(t *testing.T) {
	for _, header := range []string{
		"Subject: no author",
		"From: a@x.test\r\nFrom: b@x.test",
		"From: a@x.test\r\nFrom : b@x.test",
		"From: a@x.test, b@x.test",
		"From: a@x.test\r\nSubject: x\rFrom: b@x.test",
		"Subject: x\nFrom: b@x.test",
		"From: not an address",
		"From: a@x.test\r\nno colon",
		"From: a@x.test\r\nX: " + strings.Repeat("x", MaxHeaderBytes),
	} {
		if parsed, err := ParseHeader([]byte(header + "\r\n\r\nbody")); err == nil {
			t.Errorf("ParseHeader(%.60q) returned From %s, expected an error", header, parsed.From)
		}
	}
}

func TestDeduplicationKeyCoversAuthorIDAndBodyOnly(t *testing.T) {
	computeKey := func(message string) []byte {
		header, err := ParseHeader([]byte(message))
		if err != nil {
			t.Fatal(err)
		}
		return header.ComputeDeduplicationKey()
	}
	for message, expectedEqual := range map[string]bool{
		"DKIM-Signature: v=1\r\n" + sampleMessage:           true,
		strings.TrimSuffix(sampleMessage, "\r\n"):           true,
		strings.Replace(sampleMessage, "Alice@", "bob@", 1): false,
		strings.Replace(sampleMessage, "<1@", "<2@", 1):     false,
		strings.Replace(sampleMessage, "body", "other", 1):  false,
	} {
		if isEqual := bytes.Equal(computeKey(message), computeKey(sampleMessage)); isEqual != expectedEqual {
			t.Errorf("key of %q is equal: %t, expected %t", message, isEqual, expectedEqual)
		}
	}
}

func TestNewSignerRefusesAMalformedKey(t *testing.T) {
	for _, key := range []string{"", "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"} {
		if _, err := NewSigner("origin.test", DefaultSelector, []byte(key)); err == nil {
			t.Errorf("NewSigner accepted %q", key)
		}
	}
}

func FuzzVerify(f *testing.F) {
	signer := createSigner(f, "origin.test")
	f.Add([]byte(signMessage(f, signer, sampleMessage)))
	f.Fuzz(func(t *testing.T, message []byte) {
		header, err := ParseHeader(message)
		if err == nil && Verify(t.Context(), message, header.From.Domain(), createLookup(signer)) == nil && header.From != "alice@origin.test" {
			t.Fatalf("a message from %s verified", header.From)
		}
	})
}

func BenchmarkDKIM(b *testing.B) {
	signer := createSigner(b, "origin.test")
	for _, lineCount := range []int{32, 350} {
		message := sampleMessage + strings.Repeat(strings.Repeat("A", 76)+"\r\n", lineCount)
		signed := []byte(signMessage(b, signer, message))
		b.Run(fmt.Sprintf("sign %d bytes", len(message)), func(b *testing.B) {
			for b.Loop() {
				signMessage(b, signer, message)
			}
		})
		b.Run(fmt.Sprintf("verify %d bytes", len(message)), func(b *testing.B) {
			for b.Loop() {
				if err := Verify(b.Context(), signed, "origin.test", createLookup(signer)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
