package server_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func TestKnownIssueClaimShowsWhoWritesToARelayThatIsDown(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice, stranger, bob := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(2)
	relays.Stop(2)
	requireNoError(t, relays.SubmitMail(alice, relaytest.NewMail(t, alice.Address), bob.Address))
	_, err := relays.Server(0).SetShutdown(t.Context(), &server.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)})
	requireNoError(t, err)
	var claim *api.ForwardClaim
	relays.WaitUntil("the stranger has a claim", func() bool {
		relays.Clock().Jump(time.Minute)
		report, err := relays.API().GetProgress(t.Context(), stranger, api.ProgressRequest{Domains: []string{relays.Domain(0)}, IncludesClaims: true})
		claim = report.Destinations[relays.Domain(0)].Claim
		return err == nil && claim != nil
	})
	knownissue.ExpectFailure(t, !api.HasException(claim.Exceptions, api.FormatSenderException(alice.Address)), "the claim names the sender")
}
