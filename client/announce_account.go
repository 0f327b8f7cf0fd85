package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

const (
	accountStateName   = "account"
	progressStateName  = "account_progress"
	accountStateFormat = 1
)

// storedAccount is the account as loaded in one transaction.
type storedAccount struct {
	announce.Account
	// The fields below are as loaded, so that saveAccount writes and reports
	// only what changed.
	encodedState, encodedProgress []byte
	version                       uint32
	mailboxes                     []announce.Mailbox
	stage                         announce.Stage
	devices                       []account.Device
}

func loadAccount(tx *store.Tx) (*storedAccount, error) {
	var stored storedAccount
	var err error
	if stored.encodedState, err = tx.RequireState(accountStateName, accountStateFormat); err != nil {
		return nil, err
	}
	if stored.encodedProgress, err = tx.RequireState(progressStateName, accountStateFormat); err != nil {
		return nil, err
	}
	if stored.State, err = account.Parse(stored.encodedState); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(stored.encodedProgress, &stored.Progress); err != nil {
		return nil, fmt.Errorf("decode account progress: %w", err)
	}
	stored.version, stored.mailboxes = stored.State.Version(), stored.ListMailboxes()
	stored.stage, _ = announce.FindCarrier(stored.State)
	stored.devices = slices.Clone(stored.State.Devices)
	return &stored, nil
}

// saveAccount writes what changed since loadAccount, and keeps the published
// certificate and mailboxes in step with it.
func (c *Client) saveAccount(tx *store.Tx, stored *storedAccount) error {
	encodedState, stateErr := stored.State.Marshal()
	encodedProgress, progressErr := json.Marshal(stored.Progress)
	if err := errors.Join(stateErr, progressErr); err != nil {
		return fmt.Errorf("encode account: %w", err)
	}
	if err := putChangedState(tx, accountStateName, stored.encodedState, encodedState); err != nil {
		return err
	}
	if err := putChangedState(tx, progressStateName, stored.encodedProgress, encodedProgress); err != nil {
		return err
	}
	if !slices.Equal(stored.State.Devices, stored.devices) {
		tx.NotifyWatcher()
	}
	version := stored.State.Version()
	if version != stored.version || !slices.Equal(stored.ListMailboxes(), stored.mailboxes) {
		if err := c.publishAccount(tx, &stored.Account); err != nil {
			return err
		}
	}
	if stage, _ := announce.FindCarrier(stored.State); stage != announce.StageUnchanged && (stage != stored.stage || version != stored.version) {
		tx.NotifyWatcher()
		c.emitOnCommit(tx, AnnouncementChanged{Version: version, State: ChangeState(stage)})
	}
	return nil
}

func putChangedState(tx *store.Tx, name string, previous, value []byte) error {
	if bytes.Equal(previous, value) {
		return nil
	}
	return tx.PutState(name, store.State{Format: accountStateFormat, Value: value})
}

func (c *Client) publishAccount(tx *store.Tx, a *announce.Account) error {
	certificate, err := c.certify(a.State)
	if err != nil {
		return err
	}
	var mailboxes []store.Mailbox
	for _, mailbox := range a.ListMailboxes() {
		mailboxes = append(mailboxes, store.Mailbox{Address: mailbox.Address, Password: mailbox.Password, Draining: mailbox.Draining})
	}
	return tx.PublishAccount(certificate.Bytes(), mailboxes)
}

// certify returns the certificate of state. Every device computes the same one.
func (c *Client) certify(state *account.State) (*cert.Certificate, error) {
	return c.identity.Certify(cert.RelayList{Addresses: state.ListAddresses(), Version: state.Version()}, c.deriveLocator(state).Marshal())
}

// initializeAccount stores the state of a new profile whose relay list is
// mailboxes, with the given version. It needs no announcement.
func (c *Client) initializeAccount(tx *store.Tx, mailboxes []store.Mailbox, recordRelays []string, version uint32) error {
	var logins []api.Credentials
	for _, mailbox := range mailboxes {
		logins = append(logins, getCredentials(mailbox))
	}
	created := time.Unix(int64(version), 0)
	state, err := account.New(logins, recordRelays, created)
	if err != nil {
		return err
	}
	state.PutDevice(account.Device{ID: c.deviceID, LinkedAt: account.NewTimestamp(created)})
	stored := &storedAccount{Account: announce.Account{State: state}}
	announce.SkipFirstLocator(&stored.Account, c.clock.Now())
	return c.saveAccount(tx, stored)
}

// updateAccount calls edit with the account and the corrected time, and stores
// the result, all in one transaction.
func (c *Client) updateAccount(ctx context.Context, edit func(tx *store.Tx, a *announce.Account, now time.Time) error) error {
	return c.store.Update(ctx, func(tx *store.Tx) error {
		stored, err := loadAccount(tx)
		if err != nil {
			return err
		}
		if err := edit(tx, &stored.Account, c.getCorrectedTime(&stored.Account)); err != nil {
			return err
		}
		return c.saveAccount(tx, stored)
	})
}

// readAccount returns a copy of the stored account.
func (c *Client) readAccount() (*announce.Account, error) {
	stored, err := readProfile(c, loadAccount)
	if err != nil {
		return nil, err
	}
	return &stored.Account, nil
}

func (c *Client) getCorrectedTime(a *announce.Account) time.Time {
	return c.clock.Now().Add(a.Progress.ClockOffset)
}

// convertToDeviceTime reverses the correction of getCorrectedTime. The zero
// time stays zero.
func convertToDeviceTime(a *announce.Account, corrected time.Time) time.Time {
	if corrected.IsZero() {
		return corrected
	}
	return corrected.Add(-a.Progress.ClockOffset)
}

// applyReceipt records a fetched message if its outer Message-ID is that of a
// receipt from an outbox relay.
func (c *Client) applyReceipt(tx *store.Tx, outerMessageID string) (isReceipt bool, err error) {
	if _, _, ok := api.ParseReceiptID(outerMessageID); !ok {
		return false, nil
	}
	stored, err := loadAccount(tx)
	if err != nil || !stored.State.ApplyReceipt(outerMessageID) {
		return false, err
	}
	return true, c.saveAccount(tx, stored)
}
