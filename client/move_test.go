package client_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/parallel"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

func TestBudgetThreeChangesFor5200ContactsMakeOneSet(t *testing.T) {
	testutil.SkipIfShort(t)
	const contactCount, eligibleCount = 5200, 5000
	f := startMoveFixture(t, 4)
	contacts := f.seedContacts(contactCount, 2)
	mover, login := f.seedUser(contacts)

	f.requireQueued(mover.AddAddress(t.Context(), f.Domain(2)))
	f.Clock().Jump(5 * time.Minute)
	f.requireQueued(mover.RemoveAddress(t.Context(), login.Address.String()))
	f.Clock().Jump(5 * time.Minute)
	last := f.requireQueued(mover.Move(t.Context(), f.Domain(3), client.MoveOptions{}))
	f.releaseAll() // The mover is offline.

	parallel.ForEach(contactCount, func(index int) {
		var expected []cert.RelayList
		if index < eligibleCount {
			expected = append(expected, cert.RelayList{Addresses: last.Addresses, Version: last.Version})
		}
		if actual := f.fetchLists(contacts[index]); !slices.EqualFunc(actual, expected, cert.RelayList.Equal) {
			t.Errorf("contact %d got the lists %v, expected %v", index, actual, expected)
		}
	})
	status := mover.requireStatus()
	expected := client.ContactProgress{Reached: eligibleCount, LeftOut: contactCount - eligibleCount}
	if status.State != client.ChangeStateServed || status.ChunkCount != 25 || status.Contacts != expected {
		t.Errorf("status is %+v, expected 25 chunks and %+v", status, expected)
	}
}

func TestMoveHoldsTheUpdateAndDrainsTheOldAddress(t *testing.T) {
	f := startMoveFixture(t, 3)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 2)
	mover.takeRequests()

	moved := f.requireQueued(mover.Move(t.Context(), "https://"+strings.ToUpper(f.Domain(1))+"/", client.MoveOptions{}))
	expectedRequests := []string{
		"relay1.test GET fetched-ids", "relay1.test POST record-exchange", "relay1.test PUT drain",
		"relay2.test GET info", "relay2.test POST record-exchange", "relay2.test PUT account", "relay2.test PUT uploads",
	}
	if requests := mover.takeRequests(); !slices.Equal(requests, expectedRequests) {
		t.Errorf("requests are %q, expected %q", requests, expectedRequests)
	}
	status := mover.requireStatus()
	if status.State != client.ChangeStateQueued || status.Contacts.Pending != 1 || status.ReleaseAt.IsZero() ||
		len(status.Drains) != 1 || !status.Drains[0].Forwarding {
		t.Errorf("status is %+v, expected a queued change and one forwarding drain", status)
	}

	_, err := contact.Send(t.Context(), mover.Fingerprint(), "to the old address")
	f.requireSuccess(err)
	f.releaseAll()
	contact.requireList(mover, moved, 1)
	mover.requireSync()
	if messages, err := mover.ListMessages(client.MessageQuery{}); err != nil || len(messages) != 1 {
		t.Errorf("mover has %d messages (error %v), expected 1", len(messages), err)
	}

	f.Clock().Jump(31 * 24 * time.Hour)
	mover.requireSync()
	if status := mover.requireStatus(); status.State != client.ChangeStateServed || len(status.Drains) != 0 {
		t.Errorf("status is %+v, expected a served change and no drain", status)
	}
}

func TestRepeatedMoveKeepsTheAddressAndCanReleaseNow(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	first := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	second := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	if second.Address != first.Address || second.Version != first.Version {
		t.Errorf("repeated move returned %+v, expected %+v", second, first)
	}
	f.WaitUntilSettled()
	contact.requireList(mover, first, 1)
}

func TestBurstThatEndsOnItsStartingListIsAnnounced(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	added := f.requireQueued(mover.AddAddress(t.Context(), f.Domain(1)))
	removed := f.requireQueued(mover.RemoveAddress(t.Context(), strings.ToUpper(added.Address.String())))
	f.releaseAll()
	contact.requireList(mover, removed, 1)
}

