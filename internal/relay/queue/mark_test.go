package queue

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func TestMarkCompletesDeliveriesAfterACrashAndTheEndOfTheLease(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.useRemote(two, func(r *remote) { r.isDead, f.replyCodes[bob] = true, 550 })
		f.useRemote(one, func(r *remote) { r.losesReplies = true })
		ticket := f.enqueueLeased("text", alice, bob, carol)
		time.Sleep(3 * time.Minute)
		f.restartOnDisk(f.copyDisk())
		time.Sleep(time.Second)
		f.requireProgress(ticket, "pending[one.test two.test]down[one.test two.test]")
		f.modify(func() { f.remotes[one].losesReplies, f.remotes[two].isDead = false, false })
		f.requireEmpty()
		f.requireProgress(ticket, "skipped[two.test]exceptions[bob@one.test:550]")
		f.requireCopies("text", 1, alice)
		f.requireCopies("text", 0, carol)
	})
}

func TestProbeAfterABatchWithoutAReplyHasAGreaterSettleVersion(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.useRemote(one, func(r *remote) { r.isSilent = true })
			f.enqueueLeased("text", alice)
			if time.Sleep(10 * time.Second); isRestarted {
				f.restartOnDisk(f.copyDisk())
			}
			time.Sleep(3 * time.Minute)
			if isRestarted { // A start reads the mark first, so its fence follows an answer.
				f.useRemote(one, func(r *remote) { r.isSilent = false })
				time.Sleep(2 * time.Minute)
				f.requireEmpty()
			}
			f.useRemote(one, func(r *remote) {
				if r.batchCount != 1 || r.probeVersion <= r.batchVersion {
					t.Errorf("restarted = %t: %d batches have the version %d and the probes %d, expected one batch and a greater one", isRestarted, r.batchCount, r.batchVersion, r.probeVersion)
				}
			})
		})
	}
}

func TestLeasedRecipientIsNotRetriedExceptAsAWholeMessage(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.modify(func() { f.replyCodes[alice], f.replyCodes[bob] = 452, envelope.CodeSendWhole })
		f.useRemote(two, func(r *remote) { r.isUnknown = true })
		ticket := f.enqueueLeased("text", alice, bob, carol)
		time.Sleep(5 * time.Second)
		f.modify(func() { clear(f.replyCodes) })
		f.requireEmpty()
		f.requireProgress(ticket, "down[two.test]exceptions[alice@one.test:452 carol@two.test:550]")
		f.requireCopies("text", 1, bob)
	})
}

func TestMailWaitsADayForADomainThatDoesNotExist(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.enqueue(envelope.Chat, "first", alice)
		time.Sleep(time.Second)
		f.useRemote(one, func(r *remote) { r.isUnknown = true })
		f.useRemote(two, func(r *remote) { r.isUnknown = true })
		ticket := f.enqueue(envelope.Chat, "second", alice, carol)
		time.Sleep(dnsOutageLimit - time.Minute)
		f.requireProgress(ticket, "pending[one.test]down[one.test two.test]exceptions[carol@two.test:450]")
		f.queue.Probe(two) // Prevents the eviction of the idle destination.
		time.Sleep(15 * time.Minute)
		f.requireProgress(ticket, "down[one.test two.test]exceptions[alice@one.test:550 carol@two.test:550]")
	})
}

func TestRequestsOfADestinationReplacePingsAndRevealItsRestore(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		ticket := f.enqueue(envelope.Update, "text", alice)
		for range 5 {
			time.Sleep(pingInterval - time.Second)
			f.queue.NoteRequest(one, 1)
		}
		f.useRemote(one, func(r *remote) {
			if r.replies, r.epoch = [StreamCount]Reply{}, 2; r.probeCount > 0 {
				t.Errorf("the destination got %d empty batches, expected none", r.probeCount)
			}
		})
		f.queue.NoteRequest(one, 2)
		time.Sleep(time.Second)
		f.requireProgress(ticket, "lost[one.test]")
	})
}

func TestLeaseEndsAlthoughTheWallClockIsSetBack(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead = true })
		ticket := f.enqueueLeased("text", alice)
		f.clock.Step(-time.Hour)
		time.Sleep(3 * time.Minute)
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		f.requireProgress(ticket, "skipped[one.test]")
	})
}

func TestRestoredDestinationRevealsWhatItLostWithoutNewMail(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		kept := f.enqueue(envelope.Update, "kept", alice)
		time.Sleep(time.Minute)
		var backup remoteDisk
		f.useRemote(one, func(r *remote) { backup = r.clone() })
		lost, elsewhere := f.enqueue(envelope.Update, "lost", alice, carol), f.enqueue(envelope.Update, "elsewhere", carol)
		f.requireEmpty()
		f.restart()
		time.Sleep(2 * time.Minute)
		f.useRemote(one, func(r *remote) { r.remoteDisk, r.epoch = backup, 2 })
		time.Sleep(pingInterval + time.Second)
		resent := f.enqueue(envelope.Update, "resent", alice)
		f.requireEmpty()
		f.restart()
		f.requireProgress(lost, "lost[one.test]")
		for _, ticket := range []Ticket{kept, elsewhere, resent} {
			f.requireProgress(ticket, "")
		}
		if !f.queue.HasLost(one, lost.Sequence, lost.Sequence) || f.queue.HasLost(one, kept.Sequence, kept.Sequence) || f.queue.HasLost(two, 0, resent.Sequence) {
			t.Errorf("HasLost does not report exactly the sequence %d of %s", lost.Sequence, one)
		}
	})
}

