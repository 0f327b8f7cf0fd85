package push_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/store"
)

const alice address.Address = "alice@" + mailboxtest.Domain

// fixture has a mock of the notifier's /notify route, which opens no socket. The
// route answers 410 to a token that it cannot decrypt, and 500 if the phone's
// provider fails.
type fixture struct {
	*mailboxtest.Fixture
	t            *testing.T
	service      *push.Service
	stopService  func()
	messageCount int

	mutex      sync.Mutex
	callCounts map[string]int
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	token, err := io.ReadAll(request.Body)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.callCounts[string(token)]++
	response := httptest.NewRecorder()
	switch {
	case request.Method != http.MethodPost || request.URL.Path != "/notify":
		response.WriteHeader(http.StatusNotFound)
	case !strings.HasPrefix(string(token), "openpgp:"):
		response.WriteHeader(http.StatusGone)
	case string(token) == "openpgp:failing" && f.callCounts[string(token)] < 3:
		response.WriteHeader(http.StatusInternalServerError)
	}
	return response.Result(), err
}

func (f *fixture) startService() {
	f.service = push.New(push.Options{
		Store: f.Store, Accounts: f.Accounts, Clock: f.Clock, ExpiryClock: f.Clock, Logger: slog.New(slog.DiscardHandler),
		NotifierURL: "https://notifier.test/notify", Transport: f,
	})
	f.Mailboxes.OnChat(f.service.HandleChat)
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = f.service.Run(ctx) })
	f.stopService = func() { cancel(); running.Wait() }
	synctest.Wait()
}

func runWithTokens(t *testing.T, tokens []string, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Fixture: mailboxtest.New(t, mailbox.Limits{}, alice), t: t, callCounts: map[string]int{}}
		f.startService()
		defer func() { f.stopService() }()
		for _, token := range tokens {
			if err := f.service.AddToken(t.Context(), alice, token); err != nil {
				t.Fatal(err)
			}
		}
		test(f)
	})
}

func (f *fixture) deliverFrom(author address.Address) {
	f.messageCount++
	f.Deliver(envelope.Envelope{
		From: author, Recipients: []address.Address{alice}, Class: envelope.ClassifySender(author),
		Data: fmt.Appendf(nil, "From: <%s>\r\n\r\n%d", author, f.messageCount),
	})
	synctest.Wait()
}

func (f *fixture) expectCalls(expected map[string]int) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if fmt.Sprint(f.callCounts) != fmt.Sprint(expected) {
		f.t.Errorf("calls by token are %v, expected %v", f.callCounts, expected)
	}
}

func TestOnlyChatFromOthersWakesDevices(t *testing.T) {
	runWithTokens(t, []string{"openpgp:a", "openpgp:b", "openpgp:a"}, func(f *fixture) {
		for range 400 {
			f.deliverFrom(address.UpdateSender("other.test"))
		}
		f.deliverFrom(alice)
		f.expectCalls(nil)
		f.deliverFrom("bob@other.test")
		f.expectCalls(map[string]int{"openpgp:a": 1, "openpgp:b": 1})
	})
}

func TestFloodOfChatIsCoalescedAndItsLastMessageWakes(t *testing.T) {
	runWithTokens(t, []string{"openpgp:a"}, func(f *fixture) {
		for range 400 {
			f.deliverFrom("bob@other.test")
		}
		f.expectCalls(map[string]int{"openpgp:a": 10})
		time.Sleep(10 * time.Minute)
		f.expectCalls(map[string]int{"openpgp:a": 11})
	})
}

func TestFailedTokenIsRetriedAloneAndInvalidOneIsRemoved(t *testing.T) {
	runWithTokens(t, []string{"invalid", "openpgp:failing", "openpgp:a"}, func(f *fixture) {
		f.deliverFrom("bob@other.test")
		time.Sleep(10 * time.Minute)
		f.expectCalls(map[string]int{"invalid": 1, "openpgp:failing": 3, "openpgp:a": 1})
		f.deliverFrom("bob@other.test")
		f.expectCalls(map[string]int{"invalid": 1, "openpgp:failing": 4, "openpgp:a": 2})
	})
}

func TestTokensAreBoundedExpireAndGoWithTheAccount(t *testing.T) {
	runWithTokens(t, strings.Fields("a b c d e f g h i j k l"), func(f *fixture) {
		expectTokens := func(age time.Duration, expectedCount int) {
			f.View(func(reader store.Reader) error {
				tokens, err := push.ListTokens(reader, alice, f.Clock.Now().Add(age))
				if len(tokens) != expectedCount || expectedCount > 0 && tokens[0].Value != "c" {
					f.t.Errorf("tokens after %v are %v, expected the newest %d", age, tokens, expectedCount)
				}
				return err
			})
		}
		expectTokens(0, 10)
		expectTokens(91*24*time.Hour, 0)
		f.Update(func(tx *store.Tx) error { return f.Accounts.Delete(tx, alice) })
		expectTokens(0, 0)
	})
}
