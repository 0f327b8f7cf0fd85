package host

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.org/vostok/client"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
)

// device is one open profile.
type device struct {
	host     *Host
	id       DeviceID
	recorder *observe.Recorder
	client   *client.Client
	logger   *slog.Logger
	// inspectsMail is false in the audit, which reads the mailboxes directly.
	inspectsMail bool
	// stopRunning ends client.Run, if it runs, and returns its error.
	stopRunning func() error
	// recordedVersion is that of the last list that ChangeSaved or recordUploadedList has recorded.
	recordedVersion atomic.Uint32

	mutex sync.Mutex
	// ownList caches the user's current relay list.
	ownList cert.RelayList
}

func (h *Host) openDevice(id DeviceID, inspectsMail bool) (*device, error) {
	return h.newDevice(id, inspectsMail, h.openProfile)
}

func (h *Host) openProfile(id DeviceID, options client.Options) (*client.Client, error) {
	if err := h.extractProfile(id); err != nil {
		return nil, err
	}
	return client.Open(h.settings.GetProfileDirectory(id), options)
}

func (h *Host) newDevice(id DeviceID, inspectsMail bool, openClient func(DeviceID, client.Options) (*client.Client, error)) (*device, error) {
	recorder, err := h.newRecorder(id, nil)
	if err != nil {
		return nil, err
	}
	d := &device{
		host: h, id: id, recorder: recorder, inspectsMail: inspectsMail,
		logger: h.logger.With("user", id.User, "device", id.Device), stopRunning: func() error { return nil },
	}
	recorder.AnnotateChat = d.annotateChat
	if h.users.GetDeviceCount(id.User) > 1 {
		recorder.OnUpload = d.recordUploadedList
	}
	timers := h.settings.Scenario.Timers
	d.client, err = openClient(id, client.Options{
		AutoMove:          h.getAutoMoveOptions(),
		Network:           h.getNetwork(id.User),
		Clock:             h.deviceClock,
		Logger:            d.logger,
		OnEvent:           d.handleEvent,
		Announcement:      client.AnnouncementOptions{Hold: timers.Hold.Duration},
		WrapHTTPTransport: recorder.WrapTransport,
	})
	if err != nil {
		return nil, err
	}
	if d.ownList, err = d.readOwnList(); err != nil {
		return nil, errors.Join(err, d.client.Close())
	}
	return d, nil
}

func (d *device) readOwnList() (cert.RelayList, error) {
	certificate, err := observe.ReadOwnCertificate(d.client)
	if err != nil {
		return cert.RelayList{}, err
	}
	return certificate.RelayList(), nil
}

// recordUploadedList records the device's list as a proposal. No event of the client reports the merge of two devices'
// changes, and a later replacement of a record relay would hide the version under which the contacts get that list.
func (d *device) recordUploadedList() {
	if list, err := d.readOwnList(); err == nil && list.Version != population.InitialVersion && d.recordedVersion.Swap(list.Version) != list.Version {
		d.recorder.Record(observe.NewListEvent(history.ChangeProposed, list))
	}
}

// getOwnList returns the user's list as this device knows it. A sibling can
// change it without an event, so the cache serves only users with one device,
// and a profile that cannot be read at the moment.
func (d *device) getOwnList() cert.RelayList {
	if d.host.users.GetDeviceCount(d.id.User) > 1 {
		return d.reloadOwnList()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.ownList
}

// reloadOwnList reads the list from the profile. No event reports a change that a device
// published before a crash, and then recovers from the account record.
func (d *device) reloadOwnList() cert.RelayList {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if list, err := d.readOwnList(); err == nil {
		d.ownList = list
	}
	return d.ownList
}

// startRunning puts the device online.
func (d *device) startRunning(ctx context.Context) {
	d.recorder.Record(history.Event{Kind: history.DeviceOnline})
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- d.client.Run(ctx) }()
	d.stopRunning = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

func (d *device) close() error { return errors.Join(d.stopRunning(), d.client.Close()) }