func TestDeathOfAnIdleDestinationIsNoticedByAPing(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		ticket := f.enqueue(envelope.Update, "text", alice)
		time.Sleep(time.Minute)
		f.useRemote(one, func(r *remote) { r.isDead = true })
		f.requireProgress(ticket, "")
		time.Sleep(pingInterval)
		f.requireProgress(ticket, "down[one.test]")
	})
}

// The old disk lacks the refusal, so the mark above it must confirm nothing.
func TestOldDiskTrustsNoMarkAboveExceptionsThatItLacks(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead, f.replyCodes[bob] = true, 550 })
		var tickets []Ticket
		for index := range streamLimits[StreamChat].batchMessages + 1 {
			tickets = append(tickets, f.enqueue(envelope.Chat, fmt.Sprint(index), bob))
		}
		backup := f.copyDisk()
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		erased := f.enqueue(envelope.Chat, "erased", carol)
		f.restartOnDisk(backup)
		f.enqueue(envelope.Chat, "same sequence", carol)
		f.requireEmpty()
		f.requireProgress(tickets[0], "exceptions[bob@one.test:550]")
		f.requireCopies("same", 1, carol)
		if _, err := f.tryGetProgress(erased); !errors.Is(err, ErrUnknownTicket) {
			t.Errorf("GetProgress of an erased ticket returned %v, expected ErrUnknownTicket", err)
		}
	})
}

// Each start raises the settle version of a stream of updates, which must not hide that the disk is old.
func TestRestartsOnAnOldDiskTrustNoMarkAboveADeferral(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(one, func(r *remote) { r.isDead, f.replyCodes[bob] = true, 452 })
		terms := Terms{Owner: sender, IsTracked: true, NotAfter: f.clock.Now().Add(time.Hour)}
		deferred, err := f.tryAppend(buildMessage(envelope.Update, "deferred", 0, bob), terms)
		require.NoError(t, err)
		for range 3 { // These need a second batch.
			_, err := f.tryAppend(buildMessage(envelope.Update, "large", MaxBatchBytes*2/5, alice), terms)
			require.NoError(t, err)
		}
		backup := f.copyDisk()
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		f.useRemote(one, func(r *remote) { r.isDead = true })
		f.restartOnDisk(backup)
		for range 5 {
			time.Sleep(time.Second)
			f.restart()
		}
		f.useRemote(one, func(r *remote) { r.isDead = false })
		f.requireEmpty()
		f.requireProgress(deferred, "exceptions[bob@one.test:452]")
	})
}

func TestOldViewShowsNoDeliveryWhoseRefusalItLacks(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.modify(func() { f.replyCodes[bob] = 550 })
		delivered := f.enqueueLeased("delivered", alice)
		time.Sleep(2 * f.batchDelay)
		refused := f.enqueueLeased("refused", bob)
		require.NoError(f.t, f.store.View(t.Context(), func(reader store.Reader) error {
			time.Sleep(time.Minute)
			first, firstErr := f.queue.GetProgress(reader, sender, delivered)
			second, secondErr := f.queue.GetProgress(reader, sender, refused)
			if !first.IsSettled() || second.IsSettled() {
				t.Errorf("the old view shows %+v and %+v, expected only the second as pending", first, second)
			}
			return errors.Join(firstErr, secondErr)
		}))
	})
}

type modelMessage struct {
	text       string
	ticket     Ticket
	recipients []address.Address
	isLeased   bool
}

// listReported returns the recipients who have the message according to its progress.
func (m modelMessage) listReported(f *fixture) (reported []address.Address, progress Progress) {
	progress, err := f.tryGetProgress(m.ticket)
	if errors.Is(err, ErrUnknownTicket) {
		return nil, progress
	}
	require.NoError(f.t, err)
	for _, recipient := range m.recipients {
		if _, isException := progress.Exceptions[recipient]; !isException && !slices.Contains(slices.Concat(progress.Pending, progress.Skipped, f.listLost(m.ticket)), recipient.Domain()) {
			reported = append(reported, recipient)
		}
	}
	return reported, progress
}

