package mailauth

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/format/eddsa"
)

const (
	// maxSignatures bounds the key lookups and RSA operations for one message.
	maxSignatures = 4
	// RFC 8301 section 3.2 sets the minimum. The maximum bounds the work.
	minKeyBits, maxKeyBits = 1024, 8192
)

// ErrKeyUnavailable reports that the lookup of a signing key failed in a way
// that a retry may resolve.
var ErrKeyUnavailable = errors.New("DKIM key lookup failed temporarily")

// ErrUnsigned reports that a message has no signature by the domain, valid or not.
var ErrUnsigned = errors.New("no DKIM signature")

// LookupTXT resolves DNS TXT records. It reports a name that does not exist
// with a *net.DNSError whose IsNotFound is true; other errors are temporary.
type LookupTXT func(ctx context.Context, name string) ([]string, error)

// Verify returns nil if message has a valid signature by exactly domain.
func Verify(ctx context.Context, message []byte, domain string, lookupTXT LookupTXT) error {
	header, err := ParseHeader(message)
	if err != nil {
		return fmt.Errorf("signature did not verify: %w", err)
	}
	return header.Verify(ctx, domain, lookupTXT)
}

// Verify returns nil if the message has a valid signature by exactly domain
// (RFC 6376 section 6.1).
//
// It ignores the expiry time, as section 3.5 permits: a drain forwards mail
// weeks after a stock relay has signed it for five days. The library that signs
// cannot be told to, so the steps are written out here.
func (h Header) Verify(ctx context.Context, domain string, lookupTXT LookupTXT) error {
	return h.VerifyAt(ctx, domain, lookupTXT, time.Time{})
}

// VerifyAt is like Verify, but a signature that expires before now is invalid.
func (h Header) VerifyAt(ctx context.Context, domain string, lookupTXT LookupTXT, now time.Time) error {
	fields, checkedCount := splitFields(string(h.section)), 0
	failure := fmt.Errorf("%w by %s", ErrUnsigned, domain)
	for _, signature := range fields {
		if signature.name != "dkim-signature" {
			continue
		}
		tags, err := parseTags(signature.getValue())
		if err != nil || !strings.EqualFold(tags["d"], domain) {
			continue
		}
		if expiry, parseErr := strconv.ParseInt(tags["x"], 10, 64); parseErr == nil && expiry < now.Unix() {
			err = errors.New("it has expired")
		} else {
			err = h.verifySignature(ctx, fields, signature, tags, lookupTXT)
		}
		switch {
		case err == nil || errors.Is(err, ErrUnreadable):
			return err
		case errors.Is(err, ErrKeyUnavailable):
			failure = ErrKeyUnavailable
		case !errors.Is(failure, ErrKeyUnavailable):
			failure = fmt.Errorf("invalid signature by %s: %w", domain, err)
		}
		if checkedCount++; checkedCount == maxSignatures {
			break
		}
	}
	return failure
}

