package mailauth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emersion/go-msgauth/dkim"
)

const shortMessage = "From: <a@origin.test>\r\n\r\nbody\r\n"

func generateSigner(t testing.TB) *Signer {
	key, err := GenerateKey()
	signer, signerErr := NewSigner("origin.test", DefaultSelector, key)
	if err := errors.Join(err, signerErr); err != nil {
		t.Fatal(err)
	}
	return signer
}

func TestEd25519IsUsedOnlyWhileItsRecordIsPublished(t *testing.T) {
	signer, other := generateSigner(t), generateSigner(t)
	synctest.Test(t, func(t *testing.T) {
		records := map[string]string{}
		publish := func(published *Signer) {
			name, value := published.GetRecord()
			records[name] = value
		}
		lookupTXT := func(_ context.Context, name string) ([]string, error) {
			if value, found := records[name]; found {
				return []string{value}, nil
			}
			return nil, &net.DNSError{IsNotFound: true}
		}
		selector := KeySelector{Signer: signer, LookupTXT: lookupTXT, PropagationDelay: 2 * recordCheckInterval}
		expectAlgorithms := func(algorithms ...string) {
			t.Helper()
			for _, expected := range algorithms {
				signature, err := selector.SelectSigner(t.Context()).Sign([]byte(shortMessage))
				message := []byte(signature + shortMessage)
				results, libraryErr := dkim.VerifyWithOptions(bytes.NewReader(message), &dkim.VerifyOptions{
					LookupTXT: func(name string) ([]string, error) { return lookupTXT(t.Context(), name) },
				})
				if err := errors.Join(err, libraryErr, results[0].Err, Verify(t.Context(), message, "origin.test", lookupTXT)); err != nil || !strings.Contains(signature, "a="+expected) {
					t.Fatalf("signature is %q with the error %v, expected a valid one of %s", signature, err, expected)
				}
				time.Sleep(recordCheckInterval)
			}
		}
		publish(signer)
		expectAlgorithms("rsa", "rsa", "rsa")
		publish(signer.GetEd25519Signer())
		expectAlgorithms("rsa", "rsa", "ed25519", "ed25519")
		publish(other.GetEd25519Signer())
		expectAlgorithms("rsa", "rsa", "rsa")
	})
}

func TestEd25519KeyFileSignsAndQuotesInItsRecordAreIgnored(t *testing.T) {
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	signer, signerErr := NewSigner("origin.test", DefaultSelector, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
	if err := errors.Join(err, signerErr); err != nil {
		t.Fatal(err)
	}
	for _, signer := range []*Signer{signer, signer.GetEd25519Signer(), generateSigner(t)} {
		_, record := signer.GetRecord()
		signature, err := signer.Sign([]byte(shortMessage))
		for _, published := range []string{record, record[:40] + `" "` + record[40:], `"` + record + `"`} {
			lookupTXT := func(context.Context, string) ([]string, error) { return []string{published}, nil }
			if err := errors.Join(err, Verify(t.Context(), []byte(signature+shortMessage), "origin.test", lookupTXT)); err != nil {
				t.Errorf("with the record %s: %v", published, err)
			}
		}
	}
}

func BenchmarkSignByAlgorithm(b *testing.B) {
	signer := generateSigner(b)
	for name, signer := range map[string]*Signer{"rsa": signer, "ed25519": signer.GetEd25519Signer()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := signer.Sign([]byte(shortMessage)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
