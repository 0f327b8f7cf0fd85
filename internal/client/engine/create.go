package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// Create is the function of package client.
func Create(ctx context.Context, directory, relay string, options types.Options) (*Client, error) {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return nil, profile.NewArgumentError("%w", err)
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
	defer c.HTTPTransport.CloseIdleConnections()
	if err != nil {
		return nil, fmt.Errorf("create an address on %s: %w", domain, err)
	}
	// The earlier of two clocks: a key or a version that is dated too early
	// does no harm, but one dated too late cannot be superseded.
	now := c.Clock.Now()
	if info.Time.Unix() > 0 && info.Time.Before(now) {
		now = info.Time
	}
	var partners []string
	if !options.SingleAddress {
		partners = listPartners(domain, info)
	}
	if len(partners) > 0 {
		now = now.Add(-time.Second) // The list with both addresses has the next version.
	}
	if c.Identity, err = cert.Generate(rand.Reader, now); err != nil {
		return nil, err
	}
	first := signUp{info, isStock, c.Clock.Now()}
	var initial *records.StoredAccount
	// The account exists, so the end of ctx must not discard it.
	err = c.CreateStore(context.WithoutCancel(ctx), directory, func(tx *store.Tx) (err error) {
		if err = c.saveFirstAddresses(tx, []signUp{first}, now); err == nil {
			initial, err = records.LoadAccount(tx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(partners) > 0 {
		if err := c.addSecondAddress(ctx, partners, first, initial); err != nil {
			c.Logger.Warn("you have one address for now, and 'vostok address add RELAY' adds a second; no partner relay has created one",
				"error", strings.ReplaceAll(err.Error(), "\n", "; "))
		}
	}
	return c, nil
}

// saveFirstAddresses stores the account, whose relay list has the order of signUps and the version created.
func (c *Client) saveFirstAddresses(tx *store.Tx, signUps []signUp, created time.Time) error {
	const minSuggestionCount = 12
	var mailboxes []store.Mailbox
	var flagged []address.Address
	candidates := c.Records.NewCandidates()
	for _, added := range signUps {
		login := added.info.Login
		mailboxes = append(mailboxes, store.Mailbox{Address: login.Address, Password: login.Password})
		// The accounts of one relay share record relays, so a second relay adds its suggestions only to a short list.
		if len(candidates.Suggested) < minSuggestionCount {
			candidates.Suggested = append(candidates.Suggested, added.info.RecordRelays...)
		}
		if !added.isStock {
			candidates.Own = append(candidates.Own, login.Address.Domain())
		}
		if added.info.AnswersQueries {
			flagged = append(flagged, login.Address)
		}
	}
	err := c.Records.InitializeAccount(tx, mailboxes, announce.DrawRecordRelays(candidates), uint32(created.Unix()), flagged...)
	for _, added := range signUps {
		mailbox := added.info.Login.Address
		err = errors.Join(err, tx.SetAcknowledgedCursor(mailbox, store.Cursor{}, c.Clock.Now()), automove.RecordInfo(tx, mailbox.Domain(), added.info, added.at),
			c.Records.PinRelay(tx, mailbox, added.info, true))
	}
	return err
}

// Open opens the profile in directory, without using the network.
func Open(directory string, options types.Options) (*Client, error) {
	c := newClient(options)
	var err error
	if c.Store, err = store.Open(directory); err != nil {
		return nil, err
	}
	if err := c.Store.View(context.Background(), c.Load); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_, err = c.Records.ExpireKnownDrains(context.Background())
	c.LogFailure(context.Background(), "expire drains", err) // A full disk must not prevent reading.
	return c, nil
}

// ImportDevice creates a profile in directory from the output of ExportDevice.
// deviceName is for ListDevices. It works without a network: Sync or Run then
// introduces the device to its relays and siblings.
//
// Each import of one file creates a device of its own, but only the first is sure
// to get the mail that arrived between the export and the import.
func ImportDevice(ctx context.Context, directory string, linkFile io.Reader, deviceName string, options types.Options) (*Client, error) {
	c := newClient(options)
	if err := c.Devices.Import(ctx, directory, linkFile, deviceName); err != nil {
		return nil, err
	}
	return c, nil
}
