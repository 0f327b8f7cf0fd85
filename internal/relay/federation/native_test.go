package federation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	alice   address.Address = "alice@" + mailboxtest.Domain
	bob     address.Address = "bob@" + mailboxtest.Domain
	unknown address.Address = "unknown@" + mailboxtest.Domain
)

// roundTripFunc serves requests without a network.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// callFunc serves native requests without a network.
type callFunc func(ctx context.Context, kind peer.Kind, body []byte) (peer.Response, error)

func (f callFunc) Send(ctx context.Context, _ string, kind peer.Kind, payload peer.Payload) (peer.Response, error) {
	body := payload.Head
	if payload.Body != nil {
		streamed, err := io.ReadAll(io.NewSectionReader(payload.Body, 0, payload.Body.Size()))
		if body = slices.Concat(body, streamed, payload.Tail); err != nil {
			return peer.Response{}, err
		}
	}
	return f(ctx, kind, body)
}

// nativeFixture joins a transport for local.test to a Receiver.
type nativeFixture struct {
	*mailboxtest.Fixture
	transport *Transport
	// deferred recipients have a full mailbox.
	deferred   map[address.Address]bool
	losesReply bool
	// isEarlierRelease makes the receiver refuse all frames for mail.
	isEarlierRelease bool
	maxMessageBytes  int64
	bounces          []envelope.Envelope
}

func newNativeFixture(t mailboxtest.T, transport *Transport) *nativeFixture {
	f := &nativeFixture{Fixture: mailboxtest.New(t, mailbox.Limits{}, alice, bob), transport: transport, deferred: map[address.Address]bool{}, maxMessageBytes: 8 << 10}
	clear(transport.routes)
	transport.options.Peers = callFunc(func(ctx context.Context, kind peer.Kind, body []byte) (peer.Response, error) {
		if response := f.serveBatch(ctx, kind, body); !f.losesReply {
			return response, nil
		}
		return peer.Response{}, io.ErrUnexpectedEOF
	})
	transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		f.buildReceiver().ServeMXDeliv(recorder, request)
		return recorder.Result(), nil
	})
	return f
}

func (f *nativeFixture) serveBatch(ctx context.Context, kind peer.Kind, body []byte) peer.Response {
	if f.isEarlierRelease {
		return peer.Response{Status: peer.StatusUnsupported}
	}
	handlers := map[peer.Kind]peer.Handler{}
	f.buildReceiver().Register(func(kind peer.Kind, handler peer.Handler) { handlers[kind] = handler })
	return handlers[kind](ctx, peer.Request{Sender: "local.test", Length: len(body), Body: bytes.NewReader(body)})
}

// buildReceiver returns a new Receiver, which knows only what the store has.
func (f *nativeFixture) buildReceiver() *Receiver {
	return NewReceiver(ReceiverOptions{
		Domain: mailboxtest.Domain, Store: f.Store, Mailboxes: deferringMailboxes{f}, FindDeliveries: f.Mailboxes.FindDeliveries, Bounces: f, Slots: queue.NewSlots(f.Clock, mailboxtest.Domain, 0), Logger: slog.New(slog.DiscardHandler),
		LookupTXT: func(context.Context, string) ([]string, error) {
			_, value := f.transport.options.Signer.GetRecord()
			return []string{value}, nil
		},
		MaxMessageBytes: f.maxMessageBytes,
	})
}

func (f *nativeFixture) Enqueue(_ *store.Tx, message envelope.Envelope, _ queue.Origin) error {
	f.bounces = append(f.bounces, message)
	return nil
}

type deferringMailboxes struct{ *nativeFixture }

func (m deferringMailboxes) ListRetries(reader store.Reader, message envelope.Envelope) ([]bool, error) {
	return m.Mailboxes.ListRetries(reader, message)
}

func (m deferringMailboxes) Deliver(tx *store.Tx, message envelope.Envelope) (results []envelope.Result, err error) {
	for index, recipient := range message.Recipients {
		single := []envelope.Result{envelope.NewResult(452, "4.2.2 mailbox is full")}
		if !m.deferred[recipient] {
			if single, err = m.Mailboxes.Deliver(tx, message.SelectRecipients(index)); err != nil {
				return nil, err
			}
		}
		results = append(results, single...)
	}
	return results, nil
}

func (m deferringMailboxes) DeliverBatch(tx *store.Tx, messages []envelope.Envelope) (results [][]envelope.Result, err error) {
	results = make([][]envelope.Result, len(messages))
	for index := 0; index < len(messages) && err == nil; index++ {
		results[index], err = m.Deliver(tx, messages[index])
	}
	return results, err
}

func (f *nativeFixture) sendBatch(messages ...envelope.Envelope) ([][]envelope.Result, error) {
	return deliverAll(context.Background(), f.transport, buildBatch(mailboxtest.Domain, messages...))
}

