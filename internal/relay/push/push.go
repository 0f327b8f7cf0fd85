package push

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
)

const (
	// An account is woken wakeUpBurst times without delay, and then once per
	// wakeUpPeriod/wakeUpBurst. The last message of a flood still wakes it.
	wakeUpBurst  = 10
	wakeUpPeriod = 5 * time.Minute
	// A failed call is repeated after firstRetryDelay, which is then quadrupled each
	// time, for about three hours.
	firstRetryDelay = 8 * time.Second
	maxRetries      = 6
	requestTimeout  = time.Minute
	// workerCount calls are in progress at most. At a round trip of 200 ms they
	// make 300 a second.
	workerCount = 64
	// maxPendingAccounts bounds the memory while the notifier is down.
	maxPendingAccounts = 1 << 16
	maxResponseBytes   = 4 << 10
)

var (
	callCount    = counter.New("push_calls", "Calls to the notifier for push notifications.")
	failureCount = counter.New("push_failures", "Calls to the notifier that failed, and notifications that were dropped.")
)

// Options are the dependencies and settings of a Service. All are required.
type Options struct {
	Store    *store.Store
	Accounts *account.Service
	// Clock times the calls, and ExpiryClock the lifetime of tokens.
	Clock, ExpiryClock *clock.Clock
	Logger             *slog.Logger
	NotifierURL        string
	Transport          http.RoundTripper
}

// Service is safe for concurrent use. It makes calls only while Run is running.
type Service struct {
	options Options
	wakeUps *ratelimit.Limiter[address.Address]
	// ready has room for every element of pending.
	ready chan *job

	mutex   sync.Mutex
	pending map[address.Address]*job
}

// job is the pending wake-up of one account. It is in ready, with a worker, or
// waiting for timer.
type job struct {
	owner address.Address
	// hasNewMail and timer are guarded by the mutex of the Service.
	hasNewMail bool
	timer      *time.Timer
	retryCount int
	// served has the digests of the tokens that need no retry.
	served [][sha256.Size]byte
}

// New returns a Service. Register HandleChat with the mailboxes.
func New(options Options) *Service {
	s := &Service{
		options: options, wakeUps: ratelimit.New[address.Address](options.Clock, wakeUpBurst, wakeUpPeriod),
		ready: make(chan *job, maxPendingAccounts), pending: map[address.Address]*job{},
	}
	options.Accounts.OnStateChange(s.deleteTokensOfDeletedAccount)
	return s
}

// HandleChat is a mailbox.ChatHook. An account's copies to itself wake no device.
func (s *Service) HandleChat(tx *store.Tx, recipients []address.Address, message []byte) error {
	getAuthor := sync.OnceValue(func() address.Address { return parseAuthor(message) })
	for _, recipient := range recipients {
		_, hasTokens, err := tx.Get(buildKey(recipient))
		if err != nil {
			return err
		}
		if hasTokens && recipient != getAuthor() {
			owner := address.Address(strings.Clone(recipient.String())) // It may be part of a large request.
			tx.OnCommit(func() { s.schedule(owner) })
			if err := tx.AddUint(buildPendingKey(owner), 1); err != nil {
				return err
			}
		}
	}
	return nil
}

// parseAuthor returns "" if the start of a message has no valid From field.
func parseAuthor(start []byte) address.Address {
	message, err := mail.ReadMessage(bytes.NewReader(start))
	if err != nil {
		return ""
	}
	from, err := address.NewHeaderParser().Parse(message.Header.Get("From"))
	if err != nil {
		return ""
	}
	return address.Address(strings.ToLower(from.Address))
}

func (s *Service) schedule(owner address.Address) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.pending[owner]; existing != nil {
		// One token that keeps failing must not delay new mail for the others.
		if existing.hasNewMail = true; existing.retryCount > 0 && existing.timer != nil && existing.timer.Stop() {
			existing.timer = nil
			s.ready <- existing
		}
	} else if len(s.pending) < maxPendingAccounts {
		s.pending[owner] = &job{owner: owner, hasNewMail: true}
		s.ready <- s.pending[owner]
	} else {
		failureCount.Add(1)
	}
}

// Run calls the notifier until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	s.schedulePending(ctx)
	var workers sync.WaitGroup
	slots := make(chan struct{}, workerCount)
	for ctx.Err() == nil {
		select {
		case next := <-s.ready:
			slots <- struct{}{}
			workers.Go(func() {
				s.runJob(ctx, next)
				<-slots
			})
		case <-ctx.Done():
		}
	}
	workers.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiting := range s.pending {
		if waiting.timer != nil {
			waiting.timer.Stop()
		}
	}
	return ctx.Err()
}

func (s *Service) runJob(ctx context.Context, current *job) {
	s.mutex.Lock()
	if current.timer = nil; current.hasNewMail {
		current.served, current.retryCount = nil, 0
		if delay := s.wakeUps.Take(current.owner, 1); delay > 0 {
			s.delayJob(current, delay)
			s.mutex.Unlock()
			return
		}
	}
	current.hasNewMail = false
	s.mutex.Unlock()

	messageCount := s.countPending(ctx, current.owner)
	err := s.notifyDevices(ctx, current)
	if err != nil && ctx.Err() == nil {
		failureCount.Add(1)
		s.options.Logger.Debug("push notification failed", "error", err)
	}
	needsRetry := err != nil && current.retryCount < maxRetries
	if !needsRetry {
		s.clearPending(ctx, current.owner, messageCount)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case current.hasNewMail:
		s.ready <- current
	case needsRetry:
		s.delayJob(current, firstRetryDelay<<(2*current.retryCount))
		current.retryCount++
	default:
		delete(s.pending, current.owner)
	}
}

// delayJob requires the mutex.
func (s *Service) delayJob(delayed *job, delay time.Duration) {
	delayed.timer = time.AfterFunc(s.options.Clock.ToRealDuration(delay), func() { s.ready <- delayed })
}

func (s *Service) notifyDevices(ctx context.Context, current *job) error {
	tokens, err := s.loadTokens(ctx, current.owner)
	for _, token := range tokens {
		if digest := sha256.Sum256([]byte(token.Value)); slices.Contains(current.served, digest) {
			continue
		} else if failure := s.callNotifier(ctx, current.owner, token.Value); failure != nil {
			err = failure
		} else {
			current.served = append(current.served, digest)
		}
	}
	return err
}

// callNotifier removes a token that the notifier declares invalid.
func (s *Service) callNotifier(ctx context.Context, owner address.Address, token string) error {
	callCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.NotifierURL, strings.NewReader(token))
	if err != nil {
		return err
	}
	response, err := s.options.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // This only keeps the connection reusable.
	switch {
	case response.StatusCode == http.StatusGone:
		return s.options.Store.Update(ctx, func(tx *store.Tx) error { return s.replaceToken(tx, owner, token) })
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("the notifier answered with status %d", response.StatusCode)
	}
	return nil
}
