package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/timing"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

var errInjected = errors.New("injected network failure")

// moveFixture is a network whose users record what they send and fetch.
type moveFixture struct {
	*relaytest.Network
	t testing.TB
	// deviceClock, if set, is the clock of the devices that are opened next.
	deviceClock *clock.Clock
}

func startMoveFixture(t *testing.T, relayCount int) *moveFixture {
	t.Parallel()
	return &moveFixture{Network: relaytest.Start(t, relayCount, relaytest.Options{}), t: t}
}

// recordingDevice is a client with its API requests and fetched updates.
type recordingDevice struct {
	*client.Client
	fixture *moveFixture

	mutex    sync.Mutex
	requests []string
	updates  int
	// submissionCount is the number of MessageSubmitted events.
	submissionCount int
	// announcedState is that of the last AnnouncementChanged event.
	announcedState client.ChangeState
	// intercept, if set, replaces the round trip of each API request.
	intercept func(request *http.Request, next http.RoundTripper) (*http.Response, error)
	next      http.RoundTripper
}

func (d *recordingDevice) RoundTrip(request *http.Request) (*http.Response, error) {
	resource, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, api.PathPrefix+"/"), "/")
	d.mutex.Lock()
	d.requests = append(d.requests, fmt.Sprintf("%s %s %s", request.URL.Host, request.Method, resource))
	intercept := d.intercept
	d.mutex.Unlock()
	if intercept != nil {
		return intercept(request, d.next)
	}
	return d.next.RoundTrip(request)
}

func (d *recordingDevice) setIntercept(intercept func(*http.Request, http.RoundTripper) (*http.Response, error)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.intercept = intercept
}

// refusePath makes the device's requests below prefix fail.
func (d *recordingDevice) refusePath(prefix string) {
	d.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, prefix) {
			return nil, errInjected
		}
		return next.RoundTrip(request)
	})
}

// takeRequests returns the requests since the last call, sorted.
func (d *recordingDevice) takeRequests() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	requests := slices.Sorted(slices.Values(d.requests))
	d.requests = nil
	return requests
}

func (d *recordingDevice) recordEvent(event client.Event) {
	if _, isSubmission := event.(client.MessageSubmitted); isSubmission {
		d.mutex.Lock()
		d.submissionCount++
		d.mutex.Unlock()
	}
	if changed, isChange := event.(client.AnnouncementChanged); isChange {
		d.mutex.Lock()
		d.announcedState = changed.State
		d.mutex.Unlock()
	}
	if fetched, ok := event.(client.MessageFetched); ok && isUpdateMail(fetched.Raw) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.updates++
	}
}

func isUpdateMail(raw []byte) bool {
	header, _, _ := bytes.Cut(raw, []byte("\r\n\r\n"))
	return bytes.Contains(header, []byte(address.UpdateLocalPart+"@"))
}

func (f *moveFixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// openDevice calls open with options that record, and closes the client when
// the test ends.
func (f *moveFixture) openDevice(open func(directory string, options client.Options) (*client.Client, error)) *recordingDevice {
	f.t.Helper()
	device := &recordingDevice{fixture: f}
	var err error
	device.Client, err = open(f.t.TempDir(), client.Options{
		Network: f.Network.Network(),
		Clock:   f.deviceClock,
		OnEvent: device.recordEvent,
		WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
			device.next = next
			return device
		},
	})
	f.requireSuccess(err)
	f.t.Cleanup(func() { f.requireSuccess(device.Close()) })
	return device
}

func (f *moveFixture) createUser(relayIndex int) *recordingDevice {
	f.t.Helper()
	return f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
		return client.Create(f.t.Context(), directory, f.Domain(relayIndex), options)
	})
}

// createContactOf returns a new user who is a mutual contact of user.
func (f *moveFixture) createContactOf(user *recordingDevice, relayIndex int) *recordingDevice {
	f.t.Helper()
	contact := f.createUser(relayIndex)
	user.importContact(contact)
	contact.importContact(user)
	return contact
}

func (d *recordingDevice) importContact(other *recordingDevice) {
	d.fixture.t.Helper()
	card, err := other.ExportContact()
	d.fixture.requireSuccess(err)
	_, err = d.ImportContacts(bytes.NewReader(card))
	d.fixture.requireSuccess(err)
}

func (d *recordingDevice) requireSync() {
	d.fixture.t.Helper()
	d.fixture.requireSuccess(d.Sync(d.fixture.t.Context()))
}

