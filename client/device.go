package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
)

// MaxDevices is the greatest number of linked devices, link files included.
const MaxDevices = 16

const (
	// linkStateName holds the ID of the reserved device. Only a link file has it.
	linkStateName   = "link"
	linkStateFormat = 1

	// unlinkPrefix starts an entry of MailboxProgress.DeviceLinks that records an
	// unlink. The other entries are device IDs, which cannot hold it.
	unlinkPrefix = "!"
)

var (
	// ErrDeviceRemoved means that another device has removed this one.
	ErrDeviceRemoved = errors.New("this device was removed from the account")
	// ErrDeviceNotFound means that no linked device matches a query.
	ErrDeviceNotFound = errors.New("no such device")
)

// DeviceID identifies one of the user's devices.
type DeviceID = api.ID

// Device is an installation that shares the user's key and mailboxes.
type Device struct {
	ID       DeviceID  `json:"id"`
	Name     string    `json:"name"`
	LinkedAt time.Time `json:"linked_at"`
	// Current is true for the device of this profile.
	Current bool `json:"current"`
	// Reserved is true for a link file that no device is known to have imported.
	Reserved bool `json:"reserved"`
}

// ListDevices returns the linked devices, oldest first, as of the last Sync.
func (c *Client) ListDevices() ([]Device, error) {
	a, err := c.readAccount()
	if err != nil {
		return nil, err
	}
	devices := []Device{}
	for _, device := range a.State.Devices {
		if !device.Unlinked {
			devices = append(devices, Device{
				ID: device.ID, Name: device.Name, LinkedAt: device.LinkedAt.Time(),
				Current: device.ID == c.deviceID, Reserved: device.Reserved,
			})
		}
	}
	slices.SortStableFunc(devices, func(first, second Device) int { return first.LinkedAt.Compare(second.LinkedAt) })
	return devices, nil
}

// ExportDevice writes a link file, from which ImportDevice creates another device.
// The file holds the secret key, the passwords and all messages, unencrypted, and
// only the user can read it. It replaces only an empty file or an earlier link file.
//
// The relays keep all later mail for the new device, until it is imported or its
// reservation is removed with RemoveDevice.
func (c *Client) ExportDevice(ctx context.Context, path string) error {
	reservation := account.Device{ID: generateDeviceID(), LinkedAt: account.NewTimestamp(c.clock.Now()), Reserved: true}
	// The reservation precedes the copy: from here on, this device acknowledges
	// no mail before the relay keeps it for the new one.
	err := c.updateDevices(ctx, func(state *account.State) error {
		if len(state.ListLinkedDevices()) >= MaxDevices {
			return fmt.Errorf("the account has %d devices, which is the limit; remove one first", MaxDevices)
		}
		state.PutDevice(reservation)
		return nil
	})
	if err != nil {
		return err
	}
	crashpoint.Reach("client.device.after-reserve")
	err = c.store.Export(ctx, path, func(tx *store.Tx) error {
		return tx.PutState(linkStateName, store.State{Format: linkStateFormat, Value: []byte(reservation.ID)})
	})
	if err != nil {
		reservation.Unlinked = true
		return errors.Join(fmt.Errorf("write link file: %w", err), c.updateDevices(context.WithoutCancel(ctx), func(state *account.State) error {
			state.PutDevice(reservation)
			return nil
		}))
	}
	c.publishDevices(ctx)
	return nil
}

// ImportDevice creates a profile in directory from the output of ExportDevice.
// deviceName is for ListDevices. It works without a network: Sync or Run then
// introduces the device to its relays and siblings.
//
// Each import of one file creates a device of its own, but only the first is sure
// to get the mail that arrived between the export and the import.
func ImportDevice(ctx context.Context, directory string, linkFile io.Reader, deviceName string, options Options) (*Client, error) {
	c := newClient(options)
	var err error
	c.store, err = store.Import(ctx, directory, linkFile, func(tx *store.Tx) error {
		reservedID, found, err := tx.GetState(linkStateName)
		if err != nil || !found || reservedID.Format != linkStateFormat {
			return cmp.Or(err, store.ErrNotExport)
		}
		if err := errors.Join(tx.DeleteState(linkStateName), c.loadProfile(tx)); err != nil {
			return err
		}
		c.deviceID = generateDeviceID()
		stored, err := loadAccount(tx)
		if err != nil {
			return err
		}
		now := account.NewTimestamp(c.clock.Now())
		stored.State.PutDevice(account.Device{ID: c.deviceID, LinkedAt: now, Name: normalizeName(deviceName)})
		stored.State.PutDevice(account.Device{ID: DeviceID(reservedID.Value), LinkedAt: now, Unlinked: true})
		// The rest of the progress describes the exporting device's clock and requests.
		stored.Progress = announce.Progress{Drains: stored.Progress.Drains}
		return errors.Join(c.saveProfile(tx), c.saveAccount(tx, stored), tx.ResetAcknowledgements())
	})
	if err != nil {
		return nil, err
	}
	crashpoint.Reach("client.device.after-import")
	c.publishDevices(ctx)
	return c, nil
}

