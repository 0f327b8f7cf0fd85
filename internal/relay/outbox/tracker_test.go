package outbox

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func TestStoredTrackerMatchesMapOfLastResults(t *testing.T) {
	database, err := store.Open("", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close() //nolint:errcheck // The store is in memory.
	announcement := identifier{"owner@a.test", "announcement"}
	addresses := rapid.Map(rapid.IntRange(0, 5), func(number int) address.Address { return address.Address(fmt.Sprintf("%d@a.test", number)) })
	results := rapid.SampledFrom([]envelope.Result{
		envelope.NewResult(250, "delivered"), envelope.NewResult(450, "full"), envelope.NewResult(451, ""), envelope.NewResult(550, "unknown"),
	})
	rapid.Check(t, func(t *rapid.T) {
		recipients := rapid.SliceOfN(addresses, 1, 8).Draw(t, "recipients")
		var chunk api.Chunk
		for _, recipient := range recipients {
			chunk.Recipients = append(chunk.Recipients, api.Recipient{Address: recipient})
		}
		current, lastResults := newTracker(chunk), map[address.Address]envelope.Result{}
		var progress Progress
		for range rapid.IntRange(1, 20).Draw(t, "result count") {
			recipient, result := addresses.Draw(t, "recipient"), results.Draw(t, "result")
			if lastResults[recipient].Status == envelope.Deferred {
				lastResults[recipient] = result
			}
			current.recordResult(recipient, result, &progress)
			current.eraseDelivered()
			err := database.Update(t.Context(), func(tx *store.Tx) (err error) {
				current.save(tx, announcement, 0)
				current, err = loadTracker(tx, announcement, 0)
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
		}

		var expectedProgress Progress
		var expected []api.UndeliveredRecipient
		for _, recipient := range recipients {
			last, wasAttempted := lastResults[recipient]
			switch {
			case last.Status == envelope.Delivered:
				expectedProgress.Delivered++
				continue
			case last.Status == envelope.Refused:
				expectedProgress.Refused++
			case wasAttempted:
				expectedProgress.Deferred++
			}
			expected = append(expected, api.UndeliveredRecipient{Address: recipient, Refused: last.Status == envelope.Refused, Reason: last.Reason})
		}
		if actual := current.listUndelivered(); progress != expectedProgress || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("tracker has %+v and %+v, expected %+v and %+v", progress, actual, expectedProgress, expected)
		}
		if progress.Delivered+progress.Refused+progress.Deferred == len(recipients) && len(current.listAddresses()) != len(expected) {
			t.Fatalf("tracker retains %v after every attempt, expected only the undelivered addresses", current.listAddresses())
		}
	})
}
