package server_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

// getClaimWithUndeliveredChat returns the claim that a stranger reads from the closing relay of sender.
func getClaimWithUndeliveredChat(t *testing.T, sender api.Credentials, linkedDevices ...api.ID) *api.ForwardClaim {
	relays := relaytest.Start(t, 3, relaytest.Options{})
	_, err := relays.API().CreateAccount(t.Context(), sender)
	requireNoError(t, err)
	for _, device := range linkedDevices {
		requireNoError(t, relays.API().PutDevice(t.Context(), sender, device, api.DeviceCursor{}))
	}
	stranger, bob := relays.CreateAccount(1), relays.CreateAccount(2)
	relays.Stop(2)
	requireNoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), bob.Address))
	_, err = relays.Server(0).SetShutdown(t.Context(), &server.ShutdownNotice{Date: relays.Clock().Now().Add(40 * day)})
	requireNoError(t, err)
	var claim *api.ForwardClaim
	relays.WaitUntil("the stranger has a claim", func() bool {
		relays.Clock().Jump(time.Minute)
		report, err := relays.API().GetProgress(t.Context(), stranger, api.ProgressRequest{Domains: []string{relays.Domain(0)}, IncludesClaims: true})
		claim = report.Destinations[relays.Domain(0)].Claim
		return err == nil && claim != nil
	})
	return claim
}

func TestClaimShowsUndeliveredChatOnlyToItsSender(t *testing.T) {
	t.Parallel()
	alice := api.Credentials{Address: "alice1234@relay1.test", Password: "Q7XZ2KJ4WV5BY3MPG6FQ7ZK2XJ"}
	claim := getClaimWithUndeliveredChat(t, alice)
	if api.HasException(claim.Exceptions, api.FormatSenderException(alice.Address, nil, claim.ID)) {
		t.Error("the claim names the sender without a key")
	}
	key := drainorder.DerivePublicKey(alice)
	if !api.HasException(claim.Exceptions, api.FormatSenderException(alice.Address, key, claim.ID)) {
		t.Error("the claim lacks the entry for the sender's key")
	}
	if api.HasException(claim.Exceptions, api.FormatSenderException(alice.Address, key, claim.ID+1)) {
		t.Error("the entry does not depend on the claim's ID")
	}
}

// An account with a chosen password has no drain order key.
func TestKnownIssueClaimShowsUndeliveredChatOfAnAccountWithoutAKey(t *testing.T) {
	t.Parallel()
	alice := api.Credentials{Address: "alice1234@relay1.test", Password: "chosen password"}
	claim := getClaimWithUndeliveredChat(t, alice, "0123456789abcdef")
	isPublic := api.HasException(claim.Exceptions, api.FormatSenderException(alice.Address, nil, claim.ID))
	knownissue.ExpectFailure(t, !isPublic, "the claim names the sender without a key")
}
