package queue

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/internal/timing"
)

func buildID(text string) (id api.DeliveryID) {
	copy(id[:], text)
	return id
}

// buildIdentified returns a message whose recipients all have the ID of text.
func buildIdentified(class envelope.Class, text string, recipients ...address.Address) envelope.Envelope {
	message := buildMessage(class, text, 0, recipients...)
	for range recipients {
		message.DeliveryIDs = append(message.DeliveryIDs, buildID(text))
	}
	return message
}

func (f *fixture) submit(text string, recipients ...address.Address) {
	f.t.Helper()
	_, err := f.tryAppend(buildIdentified(envelope.Chat, text, recipients...), Terms{Owner: sender, Origin: Origin{KindSubmission, []byte(text)}})
	require.NoError(f.t, err)
}

func (f *fixture) findDelivery(owner address.Address, text string, recipient address.Address) DeliveryState {
	f.t.Helper()
	states, err := f.queue.FindDeliveries(context.Background(), owner, []api.DeliveryQuery{{Address: recipient, IDs: []api.DeliveryID{buildID(text)}}})
	require.NoError(f.t, err)
	return states[0][0]
}

func (f *fixture) requireState(text string, recipient address.Address, expected DeliveryState) {
	f.t.Helper()
	if state := f.findDelivery(sender, text, recipient); state != expected {
		f.t.Fatalf("%q for %s is %+v, expected %+v", text, recipient, state, expected)
	}
}

func TestConfirmedSubmissionHasAPositionForAMinuteAndNoRow(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.submit("text", alice)
		f.requireState("text", alice, DeliveryState{IsQueued: true})
		time.Sleep(time.Second)
		f.requireState("text", alice, DeliveryState{Position: api.Position{Epoch: 1, Sequence: 1}})
		f.requireState("other", alice, DeliveryState{})
		f.requireState("text", bob, DeliveryState{})
		if state := f.findDelivery("stranger@"+localDomain, "text", alice); state != (DeliveryState{}) {
			t.Errorf("another account is told %+v", state)
		}
		time.Sleep(recentLifetime)
		if f.requireState("text", alice, DeliveryState{}); f.countRows(tableDeliveries) > 0 {
			t.Error("the delivery has a row")
		}
	})
}

func TestPositionIsNeverThatOfALaterEpochOrOfARecoveredMark(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.submit("first", alice)
		time.Sleep(time.Second)
		f.useRemote(one, func(r *remote) { r.losesReplies = true })
		f.submit("lost reply", alice)
		time.Sleep(time.Second)
		f.useRemote(one, func(r *remote) { r.losesReplies, r.epoch = false, 2 })
		time.Sleep(20 * time.Second)
		f.submit("last", alice)
		time.Sleep(time.Second)
		f.requireState("first", alice, DeliveryState{Position: api.Position{Epoch: 1, Sequence: 1}})
		f.requireState("lost reply", alice, DeliveryState{})
		f.requireState("last", alice, DeliveryState{Position: api.Position{Epoch: 2, Sequence: 3}})
	})
}

func TestDeferralsAndRefusalsOutlastAPowerLoss(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const local address.Address = "full@" + localDomain
		f.modify(func() { f.replyCodes[alice], f.replyCodes[bob], f.replyCodes[local] = 452, 552, 452 })
		f.submit("text", alice, bob, local)
		for range 2 {
			time.Sleep(time.Hour)
			f.requireState("text", alice, DeliveryState{IsQueued: true, Failure: envelope.NewResult(452, "scripted")})
			f.requireState("text", local, DeliveryState{IsQueued: true, Failure: envelope.NewResult(452, "scripted")})
			f.requireState("text", bob, DeliveryState{Failure: envelope.NewResult(552, "scripted")})
			f.restartOnDisk(f.copyDisk())
		}
		f.modify(func() { clear(f.replyCodes) })
		time.Sleep(time.Hour)
		f.requireCopies("text", 1, alice, local)
		f.requireState("text", alice, DeliveryState{})
		f.requireState("text", local, DeliveryState{})
		if time.Sleep(timing.ReceiptLifetime + cleanUpInterval); f.countRows(tableDeliveries) > 0 {
			t.Error("the rows have not expired")
		}
	})
}

func TestHandoverOfChatAndOfAHoldersUpdateIsKeptFor26Weeks(t *testing.T) {
	testutil.SkipIfShort(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.lacksMarks, r.isForeign = true, true })
		f.modify(func() { f.replyCodes[bob] = 550 })
		f.submit("chat", alice, bob)
		_, err := f.tryAppend(buildIdentified(envelope.Update, "update", alice, bob), Terms{Owner: sender, IsTracked: true, NotAfter: f.clock.Now().Add(time.Minute)})
		require.NoError(f.t, err)
		time.Sleep(10 * time.Second)
		f.restartOnDisk(f.copyDisk())
		f.requireState("chat", bob, DeliveryState{Failure: envelope.NewResult(550, "scripted")})
		f.requireState("update", bob, DeliveryState{})
		time.Sleep(handoverLifetime - time.Hour)
		f.requireState("chat", alice, DeliveryState{IsHandedOver: true})
		f.requireState("update", alice, DeliveryState{IsHandedOver: true})
		if time.Sleep(2 * cleanUpInterval); f.countRows(tableDeliveries) > 0 {
			t.Error("the handovers have not expired")
		}
	})
}