// Progress never overstates, except between a destination's restore and its next probe.
// Without restores it is exact in the end, and nothing is repeated or lost.
func TestProgressMatchesTheDestinationsUnderFaults(t *testing.T) {
	domains := rapid.SampledFrom([]string{one, two})
	recipients := rapid.SampledFrom([]address.Address{alice, bob, carol, "dave@" + two, "erin@" + localDomain})
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			f := newFixture(t)
			defer f.close()
			var messages []modelMessage
			var ownBackup *vfs.MemFS
			var hasRestored, hasRestoredRemote bool
			backups, mayRestore := map[string]remoteDisk{}, rapid.Bool().Draw(t, "mayRestore")
			checkReports := func() {
				for _, message := range messages {
					reported, _ := message.listReported(f)
					for _, recipient := range reported {
						if f.countCopies(message.text, recipient) == 0 {
							t.Fatalf("progress says that %s has message %s", recipient, message.text)
						}
					}
				}
			}
			toggleFlag := func(getFlag func(*remote) *bool) func(*rapid.T) {
				return func(t *rapid.T) {
					f.useRemote(domains.Draw(t, "domain"), func(r *remote) { *getFlag(r) = !*getFlag(r) })
				}
			}
			appendMessage := func(t *rapid.T) {
				message := modelMessage{text: fmt.Sprint(len(messages)), recipients: rapid.SliceOfNDistinct(recipients, 1, 4, rapid.ID).Draw(t, "recipients")}
				terms := Terms{Owner: sender, IsTracked: true, Origin: Origin{KindDrain, []byte(message.text)}}
				if message.isLeased = rapid.Bool().Draw(t, "isLeased"); message.isLeased {
					terms = Terms{Owner: sender, IsTracked: true, NotAfter: f.clock.Now().Add(2 * time.Minute)}
				}
				class, size := envelope.Class(rapid.IntRange(0, 1).Draw(t, "class")), rapid.SampledFrom([]int{0, 0, maxCopiedBytes + 1, SmallBytes + 1}).Draw(t, "size")
				var err error
				message.ticket, err = f.tryAppend(buildMessage(class, message.text, size, message.recipients...), terms)
				require.NoError(f.t, err)
				messages = append(messages, message)
			}
			wait := func(t *rapid.T) {
				time.Sleep(rapid.SampledFrom([]time.Duration{time.Millisecond, time.Second, 10 * time.Second, 3 * time.Minute}).Draw(t, "duration"))
			}
			t.Repeat(map[string]func(*rapid.T){
				"append": appendMessage, "append again": appendMessage, "wait": wait, "wait again": wait,
				"toggle death":   toggleFlag(func(r *remote) *bool { return &r.isDead }),
				"toggle silence": toggleFlag(func(r *remote) *bool { return &r.isSilent }),
				"toggle replies": toggleFlag(func(r *remote) *bool { return &r.losesReplies }),
				"toggle mailbox": func(t *rapid.T) {
					recipient := recipients.Draw(t, "recipient")
					f.modify(func() { f.replyCodes[recipient] = 452 - f.replyCodes[recipient] })
				},
				"restart":    func(*rapid.T) { f.restart() },
				"power loss": func(*rapid.T) { f.restartOnDisk(f.copyDisk()) },
				"back up or restore": func(t *rapid.T) {
					switch domain, isOwn := domains.Draw(t, "domain"), rapid.Bool().Draw(t, "isOwn"); {
					case !mayRestore:
						t.Skip()
					case isOwn && ownBackup == nil:
						ownBackup = f.copyDisk()
					case isOwn && !hasRestoredRemote:
						f.restartOnDisk(ownBackup)
						ownBackup, hasRestored = nil, true
					case backups[domain].copyCounts == nil:
						f.useRemote(domain, func(r *remote) { backups[domain] = r.clone() })
					case !hasRestored || hasRestoredRemote:
						f.useRemote(domain, func(r *remote) { r.remoteDisk, r.epoch = backups[domain], r.epoch+1 })
						delete(backups, domain)
						hasRestored, hasRestoredRemote = true, true
					}
				},
				"": func(*rapid.T) {
					if !hasRestoredRemote {
						checkReports()
					}
				},
			})
			f.modify(func() {
				for _, r := range f.remotes {
					r.isDead, r.isSilent, r.losesReplies = false, false, false
				}
				clear(f.replyCodes)
			})
			time.Sleep(15 * time.Minute)
			f.requireEmpty()
			checkReports()
			for _, message := range messages {
				reported, progress := message.listReported(f)
				if !progress.IsSettled() || !hasRestored && len(f.listLost(message.ticket)) > 0 {
					t.Fatalf("message %s ends with %+v", message.text, progress)
				}
				for _, recipient := range message.recipients {
					count, outcomes := f.countCopies(message.text, recipient), f.formatOutcomes(message.text, recipient)
					expectedOutcomes := []string{"[delivered]", "[deferred delivered]", "[delayed delivered]", "[deferred delayed delivered]"}
					if !hasRestored && (count > 1 || slices.Contains(reported, recipient) != (count == 1) || !message.isLeased && !slices.Contains(expectedOutcomes, outcomes)) {
						t.Fatalf("%s has %d copies of message %s, with the outcomes %s and %+v", recipient, count, message.text, outcomes, progress)
					}
				}
			}
		})
	})
}
