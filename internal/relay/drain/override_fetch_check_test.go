package drain_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const thirdTarget address.Address = "mover@third.test"

// answerQuery answers like a relay that reports each fetch a whole week later.
func (d *scriptedDrain) answerQuery(_ context.Context, recipient address.Address, ids []api.DeliveryID) (answers []api.DeliveryAnswer) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, id := range ids {
		answer := api.DeliveryAnswer{Status: api.DeliveryAbsent, Cause: d.probeCauses[recipient]}
		for _, forward := range d.forwards {
			if forward.target == recipient && forward.id == id && forward.isSettled && answer.Cause == "" && recipient.Domain() != d.stockDomain {
				if answer.Status = api.DeliveryStored; !forward.fetchedAt.IsZero() && time.Since(forward.fetchedAt) >= 7*day {
					answer.Status = api.DeliveryFetched
				}
			}
		}
		answers = append(answers, answer)
	}
	return answers
}

// fetchFrom makes the app fetch all that target has confirmed.
func (d *scriptedDrain) fetchFrom(target address.Address) {
	d.runLocked(func() {
		for _, forward := range d.forwards {
			if forward.target == target && forward.isSettled && forward.fetchedAt.IsZero() {
				forward.fetchedAt = time.Now()
			}
		}
	})
}

// forwardFetchedAndUnfetchedChat leaves two messages at firstTarget, two days ago.
func (d *scriptedDrain) forwardFetchedAndUnfetchedChat() {
	d.followList(firstTarget)
	d.deliverChat("fetched")
	d.requireForwards(nil, "fetched")
	d.fetchFrom(firstTarget)
	d.deliverChat("unfetched")
	d.requireForwards(nil, "unfetched")
	time.Sleep(2 * day)
}

// A relay that is blocked for the user alone answers every query.
func TestOlderMailAtABlockedTargetIsForwardedAgain(t *testing.T) {
	for name, lists := range map[string][][]address.Address{
		"kept":           {{firstTarget, secondTarget}},
		"removed":        {{firstTarget, secondTarget}, {secondTarget}},
		"replaced":       {{secondTarget}},
		"replaced twice": {{secondTarget}, {thirdTarget}},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptedDrain(t, func(d *scriptedDrain) {
				d.forwardFetchedAndUnfetchedChat()
				for _, list := range lists {
					d.followList(list...)
					d.requireForwards(nil)
				}
				time.Sleep(8 * day)
				d.requireForwards(nil, "unfetched")
				d.requireStateAfter(21*day, account.Retired)
				d.requireForwards(nil)
			})
		})
	}
}

func TestRemovedTargetThatReportsNoFetchesHasNoMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.runLocked(func() { d.stockDomain = firstTarget.Domain() })
		d.forwardFetchedAndUnfetchedChat()
		d.followList(firstTarget, secondTarget)
		time.Sleep(10 * day)
		d.requireForwards(nil)
		d.followList(secondTarget)
		d.requireForwards(nil, "fetched", "unfetched")
	})
}

func TestChatFromBeforeTheDrainCountsAsFetchedWithLaterChat(t *testing.T) {
	for _, isFetched := range []bool{false, true} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.deliverChat("before")
			d.followList(firstTarget)
			d.requireForwards(nil, "before")
			d.deliverChat("during")
			d.requireForwards(nil, "during")
			d.runLocked(func() {
				require.Equal(t, []bool{true, false}, []bool{d.forwards[0].id.IsZero(), d.forwards[1].id.IsZero()})
			})
			expected := []string{"before", "during"}
			if isFetched {
				d.fetchFrom(firstTarget)
				expected = nil
			}
			time.Sleep(2 * day)
			d.followList(secondTarget)
			time.Sleep(8 * day)
			d.requireForwards(nil, expected...)
		})
	}
}

func TestFetchThatWasReportedOutlastsTheDeathOfItsTarget(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.forwardFetchedAndUnfetchedChat()
		d.followList(secondTarget)
		time.Sleep(6*day + time.Hour)
		d.failFirstTarget(api.CauseDomainDown)
		time.Sleep(day)
		d.requireForwards(nil)
		time.Sleep(day)
		d.requireForwards(nil, "unfetched")
	})
}

func TestDrainEndsOnlyAfterItsLastFetchCheck(t *testing.T) {
	for _, isClosing := range []bool{false, true} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			time.Sleep(26 * day)
			d.forwardFetchedAndUnfetchedChat()
			expected := []string{"unfetched"}
			if isClosing {
				d.runLocked(func() { d.closesAt = time.Now().Add(3 * day) })
				expected = []string{"fetched", "unfetched"}
			}
			d.followList(secondTarget)
			if !isClosing {
				d.requireStateAfter(5*day, account.Active)
			}
			d.requireStateAfter(3*day+time.Hour, account.Retired)
			d.requireForwards(nil, expected...)
		})
	}
}

// requireStoredChat checks the text of each message by its UID.
func (d *scriptedDrain) requireStoredChat(expected map[uint32]string) {
	d.t.Helper()
	synctest.Wait()
	texts := map[uint32]string{}
	d.View(func(reader store.Reader) error {
		return d.Mailboxes.Scan(reader, drainedAddress, 0, func(message mailbox.Message) (bool, error) {
			stored, err := d.Mailboxes.ReadEnvelope(reader, message)
			texts[message.UID] = string(stored.DeduplicationKey)
			return true, err
		})
	})
	require.Equal(d.t, expected, texts)
}

func TestMailThatACatchUpOmitsReturnsUnlessItIsFetched(t *testing.T) {
	for name, lists := range map[string][][]address.Address{
		"without a list": nil, "after a list": {{firstTarget, drainedAddress}}, "before another move": {{drainedAddress}, {secondTarget}},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptedDrain(t, func(d *scriptedDrain) {
				d.forwardFetchedAndUnfetchedChat()
				if len(lists) > 0 {
					d.followList(lists[0]...)
				}
				d.requireDeliveredUID(2)
				if len(lists) > 1 {
					d.followList(lists[1]...)
				}
				time.Sleep(7 * day)
				d.requireDeliveredUID(2)
				d.requireForwards(nil)
				d.requireStoredChat(map[uint32]string{1: "fetched", 2: "unfetched"})
				time.Sleep(day)
				d.requireStoredChat(map[uint32]string{1: "fetched", 3: "unfetched"})
				if len(lists) != 1 {
					d.requireForwards(nil, "unfetched")
				}
				time.Sleep(9 * day)
				d.requireStoredChat(map[uint32]string{1: "fetched", 3: "unfetched"})
			})
		})
	}
}

func TestCatchUpOmitsNothingThatATargetWithoutReportsHas(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.runLocked(func() { d.stockDomain = firstTarget.Domain() })
		d.forwardFetchedAndUnfetchedChat()
		d.followList(firstTarget, drainedAddress)
		d.requireDeliveredUID(0)
	})
}
