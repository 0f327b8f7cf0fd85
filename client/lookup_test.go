package client_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
)

// syncUntil lets protocol time pass in steps, with a sync of every device in
// each, until condition holds.
func (f *moveFixture) syncUntil(description string, devices []*recordingDevice, condition func() bool) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		for _, device := range devices {
			_ = device.Sync(f.t.Context()) // Some relays are down.
		}
		if condition() {
			return true
		}
		f.Clock().Jump(time.Minute)
		return false
	})
}

func (d *recordingDevice) knowsAddressesOf(other *recordingDevice) bool {
	d.fixture.t.Helper()
	contact, err := d.GetContact(other.Fingerprint())
	d.fixture.requireSuccess(err)
	addresses, err := other.ListAddresses()
	d.fixture.requireSuccess(err)
	return slices.Equal(contact.Addresses, addresses)
}

func TestReachWhenTheOldRelayDiesAndAllItsUsersMove(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 5)
	var users []*recordingDevice
	for range 4 {
		user := f.createUser(0)
		for _, other := range users {
			user.importContact(other)
			other.importContact(user)
		}
		users = append(users, user)
	}
	f.Stop(0)
	for index, user := range users {
		f.requireQueued(user.Move(t.Context(), f.Domain(1+index%2), client.MoveOptions{}))
	}

	// The last user stays offline, so only a redirected update can reach them.
	online, offline := users[:len(users)-1], users[len(users)-1]
	f.syncUntil("the users who are online have found everyone", online, func() bool {
		for _, user := range online {
			if slices.ContainsFunc(users, func(other *recordingDevice) bool { return other != user && !user.knowsAddressesOf(other) }) {
				return false
			}
		}
		return true
	})
	offline.refusePath(api.PathRecordExchange)
	f.syncUntil("the returning user has the redirected updates", users, func() bool {
		return !slices.ContainsFunc(online, func(other *recordingDevice) bool { return !offline.knowsAddressesOf(other) })
	})
	if offline.updates != len(online) {
		t.Errorf("the returning user fetched %d updates, expected %d", offline.updates, len(online))
	}
	if contacts := online[0].requireStatus().Contacts; contacts != (client.ContactProgress{Redirected: len(users) - 1}) {
		t.Errorf("contacts are %+v, expected all to be redirected", contacts)
	}

	_, err := offline.Send(t.Context(), online[0].Fingerprint(), "found you")
	f.requireSuccess(err)
	f.syncUntil("the chat message arrives", online, func() bool {
		messages, err := online[0].ListMessages(client.MessageQuery{IncomingOnly: true})
		return err == nil && len(messages) == 1
	})
}

func (d *recordingDevice) getLocatorKey() record.Key {
	encoded, err := d.ExportContact()
	d.fixture.requireSuccess(err)
	cards, _, err := vcard.Parse(bytes.NewReader(encoded))
	d.fixture.requireSuccess(err)
	found, err := locator.Parse(cards[0].Certificate.Locator())
	d.fixture.requireSuccess(err)
	return found.Key
}

func mentionsRecord(request *http.Request, key record.Key) bool {
	text := []byte(request.URL.Path)
	if request.GetBody != nil {
		body, _ := request.GetBody()
		text, _ = io.ReadAll(body)
	}
	return bytes.Contains(text, []byte(key.String()))
}

func TestLookupsGoThroughTheOwnRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	locatorKey := f.createContactOf(mover, 0).getLocatorKey()
	f.Stop(0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntil("the update is served", func() bool { return mover.requireStatus().State == client.ChangeStateServed })
	if status := mover.requireStatus(); status.WaitingFor != client.WaitContactRelays || status.Contacts.Pending != 1 {
		t.Errorf("status is %+v, expected one contact whose relay is awaited", status)
	}

	var lookupCount atomic.Int32
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if mentionsRecord(request, locatorKey) {
			if lookupCount.Add(1); request.URL.Host != f.Domain(1) || request.URL.Path != api.PathRecordExchange {
				t.Errorf("request %s does not go through the own relay", request.URL)
			}
		}
		return next.RoundTrip(request)
	})
	countExchanges := func(jump time.Duration) int32 {
		f.Clock().Jump(jump)
		lookupCount.Store(0)
		mover.requireSync()
		return lookupCount.Load()
	}
	// The contact has not moved, so each lookup asks all three record relays.
	for _, jump := range []time.Duration{6 * time.Minute, 15 * time.Minute} {
		if count := countExchanges(jump); count != 3 {
			t.Errorf("sync after %v made %d record exchanges, expected 3", jump, count)
		}
	}
}

func TestLookupsContinueWhileTheNextChangeIsHeld(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	contact := f.createContactOf(mover, 0)
	f.Stop(0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{Now: true}))
	f.WaitUntil("the update is served", func() bool { return mover.requireStatus().State == client.ChangeStateServed })
	mover.requireSync()

	second := f.requireQueued(mover.AddAddress(t.Context(), f.Domain(3)))
	f.requireQueued(contact.Move(t.Context(), f.Domain(2), client.MoveOptions{}))
	f.Clock().Jump(6 * time.Minute)
	mover.requireSync()
	if !mover.knowsAddressesOf(contact) {
		t.Fatal("the contact was not looked up during the hold of the second change")
	}

	// The held version gets the new address, and the first is never sent there.
	f.Clock().Jump(5*time.Minute + 15*time.Second)
	mover.requireSync()
	f.Clock().Jump(10 * time.Minute)
	contact.refusePath(api.PathRecordExchange)
	f.syncUntil("the contact has the update", []*recordingDevice{contact}, func() bool { return contact.knowsAddressesOf(mover) })
	contact.requireList(mover, second, 1)
}

func TestRetiredLocatorHidesTheNewAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 5)
	hiding := f.createUser(0)
	blocked := f.createContactOf(hiding, 0)
	visible := f.createContactOf(blocked, 0)
	f.requireSuccess(hiding.Block(blocked.Fingerprint()))
	f.Stop(0)
	f.requireQueued(hiding.Move(t.Context(), f.Domain(1), client.MoveOptions{RetireLocator: true}))
	f.requireQueued(visible.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.requireQueued(blocked.Move(t.Context(), f.Domain(2), client.MoveOptions{}))

	f.syncUntil("the lookups have happened", []*recordingDevice{blocked, hiding}, func() bool { return blocked.knowsAddressesOf(visible) })
	if blocked.knowsAddressesOf(hiding) {
		t.Error("the blocked contact found the new address through the retired locator")
	}
}

func TestDeadRecordRelayIsReplacedWithoutAnAnnouncement(t *testing.T) {
	f := startMoveFixture(t, 5)
	user := f.createUser(0)
	before := user.requireStatus()
	dead := before.RecordRelays[0]
	for index := range 5 {
		if f.Domain(index) == dead {
			f.Stop(index)
		}
	}
	for week := range 2 {
		if status := user.requireStatus(); !slices.Equal(status.RecordRelays, before.RecordRelays) {
			t.Fatalf("record relays are %v after %d weeks, expected %v", status.RecordRelays, week, before.RecordRelays)
		}
		f.Clock().Jump(8 * 24 * time.Hour)
		user.requireSync()
	}
	after := user.requireStatus()
	if len(after.RecordRelays) != 3 || slices.Contains(after.RecordRelays, dead) || after.Version <= before.Version {
		t.Errorf("record relays are %v at version %d, expected three without %s and a version above %d", after.RecordRelays, after.Version, dead, before.Version)
	}
	isAnnounced := slices.ContainsFunc(user.takeRequests(), func(request string) bool { return strings.HasSuffix(request, "uploads") })
	if isAnnounced || after.State != client.ChangeStateUnchanged {
		t.Errorf("the replacement was announced, and the state is %s", after.State)
	}
}
