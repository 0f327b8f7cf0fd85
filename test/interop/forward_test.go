package interop

import (
	"maps"
	"strings"
	"testing"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestMailIsForwardedAfterTheDomainOfItsAuthorHasLapsed(t *testing.T) {
	t.Parallel()
	var lapsed *network.Network
	relays := relaytest.Start(t, 3, relaytest.Options{ConfigureOptions: func(_ int, options *server.Options) {
		if lapsed != nil {
			options.Network = lapsed
		}
	}})
	alice, bob, carol := newVostokUser(t, relays, 0, "Alice"), newDeltaChatUser(t, relays, 0, "Bob"), newVostokUser(t, relays, 2, "Carol")
	_, chatWithCarol := bob.importCard(carol.exportCard())
	bobFingerprint := carol.importCard(bob.exportCard())
	newLogin := bob.addTransport(findNode(t, relays, relays.Domain(1)))
	bob.callMethod(nil, "delete_transport", bob.login.Address)
	carol.sendText(bobFingerprint, "for Bob")
	carol.sendText(carol.importCard(alice.exportCard()), "for Alice")
	relays.WaitUntilSettled()

	file, err := network.ReadFile(relays.NetworkFile())
	requireNoError(t, err)
	maps.DeleteFunc(file.TXTRecords, func(name, _ string) bool { return strings.HasSuffix(name, relays.Domain(2)) })
	lapsed, err = network.FromFile(file)
	requireNoError(t, err)
	relays.Restart(0)
	relays.Restart(1)

	_, err = relays.Server(0).SetForward(t.Context(), relay.Forward{Address: bob.login.Address.String(), ForwardTo: []string{newLogin.Address.String()}})
	requireNoError(t, err)
	bob.waitForTexts(chatWithCarol, "for Bob")
	alice.moveNow(1)
	relays.Stop(0)
	alice.waitForTexts("for Alice")
}
