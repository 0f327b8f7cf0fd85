package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/vcard"
)

// device is one open profile.
type device struct {
	host     *Host
	user     int
	identity *cert.Identity
	client   *client.Client
	// inspectsMail is false in the audit, which reads the mailboxes directly.
	inspectsMail bool

	// stopRunning ends client.Run and returns its error. It is nil while the
	// device does not run.
	stopRunning func() error

	mutex sync.Mutex
	// ownList is the user's current relay list.
	ownList cert.RelayList
}

// getProfileDirectory spreads the profiles over subdirectories of 1,000 users.
func (h *Host) getProfileDirectory(user int) string {
	return filepath.Join(h.settings.Directory, "profiles", strconv.Itoa(user/1000), strconv.Itoa(user))
}

// seedProfiles creates the profile of every user who is active before the audit.
func (h *Host) seedProfiles(ctx context.Context) error {
	return processConcurrently(ctx, h.settings.Partition.ScanUsers(h.users), runtime.GOMAXPROCS(0), func(_ context.Context, user int) error {
		if !isActive(h.users, user) {
			return nil
		}
		defer h.addCounts(Counts{Profiles: 1})
		return h.seedProfile(user, h.users.ListContacts(user))
	})
}

func (h *Host) seedProfile(user int, contacts []int) error {
	identity, err := h.keyring.deriveIdentity(user)
	if err != nil {
		return err
	}
	profile := client.SeedProfile{Identity: identity, Version: population.InitialVersion}
	for _, account := range slices.Backward(h.users.ListAccounts(user)) {
		profile.Credentials = append(profile.Credentials, api.Credentials{Address: account.Address, Password: account.Password})
	}
	now := h.network.Clock().Now()
	for _, contact := range contacts {
		certificate, err := h.keyring.getInitialCertificate(contact)
		if err != nil {
			return err
		}
		profile.Contacts = append(profile.Contacts, client.SeedContact{
			Certificate: certificate,
			Name:        formatUserName(contact),
			LastSeen:    now.Add(-h.users.GetContactAge(user, contact)),
			Blocked:     h.users.IsBlocked(user, contact),
		})
	}
	seeded, err := client.Seed(h.getProfileDirectory(user), profile, client.Options{Name: formatUserName(user), Network: h.network})
	if err != nil {
		return fmt.Errorf("seed the profile of user %d: %w", user, err)
	}
	return seeded.Close()
}

func formatUserName(user int) string { return "User " + strconv.Itoa(user) }

func (h *Host) openDevice(user int, inspectsMail bool) (*device, error) {
	identity, err := h.keyring.deriveIdentity(user)
	if err != nil {
		return nil, err
	}
	d := &device{host: h, user: user, identity: identity, inspectsMail: inspectsMail}
	timers := h.settings.Scenario.Timers
	d.client, err = client.Open(h.getProfileDirectory(user), client.Options{
		Network:      h.network,
		Logger:       h.logger.With("user", user),
		OnEvent:      d.handleEvent,
		Announcement: client.AnnouncementOptions{Hold: timers.Hold.Duration, MaxHold: timers.MaxHold.Duration},
		WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
			return observe.WrapTransport(next, h.getElapsed, d.record)
		},
	})
	if err != nil {
		return nil, err
	}
	if d.ownList, err = d.readOwnList(); err != nil {
		return nil, errors.Join(err, d.client.Close())
	}
	return d, nil
}

// readOwnList avoids GetStatus, whose request would add to the relays' load.
func (d *device) readOwnList() (cert.RelayList, error) {
	exported, err := d.client.ExportContact()
	if err != nil {
		return cert.RelayList{}, err
	}
	cards, cardErrors, err := vcard.Parse(bytes.NewReader(exported))
	if len(cards) != 1 {
		return cert.RelayList{}, errors.Join(append(cardErrors, err, errors.New("the exported vCard is unusable"))...)
	}
	return cards[0].Certificate.RelayList(), nil
}

func (d *device) getOwnList() cert.RelayList {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.ownList
}

// startRunning puts the device online.
func (d *device) startRunning(ctx context.Context) {
	d.record(history.Event{Kind: history.DeviceOnline})
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- d.client.Run(ctx) }()
	d.stopRunning = func() error {
		cancel()
		return <-result
	}
}

func (d *device) close() error {
	var err error
	if d.stopRunning != nil {
		err = d.stopRunning()
	}
	return errors.Join(err, d.client.Close())
}

// record appends an event of this device, at the current time unless it has one.
func (d *device) record(event history.Event) {
	event.User = uint32(d.user)
	if event.At == 0 {
		event.At = d.host.getElapsed()
	}
	d.host.history.Append(event)
}
