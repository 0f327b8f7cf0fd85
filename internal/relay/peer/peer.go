// Package peer authenticates HTTPS requests between relays by domain.
//
// The sender attaches a token that is specific to the destination. The receiver
// fetches the token's digest from the sender's domain, once, over verified TLS.
// So a relay needs no client certificate, and a request costs one hash.
package peer

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/ratelimit"
)

// PathTokenDigest is followed by the domain of the relay that asks. GET returns
// the SHA-256 digest of the token that this relay sends to that one.
const PathTokenDigest = api.PathPrefix + "/peer/token-digest/"

const (
	scheme             = "Vostok-Relay"
	fetchTimeout       = 5 * time.Second
	maxCachedDigests   = 1 << 16
	maxFetchesPerHour  = 600 // for one domain
	maxIdleConnections = 16  // to one domain
)

// Peers is one relay's side of all its peerings. It is safe for concurrent use.
type Peers struct {
	domain    string
	secret    string
	transport *http.Transport
	fetches   singleflight.Group
	fetchRate *ratelimit.Limiter[string]

	mutex   sync.Mutex
	digests map[string][sha256.Size]byte
}

// New returns the peerings of the relay at domain, with a new secret.
func New(domain string, relays *network.Network) *Peers {
	p := &Peers{
		domain: domain, secret: rand.Text(), transport: relays.NewHTTPTransport(),
		fetchRate: ratelimit.New[string](relays.Clock(), maxFetchesPerHour, time.Hour), digests: map[string][sha256.Size]byte{},
	}
	p.transport.MaxIdleConnsPerHost = maxIdleConnections
	return p
}

// Close closes the idle connections.
func (p *Peers) Close() { p.transport.CloseIdleConnections() }

func (p *Peers) deriveToken(destination string) string {
	mac := hmac.New(sha256.New, []byte(p.secret))
	mac.Write([]byte(destination))
	return hex.EncodeToString(mac.Sum(nil))
}

// RoundTrip sends an authenticated request to another relay.
func (p *Peers) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", scheme+" "+p.domain+" "+p.deriveToken(request.URL.Host))
	return p.transport.RoundTrip(request)
}

// ServeTokenDigest is the handler of PathTokenDigest.
func (p *Peers) ServeTokenDigest(writer http.ResponseWriter, request *http.Request) {
	digest := sha256.Sum256([]byte(p.deriveToken(strings.TrimPrefix(request.URL.Path, PathTokenDigest))))
	_, _ = writer.Write(digest[:]) // It fails only if the peer is gone.
}

// Authenticate returns the domain of the relay that sent request. Any error may
// be temporary.
func (p *Peers) Authenticate(request *http.Request) (string, error) {
	fields := strings.Fields(request.Header.Get("Authorization"))
	if len(fields) != 3 || fields[0] != scheme {
		return "", errors.New("request has no " + scheme + " credentials")
	}
	domain, err := address.ParseDomain(fields[1])
	if err != nil {
		return "", err
	}
	digest := sha256.Sum256([]byte(fields[2]))
	if p.getDigest(domain) != digest {
		// The peer is new, or has restarted with a new secret.
		if _, err, _ := p.fetches.Do(domain, func() (any, error) { return nil, p.fetchDigest(domain) }); err != nil {
			return "", fmt.Errorf("confirm the token with %s: %w", domain, err)
		}
	}
	if p.getDigest(domain) != digest {
		return "", fmt.Errorf("%s does not confirm the token", domain)
	}
	return domain, nil
}

func (p *Peers) getDigest(domain string) [sha256.Size]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.digests[domain]
}

func (p *Peers) fetchDigest(domain string) error {
	if !p.fetchRate.Allow(domain, 1) {
		return errors.New("too many unconfirmed tokens")
	}
	// Several requests share the fetch, so none of them may cancel it.
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+domain+PathTokenDigest+p.domain, nil)
	if err != nil {
		return err
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return errors.New("no answer")
	}
	defer response.Body.Close()
	digest, err := io.ReadAll(io.LimitReader(response.Body, sha256.Size+1))
	if err != nil || response.StatusCode != http.StatusOK || len(digest) != sha256.Size {
		return errors.New("the answer is no digest")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.digests) >= maxCachedDigests {
		clear(p.digests)
	}
	p.digests[domain] = [sha256.Size]byte(digest)
	return nil
}