func TestRefusedChangeSavesNothing(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	before := mover.requireStatus()
	f.Stop(1)
	_, moveErr := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	_, lastErr := mover.RemoveAddress(t.Context(), before.Addresses[0].String())
	_, foreignErr := mover.RemoveAddress(t.Context(), "other@relay1.test")
	for expected, err := range map[string]error{"create an address on relay2.test": moveErr, "last address": lastErr, "not a current address": foreignErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if after := mover.requireStatus(); after.Version != before.Version || after.State != client.ChangeStateUnchanged {
		t.Errorf("status changed from %+v to %+v", before, after)
	}
}

func TestReachSurvivesALostUploadOrReply(t *testing.T) {
	for name, isDelivered := range map[string]bool{"request lost": false, "reply lost": true} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			mover := f.createUser(0)
			contact := f.createContactOf(mover, 0)
			mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
				if !strings.HasPrefix(request.URL.Path, api.PathUploads) {
					return next.RoundTrip(request)
				}
				if isDelivered {
					response, err := next.RoundTrip(request)
					if err != nil {
						return nil, err
					}
					response.Body.Close()
				}
				return nil, errInjected
			})
			moved, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
			if err != nil || moved.State != client.ChangeStateSaved || !strings.Contains(moved.Problem, errInjected.Error()) {
				t.Fatalf("move returned %+v and error %v, expected the state saved with its cause", moved, err)
			}
			mover.setIntercept(nil)
			mover.requireSync()
			f.releaseAll()
			mover.requireSync()
			f.releaseAll()
			contact.requireList(mover, moved, 1)
		})
	}
}

func TestHolderThatMissedTheSecondChangeSendsNothing(t *testing.T) {
	f := startMoveFixture(t, 3)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.Stop(1)
	moved := f.requireQueued(mover.Move(t.Context(), f.Domain(2), client.MoveOptions{}))
	if status := mover.requireStatus(); status.OutboxRelay != f.Domain(2) {
		t.Errorf("status is %+v, expected the holder %s", status, f.Domain(2))
	}
	f.Clock().Jump(15 * time.Minute)
	f.Restart(1) // The mover is offline.
	// A jump during the release would count as a holder that reported nothing for the whole deferral.
	f.WaitUntil("the holder of the second change has settled", func() bool { return f.GetStatus(2).IsSettled() })
	f.releaseAll()
	contact.requireList(mover, moved, 1)
}

func TestRunningDeviceFailsOverWhenTheOutboxRelayDies(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	added := f.requireQueued(mover.AddAddress(t.Context(), f.Domain(1)))
	f.Stop(1)

	mover.startRunning()
	f.WaitUntil("the update is served from the other relay", func() bool {
		f.Clock().Jump(time.Minute)
		return mover.requireStatus().State == client.ChangeStateServed
	})
	contact.requireList(mover, added, 1)
}

func TestHeldAnnouncementFollowsTheAddressBook(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	blocked := f.createContactOf(mover, 0)
	late := f.createUser(0)
	late.importContact(mover)
	before := mover.requireStatus()

	moved := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.requireSuccess(mover.Block(blocked.Fingerprint()))
	mover.importContact(late)
	mover.requireSync()
	f.releaseAll()
	late.requireList(mover, moved, 1)
	blocked.requireList(mover, client.ChangeResult{Addresses: before.Addresses, Version: before.Version}, 0)
}

