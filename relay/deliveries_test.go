package relay_test

import (
	"crypto/rand"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay/relaytest"
)

// testDelivery is one message with an ID, from sender to recipient.
type testDelivery struct {
	t         *testing.T
	relays    *relaytest.Network
	sender    api.Credentials
	recipient address.Address
	id        api.DeliveryID
	message   []byte
	isFlagged bool
}

func newTestDelivery(t *testing.T, relays *relaytest.Network, sender api.Credentials, recipient address.Address) *testDelivery {
	d := &testDelivery{t: t, relays: relays, sender: sender, recipient: recipient, message: relaytest.NewMail(t, sender.Address)}
	rand.Read(d.id[:])
	return d
}

func (d *testDelivery) submit() *testDelivery {
	d.t.Helper()
	require.NoError(d.t, relaytest.SubmitDelivery(d.t.Context(), d.relays.Network(), d.sender, d.message, d.id, d.recipient))
	return d
}

func (d *testDelivery) query() (api.DeliveryAnswer, api.DomainReport) {
	d.t.Helper()
	report, err := d.relays.API().QueryDeliveries(d.t.Context(), d.sender, api.DeliveryRequest{
		Queries: []api.DeliveryQuery{{Address: d.recipient, IsFlagged: d.isFlagged, IDs: []api.DeliveryID{d.id}}},
	})
	require.NoError(d.t, err)
	return report.Answers[0][0], report.Domains[d.recipient.Domain()]
}

// waitForAnswer polls until the status and the cause are expected. Before that, the relay may only ask to wait.
func (d *testDelivery) waitForAnswer(expected string) (answer api.DeliveryAnswer) {
	d.t.Helper()
	d.relays.WaitUntil("the answer is "+expected, func() bool {
		var domain api.DomainReport
		answer, domain = d.query()
		actual := strings.TrimSpace(fmt.Sprint(answer.Status, " ", answer.Cause))
		if actual != expected && answer.Status != api.DeliveryWait && answer.Status != api.DeliveryRetryAfter {
			d.t.Fatalf("the answer is %+v, expected %s", answer, expected)
		} else if answer.Status == api.DeliveryStored && !domain.Lineage.Contains(answer.Position) {
			d.t.Fatalf("the position %v is not in the lineage %v", answer.Position, domain.Lineage)
		}
		return actual == expected
	})
	return answer
}

// waitForEpoch returns the lineage that the sender is told once it has the running epoch of relay 0.
func (d *testDelivery) waitForEpoch() (lineage api.Lineage) {
	d.t.Helper()
	d.relays.WaitUntil("the sender's relay has the new lineage", func() bool {
		d.relays.Clock().Jump(time.Second)
		report, err := d.relays.API().QueryDeliveries(d.t.Context(), d.sender, api.DeliveryRequest{Domains: map[string]api.Epoch{d.recipient.Domain(): 0}})
		require.NoError(d.t, err)
		lineage = report.Domains[d.recipient.Domain()].Lineage
		return lineage.GetEpoch() == d.relays.Server(0).GetStore().GetLineage().GetEpoch()
	})
	return lineage
}

// It is not parallel, because all relays of the process share the counter.
func TestFirstReceiptAndLosslessRestartsNeedNoQuery(t *testing.T) {
	relays := relaytest.Start(t, 2, relaytest.Options{})
	queryCount := counter.GetAll()["queries_sent"]
	delivery := newTestDelivery(t, relays, relays.CreateAccount(1), relays.CreateAccount(0).Address).submit()
	receipt := delivery.waitForAnswer("stored").Position
	for _, index := range []int{0, 1, 0} {
		if relays.Restart(index); !delivery.waitForEpoch().Contains(receipt) {
			t.Errorf("the receipt %v is invalid after a restart of relay %d", receipt, index)
		}
	}
	if count := counter.GetAll()["queries_sent"] - queryCount; count != 0 {
		t.Errorf("the sender's relay has sent %d queries, expected 0", count)
	}
	if delivery.waitForAnswer("stored"); counter.GetAll()["queries_sent"] == queryCount {
		t.Error("a recheck has sent no query")
	}
}

func TestRestoreInvalidatesOnlyTheReceiptsOfLostMail(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	sender, recipient := relays.CreateAccount(1), relays.CreateAccount(0).Address
	kept := newTestDelivery(t, relays, sender, recipient).submit()
	keptReceipt := kept.waitForAnswer("stored").Position
	restore := backUpRelay(t, relays)
	lost := newTestDelivery(t, relays, sender, recipient).submit()
	lostReceipt := lost.waitForAnswer("stored").Position
	restore()
	if lineage := lost.waitForEpoch(); !lineage.Contains(keptReceipt) || lineage.Contains(lostReceipt) {
		t.Errorf("the lineage is %v, expected it to contain %v and not %v", lineage, keptReceipt, lostReceipt)
	}
	kept.waitForAnswer("stored")
	lost.waitForAnswer("absent")
	lost.submit().waitForAnswer("stored")
}

