package interop

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.NoError(t, err)
	moved, err := alice.Move(t.Context(), n.Domain(1), client.MoveOptions{Now: true})
	require.NoError(t, err)
	for _, contact := range contacts {
		contact.requireOneUpdate(n.waitForStockMail(contact.Address, 1), []address.Address{moved.Address})
	}
}

func TestDeletedAddressesAtPostfixBlockNoGroupMember(t *testing.T) {
	t.Parallel()
	n := startMixedNetwork(t)
	alice := newVostokUser(t, n.Network, 0, "Alice")
	contacts := alice.importStockContacts(5)
	var members []client.Fingerprint
	for _, contact := range contacts {
		members = append(members, contact.Certificate.Fingerprint())
	}
	for index := range 65 {
		members = append(members, alice.importCard(newOfflineContact(t, address.Address(fmt.Sprintf("deleted%d@%s", index, stockDomain))).card))
	}
	group, err := alice.CreateGroup("large", members...)
	require.NoError(t, err)
	for range 2 {
		_, err = alice.SendDraft(t.Context(), client.Draft{Group: group.ID, Text: "hello"})
		require.NoError(t, err)
	}
	n.waitUntilAllSettled()
	for _, contact := range contacts {
		if messageCount := len(n.waitForStockMail(contact.Address, 2)); messageCount != 2 {
			t.Errorf("%s has %d messages, expected 2", contact.Address, messageCount)
		}
	}
}
