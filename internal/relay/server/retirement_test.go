package server_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/relay/relaytest"
)

func TestShortOutageAtTheRetirementKeepsTheVerdictSafe(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover, target := relays.CreateAccount(0), relays.CreateAccount(1)
	requireNoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), mover.Address))
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}})
	requireNoError(t, err)
	relays.WaitUntilSettled()
	relays.Clock().Jump(30*day - queue.OutageThreshold/2)
	relays.Stop(1)
	relays.WaitUntil("the target is down", func() bool {
		relays.Clock().Jump(time.Second)
		progress, err := relays.API().GetProgress(t.Context(), mover, api.ProgressRequest{Domains: []string{relays.Domain(1)}})
		return err == nil && progress.Destinations[relays.Domain(1)].DownFor != nil || relays.GetStatus(0).RetiredAddresses == 1
	})
	relays.Clock().Jump(queue.OutageThreshold / 2)
	relays.WaitUntil("the verdict is safe", func() bool {
		status, err := relays.Server(0).GetFullStatus(t.Context())
		return err == nil && status.Verdict.IsSafeToStop
	})
}
