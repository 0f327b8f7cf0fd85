package server_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func TestRestoreReusesNoUIDAndKeepsChatForErasedAccounts(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	directory, sender, kept := relays.Config(0).Directory, relays.CreateAccount(1), relays.CreateAccount(0)
	var archive bytes.Buffer
	_, err := server.Backup(t.Context(), directory, &archive)
	requireNoError(t, err)
	erased := relays.CreateAccount(0)
	sendMail := func() {
		requireNoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), kept.Address, erased.Address))
	}
	sendMail()
	relays.WaitUntilSettled()
	for range 2 {
		before, err := relays.API().CreateAccount(t.Context(), kept)
		requireNoError(t, err)
		keptCursor, erasedCursor := relays.GetLastCursor(kept), relays.GetLastCursor(erased)
		relays.Stop(0)
		requireNoError(t, os.RemoveAll(directory))
		_, err = server.Restore(t.Context(), directory, bytes.NewReader(archive.Bytes()))
		requireNoError(t, err)
		relays.Restart(0)
		sendMail()
		relays.WaitUntil("the kept account has the mail", func() bool { return len(relays.FetchMail(kept)) == 1 })
		relays.WaitUntil("the erased account gets it after a login", func() bool {
			relays.Clock().Jump(time.Minute)
			return len(relays.FetchMail(erased)) == 1
		})
		after, err := relays.API().CreateAccount(t.Context(), kept)
		if requireNoError(t, err); after.Epoch == before.Epoch {
			t.Errorf("epoch is still %q", after.Epoch)
		}
		if next := relays.GetLastCursor(kept); next.UIDValidity != keptCursor.UIDValidity || next.UID <= keptCursor.UID {
			t.Errorf("cursor of the kept account went from %+v to %+v, expected only a greater UID", keptCursor, next)
		}
		if next := relays.GetLastCursor(erased); next.UIDValidity != erasedCursor.UIDValidity || next.UID <= erasedCursor.UID {
			t.Errorf("cursor of the erased account went from %+v to %+v, expected only a greater UID", erasedCursor, next)
		}
	}
	relays.WaitUntilSettled()
	relays.Clock().Jump(31 * 24 * time.Hour)
	if fresh := relays.CreateAccount(0); relays.GetLastCursor(fresh).UID != 0 {
		t.Errorf("a mailbox that is created after the recovery period ends at UID %d, expected 0", relays.GetLastCursor(fresh).UID)
	}
}
