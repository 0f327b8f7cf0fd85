package devices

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

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/siblings"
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

// ListDevices returns the linked devices, oldest first, as of the last Sync.
func (c *Service) ListDevices() ([]types.Device, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return nil, err
	}
	devices := []types.Device{}
	for _, device := range a.State.Devices {
		if a.State.IsLinked(device) {
			devices = append(devices, types.Device{
				ID: device.ID, Name: device.Name, LinkedAt: device.LinkedAt.Time(),
				Current: device.ID == c.GetDeviceID(), Reserved: device.Reserved,
			})
		}
	}
	slices.SortStableFunc(devices, func(first, second types.Device) int { return first.LinkedAt.Compare(second.LinkedAt) })
	return devices, nil
}

// ExportDevice writes a link file, from which ImportDevice creates another device.
// The file holds the secret key, the passwords and all messages, unencrypted, and
// only the user can read it. It replaces only an empty file or an earlier link file.
//
// The relays keep all later mail for the new device, until it is imported or its
// reservation is removed with RemoveDevice.
func (c *Service) ExportDevice(ctx context.Context, path string) error {
	reservation := account.Device{ID: profile.GenerateDeviceID(), LinkedAt: account.NewTimestamp(c.Clock.Now()), Reserved: true}
	lastCopiedID, err := profile.Read(c.Profile, (*store.Tx).GetLastMessageID)
	if err != nil {
		return err
	}
	reserve := func(tx *store.Tx, state *account.State) error {
		if len(state.ListLinkedDevices()) >= MaxDevices {
			return fmt.Errorf("the account has %d devices, which is the limit; remove one first", MaxDevices)
		}
		self := findDevice(state, c.GetDeviceID())
		self.Location = c.computeLocation(tx)
		state.PutDevice(self)
		state.PutDevice(reservation)
		// The copy may lack a later message, which an only device has sent to no sibling.
		if lastID, err := tx.GetLastMessageID(); err != nil || lastID == lastCopiedID {
			return err
		}
		return siblings.ScheduleComparison(tx)
	}
	// The reservation follows the copy, because a disk that fails the copy may also fail the removal
	// of a reservation. ApplyDeviceLinks lets no mail be acknowledged between the two.
	isReserved := false
	err = c.Store.Export(ctx, path, func(tx *store.Tx) error {
		return tx.PutState(linkStateName, store.State{Format: linkStateFormat, Value: []byte(reservation.ID)})
	}, func() error {
		if err := c.updateDevices(ctx, reserve); err != nil {
			return err
		}
		isReserved = true
		crashpoint.Reach("client.device.after-reserve")
		return nil
	})
	switch {
	case errors.Is(err, store.ErrNotSynced):
		c.Logger.Warn("the link file is written, but a power failure may remove it", "error", err)
	case err != nil && isReserved:
		reservation.Unlinked = true
		err = errors.Join(err, c.updateDevices(context.WithoutCancel(ctx), func(_ *store.Tx, state *account.State) error {
			state.PutDevice(reservation)
			return nil
		}))
		fallthrough
	case err != nil:
		return fmt.Errorf("write link file: %w", err)
	}
	c.publishDevices(ctx)
	return nil
}

// Import creates the store in directory from the output of ExportDevice.
func (c *Service) Import(ctx context.Context, directory string, linkFile io.Reader, deviceName string) error {
	return c.createDevice(ctx, directory, linkFile, func(tx *store.Tx, state *account.State, _ account.Device) (string, error) {
		reservedID, found, err := tx.GetState(linkStateName)
		if err != nil || !found || reservedID.Format != linkStateFormat {
			return "", cmp.Or(err, store.ErrNotExport)
		}
		state.PutDevice(account.Device{ID: profile.DeviceID(reservedID.Value), LinkedAt: account.NewTimestamp(c.Clock.Now()), Unlinked: true})
		return deviceName, errors.Join(tx.DeleteState(linkStateName), eventlog.Disable(tx))
	})
}

// createDevice creates the store in directory from a snapshot of the profile of another
// device, original. edit returns the name of the new device.
func (c *Service) createDevice(ctx context.Context, directory string, snapshot io.Reader,
	edit func(tx *store.Tx, state *account.State, original account.Device) (string, error),
) (err error) {
	c.Store, err = store.Import(ctx, directory, snapshot, func(tx *store.Tx) error {
		loadErr := c.Load(tx)
		stored, err := records.LoadAccount(tx)
		if err := cmp.Or(loadErr, err); err != nil {
			return err
		}
		original := findDevice(stored.State, c.DeviceID)
		c.DeviceID = profile.GenerateDeviceID()
		name, err := edit(tx, stored.State, original)
		if err != nil {
			return err
		}
		stored.State.PutDevice(account.Device{ID: c.DeviceID, LinkedAt: account.NewTimestamp(c.Clock.Now()), Name: profile.NormalizeName(name), Location: c.computeLocation(tx)})
		// The rest of the progress describes the other device's clock and requests.
		stored.Progress = announce.Progress{Drains: stored.Progress.Drains}
		return errors.Join(c.Save(tx), c.Records.SaveAccount(tx, stored), tx.ResetAcknowledgements())
	})
	if err != nil {
		return err
	}
	crashpoint.Reach("client.device.after-import")
	c.publishDevices(ctx)
	return nil
}

