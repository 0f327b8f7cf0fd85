package interop

import (
	"bytes"
	"fmt"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
)

// Postfix closes a connection after 20 refused recipients.
func TestDeletedAddressesAtPostfixBlockNoOtherContact(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUser(t, n.Network, 0, "Alice")
	contacts := alice.importStockContacts(5)
	var cards []byte
	for index := range 65 {
		cards = append(cards, newOfflineContact(t, address.Address(fmt.Sprintf("deleted%d@%s", index, stockDomain))).card...)
	}
	_, err := alice.ImportContacts(bytes.NewReader(cards))
	requireNoError(t, err)
	moved, err := alice.Move(t.Context(), n.Domain(1), client.MoveOptions{Now: true})
	requireNoError(t, err)
	for _, contact := range contacts {
		contact.requireOneUpdate(n.waitForStockMail(contact.Address, 1), []address.Address{moved.Address})
	}
}
