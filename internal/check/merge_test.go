package check

import (
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func TestListMergedInAuditNeedsFaultAndUpload(t *testing.T) {
	const mergedVersion, mergedList = finalVersion + 1, 0xD
	saveConcurrently := func(f *fixture) {
		request := f.find(history.ChangeRequested, moverUser)
		request.Device, request.Version, request.List = 1, initialVersion, initialList
		f.find(history.ChangeSaved, moverUser).Device = 1
		f.add(history.Event{Kind: history.AccountAudited, Version: mergedVersion, List: mergedList},
			history.Event{Kind: history.DeviceOffline, At: 2 * time.Minute})
	}
	makeUpload := func(at time.Duration) history.Event {
		return history.Event{Kind: history.AnnouncementUploaded, At: at, Message: 2, Version: mergedVersion, Count: 1}
	}
	makeOffline := func(at time.Duration) history.Event {
		return history.Event{Kind: history.DeviceOffline, At: at, Device: 1}
	}
	outage := makeRelayFault(moverUser, 0, 6*time.Minute, 0)
	offline, upload := makeOffline(7*time.Minute), makeUpload(2*time.Hour)
	written, failed := makeRecordWrite(history.RecordWritten, 0, firstChangeTime), makeRecordWrite(history.RecordFailed, 1, lastChangeTime)
	read, rewritten := makeRecordWrite(history.RecordConflicted, 1, lastChangeTime), makeRecordWrite(history.RecordWritten, 1, 6*time.Minute)
	makeOldDisk := func(start, end time.Duration) history.Event {
		return makeRelayFault(recordRelay, start, end, history.LosesData)
	}
	runExcuseCases(t, saveConcurrently, []excuseCase{
		{"old disk undoes the write before the read", ExcuseMergedAfterRun, []history.Event{written, read, rewritten, makeOldDisk(0, 3*time.Minute), offline, upload}},
		{"old disk undoes the write after the read", "", []history.Event{written, read, rewritten, makeOldDisk(0, 8*time.Minute), offline, upload}},
		{"old disk has the write", "", []history.Event{written, read, rewritten, makeOldDisk(2*time.Minute, 3*time.Minute), offline, upload}},
		{"write is repeated after the old disk", "", []history.Event{written, makeRecordWrite(history.RecordWritten, 0, 4*time.Minute), read, rewritten, makeOldDisk(0, 3*time.Minute), offline, upload}},
		{"fault on the forwarding relay", ExcuseMergedAfterRun, []history.Event{written, failed, outage, offline, upload}},
		{"fault on the record relay", ExcuseMergedAfterRun, []history.Event{written, failed, makeRelayFault(recordRelay, 0, 6*time.Minute, 0), offline, upload}},
		{"write is skipped", "", []history.Event{written, outage, offline, upload}},
		{"retry succeeds", "", []history.Event{written, failed, makeRecordWrite(history.RecordWritten, 1, 6*time.Minute), outage, offline, upload}},
		{"fault on an unrelated relay", "", []history.Event{written, failed, makeRelayFault(blockedUser, 0, 6*time.Minute, 0), offline, upload}},
		{"no fault", "", []history.Event{written, failed, offline, upload}},
		{"merged list is never uploaded", "", []history.Event{written, failed, outage, offline}},
		{"merged list is uploaded during the run", "", []history.Event{written, failed, outage, offline, makeUpload(6 * time.Minute)}},
		{"device stays online", "", []history.Event{written, failed, outage, upload}},
		{"device had time to merge", "", []history.Event{written, failed, outage, makeOffline(10 * time.Minute), upload}},
	})
	runExcuseCases(t, func(f *fixture) {
		saveConcurrently(f)
		stale := f.find(history.UpdateFetched, offlineUser)
		stale.Version, stale.List = firstVersion, firstList
	}, []excuseCase{{"saved change is missing", "", []history.Event{written, failed, outage, offline, upload}}})
}
