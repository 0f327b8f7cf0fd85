package drain_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// applyResult gives result to the latest forward.
func (d *scriptedDrain) applyResult(result envelope.Result) {
	synctest.Wait()
	var forward *queuedForward
	d.runLocked(func() { forward = d.forwards[len(d.forwards)-1] })
	forward.isSettled = result.Status != envelope.Deferred
	d.Update(func(tx *store.Tx) error {
		return d.handlers[forward.origin.Kind](tx, forward.origin.Reference, []queue.Outcome{{Recipient: forward.target, Result: result}})
	})
}

func TestEndOfADrainQueuesTheBacklogOfADeferringTarget(t *testing.T) {
	const messageCount = 1100
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		for index := range messageCount {
			d.deliverChat(fmt.Sprint("text ", index))
		}
		d.applyResult(envelope.NewResult(451, "scripted"))
		time.Sleep(31 * day)
		synctest.Wait()
		d.runLocked(func() { require.Equal(d.t, messageCount, len(d.forwards)) })
		_, err := d.drains.GetStatus(d.t.Context(), drainedAddress)
		require.ErrorContains(d.t, err, "has ended")
	})
}

func TestForwardThatWasSignedAnewFailsNoDrain(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.requestDrain(firstTarget)
		d.deliverChat("withdrawn key")
		d.applyResult(envelope.NewResult(554, envelope.ReasonSignatureInvalid))
		d.requireForwardedAll(true)

		d.deliverChat("dead name server")
		d.applyResult(envelope.NewResult(554, envelope.ReasonKeyUnavailable))
		d.requireForwardedAll(false)
		time.Sleep(10 * time.Minute)
		d.requireForwards(nil, "dead name server")
		d.requireForwardedAll(true)
	})
}

func TestFullMailboxEvictsAroundARefusedForward(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Mailboxes.SetQuotas(30, 1<<20)
		d.requestDrain(firstTarget)
		refused := strings.Repeat("r", 10)
		d.deliverChat(refused)
		d.requireForwards(map[string]int{refused: 552}, refused)
		for _, letter := range "abcd" {
			text := strings.Repeat(string(letter), 10)
			d.deliverChat(text)
			d.requireForwards(nil, text)
		}
		require.Equal(d.t, []string{refused, "cccccccccc", "dddddddddd"}, d.ReadMessages(drainedAddress))
	})
}
