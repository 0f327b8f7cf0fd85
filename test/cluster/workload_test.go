package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

const (
	// requestTimeout lets a client leave a paused node.
	requestTimeout = 2 * time.Second
	retryDelay     = 20 * time.Millisecond
	// The intervals keep each client below the relay's rate limits.
	mailInterval, uploadInterval, recordInterval = 100 * time.Millisecond, 300 * time.Millisecond, 50 * time.Millisecond
	recipientsPerRelay, recordClientCount        = 20, 4
)

// workload sends mail, uploads and record operations to the replicated
// relay, and keeps what it needs to check the outcome.
type workload struct {
	t       testing.TB
	network *network.Network
	api     *api.Client
	// recipients have mailboxes on both relays.
	recipients []api.Credentials

	stopped chan struct{}
	clients sync.WaitGroup

	mutex sync.Mutex
	// messages holds the accepted mail, and uploadCount the accepted uploads.
	messages      [][]byte
	uploadCount   int
	recordHistory []porcupine.Operation
	// lastSuccess and longestGap describe the record operations.
	lastSuccess time.Time
	longestGap  time.Duration
}

func newWorkload(t testing.TB, networkFile string) *workload {
	local, err := network.Load(networkFile)
	require.NoError(t, err)
	transport := local.NewHTTPTransport()
	transport.MaxIdleConnsPerHost = 256
	t.Cleanup(transport.CloseIdleConnections)
	return &workload{t: t, network: local, api: api.NewClient(transport), stopped: make(chan struct{})}
}

// retry repeats an idempotent request until it succeeds.
func (w *workload) retry(request func(context.Context) error) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(retryDelay) {
		ctx, cancel := context.WithTimeout(w.t.Context(), requestTimeout)
		err := request(ctx)
		cancel()
		if err == nil || w.t.Context().Err() != nil {
			return
		}
		if time.Now().After(deadline) {
			w.t.Errorf("a request failed for %v: %v", waitTimeout, err)
			return
		}
	}
}

func (w *workload) createAccount(domain string) api.Credentials {
	login := api.Credentials{Address: address.Address(strings.ToLower(rand.Text()[:9]) + "@" + domain), Password: rand.Text()}
	w.retry(func(ctx context.Context) error {
		_, err := w.api.CreateAccount(ctx, login)
		return err
	})
	return login
}

// startClient calls step repeatedly until the workload stops.
func (w *workload) startClient(interval time.Duration, step func()) {
	w.clients.Go(func() {
		for {
			select {
			case <-w.stopped:
				return
			case <-w.t.Context().Done():
				return
			case <-time.After(interval):
				step()
			}
		}
	})
}

func (w *workload) start() {
	w.t.Cleanup(w.clients.Wait)
	var addresses []address.Address
	for _, domain := range []string{replicatedDomain, peerDomain} {
		for range recipientsPerRelay {
			login := w.createAccount(domain)
			w.recipients, addresses = append(w.recipients, login), append(addresses, login.Address)
		}
	}
	// Mail and updates cross between the relays in both directions.
	for _, domain := range []string{replicatedDomain, peerDomain} {
		sender := w.createAccount(domain)
		w.startClient(mailInterval, func() { w.submitMail(sender, addresses) })
		w.startClient(uploadInterval, func() {
			mover := w.createAccount(domain)
			upload := relaytest.NewAnnouncer(w.t, mover.Address).BuildUpload(1, 200*time.Millisecond, addresses...)
			w.announce(mover, upload)
		})
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	w.lastSuccess = time.Now()
	for range recordClientCount {
		login, known := w.createAccount(replicatedDomain), recordState{}
		w.startClient(recordInterval, func() { known = w.swapRecord(login, record.NewSigner(seed), known) })
	}
}

func (w *workload) submitMail(sender api.Credentials, recipients []address.Address) {
	message := relaytest.NewMail(w.t, sender.Address)
	w.retry(func(ctx context.Context) error {
		return relaytest.SubmitMail(ctx, w.network, sender, message, recipients...)
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.messages = append(w.messages, message)
}

func (w *workload) announce(mover api.Credentials, upload api.Upload) {
	w.retry(func(ctx context.Context) error {
		_, err := w.api.PutUpload(ctx, mover, upload)
		return err
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uploadCount++
}

// waitForProgress returns once every kind of client has succeeded again.
func (w *workload) waitForProgress() {
	w.t.Helper()
	w.mutex.Lock()
	messageCount, uploadCount, start := len(w.messages), w.uploadCount, time.Now()
	w.mutex.Unlock()
	waitUntil(w.t, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if len(w.messages) < messageCount+4 || w.uploadCount < uploadCount+2 || w.lastSuccess.Before(start) {
			return errors.New("the workload makes no progress")
		}
		return nil
	})
}

// verify stops the clients, and checks that every recipient has each accepted
// message and upload exactly once, and that the record is linearizable.
func (w *workload) verify() {
	w.t.Helper()
	close(w.stopped)
	w.clients.Wait()
	// The second pass finds a repeat that arrives after a mailbox was complete.
	for range 2 {
		for _, login := range w.recipients {
			waitUntil(w.t, func() error { return w.checkMailbox(login) })
		}
	}
	if err := checkRecordHistory(w.recordHistory); err != nil {
		w.t.Error(err)
	}
	w.t.Logf("%d messages and %d uploads, each to %d mailboxes; %d record operations, at most %v apart",
		len(w.messages), w.uploadCount, len(w.recipients), len(w.recordHistory), w.longestGap.Round(time.Millisecond))
}

// checkMailbox returns an error while mail is missing, and fails the test for a repeat.
func (w *workload) checkMailbox(login api.Credentials) error {
	fetched, err := relaytest.FetchMail(w.t.Context(), w.network, login)
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, raw := range fetched {
		ciphertext := extractCiphertext(raw)
		if seen[ciphertext] {
			w.t.Fatalf("%s has a message twice:\n%s", login.Address, raw)
		}
		seen[ciphertext] = true
	}
	for index, message := range w.messages {
		if !seen[extractCiphertext(message)] {
			return fmt.Errorf("%s lacks message %d of %d", login.Address, index+1, len(w.messages))
		}
	}
	if updateCount := len(fetched) - len(w.messages); updateCount != w.uploadCount {
		return fmt.Errorf("%s has %d updates, expected %d", login.Address, updateCount, w.uploadCount)
	}
	return nil
}

func extractCiphertext(raw []byte) string {
	_, armored, _ := strings.Cut(string(raw), "-----BEGIN PGP MESSAGE-----")
	armored, _, _ = strings.Cut(armored, "-----END PGP MESSAGE-----")
	return armored
}
