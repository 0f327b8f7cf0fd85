package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
)

// omitGaps makes the relay of domain look like one of an earlier release, which reports no gaps and no time.
// With isUpgraded, it has only the gap of an upgrade that has just ended.
func (d *recordingDevice) omitGaps(domain string, isUpgraded bool) {
	d.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		response, err := next.RoundTrip(request)
		if err != nil || request.URL.Path != api.PathProgress || response.StatusCode != http.StatusOK {
			return response, err
		}
		return editJSONResponse(response, func(report *api.ProgressReport) {
			hasGaps := len(report.Gaps[domain]) > 0
			if delete(report.Gaps, domain); hasGaps && isUpgraded {
				report.Gaps[domain] = []api.Gap{{StartAgo: api.Duration(time.Second)}}
			}
			if !isUpgraded && request.URL.Host == domain {
				report.Time = time.Time{}
			}
		})
	})
}

// editResponses applies edit to the responses of domain for path. It wraps the intercept of omitGaps.
func editResponses[Body any](d *recordingDevice, domain, path string, edit func(*Body)) {
	intercept := d.intercept
	d.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		response, err := intercept(request, next)
		if err != nil || request.URL.Host != domain || request.URL.Path != path {
			return response, err
		}
		return editJSONResponse(response, edit)
	})
}

func editJSONResponse[Body any](response *http.Response, edit func(*Body)) (*http.Response, error) {
	var body Body
	if err := errors.Join(json.NewDecoder(response.Body).Decode(&body), response.Body.Close()); err != nil {
		return nil, err
	}
	edit(&body)
	encoded, err := json.Marshal(body)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(encoded)), int64(len(encoded))
	return response, err
}

func TestSiblingNoticesTheRestoreOfAnEarlierRelease(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkRestoreOfAnEarlierRelease(t, false, false) })
	t.Run("upgraded afterwards", func(t *testing.T) { checkRestoreOfAnEarlierRelease(t, true, false) })
	t.Run("sender has moved", func(t *testing.T) { checkRestoreOfAnEarlierRelease(t, false, true) })
}

func checkRestoreOfAnEarlierRelease(t *testing.T, isUpgraded, hasSenderMoved bool) {
	f := startMoveFixture(t, 3)
	sender, observer := f.createUser(0), f.CreateAccount(0)
	recipient := f.createContactOf(sender, 1)
	sibling := f.linkSibling(sender)
	sibling.omitGaps(f.Domain(1), isUpgraded)
	restore := f.backUpRelay(1)
	_, err := sender.Send(t.Context(), recipient.requireStatus().Fingerprint, "text")
	f.requireSuccess(err)
	f.WaitUntilSettled()
	sibling.requireSync()
	if hasSenderMoved {
		f.Clock().Jump(11 * time.Minute) // The sibling's attempt counts as delivered after ledger.ReportDelay.
		sibling.requireSync()
		f.requireQueued(sender.Move(t.Context(), f.Domain(2), client.MoveOptions{}))
		f.releaseAll()
		sibling.requireSync()
	}

	restore()
	for range 3 {
		f.Clock().Jump(10 * time.Minute)
		f.WaitUntil("the sender's relay has reached the restored one", func() bool {
			report, err := f.API().GetProgress(t.Context(), observer, api.ProgressRequest{Domains: []string{f.Domain(1)}})
			return err == nil && report.Destinations[f.Domain(1)].IsConnected && slices.ContainsFunc(report.Gaps[f.Domain(1)], func(gap api.Gap) bool { return gap.IsLoss })
		})
		sibling.requireSync()
		f.WaitUntilSettled()
	}
	recipient.requireMessageCount(1)
}

func TestSiblingRepeatsWhatItsOwnRelayOfAnEarlierReleaseHasLost(t *testing.T) {
	for name, scenario := range map[string]ownRestoreScenario{
		"plain":                    {},
		"upgraded afterwards":      {isUpgraded: true},
		"slow sibling":             {clockError: -2 * time.Hour},
		"fast relay":               {relayClockLead: 40 * 24 * time.Hour},
		"failed progress requests": {isProgressRefused: true},
	} {
		t.Run(name, func(t *testing.T) { runOwnRestore(t, scenario).recipient.requireMessageCount(1) })
	}
}