// buildPacket returns an OpenPGP packet whose body starts with version.
func buildPacket(tag, version byte, text string) []byte {
	return append([]byte{0xc0 | tag, byte(1 + len(text)), version}, text...)
}

// buildSlices returns an update whose payload has text, and whose key packets
// have the address of their recipient.
func buildSlices(text string, recipients ...address.Address) envelope.Envelope {
	message := envelope.Envelope{From: "keyupdate@local.test", Class: envelope.Update, Recipients: recipients, Data: buildPacket(18, 2, text)}
	for _, recipient := range recipients {
		message.KeyPackets = append(message.KeyPackets, buildPacket(1, 6, recipient.String()))
	}
	return message
}

func buildChat(from address.Address, text string, recipients ...address.Address) envelope.Envelope {
	data := keyupdate.Assemble(from, "id@localhost", time.Time{}, [][]byte{buildPacket(1, 6, "key")}, buildPacket(18, 2, text))
	return envelope.Envelope{From: from, Recipients: recipients, Data: data}
}

// readPayloads returns the text of each payload in owner's mailbox, and checks
// that a slice has owner's key packet alone.
func (f *nativeFixture) readPayloads(t mailboxtest.T, owner address.Address) (texts []string) {
	for _, raw := range f.ReadMessages(owner) {
		keyPackets, payload, err := pgpmime.SplitPackets([]byte(raw))
		if err != nil || strings.Contains(raw, "keyupdate@") && !reflect.DeepEqual(keyPackets, [][]byte{buildPacket(1, 6, owner.String())}) {
			t.Fatalf("%s has a message with the key packets %q and the error %v", owner, keyPackets, err)
		}
		texts = append(texts, string(payload[3:]))
	}
	return texts
}

// The sender follows the queue's rules: after a lost reply it repeats the batch, and it queues
// deferred recipients again under a new sequence.
func TestLostRepliesAndPowerLossStoreEachSliceOnce(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	rapid.Check(t, func(t *rapid.T) {
		f := newNativeFixture(t, transport)
		var pending []envelope.Envelope
		var expected []string
		var mark queue.Ticket
		transport.setRoute(mailboxtest.Domain, route{protocol: protocolNative, expiresAt: time.Now().Add(routeLifetime)})
		sendPending := func(count int) {
			request := buildBatch(mailboxtest.Domain, pending[:count]...)
			request.Previous = mark
			for _, message := range request.Messages {
				message.Ticket.Sequence += mark.Sequence
			}
			reply, err := transport.Deliver(context.Background(), request)
			if (err != nil) != f.losesReply {
				t.Fatalf("batch returned %v", err)
			} else if f.losesReply {
				f.losesReply = false
				f.SimulatePowerLoss()
				reply, err = transport.Deliver(context.Background(), request)
			}
			if mark = reply.Mark; err != nil || mark != request.Messages[count-1].Ticket {
				t.Fatalf("batch returned the mark %v and %v, expected that of its last message", mark, err)
			}
			results := listResults(request, reply)
			var remaining []envelope.Envelope
			for messageIndex, messageResults := range results {
				var deferred []int
				for index, result := range messageResults {
					if result.Status == envelope.Deferred {
						deferred = append(deferred, index)
					}
				}
				if len(deferred) > 0 {
					remaining = append(remaining, pending[messageIndex].SelectRecipients(deferred...))
				}
			}
			pending = append(pending[len(results):], remaining...)
		}
		t.Repeat(map[string]func(*rapid.T){
			"enqueue": func(*rapid.T) {
				expected = append(expected, fmt.Sprintf("%04d", len(expected)))
				pending = append(pending, buildSlices(expected[len(expected)-1], alice, unknown, bob))
			},
			"send": func(t *rapid.T) {
				if f.losesReply = rapid.Bool().Draw(t, "loses reply"); len(pending) > 0 {
					sendPending(rapid.IntRange(1, len(pending)).Draw(t, "count"))
				}
			},
			"toggle quota": func(*rapid.T) { f.deferred[bob] = !f.deferred[bob] },
			"power loss":   func(*rapid.T) { f.SimulatePowerLoss() },
		})
		if f.losesReply, f.deferred[bob] = false, false; len(pending) > 0 {
			sendPending(len(pending))
		}
		for _, owner := range []address.Address{alice, bob} {
			if texts := slices.Sorted(slices.Values(f.readPayloads(t, owner))); !slices.Equal(texts, expected) {
				t.Fatalf("%s has %q, expected %q", owner, texts, expected)
			}
		}
	})
}

