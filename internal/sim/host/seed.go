package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/sim/population"
)

// seedProfiles creates the profiles of this process's active devices. A deferred
// one gets only its directory, which tells it from a lost device.
func (h *Host) seedProfiles(ctx context.Context) error {
	return processConcurrently(ctx, h.scanOwnDevices(), runtime.GOMAXPROCS(0), func(_ context.Context, id DeviceID) error {
		if h.isDeferred(id) {
			return os.MkdirAll(h.settings.GetProfileDirectory(id), 0o700)
		}
		defer h.addCounts(Counts{Profiles: 1})
		if err := h.seedProfile(id); err != nil {
			return describeDeviceError(id, err)
		}
		return describeDeviceError(id, h.archiveProfile(id))
	})
}

// isDeferred reports whether an active device is seeded while the schedule runs.
func (h *Host) isDeferred(id DeviceID) bool {
	horizon := h.settings.Scenario.Hosts.SeedHorizon.Duration
	return horizon > 0 && !h.users.IsOnline(id.User) && h.listActions(id)[0].at > horizon
}

// seedDeferredProfiles seeds the deferred devices, in order of their first action.
func (h *Host) seedDeferredProfiles(ctx context.Context) error {
	firstActions := map[DeviceID]time.Duration{}
	for id := range h.scanOwnDevices() {
		if h.isDeferred(id) && !h.isLost(id) {
			firstActions[id] = h.listActions(id)[0].at
		}
	}
	devices := slices.SortedFunc(maps.Keys(firstActions), func(a, b DeviceID) int { return cmp.Compare(firstActions[a], firstActions[b]) })
	workerCount := max(1, 2*runtime.GOMAXPROCS(0)/h.settings.ProcessCount)
	return processConcurrently(ctx, slices.Values(devices), workerCount, func(_ context.Context, id DeviceID) error {
		return describeDeviceError(id, h.ensureSeeded(id))
	})
}

// ensureSeeded returns once an active device has a profile, which an earlier
// instance of this process may have made.
func (h *Host) ensureSeeded(id DeviceID) error {
	if !h.isDeferred(id) {
		return nil
	}
	seed, _ := h.deferredSeeds.LoadOrStore(id, sync.OnceValue(func() error {
		directory := h.settings.GetProfileDirectory(id)
		err := store.CheckNoProfile(directory)
		if errors.Is(err, store.ErrProfileExists) || isArchived(directory) {
			return nil
		} else if err != nil {
			return err
		}
		if err := h.seedProfile(id); err != nil {
			return err
		}
		h.addCounts(Counts{Profiles: 1})
		return h.archiveProfile(id)
	}))
	return seed.(func() error)()
}

// listSeededContacts returns the contacts in the user's profiles. An offline
// user who never moves gets only the contacts who move or write: the others
// cannot affect the result, and deriving their keys would take most of the time.
func (h *Host) listSeededContacts(user int) []int {
	contacts := h.users.ListContacts(user)
	if h.users.IsOnline(user) || h.users.IsMover(user) {
		return contacts
	}
	messages := h.users.ListReceivedMessages(user)
	return slices.DeleteFunc(contacts, func(contact int) bool {
		return !h.users.IsMover(contact) &&
			!slices.ContainsFunc(messages, func(message population.Message) bool { return message.Sender == contact })
	})
}

// createProfile returns the open client of a newly seeded profile.
func (h *Host) createProfile(id DeviceID, options client.Options) (*client.Client, error) {
	if err := h.seedProfile(id); err != nil {
		return nil, err
	}
	return client.Open(h.settings.GetProfileDirectory(id), options)
}

func (h *Host) seedProfile(id DeviceID) error {
	user := id.User
	identity, err := h.keyring.deriveIdentity(user)
	if err != nil {
		return err
	}
	profile := engine.SeedProfile{
		Identity: identity, Version: population.InitialVersion,
		DeviceID: formatDeviceID(id.Device), RecordRelays: h.users.ListRecordRelays(user), Flagged: h.users.GetInitialList(user).Addresses,
		Partners: h.listPartners(user),
	}
	for device := range h.users.GetDeviceCount(user) {
		if device != id.Device {
			profile.Siblings = append(profile.Siblings, formatDeviceID(device))
		}
	}
	for _, account := range slices.Backward(h.users.ListAccounts(user)) {
		profile.Credentials = append(profile.Credentials, api.Credentials{Address: account.Address, Password: account.Password})
	}
	for _, contact := range h.listSeededContacts(user) {
		certificate, err := h.keyring.getEncodedCertificate(contact)
		if err != nil {
			return err
		}
		profile.Contacts = append(profile.Contacts, engine.SeedContact{
			Fingerprint:     certificate.fingerprint,
			Certificate:     certificate.data,
			List:            h.users.GetInitialList(contact),
			Name:            formatUserName(contact),
			LastSeen:        h.settings.SeedTime.Add(-h.users.GetContactAge(user, contact)),
			Blocked:         h.users.IsBlocked(user, contact),
			FormerAddresses: h.users.ListFormerAddresses(contact),
		})
	}
	seeded, err := engine.Seed(h.settings.GetProfileDirectory(id), profile, client.Options{Name: formatUserName(user), Network: h.network})
	if err != nil {
		return fmt.Errorf("seed the profile: %w", err)
	}
	return seeded.Close()
}

func formatUserName(user int) string { return "User " + strconv.Itoa(user) }

func formatDeviceID(device int) api.ID { return api.ID(fmt.Sprintf("device-%02d", device)) }
