// Package mailboxtest provides a store with accounts and mailboxes for tests.
// The store is in memory, and can lose its unsynced writes like a disk.
package mailboxtest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// Domain is the domain of every Fixture, and Password that of every account.
const (
	Domain   = "relay.test"
	Password = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"
)

// T is the part of testing.T that rapid.T also has.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// Fixture holds the services. Its methods fail the test on any error.
type Fixture struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Clock     *clock.Clock
	// MemoryBytes is that of the Mailboxes after the next SimulatePowerLoss.
	MemoryBytes int64
	// UnreadableOffset, unless 0, makes reads of a segment from that offset on fail with EIO.
	UnreadableOffset atomic.Int64

	t          T
	limits     mailbox.Limits
	fileSystem *vfs.MemFS
}

// New returns a Fixture that has an account for each of owners.
func New(t T, limits mailbox.Limits, owners ...address.Address) *Fixture {
	t.Helper()
	f := &Fixture{t: t, limits: limits, Clock: clock.System(), fileSystem: vfs.NewCrashableMem()}
	f.openStore()
	t.Cleanup(func() { f.checkError(f.Store.Close()) })
	for _, owner := range owners {
		f.Update(func(tx *store.Tx) error { return f.Accounts.Create(tx, owner, Password) })
	}
	return f
}

func (f *Fixture) openStore() {
	var err error
	f.Store, err = store.Open("store", store.Options{FS: errorfs.Wrap(f.fileSystem, errorfs.InjectorFunc(f.injectReadError)), CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	f.checkError(err)
	f.checkError(f.Store.BeginEpoch(context.Background()))
	expiryClock := f.Clock.NewSteady(f.Clock.Now())
	f.Accounts = account.New(account.Dependencies{Store: f.Store, Clock: expiryClock, Domain: Domain})
	f.Mailboxes = mailbox.New(mailbox.Dependencies{
		Store: f.Store, Accounts: f.Accounts, Clock: f.Clock, ExpiryClock: expiryClock, Limits: f.limits, MemoryBytes: f.MemoryBytes,
	})
	f.checkError(f.Mailboxes.Load(context.Background()))
}

func (f *Fixture) injectReadError(operation errorfs.Op) error {
	offset := f.UnreadableOffset.Load()
	if offset > 0 && operation.Offset >= offset && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".seg") {
		return syscall.EIO
	}
	return nil
}

func (f *Fixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatalf("unexpected error: %v", err)
	}
}

// SimulatePowerLoss drops all unsynced writes and replaces the services.
func (f *Fixture) SimulatePowerLoss() {
	f.fileSystem = f.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f.checkError(f.Store.Close())
	f.openStore()
}

// DamageText flips a bit in each stored copy of text, and replaces the services.
func (f *Fixture) DamageText(text string) {
	f.checkError(f.Store.Close())
	const directory = "store/segments/"
	names, err := f.fileSystem.List(directory)
	f.checkError(err)
	for _, name := range names {
		file, err := f.fileSystem.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
		f.checkError(err)
		content, err := io.ReadAll(file)
		f.checkError(err)
		_, err = file.WriteAt(bytes.ReplaceAll(content, []byte(text), append([]byte{text[0] ^ 1}, text[1:]...)), 0)
		f.checkError(errors.Join(err, file.Sync(), file.Close()))
	}
	f.openStore()
}

// ReplaceStore continues with a copy of the store in directory, and replaces the services.
func (f *Fixture) ReplaceStore(directory string) {
	f.checkError(f.Store.Close())
	f.fileSystem = vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, f.fileSystem, directory, "store", vfs.CloneSync)
	f.checkError(err)
	f.openStore()
}

// SetAvailableBytes sets the free space that the disk reports.
func (f *Fixture) SetAvailableBytes(byteCount uint64) {
	f.fileSystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: byteCount, TotalBytes: 1 << 40})
}

// Update runs a transaction.
func (f *Fixture) Update(function func(*store.Tx) error) {
	f.t.Helper()
	f.checkError(f.Store.Update(context.Background(), function))
}

// View reads the durable state.
func (f *Fixture) View(function func(store.Reader) error) {
	f.t.Helper()
	f.checkError(f.Store.View(context.Background(), function))
}

// Deliver delivers message and returns the status of each recipient.
func (f *Fixture) Deliver(message envelope.Envelope) (statuses []envelope.Status) {
	f.t.Helper()
	f.Update(func(tx *store.Tx) error {
		results, err := f.Mailboxes.Deliver(tx, message)
		for _, result := range results {
			statuses = append(statuses, result.Status)
		}
		return err
	})
	return statuses
}

// GetStatus returns the status of owner's mailbox.
func (f *Fixture) GetStatus(owner address.Address) (status mailbox.Status) {
	f.t.Helper()
	f.View(func(reader store.Reader) (err error) {
		status, err = f.Mailboxes.GetStatus(reader, owner)
		return err
	})
	return status
}

// Acknowledge links a device and sets its cursor.
func (f *Fixture) Acknowledge(owner address.Address, deviceID string, uid uint32) {
	f.t.Helper()
	uidValidity := f.GetStatus(owner).UIDValidity
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDeviceCursor(tx, owner, deviceID, uidValidity, uid) })
}

// ReadMessages returns the contents of owner's mailbox, in UID order.
func (f *Fixture) ReadMessages(owner address.Address) (contents []string) {
	f.t.Helper()
	f.View(func(reader store.Reader) error {
		return f.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			raw, err := f.Mailboxes.ReadMessage(reader, message)
			contents = append(contents, string(raw))
			return true, err
		})
	})
	return contents
}
