package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/relay"
)

func TestBlocksThatChangeBeforeAWitnessAnswersAreMergedWithTheLostOnes(t *testing.T) {
	relays := startRelayWithCopies(t)
	manageDomain := func(action relay.DomainAction, domain string) []string {
		report, err := relays.Server(0).ManageDomain(t.Context(), relay.DomainRequest{Action: action, Domain: domain})
		require.NoError(t, err)
		return report.Blocked
	}
	requireRecoveredBlocks := func() {
		waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
		require.Equal(t, []string{"later.test", "lost.test"}, manageDomain(relay.DomainList, ""))
	}
	relays.CreateAccount(0)
	manageDomain(relay.DomainBlock, "lost-unblock.test")
	manageDomain(relay.DomainBlock, "later-unblock.test")
	waitForCopies(relays)
	restore := backUpRelay(t, relays)
	manageDomain(relay.DomainBlock, "lost.test")
	manageDomain(relay.DomainUnblock, "lost-unblock.test")
	waitForCopies(relays)
	relays.Stop(1)
	restore()
	require.True(t, relays.Server(0).IsRecovering(t.Context()))
	manageDomain(relay.DomainBlock, "later.test")
	manageDomain(relay.DomainUnblock, "later-unblock.test")
	relays.Restart(1)
	requireRecoveredBlocks()

	waitForCopies(relays)
	restore()
	requireRecoveredBlocks()
}

func TestInvitationsThatChangeBeforeAWitnessAnswersAreMergedWithTheLostOnes(t *testing.T) {
	relays := startRelayWithCopies(t)
	invite := func(revokedLink string) string {
		invitation, err := relays.Server(0).Invite(t.Context(), relay.InvitationRequest{Uses: 5, Lifetime: relay.Duration(1000 * day), RevokedLink: revokedLink})
		require.NoError(t, err)
		return invitation.Link
	}
	relays.CreateAccount(0)
	_, err := relays.Server(0).SetSignUp(t.Context(), relay.SignUpSettings{Mode: admission.SignUpByInvitation})
	require.NoError(t, err)
	lostRevocation, laterRevocation := invite(""), invite("")
	waitForCopies(relays)
	restore := backUpRelay(t, relays)
	invite(lostRevocation)
	lostLink := invite("")
	waitForCopies(relays)
	relays.Stop(1)
	restore()
	_, reason := postSignUpLink(t, relays, lostRevocation)
	require.Empty(t, reason)
	invite(laterRevocation)
	laterLink := invite("")
	relays.Restart(1)
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	for link, isValid := range map[string]bool{lostRevocation: false, laterRevocation: false, lostLink: true, laterLink: true} {
		_, reason := postSignUpLink(t, relays, link)
		require.Equal(t, isValid, reason == "", reason)
	}
}
