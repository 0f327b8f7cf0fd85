package mailbox_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func findAnswer(f *mailboxtest.Fixture, t *testing.T, owner address.Address, number int) api.DeliveryAnswer {
	t.Helper()
	answers, err := f.Mailboxes.FindDeliveries(t.Context(), []api.DeliveryQuery{{Address: owner, IDs: newIDs(number)}})
	require.NoError(t, err)
	return answers[0][0]
}

// coverMailbox makes the filter of IDs answer for owner, if it can.
func coverMailbox(f *mailboxtest.Fixture, t *testing.T, owner address.Address) {
	t.Helper()
	f.Mailboxes.CreateIDFilter()
	findAnswer(f, t, owner, -1)
}

func TestFrequentQueriesForAbsentIDsReadNoMailbox(t *testing.T) {
	const mailboxCount, sliceCount, queryCount = 20, 50, 4000
	var owners []address.Address
	for index := range mailboxCount {
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{}, owners...)
	for number := 1; number <= mailboxCount*sliceCount; number += mailboxCount {
		message := newSlices(owners...)
		for index := range owners {
			message.DeliveryIDs = append(message.DeliveryIDs, newID(number+index))
		}
		f.Deliver(message)
	}
	require.NoError(t, f.Mailboxes.IndexJournal(t.Context()))
	before := counter.GetAll()["pebble_scans"]
	for number := range queryCount {
		require.Equal(t, absent, findAnswer(f, t, owners[number%mailboxCount], -1-number).Status)
	}
	require.Less(t, counter.GetAll()["pebble_scans"]-before, uint64(queryCount/10))
	for number := range mailboxCount * sliceCount {
		require.Equal(t, stored, findAnswer(f, t, owners[number%mailboxCount], 1+number).Status)
	}
}

func TestFilterFollowsEachChangeOfACoveredMailbox(t *testing.T) {
	isStored, isMissing := api.DeliveryAnswer{Status: stored}, api.DeliveryAnswer{Status: wait, Cause: api.CauseNoMailbox}
	deliver := func(message envelope.Envelope) func(*mailboxtest.Fixture, *store.Tx) error {
		return func(f *mailboxtest.Fixture, tx *store.Tx) error {
			_, err := f.Mailboxes.Deliver(tx, message)
			return err
		}
	}
	for name, test := range map[string]struct {
		change   func(*mailboxtest.Fixture, *store.Tx) error
		owner    address.Address
		expected api.DeliveryAnswer
	}{
		"slice":                {deliver(addIDs(newSlices(alice), 2)), alice, isStored},
		"chat":                 {deliver(addIDs(newChat("new", alice), 2)), alice, isStored},
		"repeat with a new ID": {deliver(addIDs(newChat("text", alice), 2)), alice, isStored},
		"full mailbox":         {deliver(addIDs(newChat("deferred", alice), 2)), alice, api.DeliveryAnswer{Status: wait, Cause: api.CauseMailboxFull}},
		"import": {func(f *mailboxtest.Fixture, tx *store.Tx) error {
			_, err := f.Mailboxes.Import(tx, alice, []mailbox.Imported{{Envelope: addIDs(newChat("imported"), 2)}})
			return err
		}, alice, isStored},
		"uploaded index": {func(f *mailboxtest.Fixture, tx *store.Tx) error {
			return f.Mailboxes.AddFetchedIDs(tx, alice, []api.FetchedWeek{{Age: 100, IDs: newIDs(2)}})
		}, alice, api.DeliveryAnswer{Status: fetched}},
		"retirement": {func(f *mailboxtest.Fixture, tx *store.Tx) error { return f.Accounts.Retire(tx, alice) }, alice, isMissing},
		"ban": {func(f *mailboxtest.Fixture, tx *store.Tx) error {
			return f.Accounts.Restrict(tx, alice, account.Banned)
		}, alice, isMissing},
		"deletion":      {func(f *mailboxtest.Fixture, tx *store.Tx) error { return f.Mailboxes.DeleteAccount(tx, alice) }, alice, isMissing},
		"undone import": {func(f *mailboxtest.Fixture, tx *store.Tx) error { return f.Mailboxes.UndoImport(tx, bob) }, bob, isMissing},
		"other domain":  {func(*mailboxtest.Fixture, *store.Tx) error { return nil }, "alice@other.test", isMissing},
	} {
		t.Run(name, func(t *testing.T) {
			f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 10}, alice, bob)
			f.Deliver(addIDs(newChat("text", alice), 1))
			coverMailbox(f, t, alice)
			coverMailbox(f, t, bob)
			f.Update(func(tx *store.Tx) error { return test.change(f, tx) })
			answer := findAnswer(f, t, test.owner, 2)
			answer.Position = api.Position{}
			require.Equal(t, test.expected, answer)
		})
	}
}