// RemoveDevice unlinks the device that query names, by ID, by the start of its ID
// or by name, so that the relays keep no more mail for it. The device stops when
// it learns of this, but it still holds the key: removal does not lock out a thief.
func (c *Service) RemoveDevice(ctx context.Context, query string) (types.Device, error) {
	devices, err := c.ListDevices()
	query = profile.NormalizeName(query)
	matches := slices.DeleteFunc(devices, func(device types.Device) bool {
		return query == "" || (!strings.HasPrefix(string(device.ID), strings.ToLower(query)) && !strings.EqualFold(device.Name, query))
	})
	switch {
	case err != nil:
		return types.Device{}, err
	case len(matches) == 0:
		return types.Device{}, fmt.Errorf("%w: %q", ErrDeviceNotFound, query)
	case len(matches) > 1:
		return types.Device{}, profile.NewArgumentError("%d devices match %q; name one by its ID", len(matches), query)
	case matches[0].Current:
		return types.Device{}, profile.NewArgumentError("a device cannot remove itself; remove it on another device")
	}
	removed := matches[0]
	err = c.updateDevices(ctx, func(_ *store.Tx, state *account.State) error {
		device := findDevice(state, removed.ID)
		for _, successor := range listSuccessors(state, device.ID, 0, device.RelinkCount) {
			successor.Split.IsRemoved = true
			state.PutDevice(successor)
		}
		device.Unlinked, device.RelinkCount = true, device.RelinkCount+removalRelinkIncrement
		state.PutDevice(device)
		return nil
	})
	if err != nil {
		return types.Device{}, err
	}
	c.publishDevices(ctx)
	return removed, nil
}

// updateDevices refuses to edit the devices of an account that this one has left.
func (c *Service) updateDevices(ctx context.Context, edit func(*store.Tx, *account.State) error) error {
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		if !slices.Contains(a.State.ListLinkedDevices(), c.GetDeviceID()) {
			return ErrDeviceRemoved
		}
		return edit(tx, a.State)
	})
}

// SeedSiblings adds devices that are as old as the account.
func (c *Service) SeedSiblings(tx *store.Tx, siblings []profile.DeviceID) error {
	if len(siblings) == 0 {
		return nil
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	for _, id := range siblings {
		stored.State.PutDevice(account.Device{ID: id, LinkedAt: stored.State.Changes[0].Time})
	}
	return c.Records.SaveAccount(tx, stored)
}

// publishDevices tells the relays and the siblings about a change of the devices.
// Sync and Run make up for what fails.
func (c *Service) publishDevices(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		if _, err := c.Moves.ReconcileAnnouncements(ctx, move.Request{}); !errors.Is(err, move.ErrNeedsFetch) {
			c.LogFailure(ctx, "publish devices", err)
		}
	})
	c.linkDevicesOnAllMailboxes(ctx)
}

func (c *Service) linkDevicesOnAllMailboxes(ctx context.Context) {
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	c.LogFailure(ctx, "link devices", err)
	var requests sync.WaitGroup
	defer requests.Wait()
	// Only the last fetch logs in to a closing mailbox, after its relay's proof.
	for _, mailbox := range slices.DeleteFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Closing }) {
		requests.Go(func() {
			_, _, err := c.ApplyDeviceLinks(ctx, mailbox)
			c.LogFailure(ctx, "link devices", err)
		})
	}
}

// findDevice returns an entry with only the ID if state has none.
func findDevice(state *account.State, id profile.DeviceID) account.Device {
	if index := slices.IndexFunc(state.Devices, func(device account.Device) bool { return device.ID == id }); index >= 0 {
		return state.Devices[index]
	}
	return account.Device{ID: id}
}

// CheckDeviceLinked returns ErrDeviceRemoved if this device was removed. It then
// also withdraws the links that it renewed before it knew.
//
// It links this device again if a copy of its profile has unlinked it, if the removal meant that
// copy, or if devices have removed each other and none is left.
func (c *Service) CheckDeviceLinked(ctx context.Context) error {
	a, err := c.Records.ReadAccount()
	if err != nil || slices.Contains(a.State.ListLinkedDevices(), c.GetDeviceID()) && len(listReplacedSuccessors(a.State)) == 0 {
		return err
	}
	isRelinked := false
	err = c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) (err error) {
		isRelinked, err = c.relinkDevice(tx, a.State)
		return err
	})
	switch {
	case err != nil:
		return err
	case isRelinked:
		c.publishDevices(ctx)
		return nil
	}
	c.linkDevicesOnAllMailboxes(ctx)
	return ErrDeviceRemoved
}

