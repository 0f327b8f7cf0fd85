package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/profile"
)

// handlers has the methods that client.Client lacks, or has with parameters that JSON cannot carry.
// Their comments are for the users of the interface. A pointer is an optional parameter.
type handlers struct{ session *session }

// Discover returns this OpenRPC description.
func (handlers) Discover() (json.RawMessage, error) { return describeInterface() }

// CancelRequest cancels the call whose request has id. That call still gets its response.
func (h handlers) CancelRequest(id json.RawMessage) { h.session.server.CancelRequest(string(id)) }

// Create generates a key, creates an address on relay, and stores both in a new profile. relay is a
// domain, a URL or a dcaccount: link. If the relay names partners, it adds a second address on one of
// them, unless Options.SingleAddress is set. That operator sees the IP address and the mail's metadata.
func (h handlers) Create(ctx context.Context, relay string, options client.Options) error {
	return h.session.openProfile(options, func(directory string, options client.Options) (*client.Client, error) {
		return client.Create(ctx, directory, relay, options)
	})
}

// Open opens the profile with options. Otherwise the first call that needs it does that, with the defaults.
func (h handlers) Open(options client.Options) error {
	return h.session.openProfile(options, client.Open)
}

// Close cancels the calls that use the profile, and releases it.
func (h handlers) Close() error { return h.session.closeProfile() }

// ImportDevice creates the profile from the link file at path, which ExportDevice has written.
func (h handlers) ImportDevice(ctx context.Context, path, deviceName string, options client.Options) error {
	return h.openFromFile(path, options, func(file *os.File, directory string, options client.Options) (*client.Client, error) {
		return client.ImportDevice(ctx, directory, file, deviceName, options)
	})
}

// Restore creates the profile from the file at path, which Backup has written. It is a new device, which
// replaces the one that wrote the backup.
func (h handlers) Restore(ctx context.Context, path string, restoreOptions client.RestoreOptions, options client.Options) error {
	return h.openFromFile(path, options, func(file *os.File, directory string, options client.Options) (*client.Client, error) {
		return client.Restore(ctx, directory, file, restoreOptions, options)
	})
}

func (h handlers) openFromFile(path string, options client.Options, create func(*os.File, string, client.Options) (*client.Client, error)) error {
	return h.session.openProfile(options, func(directory string, options client.Options) (*client.Client, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, profile.NewArgumentError("%w", err)
		}
		defer func() { _ = file.Close() }() // It was only read.
		return create(file, directory, options)
	})
}

// ExportContact returns the text of the user's own vCard, with the current relay list.
func (handlers) ExportContact(device *client.Client) (string, error) {
	card, err := device.ExportContact()
	return string(card), err
}

// ImportContacts stores the contacts in the text of a vCard file. An unusable card blocks no other.
func (handlers) ImportContacts(device *client.Client, vcards string) (client.ImportResult, error) {
	return device.ImportContacts(strings.NewReader(vcards))
}

// ConfirmDeliveries asks the relays about the messages with ids, which were just submitted, for up to 4 seconds
// or until none is in DeliveryUnconfirmed. It returns them in their present state.
func (handlers) ConfirmDeliveries(ctx context.Context, device *client.Client, ids []int64) (messages []client.Message, err error) {
	messages = make([]client.Message, len(ids))
	for index, id := range ids {
		if messages[index], err = device.GetMessage(id); err != nil {
			return nil, err
		}
	}
	return device.ConfirmDeliveries(ctx, messages)
}

// WaitUntilServed advances the newest change until it is in ChangeStateServed, and returns the status. With
// notify, each status that it reads is sent as the parameters of a notification "status".
func (h handlers) WaitUntilServed(ctx context.Context, device *client.Client, notify *bool) (client.Status, error) {
	return device.WaitUntilServed(ctx, func(status client.Status) {
		if notify != nil && *notify {
			h.session.notifications.send("status", status)
		}
	})
}

// WaitForEvents returns the logged events that query selects, oldest first. If there are none, it waits for
// one, or returns an empty list after timeout. It fetches no mail: Run or Sync does that, in any process.
func (handlers) WaitForEvents(ctx context.Context, device *client.Client, query client.EventQuery, timeout *time.Duration) ([]client.LoggedEvent, error) {
	if timeout != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, *timeout)
		defer cancel()
	}
	events, err := device.WaitForEvents(ctx, query)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, nil
	}
	return events, err
}

// SetEventNotifications selects the types of events that are sent as the parameters of a notification
// "event". The default is none. That includes the events that the log omits, but not those of other
// processes, and a notification is lost if the program exits or stops reading.
func (h handlers) SetEventNotifications(types []string) error {
	return h.session.notifications.selectTypes(types)
}