func TestKnownIssueLaterLossHidesTheRestoreOfAnEarlierRelease(t *testing.T) {
	expectLostChat(t, ownRestoreScenario{isUpgraded: true, hasLaterLoss: true})
}

func TestKnownIssueCorrectedClockHidesTheRestoreOfAnEarlierRelease(t *testing.T) {
	expectLostChat(t, ownRestoreScenario{clockError: -2 * time.Hour, isClockCorrected: true})
}

func TestKnownIssueSiblingMissesARestoreWithoutAnEpoch(t *testing.T) {
	expectLostChat(t, ownRestoreScenario{keepsEpoch: true})
}

func expectLostChat(t *testing.T, scenario ownRestoreScenario) {
	count := runOwnRestore(t, scenario).recipient.countIncomingMessages()
	knownissue.ExpectFailure(t, count == 1, "the recipient has %d messages, expected 1", count)
}

func TestKnownIssueLosslessRestoreOfAnEarlierReleaseRepeatsChat(t *testing.T) {
	count := runOwnRestore(t, ownRestoreScenario{isUpgraded: true, isLossless: true}).sibling.getSubmissionCount()
	knownissue.ExpectFailure(t, count == 0, "the sibling has made %d submissions, expected 0", count)
}

func TestKnownIssueFastSiblingRepeatsChatThatFollowsARestore(t *testing.T) {
	expectRepeatOfLaterChat(t, ownRestoreScenario{clockError: 6 * time.Hour})
}

func TestKnownIssueFastRelayRepeatsChatThatFollowsItsRestore(t *testing.T) {
	expectRepeatOfLaterChat(t, ownRestoreScenario{relayClockLead: 6 * time.Hour})
}

func expectRepeatOfLaterChat(t *testing.T, scenario ownRestoreScenario) {
	devices := runOwnRestore(t, scenario)
	f, recipient := devices.sender.fixture, devices.recipient.requireStatus().Fingerprint
	devices.sibling.requireSync()
	f.Clock().Jump(time.Minute)
	_, err := devices.sender.Send(t.Context(), recipient, "later")
	f.requireSuccess(err)
	f.WaitUntilSettled()
	previousCount := devices.sibling.getSubmissionCount()
	devices.sibling.requireSync()
	devices.sibling.requireSync()
	count := devices.sibling.getSubmissionCount() - previousCount
	knownissue.ExpectFailure(t, count == 0, "the sibling has made %d submissions, expected 0", count)
}

type ownRestoreScenario struct {
	isUpgraded, isProgressRefused bool
	// isLossless takes the backup after the delivery. hasLaterLoss replaces the gap of the upgrade with a loss that follows the restore.
	isLossless, hasLaterLoss bool
	// keepsEpoch makes the restore as invisible as that of 7266670, which has no epoch.
	keepsEpoch bool
	// clockError is that of the sibling. With isClockCorrected, it ends after the sibling has noticed the restore.
	clockError       time.Duration
	isClockCorrected bool
	// relayClockLead is that of the restored relay.
	relayClockLead time.Duration
}

type ownRestoreDevices struct{ sender, sibling, recipient *recordingDevice }