// relinkDevice is the transaction of CheckDeviceLinked.
func (c *Service) relinkDevice(tx *store.Tx, state *account.State) (isLinked bool, err error) {
	for state.Merge(&account.State{Devices: listReplacedSuccessors(state)}) {
		tx.NotifyWatcher()
	}
	id, err := c.ReloadDeviceID(tx)
	if err != nil || slices.Contains(state.ListLinkedDevices(), id) {
		return err == nil, err
	}
	self := findDevice(state, id)
	if _, hasSuccessor := state.FindSuccessor(self); hasSuccessor {
		if isReplaced, err := c.ReplaceOutdatedID(tx, state); err != nil || isReplaced {
			return isReplaced, err
		}
		return true, c.relinkCopy(tx, state, self)
	}
	if location := c.computeLocation(tx); isRemovalOfOtherCopy(state, self, location) {
		self.Location = location
		raiseRelinkCount(state, self)
		return true, errors.Join(requestLinkPublication(tx), siblings.ScheduleComparison(tx))
	}
	if slices.ContainsFunc(state.Devices, func(device account.Device) bool { return state.IsLinked(device) && !device.Reserved }) {
		return false, nil
	}
	c.Logger.Warn("your devices have removed each other, so this one stays linked")
	raiseRelinkCount(state, self)
	return true, nil
}

// ApplyDeviceLinks makes the relay of mailbox keep mail for exactly the linked
// devices. It returns the progress that is safe to acknowledge afterwards, or nil
// if this device or the mailbox is gone.
//
// No device acknowledges before it has linked every device that it knows, and a
// new device is known to the one that exported it. So no mail is deleted before
// the new device is linked, even in a mailbox that a third device has created
// without knowing of it.
// The second result lists the other linked devices.
func (c *Service) ApplyDeviceLinks(ctx context.Context, mailbox store.Mailbox) (*store.MailboxProgress, []profile.DeviceID, error) {
	var progress store.MailboxProgress
	var found bool
	var stored *records.StoredAccount
	err := c.Store.ViewBetweenExports(ctx, func(tx *store.Tx) (err error) {
		if progress, found, err = tx.GetMailboxProgress(mailbox.Address); err == nil {
			stored, err = records.LoadAccount(tx)
		}
		return err
	})
	if err != nil || !found {
		return nil, nil, err
	}
	if err := c.Store.MakeDurable(); err != nil {
		return nil, nil, err
	}
	linked := stored.State.ListLinkedDevices()
	// Links go first, so that a reservation ends only after its device is linked.
	var entries []string
	for _, id := range linked {
		// The first acknowledgement links an only device.
		if id != c.GetDeviceID() || len(stored.State.Devices) > 1 {
			entries = append(entries, string(id))
		}
	}
	for _, device := range stored.State.Devices {
		if !stored.State.IsLinked(device) {
			entries = append(entries, unlinkPrefix+string(device.ID))
		}
	}
	if !slices.Equal(entries, progress.DeviceLinks) {
		if err := c.sendDeviceLinks(ctx, mailbox, entries, progress.DeviceLinks); err != nil {
			return nil, nil, fmt.Errorf("link devices on %s: %w", mailbox.Address.Domain(), err)
		}
	}
	if !slices.Contains(linked, c.GetDeviceID()) {
		return nil, nil, nil
	}
	return &progress, slices.DeleteFunc(linked, func(id profile.DeviceID) bool { return id == c.GetDeviceID() }), nil
}

func (c *Service) sendDeviceLinks(ctx context.Context, mailbox store.Mailbox, entries, confirmed []string) error {
	for _, entry := range entries {
		if slices.Contains(confirmed, entry) {
			continue
		}
		err := CallDeviceAPI(ctx, func(ctx context.Context) error {
			if id, isUnlink := strings.CutPrefix(entry, unlinkPrefix); isUnlink {
				return c.API.DeleteDevice(ctx, profile.GetCredentials(mailbox), profile.DeviceID(id))
			}
			return c.API.PutDevice(ctx, profile.GetCredentials(mailbox), profile.DeviceID(entry), api.DeviceCursor{})
		})
		if err != nil {
			return err
		}
	}
	crashpoint.Reach("client.device.after-link")
	return c.Store.Update(ctx, func(tx *store.Tx) error { return tx.SetDeviceLinks(mailbox.Address, entries) })
}

// CallDeviceAPI runs a request about devices. A stock relay has no such API and
// expires mail by age, so it needs none.
func CallDeviceAPI(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, profile.APITimeout)
	defer cancel()
	if err := request(ctx); !errors.Is(err, api.ErrUnsupported) {
		return err
	}
	return nil
}
