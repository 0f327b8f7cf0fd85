package host

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/sim/population"
)

// seedProfiles creates the profiles of this process's active devices.
func (h *Host) seedProfiles(ctx context.Context) error {
	return processConcurrently(ctx, h.scanOwnDevices(), runtime.GOMAXPROCS(0), func(_ context.Context, id DeviceID) error {
		defer h.addCounts(Counts{Profiles: 1})
		return describeDeviceError(id, h.seedProfile(id))
	})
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

func (h *Host) seedProfile(id DeviceID) error {
	user := id.User
	identity, err := h.keyring.deriveIdentity(user)
	if err != nil {
		return err
	}
	profile := client.SeedProfile{
		Identity: identity, Version: population.InitialVersion,
		DeviceID: formatDeviceID(id.Device), RecordRelays: h.users.ListRecordRelays(user),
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
		certificate, err := h.keyring.getInitialCertificate(contact)
		if err != nil {
			return err
		}
		profile.Contacts = append(profile.Contacts, client.SeedContact{
			Certificate: certificate,
			Name:        formatUserName(contact),
			LastSeen:    h.settings.SeedTime.Add(-h.users.GetContactAge(user, contact)),
			Blocked:     h.users.IsBlocked(user, contact),
		})
	}
	seeded, err := client.Seed(h.settings.GetProfileDirectory(id), profile, client.Options{Name: formatUserName(user), Network: h.network})
	if err != nil {
		return fmt.Errorf("seed the profile: %w", err)
	}
	return seeded.Close()
}

func formatUserName(user int) string { return "User " + strconv.Itoa(user) }

func formatDeviceID(device int) api.ID { return api.ID(fmt.Sprintf("device-%02d", device)) }
