package queue

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/relay/store"
)

func TestUnreadableLogEntryIsDroppedOnlyOnRequest(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stop()
		ticket := f.enqueueLeased("unreadable", buildRecipients(999, "user%d@"+one)...)
		f.close()
		var isFailing atomic.Bool
		var err error
		f.store, err = store.Open("store", store.Options{FS: errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".seg") && isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}))})
		f.requireNoError(err)
		isFailing.Store(true)
		options := f.queue.options
		options.Store = f.store
		if _, err := New(t.Context(), options); !errors.Is(err, store.ErrUnreadable) {
			t.Errorf("New returned %v, expected ErrUnreadable", err)
		}
		options.DropsUnreadable = true
		f.queue, err = New(t.Context(), options)
		f.requireNoError(err)
		if _, err := f.tryGetProgress(ticket); !errors.Is(err, ErrUnknownTicket) {
			t.Errorf("GetProgress returned %v, expected ErrUnknownTicket", err)
		}
	})
}