// The view of the query lacks the delivery, and the delivery has found no filter to add its ID to.
func TestFilterCoversNoMailboxDuringAnEarlierDelivery(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("abort")} {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		isDelivered, isQueried := make(chan struct{}), make(chan struct{})
		var writer errgroup.Group
		writer.Go(func() error {
			return f.Store.Update(t.Context(), func(tx *store.Tx) error {
				_, err := f.Mailboxes.Deliver(tx, addIDs(newSlices(alice), 1))
				close(isDelivered)
				<-isQueried
				return errors.Join(err, outcome)
			})
		})
		<-isDelivered
		coverMailbox(f, t, alice)
		close(isQueried)
		require.ErrorIs(t, writer.Wait(), outcome)
		require.Equal(t, outcome == nil, findAnswer(f, t, alice, 1).Status == stored)

		coverMailbox(f, t, alice)
		before := counter.GetAll()["mailbox_lookups"]
		for number := 2; number < 100; number++ {
			findAnswer(f, t, alice, number)
		}
		require.Less(t, counter.GetAll()["mailbox_lookups"]-before, uint64(10))
	}
}

// The filter is replaced many times, while slices move from the journal to runs.
func TestConcurrentQueriesFindEachConfirmedDelivery(t *testing.T) {
	const batchCount, batchSize = 60, 50
	f := mailboxtest.New(t, mailbox.Limits{})
	f.MemoryBytes = 64 << 10
	f.SimulatePowerLoss()
	var confirmedCount atomic.Int64
	workers, ctx := errgroup.WithContext(t.Context())
	workers.Go(func() (err error) {
		for batch := 0; batch < batchCount && err == nil; batch++ {
			// Each batch has a mailbox of its own, because a filter covers no mailbox that would fill it.
			owner := address.Address(fmt.Sprintf("user%d@%s", batch, mailboxtest.Domain))
			err = f.Store.Update(ctx, func(tx *store.Tx) error { return f.Accounts.Create(tx, owner, mailboxtest.Password) })
			for number := batch * batchSize; number < (batch+1)*batchSize && err == nil; number += batchSize / 5 {
				message := newSlices(slices.Repeat([]address.Address{owner}, batchSize/5)...)
				for index := range message.Recipients {
					message.DeliveryIDs = append(message.DeliveryIDs, newID(1+number+index))
				}
				err = f.Store.Update(ctx, func(tx *store.Tx) error {
					_, err := f.Mailboxes.Deliver(tx, message)
					return err
				})
				confirmedCount.Add(batchSize / 5)
			}
			if batch%8 == 0 {
				err = errors.Join(err, f.Mailboxes.IndexJournal(ctx))
			}
		}
		return err
	})
	for range 2 {
		workers.Go(func() error {
			for count := 0; count < batchCount*batchSize && ctx.Err() == nil; {
				count = int(confirmedCount.Load())
				var queries []api.DeliveryQuery
				for number := max(count-10*batchSize, 0); number < count; number += 3 {
					owner := address.Address(fmt.Sprintf("user%d@%s", number/batchSize, mailboxtest.Domain))
					queries = append(queries, api.DeliveryQuery{Address: owner, IDs: newIDs(1+number, -1-number)})
				}
				answers, err := f.Mailboxes.FindDeliveries(ctx, queries)
				for index, list := range answers {
					if list[0].Status != stored || list[1].Status != absent {
						return fmt.Errorf("the answers for %+v are %+v, expected stored and absent", queries[index], list)
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}

// Each third mailbox has its slice in a run, in the journal, and in the fetched index.
func TestRequestForManyMailboxesSharesItsIterators(t *testing.T) {
	const mailboxCount = 1200
	f := mailboxtest.New(t, mailbox.Limits{})
	queries := make([]api.DeliveryQuery, mailboxCount)
	var messages [2][]envelope.Envelope
	f.Update(func(tx *store.Tx) (err error) {
		for index := range queries {
			owner := address.Address(fmt.Sprintf("user%d@%s", mailboxCount-index, mailboxtest.Domain))
			queries[index] = api.DeliveryQuery{Address: owner, IDs: newIDs(1+index, -1-index)}
			if err = errors.Join(err, f.Accounts.Create(tx, owner, mailboxtest.Password)); index%3 == 2 {
				err = errors.Join(err, f.Mailboxes.AddFetchedIDs(tx, owner, []api.FetchedWeek{{Age: 1, IDs: newIDs(1 + index)}}))
				continue
			}
			message := newSlices(owner)
			message.DeliveryIDs = newIDs(1 + index)
			messages[index%3] = append(messages[index%3], message)
		}
		return err
	})
	for index, batch := range messages {
		f.Update(func(tx *store.Tx) error {
			_, err := f.Mailboxes.DeliverBatch(tx, batch)
			return err
		})
		if index == 0 {
			require.NoError(t, f.Mailboxes.IndexJournal(t.Context()))
		}
	}
	before := counter.GetAll()["pebble_scans"]
	answers, err := f.Mailboxes.FindDeliveries(t.Context(), queries)
	require.NoError(t, err)
	require.Less(t, counter.GetAll()["pebble_scans"]-before, uint64(mailboxCount/10))
	for index, list := range answers {
		expected := []api.DeliveryStatus{stored, stored, fetched}[index%3]
		require.Equal(t, []api.DeliveryStatus{expected, absent}, []api.DeliveryStatus{list[0].Status, list[1].Status}, queries[index].Address)
	}
}