func (d *recordingDevice) requireStatus() client.Status {
	d.fixture.t.Helper()
	status, err := d.GetStatus(d.fixture.t.Context())
	d.fixture.requireSuccess(err)
	return status
}

// requireQueued takes the return values of a change.
func (f *moveFixture) requireQueued(result client.ChangeResult, err error) client.ChangeResult {
	f.t.Helper()
	if err != nil || result.State != client.ChangeStateQueued {
		f.t.Fatalf("change returned %+v and error %v, expected the state queued", result, err)
	}
	return result
}

// requireList syncs the device, and checks the list that it stores for mover
// and the number of updates that it has ever fetched.
func (d *recordingDevice) requireList(mover *recordingDevice, expected client.ChangeResult, expectedUpdateCount int) {
	d.fixture.t.Helper()
	d.requireSync()
	contact, err := d.GetContact(mover.Fingerprint())
	d.fixture.requireSuccess(err)
	if !slices.Equal(contact.Addresses, expected.Addresses) || contact.Version != expected.Version {
		d.fixture.t.Errorf("contact stores %v at version %d, expected %v at version %d", contact.Addresses, contact.Version, expected.Addresses, expected.Version)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.updates != expectedUpdateCount {
		d.fixture.t.Errorf("contact fetched %d updates, expected %d", d.updates, expectedUpdateCount)
	}
}

// releaseAll jumps past every hold and waits for the deliveries.
func (f *moveFixture) releaseAll() {
	f.t.Helper()
	f.Clock().Jump(21 * time.Minute)
	// A standby, or the holder of an older version, ends in the round after the release.
	settled := make(chan struct{})
	defer close(settled)
	go func() {
		for {
			select {
			case <-settled:
				return
			case <-time.After(time.Second):
				f.Clock().Jump(timing.RoundInterval)
			}
		}
	}()
	f.WaitUntilSettled()
}

// seededContact is a contact with a mailbox but without a profile.
type seededContact struct {
	certtest.User
	login api.Credentials
}

// seedContacts creates count accounts, spread over the first relayCount relays.
func (f *moveFixture) seedContacts(count, relayCount int) []seededContact {
	contacts := make([]seededContact, count)
	accounts := make([][]relay.Credentials, relayCount)
	for index := range contacts {
		owner := address.Address(fmt.Sprintf("user%05d@%s", index, f.Domain(index%relayCount)))
		login := api.Credentials{Address: owner, Password: "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"}
		contacts[index] = seededContact{User: certtest.NewUser(f.t, owner), login: login}
		accounts[index%relayCount] = append(accounts[index%relayCount], relay.Credentials{Address: owner.String(), Password: login.Password})
	}
	for index := range relayCount {
		f.Stop(index)
		f.requireSuccess(relay.Seed(f.t.Context(), f.Config(index), slices.Values(accounts[index])))
		f.Restart(index)
	}
	return contacts
}

// fetchLists returns the relay list of each update in the contact's mailbox.
func (f *moveFixture) fetchLists(contact seededContact) (lists []cert.RelayList) {
	for _, raw := range f.FetchMail(contact.login) {
		received, err := pgpmime.Decrypt(contact.Identity, raw, nil)
		if err != nil || received.Certificate == nil {
			f.t.Errorf("mail for %s has no certificate (error %v)", contact.Address, err)
			continue
		}
		lists = append(lists, received.Certificate.RelayList())
	}
	return lists
}

// seedUser returns a user on the first relay who has seen contacts[i] i hours ago.
func (f *moveFixture) seedUser(contacts []seededContact) (*recordingDevice, api.Credentials) {
	login := f.CreateAccount(0)
	return f.seedUserWithLogin(login, contacts), login
}

func (f *moveFixture) seedUserWithLogin(login api.Credentials, contacts []seededContact) *recordingDevice {
	profile := engine.SeedProfile{
		Identity:    certtest.NewUser(f.t, login.Address).Identity,
		Credentials: []api.Credentials{login},
		Version:     uint32(f.Clock().Now().Unix()),
	}
	for index, contact := range contacts {
		lastSeen := f.Clock().Now().Add(-time.Duration(index) * time.Hour)
		profile.Contacts = append(profile.Contacts, engine.SeedContact{
			Certificate: contact.Certificate.Bytes(), Fingerprint: contact.Certificate.Fingerprint(), List: contact.Certificate.RelayList(), LastSeen: lastSeen,
		})
	}
	return f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
		seeded, err := engine.Seed(directory, profile, options)
		f.requireSuccess(err)
		f.requireSuccess(seeded.Close())
		return client.Open(directory, options)
	})
}