// runOwnRestore lets the sibling log in at the restored relay before it gets its copy from the other one.
func runOwnRestore(t *testing.T, scenario ownRestoreScenario) ownRestoreDevices {
	f := startMoveFixture(t, 2)
	sender := f.createUser(1)
	recipient := f.createContactOf(sender, 0)
	siblingClock := clock.System()
	f.deviceClock = siblingClock
	sibling := f.linkSibling(sender)
	f.requireQueued(sender.AddAddress(t.Context(), f.Domain(0)))
	f.releaseAll()
	siblingClock.Jump(f.Clock().Now().Sub(siblingClock.Now()))
	sibling.requireSync()
	sibling.requireSync()
	siblingClock.Jump(scenario.clockError)
	advanceClocks := func(duration time.Duration) {
		f.Clock().Jump(duration)
		siblingClock.Jump(duration)
	}
	sibling.omitGaps(f.Domain(0), scenario.isUpgraded)
	editResponses(sibling, f.Domain(0), api.PathInfo, func(info *api.Info) { info.Time = info.Time.Add(scenario.relayClockLead) })
	if scenario.hasLaterLoss {
		editResponses(sibling, f.Domain(0), api.PathProgress, func(report *api.ProgressReport) {
			report.Gaps = map[string][]api.Gap{f.Domain(0): {{StartAgo: api.Duration(5 * time.Minute), EndAgo: api.Duration(4 * time.Minute), IsLoss: true}}}
		})
	}
	restore := f.backUpRelay(0)
	if scenario.keepsEpoch {
		restore = f.snapshotRelay(0)
	}
	_, err := sender.Send(t.Context(), recipient.requireStatus().Fingerprint, "text")
	f.requireSuccess(err)
	f.WaitUntilSettled()
	if scenario.isLossless {
		restore = f.backUpRelay(0)
	}
	f.Stop(1)
	restore()
	advanceClocks(time.Minute)
	_ = sibling.Sync(t.Context()) // The stopped relay fails it.
	f.Restart(1)
	if scenario.hasLaterLoss {
		advanceClocks(time.Hour) // The loss must start well after the submission.
	}
	if scenario.isClockCorrected {
		siblingClock.Jump(-scenario.clockError)
	}
	if scenario.isProgressRefused {
		sibling.refusePath(api.PathProgress)
		for range 3 {
			advanceClocks(10 * time.Minute)
			sibling.requireSync()
		}
		sibling.omitGaps(f.Domain(0), scenario.isUpgraded)
	}
	for range 3 {
		advanceClocks(10 * time.Minute)
		sibling.requireSync()
		f.WaitUntilSettled()
	}
	return ownRestoreDevices{sender, sibling, recipient}
}

// backUpRelay returns a function that restores the backup and restarts the relay.
func (f *moveFixture) backUpRelay(relayIndex int) (restore func()) {
	var archive bytes.Buffer
	directory := f.Config(relayIndex).Directory
	_, err := server.Backup(f.t.Context(), directory, &archive)
	f.requireSuccess(err)
	return func() {
		f.Stop(relayIndex)
		f.requireSuccess(os.RemoveAll(directory))
		_, err = server.Restore(f.t.Context(), directory, &archive)
		f.requireSuccess(err)
		f.Restart(relayIndex)
	}
}

// snapshotRelay returns a function that restarts the relay with a copy of its directory, and so with the same epoch.
func (f *moveFixture) snapshotRelay(relayIndex int) (rollBack func()) {
	directory, snapshot := f.Config(relayIndex).Directory, filepath.Join(f.t.TempDir(), "snapshot")
	f.Stop(relayIndex)
	f.requireSuccess(os.RemoveAll(filepath.Join(directory, "admin"))) // os.CopyFS refuses its socket.
	f.requireSuccess(os.CopyFS(snapshot, os.DirFS(directory)))
	f.Restart(relayIndex)
	return func() {
		f.Stop(relayIndex)
		f.requireSuccess(errors.Join(os.RemoveAll(directory), os.Rename(snapshot, directory)))
		f.Restart(relayIndex)
	}
}

// countIncomingMessages syncs first.
func (d *recordingDevice) countIncomingMessages() int {
	d.fixture.t.Helper()
	d.requireSync()
	messages, err := d.ListMessages(client.MessageQuery{IncomingOnly: true})
	d.fixture.requireSuccess(err)
	return len(messages)
}

func (d *recordingDevice) requireMessageCount(expected int) {
	d.fixture.t.Helper()
	if count := d.countIncomingMessages(); count != expected {
		d.fixture.t.Errorf("the recipient has %d messages, expected %d", count, expected)
	}
}

func (d *recordingDevice) getSubmissionCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.submissionCount
}
