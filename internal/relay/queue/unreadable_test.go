package queue

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// reopenWithUnreadableSegments returns the options for New, and a function that ends the read errors.
func (f *fixture) reopenWithUnreadableSegments() (_ Options, repair func()) {
	f.close()
	var isFailing atomic.Bool
	var err error
	f.store, err = store.Open("store", store.Options{FS: errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".seg") && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	}))})
	require.NoError(f.t, err)
	isFailing.Store(true)
	options := f.queue.options
	options.Store = f.store
	return options, func() { isFailing.Store(false) }
}

func TestUnreadableLogEntryIsDroppedOnlyOnRequest(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stop()
		ticket := f.enqueueLeased("unreadable", buildRecipients(999, "user%d@"+one)...)
		options, _ := f.reopenWithUnreadableSegments()
		if _, err := New(t.Context(), options); !errors.Is(err, store.ErrUnreadable) {
			t.Errorf("New returned %v, expected ErrUnreadable", err)
		}
		options.DropsUnreadable = true
		var err error
		f.queue, err = New(t.Context(), options)
		require.NoError(f.t, err)
		if _, err := f.tryGetProgress(ticket); !errors.Is(err, ErrUnknownTicket) {
			t.Errorf("GetProgress returned %v, expected ErrUnknownTicket", err)
		}
	})
}

func TestChatThatIsUnreadableAtAStartIsReportedAndSentLater(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stop()
		recipients := buildRecipients(1, "user%d@"+one)
		_, err := f.tryAppend(buildMessage(envelope.Chat, "unreadable", 2*maxInlineEntryBytes, recipients...),
			Terms{Owner: sender, IsTracked: true, Origin: Origin{KindSubmission, []byte("unreadable")}})
		require.NoError(f.t, err)
		options, repair := f.reopenWithUnreadableSegments()
		options.DropsUnreadable = true
		_, err = New(t.Context(), options)
		require.NoError(f.t, err)
		f.startQueue()
		if time.Sleep(time.Hour); f.store.GetDisk().GetDamage().BlobCount != 1 {
			t.Errorf("the damage is %q, expected 1 blob", f.store.GetDisk().GetDamage())
		}
		if stats, err := LoadStats(t.Context(), options); stats.PendingDeliveries != 1 {
			t.Errorf("LoadStats returned %d deliveries and %v, expected 1", stats.PendingDeliveries, err)
		}
		repair()
		time.Sleep(time.Hour)
		f.requireCopies("unreadable", 1, recipients...)
		if f.requireEmpty(); f.countRows(tableQuarantine) > 0 {
			t.Error("the entry is still quarantined")
		}
	})
}

// quarantineEntry appends message, and restarts with a quarantined entry for it.
func (f *fixture) quarantineEntry(message envelope.Envelope, terms Terms) (repair func()) {
	f.stop()
	_, err := f.tryAppend(message, terms)
	require.NoError(f.t, err)
	options, repair := f.reopenWithUnreadableSegments()
	options.DropsUnreadable = true
	first, err := New(context.Background(), options)
	require.NoError(f.t, err)
	if f.startQueue(); first.Stats().QuarantinedMessages != f.queue.Stats().QuarantinedMessages {
		f.t.Fatalf("the first start counts %+v, and the second %+v", first.Stats(), f.queue.Stats())
	}
	return repair
}

func TestPurgeRefusesQuarantinedMailOnceItIsReadable(t *testing.T) {
	for _, domains := range [][]string{{one}, {one, two}} {
		runFixture(t, func(t *testing.T, f *fixture) {
			repair := f.quarantineEntry(buildMessage(envelope.Chat, "unreadable", 2*maxInlineEntryBytes, alice, carol),
				Terms{Owner: sender, Origin: Origin{KindDrain, []byte("unreadable")}})
			for _, domain := range domains {
				if _, err := f.queue.Purge(t.Context(), domain); err != nil {
					t.Errorf("Purge returned %v, expected no error", err)
				}
			}
			repair()
			f.restart()
			time.Sleep(time.Hour)
			f.requireCopies("unreadable", 0, alice)
			f.requireCopies("unreadable", 2-len(domains), carol)
			if outcomes := f.formatOutcomes("unreadable", alice); outcomes != "[refused]" {
				t.Errorf("the outcomes are %s, expected one refusal", outcomes)
			}
			if f.requireEmpty(); f.countRows(tableQuarantine, tableQuarantinePurges) > 0 {
				t.Error("the quarantine still has rows")
			}
			require.NoError(f.t, f.store.Verify(t.Context()))
		})
	}
}

