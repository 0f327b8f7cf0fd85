package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

const (
	profileStateName   = "profile"
	profileStateFormat = 1

	// localPartLength is the only length that stock chatmail relays accept.
	localPartLength = 9

	// apiTimeout limits a small request to a relay, in real time.
	apiTimeout = 30 * time.Second
)

var (
	// ErrNoProfile means that Open found no profile in the directory.
	ErrNoProfile = store.ErrNoProfile
	// ErrProfileExists means that Create found a profile in the directory.
	ErrProfileExists = store.ErrProfileExists
)

// profileState is the part of a profile that never changes.
type profileState struct {
	Identity []byte `json:"identity"`
	DeviceID api.ID `json:"device_id"`
	Name     string `json:"name,omitempty"`
}

// Create generates a key, creates an address on relay, and stores both in a new
// profile in directory. relay is a domain, a URL or a dcaccount: link. Only the
// user can read the profile's files.
func Create(ctx context.Context, directory, relay string, options Options) (*Client, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return nil, err
	}
	if err := store.CheckNoProfile(directory); err != nil {
		return nil, err
	}

	c := newClient(options)
	c.deviceID = generateDeviceID()
	login := generateCredentials(domain)
	requestContext, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	info, _, err := c.ensureAccount(requestContext, login, c.deviceID)
	c.httpTransport.CloseIdleConnections()
	if err != nil {
		return nil, fmt.Errorf("create an address on %s: %w", domain, err)
	}
	// The earlier of two clocks: a key or a version that is dated too early
	// does no harm, but one dated too late cannot be superseded.
	now := c.clock.Now()
	if info.Time.Unix() > 0 && info.Time.Before(now) {
		now = info.Time
	}
	if c.identity, err = cert.Generate(rand.Reader, now); err != nil {
		return nil, err
	}
	err = c.createProfile(ctx, directory, func(tx *store.Tx) error {
		mailboxes := []store.Mailbox{{Address: login.Address, Password: login.Password}}
		recordRelays := announce.DrawRecordRelays(info.RecordRelays, []string{domain}, locator.MaxRelays)
		if err := c.initializeAccount(tx, mailboxes, recordRelays, uint32(now.Unix())); err != nil {
			return err
		}
		return tx.SetAcknowledgedCursor(login.Address, store.Cursor{}, c.clock.Now())
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// createProfile stores c.identity and c.deviceID in a new profile, together
// with what fill writes, and sets c.store.
func (c *Client) createProfile(ctx context.Context, directory string, fill func(*store.Tx) error) (err error) {
	c.name = normalizeName(c.options.Name)
	c.store, err = store.Create(ctx, directory, func(tx *store.Tx) error {
		if err := c.saveProfile(tx); err != nil {
			return err
		}
		return fill(tx)
	})
	return err
}

func (c *Client) saveProfile(tx *store.Tx) error {
	encoded, err := json.Marshal(profileState{Identity: c.identity.Marshal(), DeviceID: c.deviceID, Name: c.name})
	if err != nil {
		return err
	}
	return tx.PutState(profileStateName, store.State{Format: profileStateFormat, Value: encoded})
}

// Open opens the profile in directory, without using the network.
func Open(directory string, options Options) (*Client, error) {
	c := newClient(options)
	var err error
	if c.store, err = store.Open(directory); err != nil {
		return nil, err
	}
	if err := c.store.View(context.Background(), c.loadProfile); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Client) loadProfile(tx *store.Tx) error {
	encoded, err := tx.RequireState(profileStateName, profileStateFormat)
	if err != nil {
		return err
	}
	var state profileState
	if err := json.Unmarshal(encoded, &state); err != nil {
		return fmt.Errorf("profile is damaged: %w", err)
	}
	c.deviceID, c.name = state.DeviceID, state.Name
	if c.identity, err = cert.ParseIdentity(state.Identity); err != nil {
		return fmt.Errorf("profile is damaged: %w", err)
	}
	return nil
}

// generateCredentials returns a random address on domain, with 45 bits of
// entropy, and a password with 130.
func generateCredentials(domain string) api.Credentials {
	localPart := strings.ToLower(rand.Text()[:localPartLength])
	return api.Credentials{Address: address.Address(localPart + "@" + domain), Password: rand.Text()}
}

func generateDeviceID() api.ID { return api.ID(strings.ToLower(rand.Text())) }

func getCredentials(mailbox store.Mailbox) api.Credentials {
	return api.Credentials{Address: mailbox.Address, Password: mailbox.Password}
}
