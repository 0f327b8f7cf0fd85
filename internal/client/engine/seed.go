package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// SeedProfile is the content of a profile that Seed creates.
type SeedProfile struct {
	Identity *cert.Identity
	// Credentials are the user's existing accounts, newest first.
	Credentials []api.Credentials
	// Version is the version of the relay list that Credentials form.
	Version uint32
	// RecordRelays keep the user's records. The certificate that contacts hold
	// must carry locator.Derive(Identity, "", RecordRelays).
	RecordRelays []string
	// Flagged has the addresses that the same certificate flags.
	Flagged []profile.Address
	// Partners has, by domain, the partners that the relays of Credentials have named.
	Partners map[string][]string
	// DeviceID is random if empty.
	DeviceID api.ID
	// Siblings are the IDs of the user's other devices.
	Siblings []api.ID
	Contacts []SeedContact
}

// SeedContact is a contact of a SeedProfile.
type SeedContact struct {
	// Certificate is encoded. Seed neither parses nor verifies it, so Fingerprint
	// and List must be its own.
	Certificate []byte
	Fingerprint profile.Fingerprint
	List        cert.RelayList
	Name        string
	LastSeen    time.Time
	Blocked     bool
	// FormerAddresses are those that the contact has left.
	FormerAddresses []profile.Address
}

// Seed creates a profile for accounts that exist already, in one transaction
// and without using the network. The simulator builds its starting population
// with it; other programs use Create. The device links itself to its mailboxes
// at the first Sync or Run.
func Seed(directory string, content SeedProfile, options types.Options) (*Client, error) {
	if content.Identity == nil || len(content.Credentials) == 0 {
		return nil, errors.New("seed profile: Identity and Credentials are required")
	}
	c := newClient(options)
	c.Identity, c.DeviceID = content.Identity, content.DeviceID
	if c.DeviceID == "" {
		c.DeviceID = profile.GenerateDeviceID()
	}
	mailboxes := make([]store.Mailbox, len(content.Credentials))
	for index, login := range content.Credentials {
		mailboxes[index] = store.Mailbox{Address: login.Address, Password: login.Password}
	}
	err := c.CreateStore(context.Background(), directory, func(tx *store.Tx) error {
		for _, seed := range content.Contacts {
			contact := store.Contact{
				Fingerprint: seed.Fingerprint, Certificate: seed.Certificate, Addresses: seed.List.Addresses, Version: seed.List.Version,
				Name: seed.Name, LastSeen: seed.LastSeen, Blocked: seed.Blocked, FormerAddresses: seed.FormerAddresses,
				Eligibility: store.Eligibility{ApprovedAt: seed.LastSeen, ActiveAt: seed.LastSeen},
			}
			if err := tx.PutContact(contact); err != nil {
				return err
			}
		}
		if err := c.Records.InitializeAccount(tx, mailboxes, content.RecordRelays, content.Version, content.Flagged...); err != nil {
			return err
		}
		for domain, partners := range content.Partners {
			if err := automove.RecordInfo(tx, domain, api.Info{PartnerRelays: partners}, c.Clock.Now()); err != nil {
				return err
			}
		}
		return c.Devices.SeedSiblings(tx, content.Siblings)
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}
