package mailbox_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// openReleasedStore returns a store that release wrote, and describeMailbox of each mailbox at that commit.
func openReleasedStore(t *testing.T, release string) (*mailboxtest.Fixture, map[address.Address]mailboxDescription) {
	archive, err := zip.OpenReader("testdata/release-" + release + ".zip")
	requireElements(t, []error{err}, nil)
	var expected map[address.Address]mailboxDescription
	directory := t.TempDir()
	encoded, err := fs.ReadFile(archive, "mailboxes.json")
	requireElements(t, []error{errors.Join(err, json.Unmarshal(encoded, &expected), os.CopyFS(directory, archive), archive.Close())}, nil)
	f := mailboxtest.New(t, mailbox.Limits{})
	f.ReplaceStore(filepath.Join(directory, "store"))
	return f, expected
}

// Each mailbox has chat, slices in runs and slices in the journal. alice has two devices, bob none, and carol drains.
func TestMailboxesOfStoreFormat4OpenWholeAndTakeIDs(t *testing.T) {
	f, expected := openReleasedStore(t, "8252bf8")
	requireElements(t, []error{f.Store.Migrate(t.Context(), nil)}, nil)
	requireElements(t, []int{len(expected)}, 3)
	for owner, description := range expected {
		if actual := describeMailbox(f, owner); !reflect.DeepEqual(actual, description) {
			t.Fatalf("%s is %+v, expected %+v", owner, actual, description)
		}
		f.Deliver(addIDs(newChat("chat 11", owner), 1))
		slice := newSlices(owner)
		slice.DeliveryIDs = newIDs(2)
		f.Deliver(slice)
		f.SimulatePowerLoss()
		if messages := describeMailbox(f, owner).Messages; len(messages) != len(description.Messages)+1 || !slices.Equal(messages[:len(messages)-1], description.Messages) {
			t.Fatalf("%s has %q, expected %q and the new slice", owner, messages, description.Messages)
		}
		requireElements(t, findStatuses(f, t, owner, 1, 2, 3), stored, stored, absent)
		f.Acknowledge(owner, "laptop", description.NextUID)
		f.Acknowledge(owner, "phone", description.NextUID)
		f.View(func(reader store.Reader) error {
			page, err := f.Mailboxes.ReadFetchedPage(reader, owner, 1, "")
			requireElements(t, []int{len(page.Weeks)}, 1)
			requireElements(t, page.Weeks[0].IDs, api.SortDeliveryIDs(newIDs(1, 2))...)
			return err
		})
	}
	verifyMailboxes(f)
}

// The fixture is the store of dcdf494 after 400 random deliveries, acknowledgements and
// deletions, a restore and a power loss.
func TestMailboxesOfStoreFormat3OpenWhole(t *testing.T) {
	f, expected := openReleasedStore(t, "dcdf494")
	for range 2 {
		for owner, description := range expected {
			if actual := describeMailbox(f, owner); !reflect.DeepEqual(actual, description) {
				t.Fatalf("%s is %+v, expected %+v", owner, actual, description)
			}
		}
		f.View(func(reader store.Reader) error { _, err := f.Mailboxes.Verify(reader); return err })
		// A change of flags writes each run again, in the current format.
		for owner := range expected {
			f.Update(func(tx *store.Tx) error {
				listing, err := f.Mailboxes.ListUIDs(tx, owner, 0)
				return errors.Join(err, f.Mailboxes.UpdateFlagsOfAll(tx, owner, listing.UIDs, 0, mailbox.FlagDraft, func(uint32, mailbox.Flags) {}),
					f.Mailboxes.UpdateFlagsOfAll(tx, owner, listing.UIDs, mailbox.FlagDraft, 0, func(uint32, mailbox.Flags) {}))
			})
		}
		f.SimulatePowerLoss()
	}
	for owner, description := range expected {
		requireElements(t, f.Deliver(newChat("later text", owner)), envelope.Delivered)
		requireElements(t, []int{len(f.ReadMessages(owner))}, len(description.Messages)+1)
		f.Acknowledge(owner, "device0", description.NextUID)
		f.Acknowledge(owner, "device1", description.NextUID)
		requireElements(t, f.ReadMessages(owner))
	}
	requireElements(t, []error{f.Store.Verify(t.Context())}, nil)
	requireElements(t, []int{countRowsContaining(f, "shared payload"), countRowsContaining(f, "chat text")}, 0, 0)
}

// mailboxDescription is all that a client can learn of a mailbox.
type mailboxDescription struct {
	UIDValidity, NextUID   uint32
	ChatBytes, UpdateBytes int64
	Devices, Messages      []string
}

func describeMailbox(f *mailboxtest.Fixture, owner address.Address) mailboxDescription {
	status := f.GetStatus(owner)
	result := mailboxDescription{UIDValidity: status.UIDValidity, NextUID: status.NextUID, ChatBytes: status.ChatBytes, UpdateBytes: status.UpdateBytes}
	f.View(func(reader store.Reader) error {
		devices, err := f.Mailboxes.ListDevices(reader, owner)
		for _, device := range devices {
			result.Devices = append(result.Devices, fmt.Sprint(device.ID, " ", device.Cursor))
		}
		return err
	})
	f.View(func(reader store.Reader) error {
		return f.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			raw, readErr := f.Mailboxes.ReadMessage(reader, message)
			forward, err := f.Mailboxes.ReadEnvelope(reader, message)
			result.Messages = append(result.Messages, fmt.Sprintf("%d %d %t %s %q %x",
				message.UID, message.Flags, message.IsForwardable(), forward.From, forward.KeyPackets, sha256.Sum256(raw)))
			return true, errors.Join(readErr, err)
		})
	})
	return result
}
