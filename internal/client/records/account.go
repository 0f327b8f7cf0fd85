package records

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

const (
	accountStateName   = "account"
	progressStateName  = "account_progress"
	accountStateFormat = 1
)

// StoredAccount is the account as loaded in one transaction.
type StoredAccount struct {
	announce.Account
	// The fields below are as loaded, so that saveAccount writes and reports
	// only what changed.
	encodedState, encodedProgress []byte
	version                       uint32
	mailboxes                     []announce.Mailbox
	stage, reportedStage          announce.Stage
	devices                       []account.Device
	changes                       []account.Change
}

// LoadAccount reads the stored account state.
func LoadAccount(tx *store.Tx) (*StoredAccount, error) {
	var stored StoredAccount
	shared, encodedState, err := loadSharedState(tx)
	if err != nil {
		return nil, err
	}
	stored.State, stored.encodedState = shared.Clone(), encodedState
	if stored.Progress, stored.encodedProgress, err = loadProgress(tx); err != nil {
		return nil, err
	}
	stored.version, stored.mailboxes = stored.State.Version(), stored.ListMailboxes()
	stored.stage, stored.reportedStage = stored.GetStage(), getReportedStage(&stored.Account)
	stored.devices, stored.changes = shared.Devices, shared.Changes
	return &stored, nil
}

// SaveAccount writes what changed since loadAccount, and keeps the published
// certificate and mailboxes in step with it.
func (c *Service) SaveAccount(tx *store.Tx, stored *StoredAccount) error {
	if _, err := expireDrains(tx, &stored.Account, c.GetCorrectedTime(&stored.Account)); err != nil {
		return err
	}
	stage := stored.GetStage()
	stored.Progress.HasOutstandingWork = stage != announce.StageSaved && c.HasOutstandingWork != nil && c.HasOutstandingWork(&stored.Account)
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
	if stage != announce.StageUnchanged && (stage != stored.stage || version != stored.version) {
		tx.NotifyWatcher()
	}
	if reported := getReportedStage(&stored.Account); reported != announce.StageUnchanged && (reported != stored.reportedStage || version != stored.version) {
		c.EmitOnCommit(tx, types.AnnouncementChanged{Version: version, State: types.ChangeState(reported), IsFromOtherDevice: stored.hasAdoptedAddresses()})
	}
	c.emitReplacements(tx, stored)
	return nil
}

func getReportedStage(a *announce.Account) announce.Stage {
	if a.Progress.HasOutstandingWork {
		return announce.StageSaved
	}
	return a.GetStage()
}

// hasAdoptedAddresses reports whether another device's manual change has altered the list since LoadAccount.
func (s *StoredAccount) hasAdoptedAddresses() bool {
	loaded := account.State{Changes: s.changes}
	return !slices.Equal(loaded.ListAddresses(), s.State.ListAddresses()) && slices.ContainsFunc(s.State.Changes, func(change account.Change) bool {
		return change.ID != s.Progress.OwnChange && !s.hadChange(change.ID) && !change.IsAutomatic()
	})
}

func putChangedState(tx *store.Tx, name string, previous, value []byte) error {
	if bytes.Equal(previous, value) {
		return nil
	}
	return tx.PutState(name, store.State{Format: accountStateFormat, Value: value})
}

func (c *Service) publishAccount(tx *store.Tx, a *announce.Account) error {
	certificate, err := c.Certify(a.State)
	if err != nil {
		return err
	}
	var mailboxes []store.Mailbox
	for _, mailbox := range a.ListMailboxes() {
		mailboxes = append(mailboxes, store.Mailbox{Address: mailbox.Address, Password: mailbox.Password, Draining: mailbox.Draining})
	}
	return tx.PublishAccount(certificate.Bytes(), mailboxes)
}

// Certify returns the certificate of state. Every device computes the same one.
func (c *Service) Certify(state *account.State) (*cert.Certificate, error) {
	return c.Identity.Certify(cert.RelayList{Addresses: state.ListAddresses(), Version: state.Version()},
		cert.Notations{Locator: c.deriveLocator(state).Marshal(), Flagged: state.ListFlaggedAddresses(), Salt: state.GetSalt(), ForbidsGossip: state.GetLocatorRotationID() != ""})
}

// InitializeAccount stores the state of a new profile whose relay list is
// mailboxes, with the given version. It needs no announcement. flagged is as for [account.New].
func (c *Service) InitializeAccount(tx *store.Tx, mailboxes []store.Mailbox, recordRelays []string, version uint32, flagged ...profile.Address) error {
	var logins []api.Credentials
	for _, mailbox := range mailboxes {
		logins = append(logins, profile.GetCredentials(mailbox))
	}
	created := time.Unix(int64(version), 0)
	state, err := account.New(logins, recordRelays, created, flagged...)
	if err != nil {
		return err
	}
	state.PutDevice(account.Device{ID: c.DeviceID, LinkedAt: account.NewTimestamp(created)})
	stored := &StoredAccount{Account: announce.Account{State: state}}
	announce.SkipFirstLocator(&stored.Account, c.Clock.Now())
	return c.SaveAccount(tx, stored)
}

// UpdateAccount calls edit with the account and the corrected time, and stores
// the result, all in one transaction.
func (c *Service) UpdateAccount(ctx context.Context, edit func(tx *store.Tx, a *announce.Account, now time.Time) error) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		stored, err := LoadAccount(tx)
		if err != nil {
			return err
		}
		if err := edit(tx, &stored.Account, c.GetCorrectedTime(&stored.Account)); err != nil {
			return err
		}
		return c.SaveAccount(tx, stored)
	})
}

// ReadAccount returns a copy of the stored account.
func (c *Service) ReadAccount() (*announce.Account, error) {
	stored, err := profile.Read(c.Profile, LoadAccount)
	if err != nil {
		return nil, err
	}
	return &stored.Account, nil
}

// GetCorrectedTime returns the device's time plus its measured offset.
func (c *Service) GetCorrectedTime(a *announce.Account) time.Time {
	return c.Clock.Now().Add(a.Progress.ClockOffset)
}

// ConvertToDeviceTime reverses the correction of getCorrectedTime. The zero
// time stays zero.
func ConvertToDeviceTime(a *announce.Account, corrected time.Time) time.Time {
	if corrected.IsZero() {
		return corrected
	}
	return corrected.Add(-a.Progress.ClockOffset)
}

// HasLinkedSiblings reports whether the user has another device, or a link file that is not yet imported.
func (c *Service) HasLinkedSiblings(tx *store.Tx) (bool, error) {
	stored, err := LoadAccount(tx)
	return err == nil && stored.State.HasLinkedSiblings(c.GetDeviceID()), err
}