func TestUnforwardedMoveKeepsTheNewAddressFromTheOldRelay(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.URL.Host == f.Domain(0) && request.Body != nil {
			copied, _ := request.GetBody()
			if body, _ := io.ReadAll(copied); bytes.Contains(body, []byte(f.Domain(1))) {
				t.Errorf("the old relay got %s", body)
			}
		}
		return next.RoundTrip(request)
	})
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{NoForward: true}))
	_, err := contact.Send(t.Context(), mover.Fingerprint(), "to the old address")
	f.requireSuccess(err)
	mover.requireSync()
	if messages, err := mover.ListMessages(client.MessageQuery{}); err != nil || len(messages) != 1 {
		t.Errorf("mover has %d messages (error %v), expected 1", len(messages), err)
	}
	if drains := mover.requireStatus().Drains; len(drains) != 1 || drains[0].Forwarding || drains[0].EndsAt.IsZero() {
		t.Errorf("drains are %+v, expected one that ends and does not forward", drains)
	}
}

func TestWrongDeviceClockShiftsNeitherVersionNorRelease(t *testing.T) {
	for name, offset := range map[string]time.Duration{"ahead": 10 * 365 * 24 * time.Hour, "behind": -365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			deviceClock := clock.System()
			f.deviceClock = deviceClock
			mover := f.createUser(0)
			f.deviceClock = nil
			contact := f.createContactOf(mover, 0)
			deviceClock.Jump(offset)
			moved := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
			if skew := time.Unix(int64(moved.Version), 0).Sub(f.Clock().Now()).Abs(); skew > time.Hour {
				t.Errorf("the version is %v away from the relays' time", skew)
			}
			if remaining := mover.requireStatus().ReleaseAt.Sub(deviceClock.Now()); remaining < 5*time.Minute || remaining > 12*time.Minute {
				t.Errorf("the release is in %v, expected about 12 minutes", remaining)
			}
			f.releaseAll()
			contact.requireList(mover, moved, 1)
		})
	}
}

func TestWaitUntilServedReportsEachState(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover := f.createUser(0)
	f.createContactOf(mover, 0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	var reasons []client.WaitReason
	status, err := mover.WaitUntilServed(t.Context(), func(status client.Status) {
		reasons = append(reasons, status.WaitingFor)
		f.Clock().Jump(13 * time.Minute)
	})
	if err != nil || reasons[0] != client.WaitRelease || status.WaitingFor != "" || status.Contacts != (client.ContactProgress{Reached: 1}) {
		t.Errorf("waited for %q and ended with %+v, error %v", reasons, status, err)
	}
}

// BenchmarkMove5000Contacts times a whole Move: the sign-up, reading the address
// book, encryption, the upload and the relay's commit.
func BenchmarkMove5000Contacts(b *testing.B) {
	f := &moveFixture{Network: relaytest.Start(b, 3, relaytest.Options{}), t: b}
	mover, _ := f.seedUser(f.seedContacts(5000, 1))
	for index := 0; b.Loop(); index++ {
		f.requireQueued(mover.Move(b.Context(), f.Domain(1+index%2), client.MoveOptions{}))
		b.StopTimer()
		f.releaseAll()
		mover.requireSync()
		b.StartTimer()
	}
}

func TestReachSurvivesTheLossOfTheOutboxRelaysDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, isReleased := range map[string]bool{"while held": false, "while a contact is pending": true} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 3)
			mover := f.createUser(0)
			contact := f.createContactOf(mover, 2)
			f.Stop(2)
			added := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
			if isReleased {
				f.syncUntil("the update is served", []*recordingDevice{mover}, func() bool { return mover.requireStatus().State == client.ChangeStateServed })
				mover.requireSync()
			}
			f.Stop(1)
			f.requireSuccess(os.RemoveAll(filepath.Join(f.Config(1).Directory, "store")))
			f.requireSuccess(os.RemoveAll(filepath.Join(f.Config(1).Directory, "store.created")))
			f.Restart(1)
			f.Restart(2)
			if status := mover.requireStatus(); status.State != client.ChangeStateSaved || status.WaitingFor != client.WaitSync {
				t.Errorf("status is %+v, expected a saved change that waits for a sync", status)
			}
			f.syncUntil("the contact has the list", []*recordingDevice{mover, contact}, func() bool { return contact.knowsAddressesOf(mover) })
			contact.requireList(mover, added, 1)
		})
	}
}
