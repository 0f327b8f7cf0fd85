package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/timing"
)

const outageRecipient address.Address = "user@" + one

func (f *fixture) requireOutage(domain string, isExpected bool) {
	f.t.Helper()
	if state := f.queue.GetDestination(domain); state.IsConnected == isExpected || state.DownSince.IsZero() == isExpected {
		f.t.Fatalf("the state of %s is %+v, expected an outage: %t", domain, state, isExpected)
	}
}

func TestDomainThatHasLeftDNSStaysDown(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.enqueue(envelope.Chat, "text", outageRecipient)
		time.Sleep(time.Minute)
		f.useRemote(one, func(r *remote) { r.isUnknown = true })
		time.Sleep(dnsOutageLimit + time.Hour)
		f.requireOutage(one, true)
	})
}

func TestUnknownDomainWithoutDeliveriesIsDownUntilItAnswers(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isUnknown = true })
		f.queue.Probe(one)
		time.Sleep(time.Minute)
		f.requireOutage(one, true)
		f.useRemote(one, func(r *remote) { r.isUnknown = false })
		time.Sleep(timing.MaxReconnectDelay)
		f.requireOutage(one, false)
	})
}

func TestBlockedDomainIsDownUntilItIsUnblockedAndAnswers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enqueue(envelope.Chat, "text", outageRecipient)
		time.Sleep(time.Minute)
		require.NoError(f.t, f.queue.SetBlocked(t.Context(), one, true))
		time.Sleep(time.Second)
		f.requireOutage(one, true)
		f.restart()
		time.Sleep(2 * time.Minute)
		f.requireOutage(one, true)
		require.NoError(f.t, f.queue.SetBlocked(t.Context(), one, false))
		time.Sleep(time.Second)
		f.requireOutage(one, false)
	})
}

func TestForeignServerCausesOneLossUnlessTheRelayReturnsSoon(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		setForeign := func(isForeign bool) {
			f.useRemote(one, func(r *remote) { r.lacksMarks, r.isForeign = isForeign, isForeign })
		}
		chat, update := f.enqueue(envelope.Chat, "chat", outageRecipient), f.enqueue(envelope.Update, "update", outageRecipient)
		time.Sleep(time.Minute)
		setForeign(true)
		time.Sleep(timing.OutageThreshold - 2*time.Minute)
		setForeign(false)
		time.Sleep(time.Hour)
		f.requireProgress(chat, "")

		setForeign(true)
		time.Sleep(2 * timing.OutageThreshold)
		later := f.enqueue(envelope.Chat, "later", outageRecipient)
		time.Sleep(time.Minute)
		f.requireProgress(chat, "lost["+one+"]")
		f.requireProgress(update, "lost["+one+"]")
		f.requireProgress(later, "")
		f.requireOutage(one, false)
	})
}

func TestRelayThatAnswersWithoutMarksHasLostNothing(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		ticket := f.enqueue(envelope.Chat, "text", outageRecipient)
		time.Sleep(time.Minute)
		f.useRemote(one, func(r *remote) { r.lacksMarks = true })
		time.Sleep(time.Hour)
		f.requireProgress(ticket, "")
	})
}

func TestLongOutageOutlastsRestartsUntilAnAnswer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enqueue(envelope.Update, "update", outageRecipient)
		time.Sleep(time.Minute)
		f.useRemote(one, func(r *remote) { r.isDead = true })
		time.Sleep(pingInterval + 2*timing.OutageThreshold)
		expected := f.queue.GetDestination(one).DownSince
		for range 2 {
			f.restart()
			if time.Sleep(time.Second); !f.queue.GetDestination(one).DownSince.Equal(expected) {
				t.Fatalf("the state is %+v, expected an outage since %v", f.queue.GetDestination(one), expected)
			}
			f.requireOutage(one, true)
			time.Sleep(time.Minute)
		}
		f.useRemote(one, func(r *remote) { r.isDead = false })
		if f.restart(); !f.queue.GetDestination(one).DownSince.IsZero() {
			t.Error("the destination counts as down before a probe has failed")
		}
		time.Sleep(time.Second)
		f.requireOutage(one, false)
		f.useRemote(one, func(r *remote) { r.isDead = true })
		f.restart()
		f.queue.Probe(one)
		if time.Sleep(time.Second); f.queue.GetDestination(one).DownSince.Equal(expected) {
			t.Error("a restart has revived an outage that had ended")
		}
	})
}
