package interop

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startNetworkWithLapsingDomain starts three relays. withdrawKeys makes the first two restart
// without the DKIM records of the third.
func startNetworkWithLapsingDomain(t *testing.T) (relays *relaytest.Network, withdrawKeys func()) {
	var lapsed *network.Network
	relays = relaytest.Start(t, 3, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) {
		if lapsed != nil {
			options.Network = lapsed
		}
	}})
	return relays, func() {
		file, err := network.ReadFile(relays.NetworkFile())
		require.NoError(t, err)
		maps.DeleteFunc(file.TXTRecords, func(name, _ string) bool { return strings.HasSuffix(name, relays.Domain(2)) })
		lapsed, err = network.FromFile(file)
		require.NoError(t, err)
		relays.Restart(0)
		relays.Restart(1)
	}
}

func TestMailIsForwardedAfterTheDomainOfItsAuthorHasLapsed(t *testing.T) {
	t.Parallel()
	relays, withdrawKeys := startNetworkWithLapsingDomain(t)
	alice, bob, carol := newVostokUser(t, relays, 0, "Alice"), newDeltaChatUser(t, relays, 0, "Bob"), newVostokUser(t, relays, 2, "Carol")
	_, chatWithCarol := bob.importCard(carol.exportCard())
	bobFingerprint := carol.importCard(bob.exportCard())
	newLogin := bob.addTransport(findNode(t, relays, relays.Domain(1)))
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	carol.sendText(bobFingerprint, "for Bob")
	carol.sendText(carol.importCard(alice.exportCard()), "for Alice")
	relays.WaitUntilSettled()
	withdrawKeys()

	_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: bob.login.Address.String(), ForwardTo: []string{newLogin.Address.String()}})
	require.NoError(t, err)
	bob.waitForTexts(chatWithCarol, "for Bob")
	alice.moveNow(1)
	relays.Stop(0)
	alice.waitForTexts("for Alice")
}

// Delta Chat requires the original From of an update, which no relay accepts without a valid signature.
func TestKnownIssueDeltaChatIgnoresAnUpdateThatIsSignedAnew(t *testing.T) {
	t.Parallel()
	for _, isWithdrawn := range []bool{false, true} {
		relays, withdrawKeys := startNetworkWithLapsingDomain(t)
		author, reader := newDeltaChatUser(t, relays, 2, "Author"), newDeltaChatUser(t, relays, 0, "Reader")
		_, chatWithReader := author.importCard(reader.exportCard())
		// The reader moves before it knows the author, so it tells the author nothing.
		newLogin := reader.addTransport(findNode(t, relays, relays.Domain(1)))
		reader.callMethod(nil, "delete_transport", reader.login.Address)
		waitForMailFrom := func(sender api.Credentials) {
			relays.WaitUntil("the old mailbox has mail from "+sender.Address.String(), func() bool {
				return slices.ContainsFunc(relays.FetchMail(reader.login), func(raw []byte) bool { return bytes.Contains(raw, []byte(sender.Address)) })
			})
		}
		var contactIDs []int
		reader.callMethod(&contactIDs, "import_vcard_contents", string(author.exportCard()))
		author.sendText(chatWithReader, "hello")
		waitForMailFrom(author.login)
		pair{relays: relays}.waitForNextVersion()
		added := author.addTransport(findNode(t, relays, relays.Domain(2)))
		waitForMailFrom(added)
		author.callMethod(nil, "stop_io")
		if relays.WaitUntilSettled(); isWithdrawn {
			withdrawKeys()
		}
		_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: reader.login.Address.String(), ForwardTo: []string{newLogin.Address.String()}})
		require.NoError(t, err)
		relays.WaitUntilSettled()

		// Delta Chat reads its mailbox in order, so it has seen the update once it shows a later message.
		later := newVostokUser(t, relays, 1, "Later")
		_, chatWithLater := reader.importCard(later.exportCard())
		later.sendText(later.importCard(reader.exportCard()), "later")
		reader.waitForTexts(chatWithLater, "later")
		if isApplied := slices.Contains(reader.listAddresses(contactIDs[0]), added.Address); isWithdrawn {
			knownissue.ExpectFailure(t, isApplied, "the reader lacks the author's new address")
		} else if !isApplied {
			t.Fatal("the reader has not applied an update that was forwarded with its own signature")
		}
	}
}
