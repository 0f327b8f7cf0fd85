package holder

import (
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// putUploadWithIDs gives each recipient their position in the group, from 1, as ID.
func (f *fixture) putUploadWithIDs(upload api.Upload) api.Upload {
	for index := range upload.Groups[0].Recipients {
		upload.Groups[0].Recipients[index].ID = api.DeliveryID{byte(index + 1)}
	}
	_, err := f.holder.Put(f.t.Context(), formatOwner(1), upload)
	require.NoError(f.t, err)
	return upload
}

func TestIDIsHeldForItsAddressUntilItIsConfirmed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setDown(func(domain string) bool { return domain == closingRelay })
		upload := f.putUploadWithIDs(f.buildUpload(1, 100, time.Minute))
		recipients := upload.Groups[0].Recipients
		if groups, err := f.getStatus(1).DecodeGroups(); err != nil || !reflect.DeepEqual(groups, upload.Groups) {
			t.Errorf("the listed groups differ from the uploaded ones; error %v", err)
		}
		requireHeld := func(isHeld func(api.TaggedRecipient) bool) {
			t.Helper()
			var queries []api.DeliveryQuery
			for index, each := range recipients {
				queries = append(queries, api.DeliveryQuery{Address: each.Address, IDs: []api.DeliveryID{each.ID, recipients[(index+1)%len(recipients)].ID}})
			}
			answers, err := f.holder.FindDeliveries(t.Context(), formatOwner(1), queries)
			require.NoError(f.t, err)
			for index, each := range recipients {
				if actual := answers[index]; (actual[0].Status == api.DeliveryWait) != isHeld(each) || actual[1].Status != "" {
					t.Errorf("%s has the answers %v, expected its own ID held: %t", each.Address, actual, isHeld(each))
				}
			}
			if answers, err := f.holder.FindDeliveries(t.Context(), formatOwner(2), queries); answers != nil || err != nil {
				t.Errorf("another account gets the answers %v and the error %v", answers, err)
			}
		}
		requireHeld(func(api.TaggedRecipient) bool { return true })
		time.Sleep(3 * time.Minute)
		requireHeld(func(each api.TaggedRecipient) bool { return each.Address.Domain() == closingRelay })
	})
}

func TestReceiptIsNeverThatOfALaterEpoch(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setEpoch(7)
		f.putUploadWithIDs(f.buildUpload(1, 100, time.Second))
		time.Sleep(time.Minute)
		f.setEpoch(8)
		f.putUpload(2, 100)
		time.Sleep(time.Minute)
		if status := f.getStatus(1); status.Receipts[closingRelay].Epoch != 7 || !status.HasIDs {
			t.Errorf("the receipt is %v and HasIDs %t, expected the epoch 7 and true", status.Receipts[closingRelay], status.HasIDs)
		}
		late := f.buildUpload(1, 1, time.Second)
		late.RecordRelays, late.Groups[0].Recipients[0].Address, late.Groups[0].Recipients[0].Tag = nil, "late@"+closingRelay, 5
		f.putUploadWithIDs(late)
		time.Sleep(time.Minute)
		if status := f.getStatus(1); len(status.Delivered) != 101 || status.Receipts[closingRelay] != (api.Position{}) || len(status.Receipts) == 0 {
			t.Errorf("%d deliveries have the receipts %v, expected 101 and none for %s", len(status.Delivered), status.Receipts, closingRelay)
		}
	})
}

func TestUploadWithoutIDsIsSentOnceAtTheEndOfItsHold(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		readFile := func(name string) []byte {
			content, err := os.ReadFile("testdata/8252bf8-" + name + ".bin")
			require.NoError(f.t, err)
			return content
		}
		f.stop()
		require.NoError(f.t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			id := rowID{identifier: identifier{formatOwner(1), 1}}
			stored, err := decodeUpload(id, readFile("upload"), skipIndexes)
			for blob := store.BlobID(0); err == nil && blob < stored.groups[0].blob; {
				blob, err = tx.PutBlob(readFile("group"), 1)
			}
			tx.Set(id.buildKey(tableUploads), readFile("upload"))
			tx.Set(id.buildKey(tableActive), readFile("active"))
			_, migrationErr := IndexVersions(tx, nil)
			return errors.Join(err, migrationErr)
		}))
		time.Sleep(10 * time.Minute)
		f.outageSum = 48 * time.Hour
		f.start()
		time.Sleep(time.Minute)
		f.requireHeldGroup(f.buildUpload(1, 20, 0).Groups[0])
		time.Sleep(2 * time.Minute)
		if status := f.getStatus(1); f.countDeliveries() != 20 || len(status.Delivered) != 20 || status.HasIDs {
			t.Errorf("%d deliveries, %d delivered tags and HasIDs %t, expected 20, 20 and false", f.countDeliveries(), len(status.Delivered), status.HasIDs)
		}
	})
}

// The holder may have recorded the second attempt as delivered before the crash lost the queue's cursor.
func TestReceiptDoesNotCoverAnAttemptWhoseCursorWasLost(t *testing.T) {
	for _, second := range []queue.Progress{{Pending: []string{closingRelay}}, {Skipped: []string{closingRelay}}} {
		for _, second.MayBeBehind = range []bool{false, true} {
			receipts := map[string]api.Position{}
			mergeReceipts(receipts, &second)
			mergeReceipts(receipts, &queue.Progress{Positions: map[string]api.Position{closingRelay: {Epoch: 7, Sequence: 1}}})
			if hasReceipt := receipts[closingRelay].Epoch != 0; hasReceipt == second.MayBeBehind {
				t.Errorf("the receipt is %v with the attempt %+v", receipts[closingRelay], second)
			}
		}
	}
}
