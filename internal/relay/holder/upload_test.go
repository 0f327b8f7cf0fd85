package holder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

func TestRecipientThatIsSkippedInFlightKeepsItsOutcome(t *testing.T) {
	u, ticket := newModelUpload(t, 1, 2, modelStart), queue.Ticket{Epoch: 1, Sequence: 1}
	for target := range u.iterateDestinations {
		target.ticket = ticket
	}
	u.applyEvidence(evidence{sealedRelease: record.Record{Sequence: u.sealedRelease.Sequence + 1}, skip: release.TagSet{1, 2}}, modelStart)
	if held := u.listHeldTags(); !slices.Equal(held, release.TagSet{3, 4}) {
		t.Errorf("the tags %v are held, expected [3 4]", held)
	}
	u.applyProgress(ticket, &queue.Progress{Skipped: []string{"d1.test"}}, modelTimers, modelStart)
	if !slices.Equal(u.delivered, release.TagSet{1, 3, 4}) || u.hasRecipients() {
		t.Errorf("the tags %v are delivered and hasRecipients is %t, expected [1 3 4] and false", u.delivered, u.hasRecipients())
	}
}

func TestDamagedGroupIsGivenUpAndCanBeUploadedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recipientCount = 400
		directory := t.TempDir()
		f := newFixture(t, directory, store.Options{})
		upload := f.putUpload(1, recipientCount)
		f.stop()
		require.NoError(f.t, f.store.Close())
		marker := upload.Groups[0].Recipients[0].KeyPacket
		require.NoError(f.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, marker, make([]byte, len(marker))), 0o600))
		}))
		var err error
		f.store, err = store.Open(directory, store.Options{})
		require.NoError(f.t, err)
		f.start()
		time.Sleep(time.Minute)
		if held := f.getStatus(1).Held; len(held) != 0 || f.countDeliveries() != 0 {
			t.Fatalf("%d recipients are held and %d delivered, expected none", len(held), f.countDeliveries())
		}
		f.putUpload(1, recipientCount)
		if time.Sleep(time.Minute); f.countDeliveries() != recipientCount {
			t.Errorf("%d recipients are delivered, expected %d", f.countDeliveries(), recipientCount)
		}
	})
}

// A device takes an exception for the destination's answer.
func TestUntriedRecipientStaysReadyWithoutAnException(t *testing.T) {
	u, ticket := newModelUpload(t, 1, 2, modelStart), queue.Ticket{Epoch: 1, Sequence: 1}
	for target := range u.iterateDestinations {
		target.ticket = ticket
	}
	results := map[address.Address]envelope.Result{"user@d0.test": envelope.NewResult(451, queue.ReasonNotTried)}
	u.applyProgress(ticket, &queue.Progress{Exceptions: results}, modelTimers, modelStart)
	if isReady := u.hasReady(func(string) bool { return true }, modelStart); len(u.exceptions) > 0 || !isReady {
		t.Errorf("the exceptions are %v and hasReady is %t, expected none and true", u.exceptions, isReady)
	}
}

// A device waits for each held recipient without an exception.
func TestEveryFailedRecipientHasAnException(t *testing.T) {
	u, ticket := newModelUpload(t, 1, 2, modelStart), queue.Ticket{Epoch: 1, Sequence: 1}
	var stored api.Group
	results := map[address.Address]envelope.Result{}
	for index := range maxReasons + 10 {
		mailbox := address.Address(fmt.Sprintf("user%d@d0.test", index))
		stored.Recipients = append(stored.Recipients, api.TaggedRecipient{Address: mailbox, Tag: release.Tag(index + 1)})
		results[mailbox] = envelope.NewResult(450, "no such mailbox")
	}
	u.groups = []group{newGroup(1, stored, &u.arrays)}
	for range 2 {
		for target := range u.iterateDestinations {
			target.ticket = ticket
		}
		u.applyProgress(ticket, &queue.Progress{Exceptions: results}, modelTimers, modelStart)
		counts := map[string]int{}
		for _, failure := range u.exceptions {
			counts[failure.Reason]++
		}
		require.Equal(t, map[string]int{"no such mailbox": maxReasons, omittedReason: 10}, counts)
	}
}
