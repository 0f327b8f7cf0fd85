package federation

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

func TestBatchIsStoredOnlyAfterItsMark(t *testing.T) {
	f := newNativeFixture(t, startTransport(t, newScriptedServer()))
	f.deferred[bob] = true
	request := buildBatch(mailboxtest.Domain, buildSlices("first", alice), buildSlices("second", bob, alice))
	request.SettleVersion = 7
	sendBatch := func(request queue.Batch) queue.Reply {
		reply, err := f.transport.Deliver(t.Context(), request)
		require.NoError(t, err)
		reply.MessageCount, reply.Position, reply.Epoch, reply.Lineage = 0, api.Position{}, 0, nil
		return reply
	}
	expected := queue.Reply{
		HasMark: true, Mark: request.Messages[1].Ticket, SettleVersion: 7,
		Exceptions: []queue.Exception{{Sequence: 2, Count: 1, Result: envelope.NewResult(452, "4.2.2 mailbox is full")}},
	}
	first := sendBatch(request)
	f.SimulatePowerLoss()
	f.deferred[bob] = false
	unrelated := buildBatch(mailboxtest.Domain, buildSlices("third", alice))
	unrelated.Previous = queue.Ticket{Epoch: 1, Sequence: 1}
	for name, reply := range map[string]queue.Reply{
		"batch": first, "repeat": sendBatch(request), "batch after another mark": sendBatch(unrelated),
		"probe": sendBatch(queue.Batch{Domain: mailboxtest.Domain, Stream: queue.StreamUpdate}),
	} {
		if !reflect.DeepEqual(reply, expected) {
			t.Errorf("the reply to the %s is %+v, expected %+v", name, reply, expected)
		}
	}
	if reply := sendBatch(queue.Batch{Domain: mailboxtest.Domain, Stream: queue.StreamChat}); !reply.Mark.IsZero() {
		t.Errorf("another stream has the mark %v", reply.Mark)
	}
	if texts := f.readPayloads(t, alice); !slices.Equal(texts, []string{"first", "second"}) || len(f.ReadMessages(bob)) > 0 {
		t.Errorf("alice has %q, expected each update once, and bob none", texts)
	}
}

func TestSliceIsSentAsASignedMessageOnRequest(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		f := newNativeFixture(t, startTransport(t, newScriptedServer()))
		request := buildBatch(mailboxtest.Domain, buildSlices("text", alice))
		f.isEarlierRelease, request.Messages[0].SendsWhole = isEarlierRelease, true
		_, err := deliverAll(t.Context(), f.transport, request)
		require.NoError(t, err)
		if stored := f.ReadMessages(alice); len(stored) != 1 || !strings.HasPrefix(stored[0], "DKIM-Signature:") {
			t.Errorf("alice has %q, expected one signed message", stored)
		}
	}
}

func TestLargeMessageIsStreamedByEveryProtocol(t *testing.T) {
	const payloadBytes = maxBatchBytes
	payload := append(binary.BigEndian.AppendUint32([]byte{0xD2, 255}, payloadBytes), make([]byte, payloadBytes)...)
	data := keyupdate.Assemble("carol@local.test", "id@localhost", time.Time{}, [][]byte{buildPacket(1, 6, "key")}, payload)
	server := newScriptedServer()
	transport := startTransport(t, server)
	for _, chosen := range []protocol{protocolNative, protocolMXDeliv, protocolSMTP} {
		f, domain := newNativeFixture(t, transport), mailboxtest.Domain
		if transport.options.Store = f.Store; chosen == protocolSMTP {
			domain = remoteDomain
		}
		transport.setRoute(domain, route{protocol: chosen, expiresAt: time.Now().Add(routeLifetime)})
		body, err := f.Store.WriteBody(t.Context(), bytes.NewReader(data))
		require.NoError(t, err)
		sendBody := func(body store.Body) string {
			message := envelope.Envelope{From: "carol@local.test", Recipients: []address.Address{alice}, Body: body}
			results, err := deliverAll(t.Context(), transport, buildBatch(domain, message))
			require.NoError(t, err)
			return formatCodes(results)
		}
		missingCodes, limitedCodes := sendBody(store.Body{ID: body.ID + 1024, Size: body.Size}), "[[552]]"
		if chosen != protocolSMTP {
			limitedCodes = sendBody(body)
		}
		f.maxMessageBytes = 2 * payloadBytes
		codes, stored := sendBody(body), append(f.ReadMessages(alice), server.getReceived()...)
		if codes+missingCodes+limitedCodes != "[[250]][[451]][[552]]" || len(stored) != 1 || !strings.HasSuffix(stored[0], string(data)) {
			t.Errorf("protocol %d returned %s, %s for a missing body and %s above the limit, and stored %d messages", chosen, codes, missingCodes, limitedCodes, len(stored))
		}
	}
}

