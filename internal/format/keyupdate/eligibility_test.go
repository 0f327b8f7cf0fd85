package keyupdate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

func TestUndatedCardsDisplaceNoContactWithMessages(t *testing.T) {
	now, addresses := time.Unix(1_800_000_000, 0), []address.Address{"a@relay.test"}
	friend := Contact{Fingerprint: "friend", Addresses: addresses, LastSeen: now.AddDate(-1, 0, 0), ActiveAt: now.AddDate(-1, 0, 0)}
	candidates := []Contact{friend}
	for index := range MaxContacts {
		candidates = append(candidates, Contact{Fingerprint: cert.Fingerprint(fmt.Sprint(index)), Addresses: addresses, LastSeen: now})
	}
	require.Contains(t, SelectEligible(candidates, now), friend)
}