func TestEachMessageOfABatchIsCheckedOnItsOwn(t *testing.T) {
	f := newNativeFixture(t, startTransport(t, newScriptedServer()))
	foreign, forwarded, impersonating := buildSlices("foreign", alice), buildSlices("forwarded", alice), buildSlices("impersonating", alice)
	foreign.From, forwarded.From, impersonating.From = "keyupdate@other.test", "keyupdate@other.test", "carol@other.test"
	forwarded.IsForwarded, impersonating.IsForwarded = true, true
	cleartext, literalPacket := buildSlices("", alice), buildSlices("literal", alice)
	cleartext.Data, literalPacket.KeyPackets[0] = []byte("cleartext"), buildPacket(11, 6, "cleartext")
	signed, unsigned := buildChat("carol@local.test", "signed", alice, unknown), buildChat("carol@other.test", "unsigned", alice)
	oversized := envelope.Envelope{From: signed.From, Recipients: signed.Recipients[:1], Data: append(slices.Clone(signed.Data), make([]byte, 8<<10)...)}
	results, err := f.sendBatch(foreign, forwarded, impersonating, cleartext, literalPacket, signed, signed, unsigned, oversized)
	require.NoError(t, err)
	if codes, expected := formatCodes(results), "[[554] [250] [554] [554] [554] [250 550] [250 550] [554] [552]]"; codes != expected {
		t.Errorf("codes are %s, expected %s", codes, expected)
	}
	if texts := f.readPayloads(t, alice); !slices.Equal(texts, []string{"forwarded", "signed"}) {
		t.Errorf("alice has %q, expected only the valid messages", texts)
	}
}

func TestMXDelivAcceptsOnlySignedMailForLocalMailboxes(t *testing.T) {
	f := newNativeFixture(t, startTransport(t, newScriptedServer()))
	f.deferred[bob] = true
	f.transport.setRoute(mailboxtest.Domain, route{protocol: protocolMXDeliv, expiresAt: time.Now().Add(routeLifetime)})
	results, err := f.sendBatch(
		buildChat("carol@local.test", "text", unknown, alice), buildChat("carol@local.test", "text", alice, bob),
		buildChat("carol@local.test", "text", unknown), buildChat("carol@other.test", "text", alice),
	)
	require.NoError(t, err)
	f.transport.setRoute("other.test", route{protocol: protocolMXDeliv, expiresAt: time.Now().Add(routeLifetime)})
	foreign, err := deliverAll(t.Context(), f.transport, buildBatch("other.test", buildChat("carol@local.test", "text", "dave@other.test")))
	require.NoError(t, err)
	results = append(results, foreign...)
	if codes, expected := formatCodes(results), "[[250 250] [452 452] [550] [554] [550]]"; codes != expected {
		t.Errorf("codes are %s, expected %s", codes, expected)
	}
	if texts := f.readPayloads(t, alice); len(texts) != 1 {
		t.Errorf("alice has %q, expected one message", texts)
	}
	if len(f.bounces) != 1 || f.bounces[0].Recipients[0] != "carol@local.test" || !bytes.Contains(f.bounces[0].Data, []byte(unknown)) {
		t.Errorf("the notifications are %v, expected one about the refusal that a success has hidden", f.bounces)
	}
}

func TestProtocolIsChosenByTheAnswerOfTheHTTPSPort(t *testing.T) {
	for _, test := range []struct {
		name                        string
		nativeStatus, mxdelivStatus int // 0 means that the connection fails
		expectedPaths               string
		expectedSMTPCount           int
	}{
		{"stock relay", 404, 200, "update mxdeliv mxdeliv", 0},
		{"web site", 404, 404, "update mxdeliv", 2},
		{"site that accepts any request", 200, 200, "update", 2},
		{"closed port", 0, 0, "update update", 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := newScriptedServer()
			transport := startTransport(t, server)
			var paths, sent []string
			transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
				if paths = append(paths, "update"); test.nativeStatus == 0 {
					return peer.Response{}, errors.New("connection refused")
				}
				return peer.Response{}, &peer.NoLinkError{ProbeStatus: test.nativeStatus}
			})
			transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if request.Method == http.MethodGet && test.mxdelivStatus == http.StatusOK {
					return &http.Response{StatusCode: http.StatusMethodNotAllowed, Body: http.NoBody}, nil
				} else if request.Method == http.MethodGet {
					return &http.Response{StatusCode: test.mxdelivStatus, Body: http.NoBody}, nil
				}
				paths = append(paths, strings.TrimPrefix(request.URL.Path, "/"))
				if body, _ := io.ReadAll(request.Body); test.mxdelivStatus == http.StatusOK {
					sent = append(sent, string(body))
				}
				return &http.Response{StatusCode: test.mxdelivStatus, Body: http.NoBody}, nil
			})
			for range 2 {
				results, err := deliverAll(t.Context(), transport, buildBatch(remoteDomain, buildSlices("text", "a@remote.test", "b@remote.test")))
				if codes := formatCodes(results); err != nil || codes != "[[250 250]]" {
					t.Fatalf("Deliver returned %s, %v", codes, err)
				}
			}
			if smtpCount := len(server.getReceived()); strings.Join(paths, " ") != test.expectedPaths || smtpCount != test.expectedSMTPCount {
				t.Fatalf("requests were %q and %d by SMTP, expected %q and %d", paths, smtpCount, test.expectedPaths, test.expectedSMTPCount)
			}
			sent = append(sent, server.getReceived()...)
			if keyPackets, _, err := pgpmime.SplitPackets([]byte(sent[0])); err != nil || len(keyPackets) != 2 {
				t.Errorf("message has %d key packets and the error %v, expected those of both recipients", len(keyPackets), err)
			}
			_, first, _ := strings.Cut(sent[0], "\r\nFrom:")
			if first == "" || !strings.HasSuffix(sent[1], first) {
				t.Errorf("a retry differs beyond its signature: %q and %q", sent[0], sent[1])
			}
		})
	}
}

