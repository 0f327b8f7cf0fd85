package check

import (
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

// recordRelay is the user whose relay keeps the mover's account record.
const recordRelay = 9

// makeRecordWrite returns a write of the record relay's copy through the mover's relay.
func makeRecordWrite(kind history.Kind, device uint32, at time.Duration) history.Event {
	return history.Event{Kind: kind, Device: device, Reference: at, At: at + time.Second, Mailbox: digestRelay(recordRelay), List: digestRelay(moverUser)}
}

func TestSecondSetOfASeparatedDeviceNeedsAFailedWriteOfEachCopy(t *testing.T) {
	const firstRelease = firstChangeTime + defaultHold
	written, failed := makeRecordWrite(history.RecordWritten, 0, firstChangeTime), makeRecordWrite(history.RecordFailed, 1, lastChangeTime)
	outage := makeRelayFault(recordRelay, 4*time.Minute, firstRelease, 0)
	edit := func(event history.Event, apply func(*history.Event)) history.Event {
		apply(&event)
		return event
	}
	otherCopy := edit(written, func(event *history.Event) { event.Mailbox = digestRelay(recordRelay + 1) })
	locator := edit(failed, func(event *history.Event) { event.Flags = history.Locator })
	viaRemoved := edit(failed, func(event *history.Event) { event.List = digestRelay(recordRelay + 1) })
	const removal = history.LosesData | history.Permanent
	runExcuseCases(t, func(f *fixture) {
		splitBurst(f, 1, firstRelease+time.Minute)
		f.find(history.ChangeRequested, moverUser).Device = 1
		f.find(history.ChangeSaved, moverUser).Device = 1
	}, []excuseCase{
		{"only copy fails until the release", CauseNoSharedRelay, []history.Event{written, failed, outage}},
		{"only copy is removed", CauseNoSharedRelay, []history.Event{written, failed, makeRelayFault(recordRelay, 2*time.Minute, 2*time.Minute, removal)}},
		{"no write was tried", "", []history.Event{written, outage}},
		{"only the locator was tried", "", []history.Event{written, locator, outage}},
		{"write fails without a fault", "", []history.Event{written, failed}},
		{"fault is not on the path", "", []history.Event{written, failed, makeRelayFault(recordRelay+1, 4*time.Minute, firstRelease, 0)}},
		{"fault starts after the write", "", []history.Event{written, failed, makeRelayFault(recordRelay, 6*time.Minute, firstRelease, 0)}},
		{"device had time to retry", "", []history.Event{written, failed, makeRelayFault(recordRelay, 4*time.Minute, 6*time.Minute, 0)}},
		{"device had time to use another relay", "", []history.Event{written, viaRemoved, makeRelayFault(recordRelay+1, 1, 1, removal)}},
		{"another copy was not tried", "", []history.Event{written, otherCopy, failed, outage}},
		{"retry succeeds", "", []history.Event{written, failed, outage, makeRecordWrite(history.RecordWritten, 1, 6*time.Minute)}},
		{"device has read the sibling's write", "", []history.Event{
			written, makeRecordWrite(history.RecordConflicted, 1, lastChangeTime), makeRecordWrite(history.RecordFailed, 1, 6*time.Minute), outage,
		}},
		{"device knew the announcement", "", []history.Event{written, failed, outage, {
			Kind: history.AnnouncementUploaded, Device: 1, At: 6 * time.Minute, Message: 1, Mailbox: digestRelay(moverUser),
			Version: firstVersion, Count: 1, Reference: firstRelease,
		}}},
	})
}
