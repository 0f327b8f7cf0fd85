package mailbox_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// An outdated header would reuse a UID, or accept mail for a retired account. After the
// restart, the memory holds a tenth of the headers, and the journal is often full.
func TestDeliveriesBeyondTheMemoryAreNeitherLostNorMisaccepted(t *testing.T) {
	const accountCount, roundCount, recipientCount = 6000, 150, 400
	f, random := mailboxtest.New(t, mailbox.Limits{}), rand.New(rand.NewPCG(1, 2))
	owners := make([]address.Address, accountCount)
	f.Update(func(tx *store.Tx) (err error) {
		for index := range owners {
			owners[index] = address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain))
			err = errors.Join(err, f.Accounts.Create(tx, owners[index], mailboxtest.Password))
		}
		return err
	})
	expectedCounts, isRetired := map[address.Address]int{}, map[address.Address]bool{}
	runRounds := func() {
		for range roundCount {
			update := envelope.Envelope{From: "keyupdate@other.test", Class: envelope.Update, Data: []byte("payload")}
			for range recipientCount {
				update.Recipients, update.KeyPackets = append(update.Recipients, owners[random.IntN(accountCount)]), append(update.KeyPackets, fmt.Append(nil, len(update.KeyPackets)))
			}
			for index, status := range f.Deliver(update) {
				if recipient := update.Recipients[index]; isRetired[recipient] == (status == envelope.Delivered) {
					t.Fatalf("status of %s is %v, and its retirement is %v", recipient, status, isRetired[recipient])
				} else if status == envelope.Delivered {
					expectedCounts[recipient]++
				}
			}
			f.Update(func(tx *store.Tx) (err error) {
				for range 10 {
					retired := owners[random.IntN(accountCount)]
					isRetired[retired], err = true, errors.Join(err, f.Accounts.Retire(tx, retired))
				}
				return err
			})
		}
	}
	runRounds()
	f.MemoryBytes = 200_000
	f.SimulatePowerLoss()
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- f.Mailboxes.Run(ctx) }()
	defer func() {
		if cancel(); <-stopped != nil {
			t.Error("Run returned an error, expected nil")
		}
	}()
	runRounds()
	for _, owner := range owners {
		if count := f.GetStatus(owner).MessageCount; count != expectedCounts[owner] {
			t.Fatalf("%s has %d messages, expected %d", owner, count, expectedCounts[owner])
		}
	}
}
