package federation

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

func TestQueryFindsTheIDsOfSlicesAndWholeMessages(t *testing.T) {
	f := newNativeFixture(t, startTransport(t, newScriptedServer()))
	require.NoError(t, f.Store.BeginEpoch(t.Context()))
	update, chat, whole := buildSlices("update", alice, bob), buildChat("carol@local.test", "chat", alice, bob), buildSlices("whole", bob)
	update.DeliveryIDs, chat.DeliveryIDs, whole.DeliveryIDs = []api.DeliveryID{{}, {1}}, []api.DeliveryID{{2}, {}}, []api.DeliveryID{{3}}
	request := buildBatch(mailboxtest.Domain, update, chat, whole)
	request.Messages[2].SendsWhole = true
	reply, err := f.transport.Deliver(t.Context(), request)
	if require.NoError(t, err); !reply.Lineage.Contains(reply.Position) {
		t.Errorf("the batch has the position %v in the lineage %v", reply.Position, reply.Lineage)
	}
	request.KnownEpoch = reply.Epoch
	if repeat, err := f.transport.Deliver(t.Context(), request); err != nil || repeat.Position != (api.Position{}) || repeat.Lineage != nil || repeat.Epoch != reply.Epoch {
		t.Errorf("the repeat returned %+v and %v, expected the known epoch without a position or a lineage", repeat, err)
	}
	ids := []api.DeliveryID{{1}, {2}, {3}}
	result, err := f.transport.QueryDeliveries(t.Context(), mailboxtest.Domain, 0, []api.DeliveryQuery{{Address: alice, IDs: ids}, {Address: bob, IDs: ids}, {Address: unknown, IDs: ids[:1]}})
	absent, stored := api.DeliveryAnswer{Status: api.DeliveryAbsent}, api.DeliveryAnswer{Status: api.DeliveryStored, Position: reply.Position}
	expected := QueryResult{[][]api.DeliveryAnswer{{absent, stored, absent}, {stored, absent, stored}, {{Status: api.DeliveryWait, Cause: api.CauseNoMailbox}}}, reply.Lineage}
	if err != nil || !reflect.DeepEqual(result, expected) {
		t.Errorf("the query returned %+v and %v, expected %+v", result, err, expected)
	}
}

func TestQueriesRunBesideMailAndAreLimitedPerOperator(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	synctest.Test(t, func(t *testing.T) {
		receiver := newNativeFixture(t, transport).buildReceiver()
		requireBusy := func(sender string, idCount int, expected bool) {
			t.Helper()
			body := encodeQueries(mailboxtest.Domain, 0, []api.DeliveryQuery{{Address: alice, IDs: slices.Repeat([]api.DeliveryID{{1}}, idCount)}})
			if _, err := receiver.handleQuery(t.Context(), peer.Request{Sender: sender, Length: len(body), Body: bytes.NewReader(body)}); (err != nil) != expected {
				t.Errorf("%d IDs from %s returned %v, expected a refusal: %t", idCount, sender, err, expected)
			}
		}
		require.NoError(t, receiver.backlogCommits.Acquire(t.Context(), maxBacklogCommits))
		for range queryBurst / api.MaxDeliveryIDs {
			requireBusy("a.large.test", api.MaxDeliveryIDs, false)
		}
		requireBusy("b.large.test", 1, true)
		requireBusy("other.test", api.MaxDeliveryIDs, false)
		time.Sleep(queryPeriod)
		requireBusy("b.large.test", api.MaxDeliveryIDs, false)
	})
}

// The requests are sent as fast as the sender allows, and arrive after different delays.
func TestSenderKeepsQueriesWithinTheRateOfTheDestination(t *testing.T) {
	transport := startTransport(t, newScriptedServer())
	synctest.Test(t, func(t *testing.T) {
		receiver, pacer := newNativeFixture(t, transport).buildReceiver(), newQueryPacer(clock.System())
		body := encodeQueries(mailboxtest.Domain, 0, []api.DeliveryQuery{{Address: alice, IDs: slices.Repeat([]api.DeliveryID{{1}}, api.MaxDeliveryIDs)}})
		var requests errgroup.Group
		for index := range 5 * queryBurst / api.MaxDeliveryIDs {
			require.NoError(t, pacer.waitForTurn(t.Context(), mailboxtest.Domain, api.MaxDeliveryIDs))
			requests.Go(func() error {
				time.Sleep(time.Duration(index%3) * queryPeriod / 5)
				_, err := receiver.handleQuery(t.Context(), peer.Request{Sender: "large.test", Length: len(body), Body: bytes.NewReader(body)})
				return err
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.True(t, IsBusy(pacer.waitForTurn(ctx, mailboxtest.Domain, api.MaxDeliveryIDs)))
		require.NoError(t, requests.Wait())
	})
}

func TestQueryFormatIsStable(t *testing.T) {
	request := encodeQueries("b", 7, []api.DeliveryQuery{{Address: "u@b", IDs: []api.DeliveryID{api.DeliveryID([]byte("12345678"))}}})
	if expected := "\x01\x01b\x07\x01" + "\x01u\x0812345678"; string(request) != expected {
		t.Errorf("request is %q, expected %q", request, expected)
	}
	response := encodeQueryResult([][]api.DeliveryAnswer{
		{{Status: api.DeliveryAbsent}, {Status: api.DeliveryStored, Position: api.Position{Epoch: 5, Sequence: 6}}, {Status: api.DeliveryFetched}},
		{{Status: api.DeliveryWait, Cause: api.CauseNoMailbox}, {Status: api.DeliveryWait, Cause: api.CauseMailboxFull}},
	}, api.Lineage{{Epoch: 5}}, 7)
	if expected := "\x01\x05\x06" + "\x01\x05\x00" + "\x05\x00\x01\x02\x03\x04"; string(response) != expected {
		t.Errorf("response is %q, expected %q", response, expected)
	}
}

func TestMarkOfAnEarlierReleaseIsRead(t *testing.T) {
	reply, _, err := decodeMark([]byte("\x01\x00" + "\x0f" + "\x03\x01\x09\x02\x00\x00\x01" + "\x08\x01\x02\xa6\x04\x02no"))
	if err != nil || reply.Mark != (queue.Ticket{Epoch: 1, Sequence: 9}) || reply.SettleVersion != 2 || len(reply.Exceptions) != 1 || reply.Exceptions[0].Result.Code != 550 {
		t.Errorf("the mark is %+v with the error %v", reply, err)
	}
}

func FuzzQuery(f *testing.F) {
	fixture := newNativeFixture(f, startTransport(f, newScriptedServer()))
	queries := []api.DeliveryQuery{{Address: alice, IDs: []api.DeliveryID{{1}, {2}}}, {Address: unknown, IDs: []api.DeliveryID{{3}}}}
	f.Add(encodeQueries(mailboxtest.Domain, 0, queries))
	f.Add(encodeQueryResult([][]api.DeliveryAnswer{wireAnswers[:3]}, api.Lineage{{Epoch: 1}}, 0))
	f.Fuzz(func(t *testing.T, body []byte) {
		if result, err := decodeQueryResult(body, queries); err == nil && (len(result.Answers[0]) != 2 || len(result.Answers[1]) != 1) {
			t.Fatalf("the answers are %v, expected one per ID", result.Answers)
		}
		if response := fixture.serveBatch(context.Background(), peer.KindQuery, body); string(response.Body) == "local error, try again later" {
			t.Fatal("the query caused an internal error")
		}
	})
}
