package profile

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// StragglerTimeout is how long, in real time, an operation with a SkipList waits for a
// connection once another relay has shown that the network works.
const StragglerTimeout = 3 * time.Second

// ErrRelaySkipped means that a relay has kept the operation waiting.
var ErrRelaySkipped = errors.New("the relay does not answer")

// SkipList has the relays that one operation no longer waits for. The zero value is
// empty, and is safe for concurrent use.
type SkipList struct {
	// SkipsStragglers adds each relay that is neither exempt nor connected within
	// StragglerTimeout, once one is exempt.
	SkipsStragglers bool

	mutex                    sync.Mutex
	skipped, exempt, failing map[string]bool
	visited                  sync.Map
}

type skipListKey struct{}

func (l *SkipList) insert(set *map[string]bool, domain string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if *set == nil {
		*set = make(map[string]bool)
	}
	(*set)[domain] = true
}

// Add makes later requests to the API of domain fail with ErrRelaySkipped.
func (l *SkipList) Add(domain string) { l.insert(&l.skipped, domain) }

// AddUnlessConnected adds domain once a request has waited StragglerTimeout for a connection to it.
func (l *SkipList) AddUnlessConnected(domain string) { l.insert(&l.failing, domain) }

// Exempt gives the requests to domain their whole timeout.
func (l *SkipList) Exempt(domain string) { l.insert(&l.exempt, domain) }

// Visit reports whether this is the operation's first call for mailbox.
func (l *SkipList) Visit(mailbox Address) bool {
	_, wasVisited := l.visited.LoadOrStore(mailbox, true)
	return !wasVisited
}

func (l *SkipList) classify(domain string) (isSkipped, mayStraggle bool) {
	if l == nil {
		return false, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.skipped[domain] && !l.exempt[domain], (l.failing[domain] || l.SkipsStragglers && len(l.exempt) > 0) && !l.exempt[domain]
}

// WithSkipList returns a context whose requests to relay APIs obey list.
func WithSkipList(ctx context.Context, list *SkipList) context.Context {
	return context.WithValue(ctx, skipListKey{}, list)
}

// getSkipList returns the list of ctx, or nil.
func getSkipList(ctx context.Context) *SkipList {
	list, _ := ctx.Value(skipListKey{}).(*SkipList)
	return list
}

// IsSkipped reports whether the operation of ctx no longer waits for domain.
func IsSkipped(ctx context.Context, domain string) bool {
	isSkipped, _ := getSkipList(ctx).classify(domain)
	return isSkipped
}

// skippingTransport obeys the SkipList of each request's context.
type skippingTransport struct{ next http.RoundTripper }

func (t skippingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	list, domain := getSkipList(request.Context()), request.URL.Host
	switch isSkipped, mayStraggle := list.classify(domain); {
	case isSkipped:
		return nil, ErrRelaySkipped
	case !mayStraggle:
		return t.next.RoundTrip(request)
	}
	// The response's body needs the context, which therefore ends with the operation.
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(StragglerTimeout, func() {
		list.Add(domain)
		cancel(ErrRelaySkipped)
	})
	defer timer.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Stop() }})
	return t.next.RoundTrip(request.WithContext(ctx))
}