func TestDeliveryWaitsWhileItIsQueuedAcrossARestart(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	sender, recipient := relays.CreateAccount(1), relays.CreateAccount(0).Address
	relays.Stop(0)
	delivery := newTestDelivery(t, relays, sender, recipient).submit()
	delivery.waitForAnswer("wait queued")
	relays.Restart(1)
	delivery.waitForAnswer("wait queued")
	newTestDelivery(t, relays, sender, recipient).waitForAnswer("wait domain_down")
	relays.Restart(0)
	delivery.waitForAnswer("stored")
}

func TestOwnDomainAnswersLikeAnother(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	sender := relays.CreateAccount(0)
	for index := range 2 {
		delivery := newTestDelivery(t, relays, sender, relays.CreateAccount(index).Address)
		delivery.waitForAnswer("absent")
		delivery.submit().waitForAnswer("stored")
		refused := newTestDelivery(t, relays, sender, address.Address("nobody@"+relays.Domain(index))).submit()
		if answer := refused.waitForAnswer("wait no_mailbox"); !strings.HasPrefix(answer.Reason, "550 ") {
			t.Errorf("the reason is %q, expected the refusal", answer.Reason)
		}
	}
}

func TestStockRelayCountsAsHandoverOnlyForAnUnflaggedAddress(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{StockIndexes: []int{0}})
	recipient := api.Credentials{Address: address.Address("recipient@" + relays.Domain(0)), Password: rand.Text()}
	relays.FetchMail(recipient) // The first login creates the account.
	delivery := newTestDelivery(t, relays, relays.CreateAccount(1), recipient.Address)
	delivery.waitForAnswer("absent")
	delivery.submit().waitForAnswer("handed_over")
	relays.Restart(1)
	delivery.waitForAnswer("handed_over")
	delivery.isFlagged = true
	delivery.waitForAnswer("wait foreign_server")
}

func TestSMTPBetweenVostokRelaysCarriesTheID(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{EditNetworkFile: func(file *network.File, _ *testnet.Authority) { file.Relays[0].HTTPSPort = 0 }})
	recipient := api.Credentials{Address: address.Address("recipient@" + relays.Domain(0)), Password: rand.Text()}
	relays.FetchMail(recipient)
	delivery := newTestDelivery(t, relays, relays.CreateAccount(1), recipient.Address).submit()
	delivery.isFlagged = true
	delivery.waitForAnswer("handed_over")
	answers, err := relays.Server(0).FindDeliveries(t.Context(), api.DeliveryQuery{Address: recipient.Address, IDs: []api.DeliveryID{delivery.id}})
	if err != nil || answers[0][0].Status != api.DeliveryStored {
		t.Errorf("the mailbox answers %+v and %v, expected stored", answers, err)
	}
}

func TestPurgeOfARepeatDoesNotFailADeliveredMessage(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	delivery := newTestDelivery(t, relays, relays.CreateAccount(1), relays.CreateAccount(0).Address).submit()
	delivery.waitForAnswer("stored")
	relays.Stop(0)
	delivery.submit()
	require.NoError(t, relays.Server(1).PurgeQueue(t.Context(), relays.Domain(0)))
	relays.Restart(0)
	if answer := delivery.waitForAnswer("stored"); answer.Reason != "" {
		t.Errorf("the answer has the reason %q, expected none", answer.Reason)
	}
}

func TestReportDoesNotShowWhereOtherUsersWrite(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 5, relaytest.Options{})
	sender := relays.CreateAccount(0)
	for _, index := range []int{1, 3} {
		newTestDelivery(t, relays, sender, relays.CreateAccount(index).Address).submit().waitForAnswer("stored")
	}
	relays.Stop(3)
	relays.Stop(4)
	relays.Clock().Jump(2 * time.Minute)
	request, expected := api.DeliveryRequest{Domains: map[string]api.Epoch{}}, map[string]api.DomainReport{}
	for index := 1; index < 5; index++ {
		request.Domains[relays.Domain(index)], expected[relays.Domain(index)] = 0, api.DomainReport{State: api.DomainDown}
		if running := relays.Server(index); running != nil {
			expected[relays.Domain(index)] = api.DomainReport{State: api.DomainUp, Lineage: running.GetStore().GetLineage()}
		}
	}
	stranger := relays.CreateAccount(0)
	relays.WaitUntil("no probe is late", func() bool {
		start := time.Now()
		report, err := relays.API().QueryDeliveries(t.Context(), stranger, request)
		if require.NoError(t, err); !reflect.DeepEqual(report.Domains, expected) && time.Since(start) < 3*time.Second {
			t.Fatalf("the domains are %+v, expected %+v", report.Domains, expected)
		}
		return reflect.DeepEqual(report.Domains, expected)
	})
}