func TestStatsCountAQuarantinedForward(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		message := buildMessage(envelope.Update, "unreadable", 2*maxInlineEntryBytes, alice)
		message.IsForwarded = true
		repair := f.quarantineEntry(message, Terms{})
		if stats := f.queue.Stats(); stats.QuarantinedMessages != 1 {
			t.Errorf("the queue has %+v, expected 1 quarantined message", stats)
		}
		repair()
		time.Sleep(time.Hour)
		f.requireCopies("unreadable", 1, alice)
		f.requireEmpty()
	})
}

func TestAbandonedForwardIsRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.quarantineEntry(buildMessage(envelope.Chat, "unreadable", 2*maxInlineEntryBytes, alice), Terms{Owner: sender, Origin: Origin{KindDrain, []byte("unreadable")}})
		require.NoError(f.t, f.store.GetDisk().Scrub(t.Context()))
		_, err := f.store.GetDisk().AbandonDamagedBlobs()
		require.NoError(f.t, err)
		time.Sleep(time.Hour)
		f.requireEmpty()
		if outcomes := f.formatOutcomes("unreadable", ""); outcomes != "[refused]" {
			t.Errorf("the outcomes are %s, expected one refusal", outcomes)
		}
	})
}

// The attempt for carol never ends, so the entry is in the log at the power loss.
func TestPurgeRefusesOnlyThoseWhomQuarantinedMailHadNotReached(t *testing.T) {
	for name, test := range map[string]struct {
		// uptime passes before the power loss. The cursor for alice is saved within 30 s.
		uptime                           time.Duration
		isDelivered, isSilent, sendsMore bool
	}{
		"mark":                     {uptime: time.Second, isDelivered: true},
		"mark and later mail":      {uptime: time.Second, isDelivered: true, sendsMore: true},
		"cursor of a silent relay": {uptime: 3 * time.Second, isDelivered: true, isSilent: true},
		"only later mail":          {sendsMore: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				if f.useRemote(two, func(r *remote) { r.isSilent = true }); !test.isDelivered {
					f.stop()
				}
				message := buildMessage(envelope.Chat, "unreadable", 2*maxInlineEntryBytes, alice, carol)
				message.DeliveryIDs = []api.DeliveryID{buildID("unreadable"), buildID("unreadable")}
				_, err := f.tryAppend(message, Terms{Owner: sender, Origin: Origin{KindSubmission, []byte("unreadable")}})
				require.NoError(f.t, err)
				if time.Sleep(test.uptime); test.isSilent {
					require.NoError(f.t, f.store.Update(t.Context(), func(*store.Tx) error { return nil })) // It carries the checkpoint.
				}
				f.disk = f.copyDisk()
				options, repair := f.reopenWithUnreadableSegments()
				options.DropsUnreadable = true
				_, err = New(t.Context(), options)
				require.NoError(f.t, err)
				f.useRemote(one, func(r *remote) { r.isSilent = test.isSilent })
				f.startQueue()
				if count := f.countRows(tableQuarantine); count != 1 {
					t.Fatalf("the quarantine has %d rows, expected 1", count)
				}
				f.requireState("unreadable", carol, DeliveryState{})
				if test.sendsMore {
					_, err = f.tryAppend(buildMessage(envelope.Chat, "later", 100, alice), Terms{})
					require.NoError(f.t, err)
					time.Sleep(time.Minute)
					f.requireCopies("later", 1, alice)
				}
				_, err = f.queue.Purge(t.Context(), one)
				require.NoError(f.t, err)
				repair()
				time.Sleep(time.Hour)
				copyCount, state := 1, DeliveryState{} // The destination answers a query.
				if !test.isDelivered {
					copyCount, state = 0, DeliveryState{Failure: envelope.NewResult(554, reasonPurged)}
				}
				f.requireCopies("unreadable", copyCount, alice)
				f.requireState("unreadable", alice, state)
				f.requireState("unreadable", carol, DeliveryState{IsQueued: true})
				if outcomes := f.formatOutcomes("unreadable", alice); strings.Contains(outcomes, "refused") == test.isDelivered {
					t.Errorf("the outcomes are %s, expected a refusal: %t", outcomes, !test.isDelivered)
				}
				if count := f.countRows(tableQuarantine, tableQuarantinePurges, tableQuarantineProgress); count > 0 {
					t.Errorf("the quarantine still has %d rows", count)
				}
			})
		})
	}
}
