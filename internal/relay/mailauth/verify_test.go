package mailauth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-msgauth/dkim"
	"pgregory.net/rapid"
)

func signWithLibrary(options dkim.SignOptions, message string) (string, error) {
	var signed bytes.Buffer
	err := dkim.Sign(&signed, strings.NewReader(message), &options)
	return signed.String(), err
}

// A stock relay's signature expires after five days, and a drain runs for thirty.
func TestExpiredSignatureOfForwardedMailIsValid(t *testing.T) {
	signer := createSigner(t, "origin.test")
	options := signer.options
	options.Expiration = time.Now().Add(-25 * 24 * time.Hour)
	signed, err := signWithLibrary(options, sampleMessage)
	if err != nil || !strings.Contains(signed, "x=") {
		t.Fatalf("signing returned %q and %v, expected an expiry time", signed, err)
	}
	if err := Verify(t.Context(), []byte(signed), "origin.test", createLookup(signer)); err != nil {
		t.Error(err)
	}
}

func TestSignaturesOfAnotherImplementationVerifyInEveryForm(t *testing.T) {
	rsaSigner := createSigner(t, "origin.test")
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	forms := rapid.SampledFrom([]dkim.Canonicalization{dkim.CanonicalizationSimple, dkim.CanonicalizationRelaxed})
	drawText := func(t *rapid.T, pieces ...string) string {
		return strings.Join(rapid.SliceOfN(rapid.SampledFrom(pieces), 0, 8).Draw(t, "pieces"), "")
	}
	rapid.Check(t, func(t *rapid.T) {
		options, lookup := rsaSigner.options, createLookup(rsaSigner)
		options.HeaderCanonicalization, options.BodyCanonicalization = forms.Draw(t, "header"), forms.Draw(t, "body")
		options.HeaderKeys = []string{"From", "From", "Subject", "Subject", "To"}
		if rapid.Bool().Draw(t, "usesEd25519") {
			options.Signer = private
			lookup = func(context.Context, string) ([]string, error) {
				return []string{"unrelated", "k=ed25519; s=email; p=" + base64.StdEncoding.EncodeToString(public)}, nil
			}
		}
		header := "SUBJECT:" + drawText(t, "a", " ", "\t", "\r\n x") + "\r\nFrom: a@origin.test\r\nSubject: second\r\n\r\n"
		body := drawText(t, "a", " ", "\t", "\r\n", strings.Repeat("b", copyBufferBytes-1)) + "\r\n"
		signed, err := signWithLibrary(options, header+body)
		if err != nil {
			t.Fatal(err)
		}
		if err := Verify(t.Context(), []byte(signed), "origin.test", lookup); err != nil {
			t.Fatal(err)
		}
		for _, changed := range []string{signed + "a", "To: b\r\n" + signed, strings.Replace(signed, "second", "other", 1)} {
			if Verify(t.Context(), []byte(changed), "origin.test", lookup) == nil {
				t.Fatalf("a changed message verified: %.400q", changed)
			}
		}
	})
}

func TestStaleKeyRecordsDoNotHideTheCurrentOne(t *testing.T) {
	signer := createSigner(t, "origin.test")
	signed, stale := signMessage(t, signer, sampleMessage), "k=ed25519; p="+base64.StdEncoding.EncodeToString(make([]byte, ed25519.PublicKeySize))
	for staleCount := range maxKeyRecordCount + 1 {
		err := Verify(t.Context(), []byte(signed), "origin.test", func(ctx context.Context, name string) ([]string, error) {
			records, err := createLookup(signer)(ctx, name)
			return append(slices.Repeat([]string{stale}, staleCount), records...), err
		})
		if isExpected := staleCount < maxKeyRecordCount; (err == nil) != isExpected {
			t.Errorf("after %d stale records Verify returned %v, expected success: %t", staleCount, err, isExpected)
		}
	}
}

func TestReadErrorIsNoVerdictOnTheMessage(t *testing.T) {
	signer := createSigner(t, "origin.test")
	signed := signMessage(t, signer, sampleMessage+strings.Repeat("text\r\n", 2000))
	header, err := ReadHeader(io.NewSectionReader(failingReader{signed}, 0, int64(len(signed))))
	if err != nil {
		t.Fatal(err)
	}
	_, keyErr := header.ReadDeduplicationKey()
	if err := header.Verify(t.Context(), "origin.test", createLookup(signer)); !errors.Is(err, ErrUnreadable) || !errors.Is(keyErr, ErrUnreadable) {
		t.Errorf("Verify returned %v and ReadDeduplicationKey %v, expected ErrUnreadable", err, keyErr)
	}
}

// failingReader can read only its first 4 KiB.
type failingReader struct{ text string }

func (r failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) > 4<<10 {
		return 0, errors.New("disk error")
	}
	return copy(buffer, r.text[offset:]), nil
}
