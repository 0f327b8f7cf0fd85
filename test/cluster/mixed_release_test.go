package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/relay/relaytest"
)

// waitForAnswer waits until the relay of sender gives the expected answer about id.
func (w *workload) waitForAnswer(sender api.Credentials, recipient address.Address, id api.DeliveryID, expected api.DeliveryStatus) {
	w.retry(func(ctx context.Context) error {
		report, err := w.api.QueryDeliveries(ctx, sender, api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: recipient, IDs: []api.DeliveryID{id}}}})
		if err == nil && report.Answers[0][0].Status != expected {
			err = fmt.Errorf("the report is %+v, expected %s", report, expected)
		}
		return err
	})
}

// checkLookup writes a record on host through the relay of login, and looks it up there.
func (w *workload) checkLookup(login api.Credentials, host string, sequence uint64) {
	signer := record.NewSigner([32]byte{1})
	sealed, sealErr := signer.Seal([32]byte{}, sequence, nil)
	for _, operation := range []api.RecordOperation{{Write: &sealed}, {IsLookup: true, Watch: true}} {
		operation.Relay, operation.Key = host, signer.Key()
		w.retry(func(ctx context.Context) error {
			results, err := w.api.ExchangeRecords(ctx, login, []api.RecordOperation{operation})
			if err == nil && (results[0].Error != nil || operation.IsLookup && (results[0].Record == nil || !results[0].Record.Equal(sealed))) {
				err = fmt.Errorf("the result is %+v, expected the record with the sequence %d", results[0], sequence)
			}
			return errors.Join(sealErr, err)
		})
	}
}

// Both relays have marks and queued mail from the earlier release when each upgrades.
func TestRelaysOfTwoReleasesExchangeMailLikeStockRelays(t *testing.T) {
	t.Parallel()
	previous := os.Getenv("VOSTOK_8252BF8_BINARY")
	if previous == "" {
		t.Skip("VOSTOK_8252BF8_BINARY is not set")
	}
	n := newLocalNetwork(t)
	first, second := n.machines[0], n.machines[peerIndex]
	for _, member := range []*machine{first, second} {
		member.executable = previous
		n.removeUnknownOptions(member)
		n.start(member)
	}
	load := newWorkload(t, n.networkFile)
	logins := []api.Credentials{load.createAccount(replicatedDomain), load.createAccount(peerDomain)}
	var expectedCounts [2]int
	submit := func(senderIndex int, id api.DeliveryID) {
		sender, recipient := logins[senderIndex], logins[1-senderIndex].Address
		message := relaytest.NewMail(t, sender.Address)
		load.retry(func(ctx context.Context) error {
			if id.IsZero() {
				return relaytest.SubmitMail(ctx, load.network, sender, message, recipient)
			}
			return relaytest.SubmitDelivery(ctx, load.network, sender, message, id, recipient)
		})
		expectedCounts[1-senderIndex]++
	}
	exchangeMail := func() {
		submit(0, api.DeliveryID{})
		submit(1, api.DeliveryID{})
		for index, login := range logins {
			load.retry(func(ctx context.Context) error {
				count, err := relaytest.CountMail(ctx, load.network, login)
				if err == nil && count != expectedCounts[index] {
					err = fmt.Errorf("%s has %d messages, expected %d", login.Address, count, expectedCounts[index])
				}
				return err
			})
		}
	}
	exchangeMail()
	for index, member := range []*machine{first, second} {
		other := []*machine{second, first}[index]
		n.stop(other, syscall.SIGKILL)
		submit(index, api.DeliveryID{})
		n.stop(member, syscall.SIGKILL)
		n.start(other)
		submit(1-index, api.DeliveryID{})
		member.executable = executable
		n.start(member)
		exchangeMail()
		id := api.DeliveryID([]byte(rand.Text()))
		submit(0, id)
		load.waitForAnswer(logins[0], logins[1].Address, id, []api.DeliveryStatus{api.DeliveryHandedOver, api.DeliveryStored}[index])
		load.checkLookup(logins[0], peerDomain, uint64(index+1))
		exchangeMail()
	}
}
