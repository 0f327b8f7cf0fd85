package mailbox_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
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
			measureQueries(b, relay, queryCount, test.expected, func() api.DeliveryQuery {
				mailbox := rand.N(mailboxCount)
				return api.DeliveryQuery{Address: relay.owners[mailbox], IDs: []api.DeliveryID{getID(mailbox, test.firstNumber+rand.N(test.count))}}
			})
		})
	}
}

// BenchmarkFindDeliveriesByMailboxSize asks for one ID in each of 256 random mailboxes of a relay with
// 2 million unfetched slices, which are in the journal and then in runs.
func BenchmarkFindDeliveriesByMailboxSize(b *testing.B) {
	const totalSliceCount, queryCount = 2_000_000, 256
	for _, sliceCount := range []int{20, 400, 1000, 20_000} {
		b.Run(strconv.Itoa(sliceCount), func(b *testing.B) {
			relay := openBenchmarkRelay(b, totalSliceCount/sliceCount)
			requireElements(b, []error{relay.store.BeginEpoch(b.Context()), relay.mailboxes.Load(b.Context())}, nil, nil)
			mailboxCount := len(relay.owners)
			const slicesPerTransaction = 4000
			for first := 0; first < totalSliceCount; first += slicesPerTransaction {
				var messages []envelope.Envelope
				for number := first; number < first+slicesPerTransaction; number++ {
					messages = append(messages, newSlices(relay.owners[number%mailboxCount]))
					messages[len(messages)-1].DeliveryIDs = newIDs(1 + number)
				}
				requireElements(b, []error{relay.store.Update(b.Context(), func(tx *store.Tx) error {
					_, err := relay.mailboxes.DeliverBatch(tx, messages)
					return err
				})}, nil)
			}
			for _, location := range []string{"journal", "runs"} {
				if location == "runs" {
					requireElements(b, []error{relay.mailboxes.IndexJournal(b.Context())}, nil)
				}
				relay.waitUntilSettled()
				for index, expected := range []api.DeliveryStatus{stored, absent} {
					b.Run(location+"/"+string(expected), func(b *testing.B) {
						measureQueries(b, relay, queryCount, expected, func() api.DeliveryQuery {
							number := index*totalSliceCount + rand.N(totalSliceCount)
							return api.DeliveryQuery{Address: relay.owners[number%mailboxCount], IDs: newIDs(1 + number)}
						})
					})
				}
			}
		})
	}
}

// measureQueries reports the CPU time per query of requests with queryCount results of newQuery.
func measureQueries(b *testing.B, relay *benchmarkRelay, queryCount int, expected api.DeliveryStatus, newQuery func() api.DeliveryQuery) {
	before := readUsage(b)
	for b.Loop() {
		queries := make([]api.DeliveryQuery, queryCount)
		for index := range queries {
			queries[index] = newQuery()
		}
		answers, err := relay.mailboxes.FindDeliveries(b.Context(), queries)
		if err != nil || slices.ContainsFunc(slices.Concat(answers...), func(answer api.DeliveryAnswer) bool { return answer.Status != expected }) {
			b.Fatalf("FindDeliveries returned %v and %v, expected only %s", answers, err, expected)
		}
	}
	b.ReportMetric(measureCPUMicroseconds(before, readUsage(b))/float64(b.N*queryCount), "cpu-µs/query")
}