func TestSubmissionIsQueuedUntilItIsStoredAndNoLonger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			f := newFixture(t)
			defer f.close()
			var texts []string
			recipients := []address.Address{alice, bob, carol}
			requireNoGap := func(*rapid.T) {
				for _, text := range texts {
					for _, recipient := range recipients {
						if state := f.findDelivery(sender, text, recipient); !state.IsQueued && f.countCopies(text, recipient) == 0 {
							t.Fatalf("%q for %s is neither queued nor stored: %+v", text, recipient, state)
						}
					}
				}
			}
			t.Repeat(map[string]func(*rapid.T){
				"": requireNoGap,
				"submit": func(*rapid.T) {
					texts = append(texts, fmt.Sprint("m", len(texts)))
					f.submit(texts[len(texts)-1], recipients...)
				},
				"wait": func(t *rapid.T) {
					step := rapid.SampledFrom([]time.Duration{300 * time.Microsecond, 500 * time.Millisecond, 20 * time.Second}).Draw(t, "step")
					for range 8 {
						time.Sleep(step)
						requireNoGap(t)
					}
				},
				"toggle outage":     func(*rapid.T) { f.useRemote(one, func(r *remote) { r.isDead = !r.isDead }) },
				"toggle lost reply": func(*rapid.T) { f.useRemote(one, func(r *remote) { r.losesReplies = !r.losesReplies }) },
				"toggle quota":      func(*rapid.T) { f.modify(func() { f.replyCodes[bob] ^= 452 }) },
				"power loss":        func(*rapid.T) { f.restartOnDisk(f.copyDisk()) },
			})
			f.useRemote(one, func(r *remote) { r.isDead, r.losesReplies, f.replyCodes[bob] = false, false, 0 })
			time.Sleep(time.Hour)
			for _, text := range texts {
				for _, recipient := range recipients {
					f.requireCopies(text, 1, recipient)
					f.requireState(text, recipient, DeliveryState{})
				}
			}
		})
	})
}

func TestDomainStateDoesNotShowWhetherAnybodyHasWrittenThere(t *testing.T) {
	for expected, configure := range map[string]func(*remote){
		"{up [{1 0}]}":  func(*remote) {},
		"{foreign []}":  func(r *remote) { r.lacksMarks, r.isForeign = true, true },
		"{down []}":     func(r *remote) { r.isDead = true },
		"{down []} too": func(r *remote) { r.isSilent = true },
	} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.useRemote(one, configure)
			f.useRemote(two, configure)
			f.submit("text", alice)
			time.Sleep(time.Hour)
			for _, domain := range []string{one, two} {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				if report := fmt.Sprint(f.queue.CheckDomain(ctx, domain)); report != expected && report+" too" != expected {
					t.Errorf("%s is %s, expected %s", domain, report, expected)
				}
				cancel()
			}
		})
	}
}

func TestLineageIsReadAgainAfterANewEpochAndOtherwiseOncePerMinute(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		requireEpoch := func(expected api.Epoch, expectedProbeCount int) {
			t.Helper()
			epoch := f.queue.CheckDomain(t.Context(), one).Lineage.GetEpoch()
			synctest.Wait()
			f.useRemote(one, func(r *remote) {
				if epoch != expected || r.probeCount != expectedProbeCount {
					t.Errorf("the epoch is %d after %d probes, expected %d after %d", epoch, r.probeCount, expected, expectedProbeCount)
				}
			})
		}
		requireEpoch(1, 1)
		time.Sleep(stateLifetime / 2)
		requireEpoch(1, 1)
		f.useRemote(one, func(r *remote) { r.epoch = 2 })
		f.queue.NoteRequest(one, 2)
		requireEpoch(2, 2)
		f.useRemote(one, func(r *remote) { r.epoch = 3 })
		time.Sleep(stateLifetime)
		requireEpoch(3, 3)
	})
}

func TestHolderGetsOnlyThePositionsOfTheConfirmingEpochs(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(f.t, f.store.BeginEpoch(t.Context()))
		f.restart()
		f.useRemote(two, func(r *remote) { r.lacksMarks = true })
		ticket := f.enqueueLeased("text", alice, carol, "erin@"+localDomain)
		time.Sleep(time.Minute)
		requirePositions := func(local api.Position) {
			t.Helper()
			expected := map[string]api.Position{localDomain: local, one: {Epoch: 1, Sequence: 1}, two: {}}
			if progress, err := f.tryGetProgress(ticket); err != nil || !maps.Equal(progress.Positions, expected) {
				t.Errorf("the positions are %v with the error %v, expected %v", progress.Positions, err, expected)
			}
		}
		requirePositions(f.store.GetPosition())
		require.NoError(f.t, f.store.BeginEpoch(t.Context()))
		f.useRemote(one, func(r *remote) { r.epoch = 2 })
		f.enqueueLeased("later", alice)
		time.Sleep(time.Minute)
		requirePositions(api.Position{})
		f.restartOnDisk(f.copyDisk())
		requirePositions(api.Position{})
	})
}
