package engine

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// blockedListener closes each new connection while isBlocked is set.
type blockedListener struct {
	net.Listener
	isBlocked *atomic.Bool
}

func (l blockedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.isBlocked.Load() {
			return connection, err
		}
		connection.Close()
	}
}

// Both HTTPS ports are blocked during the delivery, so neither relay can open a link, and no batch reply gives a receipt.
func TestSiblingRepeatsChatThatWentOverSMTPOnlyAfterARollback(t *testing.T) {
	t.Parallel()
	for fault, expectedResendCount := range map[string]int{"restart": 0, "rollback": 1} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var isBlocked atomic.Bool
			relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) {
				options.Listeners[network.HTTPS] = blockedListener{options.Listeners[network.HTTPS], &isBlocked}
			}})
			alice, bob := createTestDevice(t, relays, 1), createTestDevice(t, relays, 0)
			alice.importDevice(bob)
			sibling := alice.linkSibling()
			syncDevices(bob)
			isBlocked.Store(true)
			rollBack := snapshotRelayDisk(t, relays, 0)
			alice.sendText(bob, "1", types.MessageStateSubmitted)
			relays.WaitUntil("the message has arrived over SMTP", func() bool {
				relays.Clock().Jump(10 * time.Second)
				count, err := relaytest.CountMail(t.Context(), relays.Network(), bob.getFirstLogin())
				return err == nil && count == 1
			})
			relays.WaitUntilSettled()
			if fault == "rollback" {
				rollBack()
			} else {
				relays.Restart(0)
			}
			isBlocked.Store(false)
			// Until the relays have a link, the handover counts as a delivery.
			observer, domain := relays.CreateAccount(1), relays.Domain(0)
			relays.WaitUntil("the relays have a link", func() bool {
				relays.Clock().Jump(10 * time.Second)
				report, err := relays.API().QueryDeliveries(t.Context(), observer, api.DeliveryRequest{Domains: map[string]api.Epoch{domain: 0}})
				return err == nil && report.Domains[domain].State == api.DomainUp
			})
			sibling.syncUntilDelivery(types.DeliveryDelivered)
			bob.syncAndExpectInbox("1")
			if count := len(listEvents[types.MessageSubmitted](sibling)); count != expectedResendCount {
				t.Errorf("the sibling has made %d submissions, expected %d", count, expectedResendCount)
			}
		})
	}
}
