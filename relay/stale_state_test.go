package relay_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestBackupBeforeTheFirstStartKeepsUIDValidity(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	directory := relays.Config(0).Directory
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "store")), os.RemoveAll(filepath.Join(directory, relay.StoreMarkerName))))
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	relays.Restart(0)
	alice := relays.CreateAccount(0)
	before := relays.GetLastCursor(alice)
	relays.Stop(0)
	require.NoError(t, os.RemoveAll(directory))
	_, err = relay.Restore(t.Context(), directory, &archive)
	require.NoError(t, err)
	relays.Restart(0)
	after := relays.GetLastCursor(alice)
	if after.UIDValidity != before.UIDValidity {
		t.Errorf("the cursor went from %+v to %+v", before, after)
	}
}

// The test stores the notices in an order that their retries to a full mailbox can have.
func TestLateWithdrawalKeepsANewerShutdownNotice(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	domain, now := relays.Domain(0), time.Now()
	device, err := client.Create(t.Context(), t.TempDir(), domain, client.Options{Network: relays.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, device.Close()) }()
	addresses, err := device.ListAddresses()
	require.NoError(t, err)
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: now.Add(40 * day)})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	relays.Stop(0)
	database, err := store.Open(filepath.Join(relays.Config(0).Directory, "store"), store.Options{})
	require.NoError(t, err)
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: domain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	withdrawal := mailbox.Imported{Envelope: envelope.Envelope{Data: notice.Format(domain, nil, now.Add(-time.Hour))}, Received: now}
	require.NoError(t, errors.Join(mailboxes.Load(t.Context()), database.Update(t.Context(), func(tx *store.Tx) error {
		_, err := mailboxes.Import(tx, addresses[0], []mailbox.Imported{withdrawal})
		return err
	}), database.Close()))
	relays.Restart(0)
	require.NoError(t, device.Sync(t.Context()))
	notices, err := device.ListShutdownNotices()
	require.NoError(t, err)
	if len(notices) != 1 {
		t.Errorf("the device has the notices %v, expected 1", notices)
	}
}
