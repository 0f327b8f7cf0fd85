package queue

import (
	"testing"
	"time"

	"example.org/vostok/internal/relay/envelope"
)

func TestProgressShowsADeliveryWithoutAMark(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		expected := map[Ticket]bool{}
		for _, lacksMarks := range []bool{true, false, true, false} {
			f.useRemote("remote.test", func(r *remote) { r.lacksMarks = lacksMarks })
			expected[f.enqueue(envelope.Chat, "text", "bob@remote.test")] = lacksMarks
			time.Sleep(time.Minute)
		}
		f.restart()
		for ticket, isUnmarked := range expected {
			progress, err := f.tryGetProgress(ticket)
			if f.requireNoError(err); (len(progress.Unmarked) == 1) != isUnmarked || len(progress.Pending)+len(progress.Exceptions) > 0 {
				t.Errorf("the progress of %v is %+v, expected a delivery with isUnmarked=%t", ticket, progress, isUnmarked)
			}
		}
	})
}
