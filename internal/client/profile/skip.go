package profile

import (
	"context"
	"errors"
	"net/http"
	"sync"
)

// ErrRelaySkipped means that a request was not made, because its relay had already
// kept the same operation waiting.
var ErrRelaySkipped = errors.New("the relay does not answer")

// SkipList has the relays that one operation no longer waits for. The zero value is
// empty, and is safe for concurrent use.
type SkipList struct{ domains sync.Map }

type skipListKey struct{}

// Add makes later requests to the API of domain fail with ErrRelaySkipped.
func (l *SkipList) Add(domain string) { l.domains.Store(domain, true) }

// WithSkipList returns a context whose requests to relay APIs obey list.
func WithSkipList(ctx context.Context, list *SkipList) context.Context {
	return context.WithValue(ctx, skipListKey{}, list)
}

// skippingTransport obeys the SkipList of each request's context.
type skippingTransport struct{ next http.RoundTripper }

func (t skippingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if list, _ := request.Context().Value(skipListKey{}).(*SkipList); list != nil {
		if _, isSkipped := list.domains.Load(request.URL.Hostname()); isSkipped {
			return nil, ErrRelaySkipped
		}
	}
	return t.next.RoundTrip(request)
}