func TestStreamFormatIsStable(t *testing.T) {
	request := buildBatch("b", envelope.Envelope{From: "keyupdate@a", Recipients: []address.Address{"u@b"}, DeliveryIDs: []api.DeliveryID{api.DeliveryID([]byte("12345678"))}, Data: []byte("P"), KeyPackets: [][]byte{[]byte("K")}})
	header := streamHeader{domain: "b", stream: queue.StreamUpdate, hasBacklog: true, senderEpoch: 9, knownEpoch: 8, previous: queue.Ticket{Epoch: 4, Sequence: 5}, epoch: 6, settleVersion: 7, messageCount: 1}
	_, payload, err := (&Transport{options: Options{Domain: "a"}}).encodeStreamBatch(t.Context(), &outgoing{Batch: request}, header, 0)
	if expected := "\x04\x01b\x01\x01\x00\x09\x08\x04\x05\x06\x07\x01" + "\x01\x01\x00\x00" + "\x01\x0d\x0012345678\x01u\x01K" + "\x01P"; err != nil || string(payload.Head) != expected {
		t.Errorf("request is %q with the error %v, expected %q", payload.Head, err, expected)
	}
	refusal := envelope.NewResult(550, "no")
	response := encodeReply(queue.Reply{Mark: queue.Ticket{Epoch: 1, Sequence: 9}, SettleVersion: 2, Position: api.Position{Epoch: 5, Sequence: 6}, Lineage: api.Lineage{{Epoch: 5}, {Epoch: 4, Sequence: 3}}, Exceptions: []queue.Exception{
		{Sequence: 8, Index: 1, Count: 2, Result: refusal}, {Sequence: 9, Count: 1, Result: refusal},
	}}, 4)
	if expected := "\x04\x01\x09\x02" + "\x05\x06" + "\x02\x05\x00\x04\x03" + "\x02" + "\x08\x01\x02\xa6\x04\x02no" + "\x01\x00\x01\x00"; string(response) != expected {
		t.Errorf("response is %q, expected %q", response, expected)
	}
}

func FuzzStreamReceiver(f *testing.F) {
	fixture := newNativeFixture(f, startTransport(f, newScriptedServer()))
	request := buildBatch(mailboxtest.Domain, buildSlices("text", alice, unknown), buildChat("carol@local.test", "text", bob))
	header := streamHeader{domain: mailboxtest.Domain, stream: queue.StreamUpdate, messageCount: 2}
	_, payload, err := fixture.transport.encodeStreamBatch(f.Context(), &outgoing{Batch: request}, header, 0)
	require.NoError(f, err)
	f.Add(payload.Head)
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(payload.Head))), payload.Head...))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeReply(body, 0)
		for _, kind := range []peer.Kind{peer.KindStream, peer.KindLargeMessage} {
			response := fixture.serveBatch(t.Context(), kind, body)
			if string(response.Body) == "local error, try again later" {
				t.Fatal("the batch caused an internal error")
			}
			if _, err := decodeReply(response.Body, 0); response.Status == peer.StatusOK && err != nil {
				t.Fatal(err)
			}
		}
	})
}