func (h Header) verifySignature(ctx context.Context, fields []field, signature field, tags tagList, lookupTXT LookupTXT) error {
	domain, signedNames := strings.ToLower(tags["d"]), strings.Split(strings.ToLower(tags["h"]), ":")
	identity := strings.ToLower(tags["i"][strings.LastIndexByte(tags["i"], '@')+1:])
	keyType, hashName, _ := strings.Cut(tags["a"], "-")
	headerForm, bodyForm, _ := strings.Cut(tags["c"], "/")
	_, hasLength := tags["l"]
	switch forms := []string{"", "simple", "relaxed"}; {
	case tags["v"] != "1" || tags["s"] == "":
		return errors.New("the version is not 1, or the selector is missing")
	case hashName != "sha256":
		return fmt.Errorf("algorithm %.40q does not use SHA-256", tags["a"])
	case !slices.Contains(forms, headerForm) || !slices.Contains(forms, bodyForm):
		return fmt.Errorf("unknown canonicalization %.40q", tags["c"])
	case hasLength:
		return errors.New("it covers only a part of the body")
	case !slices.Contains(signedNames, "from"):
		return errors.New("it does not cover the From field")
	case identity != "" && identity != domain && !strings.HasSuffix(identity, "."+domain):
		return errors.New("its identity is in another domain")
	}
	keys, err := lookupKeys(ctx, strings.ToLower(tags["s"])+"._domainkey."+domain, lookupTXT)
	if err != nil {
		return err
	}
	// The header comes first, so that only the key's owner can have a body hashed.
	digest := hashFields(fields, signedNames, signature, headerForm == "relaxed")
	for _, key := range keys {
		if identity != "" && identity != domain && key.hasListItem("t", "s") {
			err = errors.New("its key permits no identity in a subdomain")
		} else if err = verifyDigest(key, keyType, digest, tags.decodeBase64("b")); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	bodyDigest := sha256.New()
	if err := writeCanonicalBody(bodyDigest, h.openBody(h.body.Size()), h.body.Size(), bodyForm == "relaxed"); err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if !bytes.Equal(bodyDigest.Sum(nil), tags.decodeBase64("bh")) {
		return errors.New("body hash did not verify")
	}
	return nil
}

// maxKeyRecordCount is the number of records of one selector that stock relays try.
const maxKeyRecordCount = 3

// lookupKeys returns up to maxKeyRecordCount usable key records (RFC 6376 section 3.6.1), and at least one.
func lookupKeys(ctx context.Context, name string, lookupTXT LookupTXT) (keys []tagList, _ error) {
	records, err := lookupTXT(ctx, name)
	if dnsError, isDNS := errors.AsType[*net.DNSError](err); err != nil && (!isDNS || !dnsError.IsNotFound) {
		return nil, ErrKeyUnavailable
	}
	for _, record := range records {
		// An operator who pastes a zone file's strings into a form publishes their quotes too.
		key, err := parseTags(strings.ReplaceAll(record, `"`, ""))
		if err == nil && key["p"] != "" && (key["v"] == "" || key["v"] == "DKIM1") &&
			(key["h"] == "" || key.hasListItem("h", "sha256")) &&
			(key["s"] == "" || key.hasListItem("s", "*") || key.hasListItem("s", "email")) {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("no key is published for its selector")
	}
	return keys[:min(len(keys), maxKeyRecordCount)], nil
}

func verifyDigest(key tagList, keyType string, digest, signature []byte) error {
	var isValid bool
	encoded := key.decodeBase64("p")
	switch {
	case keyType == "ed25519" && key["k"] == keyType && len(encoded) == ed25519.PublicKeySize: // RFC 8463
		isValid = eddsa.Verify(encoded, digest, signature)
	case keyType == "rsa" && (key["k"] == "" || key["k"] == keyType):
		parsed, err := x509.ParsePKIXPublicKey(encoded)
		if err != nil { // RFC 6376 names this form, and its example has the other.
			parsed, err = x509.ParsePKCS1PublicKey(encoded)
		}
		public, isRSA := parsed.(*rsa.PublicKey)
		if err != nil || !isRSA || public.N.BitLen() < minKeyBits || public.N.BitLen() > maxKeyBits {
			return fmt.Errorf("its key is not an RSA key of %d to %d bits", minKeyBits, maxKeyBits)
		}
		isValid = rsa.VerifyPKCS1v15(public, crypto.SHA256, digest, signature) == nil
	default:
		return fmt.Errorf("its key is not of type %.20q", keyType)
	}
	if !isValid {
		return errors.New("signature did not verify")
	}
	return nil
}

// tagList has the values of RFC 6376 section 3.2, without white space.
type tagList map[string]string

func parseTags(text string) (tagList, error) {
	tags := tagList{}
	for item := range strings.SplitSeq(strings.Join(strings.Fields(text), ""), ";") {
		name, value, hasValue := strings.Cut(item, "=")
		if _, isRepeated := tags[name]; isRepeated || !hasValue && item != "" {
			return nil, errors.New("a tag is repeated or has no value")
		}
		if hasValue {
			tags[name] = value
		}
	}
	return tags, nil
}

func (t tagList) hasListItem(name, item string) bool {
	return slices.Contains(strings.Split(t[name], ":"), item)
}

// decodeBase64 returns nil for a malformed value.
func (t tagList) decodeBase64(name string) []byte {
	decoded, err := base64.StdEncoding.DecodeString(t[name])
	if err != nil {
		return nil
	}
	return decoded
}
