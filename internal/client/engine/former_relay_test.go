package engine

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/relay/server"
)

// The backup is older than the move, so the restored relay has an active address that nobody fetches.
func TestDeviceRetiresItsFormerAddressAgainAfterARestore(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, isForgotten := range map[string]bool{"watched": false, "forgotten": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			former, directory := bob.getFirstLogin().Address, relays.Config(1).Directory
			var archive bytes.Buffer
			_, err := server.Backup(t.Context(), directory, &archive)
			requireNoError(t, err)
			bob.moveTo(2)
			relays.WaitUntil("the device has stopped fetching the former address", func() bool {
				relays.Clock().Jump(week)
				syncDevices(bob)
				mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes)
				return err == nil && len(mailboxes) == 1
			})
			if isForgotten {
				requireNoError(t, bob.Drains.ForgetAddress(t.Context(), former.String()))
			}
			relays.Stop(1)
			requireNoError(t, os.RemoveAll(directory))
			_, err = server.Restore(t.Context(), directory, &archive)
			requireNoError(t, err)
			relays.Restart(1)
			// Alice has not read the update.
			alice.sendText(bob, "after the restore", chat.MessageStateSubmitted)
			relays.WaitUntilSettled()
			getState := func() server.AccountInfo {
				info, err := relays.Server(1).ManageAccount(t.Context(), server.AccountRequest{Address: former.String(), Action: server.AccountShow})
				requireNoError(t, err)
				return info
			}
			for range 3 {
				relays.Clock().Jump(week + time.Hour)
				syncDevices(bob, bob)
			}
			if info := getState(); (info.State == "retired") == isForgotten || len(info.ForwardTo) > 0 {
				t.Fatalf("the account is %+v", info)
			}
			if !isForgotten {
				bob.waitForInbox("after the restore")
			}
		})
	}
}

func TestLaterOwnerOfAFormerDomainGetsNoList(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	former, directory := bob.getFirstLogin().Address, relays.Config(1).Directory
	relays.Stop(1)
	bob.moveTo(2)
	waitForDrain := func(description string, hasTimedOut bool) {
		relays.WaitUntil(description, func() bool {
			relays.Clock().Jump(6 * 24 * time.Hour)
			syncDevices(bob)
			a, err := bob.Records.ReadAccount()
			return err == nil && a.Progress.Drains[former].HasTimedOut() == hasTimedOut
		})
	}
	waitForDrain("the drain has timed out", true)
	relays.WaitUntil("the mailed order has expired", func() bool {
		relays.Clock().Jump(6 * 24 * time.Hour)
		return relays.GetStatus(2).QueuedDeliveries == 0
	})
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "store")), os.RemoveAll(filepath.Join(directory, server.StoreMarkerName))))
	relays.Restart(1)
	waitForDrain("the new server has answered", false)
	syncDevices(bob, bob)
	if status := relays.GetStatus(1); status.Drains != 0 {
		t.Errorf("the later owner has %d drains, expected 0", status.Drains)
	}
}
