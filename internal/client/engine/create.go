package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// Create generates a key, creates an address on relay, and stores both in a new
// profile in directory. relay is a domain, a URL or a dcaccount: link. Only the
// user can read the profile's files.
func Create(ctx context.Context, directory, relay string, options profile.Options) (*Client, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return nil, err
	}
	// The sign-up may spend an invitation, so every local failure must precede it.
	if err := store.CheckCreatable(ctx, directory); err != nil {
		return nil, err
	}

	c := newClient(options)
	c.DeviceID = profile.GenerateDeviceID()
	login := profile.GenerateCredentials(domain)
	requestContext, cancel := context.WithTimeout(ctx, profile.APITimeout)
	defer cancel()
	info, isStock, err := c.Moves.CreateAddress(requestContext, login, api.SignUpLink(relay), c.DeviceID)
	c.HTTPTransport.CloseIdleConnections()
	if err != nil {
		return nil, fmt.Errorf("create an address on %s: %w", domain, err)
	}
	login = *info.Login
	// The earlier of two clocks: a key or a version that is dated too early
	// does no harm, but one dated too late cannot be superseded.
	now := c.Clock.Now()
	if info.Time.Unix() > 0 && info.Time.Before(now) {
		now = info.Time
	}
	if c.Identity, err = cert.Generate(rand.Reader, now); err != nil {
		return nil, err
	}
	err = c.CreateStore(ctx, directory, func(tx *store.Tx) error {
		mailboxes := []store.Mailbox{{Address: login.Address, Password: login.Password}}
		candidates := c.Records.NewCandidates()
		if candidates.Suggested = info.RecordRelays; !isStock {
			candidates.Own = []string{domain}
		}
		var flagged []address.Address
		if info.AnswersQueries {
			flagged = append(flagged, login.Address)
		}
		if err := c.Records.InitializeAccount(tx, mailboxes, announce.DrawRecordRelays(candidates), uint32(now.Unix()), flagged...); err != nil {
			return err
		}
		return tx.SetAcknowledgedCursor(login.Address, store.Cursor{}, c.Clock.Now())
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Open opens the profile in directory, without using the network.
func Open(directory string, options profile.Options) (*Client, error) {
	c := newClient(options)
	var err error
	if c.Store, err = store.Open(directory); err != nil {
		return nil, err
	}
	if err := c.Store.View(context.Background(), c.Load); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_, err = c.Records.ExpireDrains(context.Background())
	c.LogFailure(context.Background(), "expire drains", err) // A full disk must not prevent reading.
	return c, nil
}

// ImportDevice creates a profile in directory from the output of ExportDevice.
// deviceName is for ListDevices. It works without a network: Sync or Run then
// introduces the device to its relays and siblings.
//
// Each import of one file creates a device of its own, but only the first is sure
// to get the mail that arrived between the export and the import.
func ImportDevice(ctx context.Context, directory string, linkFile io.Reader, deviceName string, options profile.Options) (*Client, error) {
	c := newClient(options)
	if err := c.Devices.Import(ctx, directory, linkFile, deviceName); err != nil {
		return nil, err
	}
	return c, nil
}