func TestKnownVostokRelayIsNeverSentWholeUpdates(t *testing.T) {
	server := newScriptedServer()
	transport := startTransport(t, server)
	// The first attempt of each call fails, as when the relay is restarting.
	requestCount := 0
	transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
		if requestCount++; requestCount != 2 {
			return peer.Response{}, errors.New("connection refused")
		}
		return peer.Response{Status: peer.StatusOK, Body: encodeReply(queue.Reply{Mark: queue.Ticket{Epoch: 1, Sequence: 1}}, 0)}, nil
	})
	_, firstErr := deliverAll(t.Context(), transport, buildBatch(remoteDomain, buildSlices("text", "a@remote.test")))
	_, secondErr := deliverAll(t.Context(), transport, buildBatch(remoteDomain, buildSlices("text", "a@remote.test")))
	if received := server.getReceived(); firstErr != nil || secondErr == nil || len(received) > 0 {
		t.Errorf("errors are %v and %v, and SMTP carried %d messages; expected a success, a failure and none", firstErr, secondErr, len(received))
	}
}

func TestUpdatesWaitForTheHTTPSPortOfAVostokRelay(t *testing.T) {
	server := newScriptedServer()
	server.greetingSuffix = intake.GreetingMarker
	transport := startTransport(t, server) // The destination has no HTTPS port.
	fresh, old := buildSlices("fresh", "a@remote.test", "b@remote.test"), buildSlices("old", "a@remote.test")
	for index, test := range []struct {
		message envelope.Envelope
		isSent  bool
	}{{fresh, false}, {buildMessage("a"), true}, {fresh, false}, {old, false}} {
		countBefore := len(server.getReceived())
		_, err := deliverAll(t.Context(), transport, buildBatch(remoteDomain, test.message))
		if isSent := len(server.getReceived()) > countBefore; isSent != test.isSent || (err == nil) != test.isSent {
			t.Errorf("message %d: sent by SMTP is %t with the error %v, expected %t", index, isSent, err, test.isSent)
		}
	}
}

func TestMissingCachedMXHostRefusesNoMail(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	transport.setRoute(remoteDomain, route{host: "gone.test", protocol: protocolNative, expiresAt: time.Now().Add(routeLifetime)})
	request := buildBatch(remoteDomain, buildSlices("text", "a@remote.test"))
	if results, err := deliverAll(t.Context(), transport, request); err == nil {
		t.Errorf("Deliver returned %v, expected a temporary error", results)
	}
	if results, err := deliverAll(t.Context(), transport, request); formatCodes(results) != "[[250]]" {
		t.Errorf("the retry returned %v, %v, expected a delivery by the new route", results, err)
	}
}

// A stock relay answers 431 to a request with more than 100 header fields.
func TestMXDelivSplitsLongRecipientLists(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	var recipients []address.Address
	for index := range 2*maxMXDelivRecipients + 1 {
		recipients = append(recipients, address.Address(fmt.Sprintf("user%d@remote.test", index)))
	}
	var requestSizes []int
	transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if requestSizes = append(requestSizes, len(request.Header[fieldMailTo])); len(requestSizes) == 3 {
			return nil, errors.New("connection reset")
		}
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	request := &outgoing{Batch: buildBatch(remoteDomain, buildChat("carol@local.test", "text", recipients...))}
	err := transport.deliverByMXDeliv(t.Context(), &route{host: remoteDomain}, request)
	results := request.results
	expected := "[[" + strings.Repeat("250 ", 2*maxMXDelivRecipients) + "451]]"
	if codes := formatCodes(results); err == nil || codes != expected || fmt.Sprint(requestSizes) != "[85 85 1]" {
		t.Errorf("requests of %v recipients gave %s, %v; expected only the last recipient to be deferred", requestSizes, codes, err)
	}
}
