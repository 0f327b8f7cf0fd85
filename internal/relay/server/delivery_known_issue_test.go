package server_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay/relaytest"
)

func TestKnownIssueRestoreLosesADrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover, target, sender := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(1)
	restore := backUpRelay(t, relays)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	requireNoError(t, err)
	restore()
	requireNoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), mover.Address))
	relays.WaitUntilSettled()
	count := len(relays.FetchMail(target))
	knownissue.ExpectFailure(t, count == 1, "the new address has %d messages, expected 1", count)
}

// No device connects after the restore, so none repeats the request that stops the drain.
func TestKnownIssueRestoreRevivesAStoppedDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target := relays.CreateAccount(0), relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	requireNoError(t, err)
	restore := backUpRelay(t, relays)
	requireNoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	restore()
	drainCount := relays.GetStatus(0).Drains
	relays.Clock().Jump(31 * 24 * time.Hour)
	relays.WaitUntil("every drain has ended", func() bool { return relays.GetStatus(0).RetiredAddresses == drainCount })
	retiredCount := relays.GetStatus(0).RetiredAddresses
	knownissue.ExpectFailure(t, retiredCount == 0, "%d addresses are retired, expected 0", retiredCount)
}
