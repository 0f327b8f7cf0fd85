package mailbox_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// BenchmarkFindDeliveries asks a relay with 80,000 mailboxes on the real disk. Each has 20 slices,
// and a fetched index with 8 IDs in each of 26 weeks. One iteration is a request for one ID in each
// of 256 random mailboxes, which is the most expensive way to ask.
func BenchmarkFindDeliveries(b *testing.B) {
	const mailboxCount, sliceCount, idsPerWeek, queryCount = 80_000, 20, 8, 256
	const weekCount = 26
	const fetchedCount = weekCount * idsPerWeek
	relay := openBenchmarkRelay(b, mailboxCount)
	requireElements(b, []error{relay.store.BeginEpoch(b.Context()), relay.mailboxes.Load(b.Context())}, nil, nil)
	// A mailbox's IDs below fetchedCount are fetched, and the next sliceCount are stored.
	getID := func(mailbox, number int) api.DeliveryID { return newID(1 + mailbox<<10 + number) }
	const mailboxesPerTransaction = 200
	for first := 0; first < mailboxCount; first += mailboxesPerTransaction {
		requireElements(b, []error{relay.store.Update(b.Context(), func(tx *store.Tx) error {
			messages := make([]envelope.Envelope, sliceCount)
			for number := range messages {
				messages[number] = newSlices(relay.owners[first:][:mailboxesPerTransaction]...)
			}
			for mailbox := first; mailbox < first+mailboxesPerTransaction; mailbox++ {
				weeks := make([]api.FetchedWeek, weekCount)
				for number := range fetchedCount {
					week := &weeks[number/idsPerWeek]
					week.Age, week.IDs = 1+number/idsPerWeek, append(week.IDs, getID(mailbox, number))
				}
				if err := relay.mailboxes.AddFetchedIDs(tx, relay.owners[mailbox], weeks); err != nil {
					return err
				}
				for number := range messages {
					messages[number].DeliveryIDs = append(messages[number].DeliveryIDs, getID(mailbox, fetchedCount+number))
				}
			}
			_, err := relay.mailboxes.DeliverBatch(tx, messages)
			return err
		})}, nil)
	}
	requireElements(b, []error{relay.mailboxes.IndexJournal(b.Context())}, nil)
	relay.waitUntilSettled()
	for _, test := range []struct {
		expected           api.DeliveryStatus
		firstNumber, count int
	}{{fetched, 0, fetchedCount}, {stored, fetchedCount, sliceCount}, {absent, fetchedCount + sliceCount, 100}} {
		b.Run(string(test.expected), func(b *testing.B) {
			before := readUsage(b)
			for b.Loop() {
				queries := make([]api.DeliveryQuery, queryCount)
				for index := range queries {
					mailbox := rand.N(mailboxCount)
					queries[index] = api.DeliveryQuery{Address: relay.owners[mailbox], IDs: []api.DeliveryID{getID(mailbox, test.firstNumber+rand.N(test.count))}}
				}
				answers, err := relay.mailboxes.FindDeliveries(b.Context(), queries)
				if err != nil || slices.ContainsFunc(slices.Concat(answers...), func(answer api.DeliveryAnswer) bool { return answer.Status != test.expected }) {
					b.Fatalf("FindDeliveries returned %v and %v, expected only %s", answers, err, test.expected)
				}
			}
			b.ReportMetric(measureCPUMicroseconds(before, readUsage(b))/float64(b.N*queryCount), "cpu-µs/query")
		})
	}
}