// RemoveDevice unlinks the device that query names, by ID, by the start of its ID
// or by name, so that the relays keep no more mail for it. The device stops when
// it learns of this, but it still holds the key: removal does not lock out a thief.
func (c *Client) RemoveDevice(ctx context.Context, query string) (Device, error) {
	devices, err := c.ListDevices()
	query = normalizeName(query)
	matches := slices.DeleteFunc(devices, func(device Device) bool {
		return query == "" || (!strings.HasPrefix(string(device.ID), strings.ToLower(query)) && !strings.EqualFold(device.Name, query))
	})
	switch {
	case err != nil:
		return Device{}, err
	case len(matches) == 0:
		return Device{}, fmt.Errorf("%w: %q", ErrDeviceNotFound, query)
	case len(matches) > 1:
		return Device{}, fmt.Errorf("%d devices match %q; name one by its ID", len(matches), query)
	case matches[0].Current:
		return Device{}, errors.New("a device cannot remove itself; remove it on another device")
	}
	removed := matches[0]
	err = c.updateDevices(ctx, func(state *account.State) error {
		state.PutDevice(account.Device{ID: removed.ID, LinkedAt: account.NewTimestamp(removed.LinkedAt), Unlinked: true})
		return nil
	})
	if err != nil {
		return Device{}, err
	}
	c.publishDevices(ctx)
	return removed, nil
}

// updateDevices refuses to edit the devices of an account that this one has left.
func (c *Client) updateDevices(ctx context.Context, edit func(*account.State) error) error {
	return c.updateAccount(ctx, func(_ *store.Tx, a *announce.Account, _ time.Time) error {
		if !slices.Contains(a.State.ListLinkedDevices(), c.deviceID) {
			return ErrDeviceRemoved
		}
		return edit(a.State)
	})
}

// seedSiblings adds devices that are as old as the account.
func (c *Client) seedSiblings(tx *store.Tx, siblings []DeviceID) error {
	if len(siblings) == 0 {
		return nil
	}
	stored, err := loadAccount(tx)
	if err != nil {
		return err
	}
	for _, id := range siblings {
		stored.State.PutDevice(account.Device{ID: id, LinkedAt: stored.State.Changes[0].Time})
	}
	return c.saveAccount(tx, stored)
}

// publishDevices tells the relays and the siblings about a change of the devices.
// Sync and Run make up for what fails.
func (c *Client) publishDevices(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		_, err := c.reconcileAnnouncements(ctx, false)
		c.logFailure(ctx, "publish devices", err)
	})
	c.linkDevicesOnAllMailboxes(ctx)
}

func (c *Client) linkDevicesOnAllMailboxes(ctx context.Context) {
	mailboxes, err := readProfile(c, (*store.Tx).ListMailboxes)
	c.logFailure(ctx, "link devices", err)
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, mailbox := range mailboxes {
		requests.Go(func() {
			_, _, err := c.applyDeviceLinks(ctx, mailbox)
			c.logFailure(ctx, "link devices", err)
		})
	}
}

// checkDeviceLinked returns ErrDeviceRemoved if this device was removed. It then
// also withdraws the links that it renewed before it knew.
func (c *Client) checkDeviceLinked(ctx context.Context) error {
	a, err := c.readAccount()
	if err != nil || slices.Contains(a.State.ListLinkedDevices(), c.deviceID) {
		return err
	}
	c.linkDevicesOnAllMailboxes(ctx)
	return ErrDeviceRemoved
}

// applyDeviceLinks makes the relay of mailbox keep mail for exactly the linked
// devices. It returns the progress that is safe to acknowledge afterwards, or nil
// if this device or the mailbox is gone.
//
// No device acknowledges before it has linked every device that it knows, and a
// new device is known to the one that exported it. So no mail is deleted before
// the new device is linked, even in a mailbox that a third device has created
// without knowing of it.
// The second result lists the other linked devices.
func (c *Client) applyDeviceLinks(ctx context.Context, mailbox store.Mailbox) (*store.MailboxProgress, []DeviceID, error) {
	var progress store.MailboxProgress
	var found bool
	stored, err := readProfile(c, func(tx *store.Tx) (stored *storedAccount, err error) {
		if progress, found, err = tx.GetMailboxProgress(mailbox.Address); err != nil {
			return nil, err
		}
		return loadAccount(tx)
	})
	if err != nil || !found {
		return nil, nil, err
	}
	linked := stored.State.ListLinkedDevices()
	// Links go first, so that a reservation ends only after its device is linked.
	var entries []string
	for _, id := range linked {
		// The first acknowledgement links an only device.
		if id != c.deviceID || len(stored.State.Devices) > 1 {
			entries = append(entries, string(id))
		}
	}
	for _, device := range stored.State.Devices {
		if device.Unlinked {
			entries = append(entries, unlinkPrefix+string(device.ID))
		}
	}
	if !slices.Equal(entries, progress.DeviceLinks) {
		if err := c.sendDeviceLinks(ctx, mailbox, entries, progress.DeviceLinks); err != nil {
			return nil, nil, fmt.Errorf("link devices on %s: %w", mailbox.Address.Domain(), err)
		}
	}
	if !slices.Contains(linked, c.deviceID) {
		return nil, nil, nil
	}
	return &progress, slices.DeleteFunc(linked, func(id DeviceID) bool { return id == c.deviceID }), nil
}

func (c *Client) sendDeviceLinks(ctx context.Context, mailbox store.Mailbox, entries, confirmed []string) error {
	for _, entry := range entries {
		if slices.Contains(confirmed, entry) {
			continue
		}
		err := callDeviceAPI(ctx, func(ctx context.Context) error {
			if id, isUnlink := strings.CutPrefix(entry, unlinkPrefix); isUnlink {
				return c.api.DeleteDevice(ctx, getCredentials(mailbox), DeviceID(id))
			}
			return c.api.PutDevice(ctx, getCredentials(mailbox), DeviceID(entry), api.DeviceCursor{})
		})
		if err != nil {
			return err
		}
	}
	crashpoint.Reach("client.device.after-link")
	return c.store.Update(ctx, func(tx *store.Tx) error { return tx.SetDeviceLinks(mailbox.Address, entries) })
}
