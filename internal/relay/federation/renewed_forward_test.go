package federation

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// renewalFixture forwards a message of author.test, whose key lookups fail with lookupErr.
type renewalFixture struct {
	*nativeFixture
	t             *testing.T
	forward       envelope.Envelope
	lookupErr     error
	blockedDomain string
	mark          queue.Ticket
}

var errKeyWithdrawn, errNameServerDown = &net.DNSError{IsNotFound: true}, &net.DNSError{IsTimeout: true}

func newRenewalFixture(t *testing.T) *renewalFixture {
	f := &renewalFixture{nativeFixture: newNativeFixture(t, startTransport(t, newScriptedServer())), t: t, forward: buildChat("author@author.test", "text")}
	key, err := mailauth.GenerateKey()
	require.NoError(t, err)
	author, err := mailauth.NewSigner("author.test", mailauth.DefaultSelector, key)
	require.NoError(t, err)
	signature, err := author.Sign(f.forward.Data)
	require.NoError(t, err)
	f.forward.Data = append([]byte(signature), f.forward.Data...)

	receiver, handlers := f.buildReceiver(), map[peer.Kind]peer.Handler{}
	lookupForwarderKey := receiver.options.LookupTXT
	receiver.options.LookupTXT = func(ctx context.Context, name string) ([]string, error) {
		if authorName, record := author.GetRecord(); name == authorName && f.lookupErr == nil {
			return []string{record}, nil
		} else if name == authorName {
			return nil, f.lookupErr
		}
		return lookupForwarderKey(ctx, name)
	}
	receiver.options.IsBlocked = func(domain string) bool { return domain == f.blockedDomain }
	receiver.Register(func(kind peer.Kind, handler peer.Handler) { handlers[kind] = handler })
	f.transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		receiver.ServeMXDeliv(recorder, request)
		return recorder.Result(), nil
	})
	f.transport.messages.lookupTXT = receiver.options.LookupTXT
	f.transport.options.Peers = callFunc(func(ctx context.Context, kind peer.Kind, body []byte) (peer.Response, error) {
		if f.isEarlierRelease {
			return peer.Response{Status: peer.StatusUnsupported}, nil
		}
		return handlers[kind](ctx, peer.Request{Sender: "local.test", Length: len(body), Body: bytes.NewReader(body)}), nil
	})
	return f
}

// sendForward sends the forward as a retry after one hour.
func (f *renewalFixture) sendForward(recipients []address.Address) []envelope.Result {
	f.t.Helper()
	f.forward.Recipients = recipients
	batch := buildBatch(mailboxtest.Domain, f.forward)
	batch.Messages[0].Date = time.Now().Add(-time.Hour)
	batch.Previous, batch.Messages[0].Ticket.Sequence = f.mark, f.mark.Sequence+1
	reply, err := f.transport.Deliver(f.t.Context(), batch)
	require.NoError(f.t, err)
	f.mark = reply.Mark
	return listResults(batch, reply)[0]
}

func (f *renewalFixture) checkReplyCodes(recipients []address.Address, expected ...int) {
	f.t.Helper()
	if results := f.sendForward(recipients); !slices.EqualFunc(results, expected, func(result envelope.Result, code int) bool { return result.Code == code }) {
		f.t.Errorf("the results are %v, expected the codes %v", results, expected)
	}
}

func (f *renewalFixture) checkMessageCount(owner address.Address, expected int) {
	f.t.Helper()
	if count := f.GetStatus(owner).MessageCount; count != expected {
		f.t.Errorf("%s has %d messages, expected %d", owner, count, expected)
	}
}

func TestRenewedForwardIsNotStoredBesideItsOriginalAndNotConfirmed(t *testing.T) {
	f := newRenewalFixture(t)
	f.checkReplyCodes([]address.Address{alice}, 250)
	f.lookupErr = errKeyWithdrawn
	f.checkReplyCodes([]address.Address{alice, unknown, bob}, 554, 550, 554)
	f.checkMessageCount(alice, 1)
	f.checkMessageCount(bob, 1)
}

func TestRenewedForwardOfABlockedDomainIsRefused(t *testing.T) {
	f := newRenewalFixture(t)
	f.lookupErr, f.blockedDomain = errKeyWithdrawn, "author.test"
	f.checkReplyCodes([]address.Address{alice}, 550)
	f.checkMessageCount(alice, 0)
}

func TestOriginalFollowsARenewedForwardOnceItsKeyIsAvailable(t *testing.T) {
	f := newRenewalFixture(t)
	f.lookupErr = errNameServerDown
	for range 2 {
		f.checkReplyCodes([]address.Address{alice}, 554)
		f.checkMessageCount(alice, 1)
	}
	f.lookupErr = nil
	f.checkReplyCodes([]address.Address{alice}, 250)
	f.checkMessageCount(alice, 2)
}

func TestMarkDoesNotConfirmARenewedForward(t *testing.T) {
	for lookupErr, expected := range map[error]string{errKeyWithdrawn: envelope.ReasonSignatureInvalid, errNameServerDown: envelope.ReasonKeyUnavailable} {
		f := newRenewalFixture(t)
		f.lookupErr = lookupErr
		f.sendForward([]address.Address{alice})
		reply, err := f.transport.Deliver(t.Context(), queue.Batch{Domain: mailboxtest.Domain})
		if err != nil || reply.Mark != f.mark || len(reply.Exceptions) != 1 || reply.Exceptions[0].Result != envelope.NewResult(554, expected) {
			t.Errorf("the probe after a lost reply returned %+v and %v, expected an exception with %q", reply, err, expected)
		}
	}
}

func TestEarlierReleaseGetsNoRenewedForward(t *testing.T) {
	f := newRenewalFixture(t)
	f.lookupErr, f.isEarlierRelease = errKeyWithdrawn, true
	f.checkReplyCodes([]address.Address{alice}, 554)
	f.checkMessageCount(alice, 0)
}

func TestRenewedForwardsShareABatch(t *testing.T) {
	f := newRenewalFixture(t)
	first, second := f.forward, f.forward
	f.lookupErr, first.Recipients, second.Recipients = errKeyWithdrawn, []address.Address{alice}, []address.Address{bob}
	_, err := f.transport.Deliver(t.Context(), buildBatch(mailboxtest.Domain, first, second))
	require.NoError(t, err)
	f.checkMessageCount(alice, 1)
	f.checkMessageCount(bob, 1)
}
