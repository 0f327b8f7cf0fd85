package mailbox_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// mailboxModel is a naive mailbox. A message is its data, followed by its key packet.
type mailboxModel struct {
	nextUID    uint32
	messages   map[uint32]string
	flags      map[uint32]mailbox.Flags
	cursors    map[string]uint32
	seenKeys   map[string]bool
	isDraining bool
}

func (m *mailboxModel) isLacked(uid uint32) bool {
	return m.isDraining || len(m.cursors) > 0 && uid > slices.Min(slices.Collect(maps.Values(m.cursors)))
}

func (m *mailboxModel) deleteAcknowledged() {
	maps.DeleteFunc(m.messages, func(uid uint32, _ string) bool { return len(m.cursors) > 0 && !m.isLacked(uid) })
}

// modelCheck applies each operation to the service and to the models.
type modelCheck struct {
	*mailboxtest.Fixture
	models map[address.Address]*mailboxModel
	// packetCount makes each key packet unique.
	packetCount *atomic.Int64
}

// modelIDCount is small, so that IDs repeat within a mailbox and across mailboxes.
const modelIDCount = 12

var (
	ownerGenerator  = rapid.SampledFrom([]address.Address{alice, bob})
	deviceGenerator = rapid.SampledFrom([]string{"phone", "laptop"})
)

func (c modelCheck) drawBatch(t *rapid.T) (batch []envelope.Envelope) {
	for range rapid.IntRange(1, 24).Draw(t, "batch size") {
		message := newChat(fmt.Sprintf("body %d.", rapid.IntRange(0, 100).Draw(t, "key")), rapid.SliceOfN(ownerGenerator, 1, 3).Draw(t, "recipients")...)
		if kind := rapid.IntRange(0, 20).Draw(t, "kind"); kind >= 19 {
			message.Class, message.DeduplicationKey = envelope.Class(kind-19), message.Data
		} else {
			message.Class, message.IsForwarded = envelope.Update, kind >= 15
			for range message.Recipients {
				message.KeyPackets = append(message.KeyPackets, fmt.Appendf(nil, "packet %d.", c.packetCount.Add(1)))
				message.DeliveryIDs = append(message.DeliveryIDs, newID(rapid.IntRange(0, modelIDCount).Draw(t, "ID")))
			}
		}
		batch = append(batch, message)
	}
	return batch
}

func (c modelCheck) deliverBatch(t *rapid.T) {
	batch := c.drawBatch(t)
	c.Update(func(tx *store.Tx) error {
		_, err := c.Mailboxes.DeliverBatch(tx, batch)
		return err
	})
	for _, message := range batch {
		for index, owner := range message.Recipients {
			model, text := c.models[owner], string(message.Data)
			if message.IsSliced() {
				text += string(message.KeyPackets[index])
			} else if model.seenKeys[text] {
				continue
			}
			model.messages[model.nextUID], model.seenKeys[text] = text, true
			model.nextUID++
		}
	}
}

func (c modelCheck) rollBackBatch(t *rapid.T) {
	batch, errAbort := c.drawBatch(t), errors.New("abort")
	err := c.Store.Update(context.Background(), func(tx *store.Tx) error {
		_, err := c.Mailboxes.DeliverBatch(tx, batch)
		return errors.Join(err, c.Mailboxes.RemoveDevice(tx, alice, "phone"), errAbort)
	})
	requireElements(t, []string{err.Error()}, errAbort.Error())
}

// drawUID returns an existing UID, or one next to it.
func (m *mailboxModel) drawUID(t *rapid.T) uint32 {
	uids := append(slices.Sorted(maps.Keys(m.messages)), m.nextUID-1)
	return min(rapid.SampledFrom(uids).Draw(t, "uid")+rapid.Uint32Range(0, 1).Draw(t, "offset"), m.nextUID-1)
}

func (c modelCheck) acknowledge(t *rapid.T) {
	owner, device := ownerGenerator.Draw(t, "owner"), deviceGenerator.Draw(t, "device")
	model := c.models[owner]
	uid := model.drawUID(t)
	c.Acknowledge(owner, device, uid)
	model.cursors[device] = max(model.cursors[device], uid)
	model.deleteAcknowledged()
}

func (c modelCheck) unlink(t *rapid.T) {
	owner, device := ownerGenerator.Draw(t, "owner"), deviceGenerator.Draw(t, "device")
	c.Update(func(tx *store.Tx) error { return c.Mailboxes.RemoveDevice(tx, owner, device) })
	delete(c.models[owner].cursors, device)
	c.models[owner].deleteAcknowledged()
}

func (c modelCheck) expunge(t *rapid.T) {
	owner := ownerGenerator.Draw(t, "owner")
	model, flag := c.models[owner], rapid.SampledFrom([]mailbox.Flags{mailbox.FlagDeleted, mailbox.FlagSeen}).Draw(t, "flag")
	uids := rapid.SliceOfN(rapid.Custom(model.drawUID), 1, 8).Draw(t, "uids")
	c.Update(func(tx *store.Tx) error {
		return c.Mailboxes.UpdateFlagsOfAll(tx, owner, uids, 0, flag, func(uint32, mailbox.Flags) {})
	})
	isExpunged := rapid.Bool().Draw(t, "expunge")
	if isExpunged {
		c.Update(func(tx *store.Tx) error { return c.Mailboxes.Expunge(tx, owner, uids) })
	}
	for _, uid := range uids {
		if model.flags[uid] |= flag; isExpunged && model.flags[uid]&mailbox.FlagDeleted != 0 && !model.isLacked(uid) {
			delete(model.messages, uid)
		}
	}
}

// indexJournal also reads the state from before the indexing afterwards.
func (c modelCheck) indexJournal(t *rapid.T) {
	c.View(func(earlier store.Reader) error {
		err := c.Mailboxes.IndexJournal(context.Background())
		c.Mailboxes.DropIndexedRows()
		c.checkMailboxes(t, earlier)
		return err
	})
}

// interruptedContext ends after it has been asked a number of times, and so between two
// steps of the work that uses it.
type interruptedContext struct {
	context.Context
	remainingCount *atomic.Int64
}

func (c interruptedContext) Err() error {
	if c.remainingCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

// crashDuringBackgroundWork loses power between two steps of indexing or collecting, and
// restarts with a memory that may hold neither the headers nor the journal.
func (c modelCheck) crashDuringBackgroundWork(t *rapid.T) {
	ctx := interruptedContext{context.Background(), new(atomic.Int64)}
	ctx.remainingCount.Store(rapid.Int64Range(0, 8).Draw(t, "steps"))
	work := c.Mailboxes.IndexJournal
	if rapid.Bool().Draw(t, "collect") {
		work = c.Mailboxes.CollectPacks
	}
	if err := work(ctx); err != nil && !errors.Is(err, context.Canceled) {
		t.Fatalf("the interrupted work returned %v", err)
	}
	c.MemoryBytes = rapid.SampledFrom([]int64{0, 0, 1, 300, 5000}).Draw(t, "memory")
	c.SimulatePowerLoss()
}

var storedTextPattern = regexp.MustCompile(`(body|packet) \d+\.`)

// collectPacks expects the blobs to have exactly the payloads and key packets of the
// messages that exist.
func (c modelCheck) collectPacks(t *rapid.T) {
	requireElements(t, []error{c.Mailboxes.CollectPacks(context.Background())}, nil)
	var expected, actual []string
	for _, model := range c.models {
		for _, text := range model.messages {
			expected = append(expected, storedTextPattern.FindAllString(text, -1)...)
		}
	}
	c.View(func(reader store.Reader) error {
		return store.ScanBlobs(reader, func(id store.BlobID) error {
			data, err := reader.GetBlob(id)
			actual = append(actual, storedTextPattern.FindAllString(string(data), -1)...)
			return err
		})
	})
	slices.Sort(expected)
	slices.Sort(actual)
	requireElements(t, slices.Compact(actual), slices.Compact(expected)...)
}

func (c modelCheck) setDraining(t *rapid.T) {
	owner := ownerGenerator.Draw(t, "owner")
	model := c.models[owner]
	model.isDraining = rapid.IntRange(0, 2).Draw(t, "draining") == 0
	c.Update(func(tx *store.Tx) error { return c.Mailboxes.SetDraining(tx, owner, model.isDraining) })
	model.deleteAcknowledged()
}

func (c modelCheck) beginEpoch(t *rapid.T) {
	c.Update(mailbox.BeginIncarnation)
	c.SimulatePowerLoss()
	for owner, model := range c.models {
		nextUID := c.GetStatus(owner).NextUID
		if nextUID < model.nextUID+1<<16 {
			t.Fatalf("next UID went from %d to %d, expected a skip", model.nextUID, nextUID)
		}
		model.nextUID = nextUID
	}
}

func (c modelCheck) checkMailboxes(t *rapid.T, reader store.Reader) {
	for owner, model := range c.models {
		var expected, actual []string
		var byteCount int64
		uidsByID := map[api.DeliveryID][]uint32{}
		uids := slices.Sorted(maps.Keys(model.messages))
		for _, uid := range uids {
			expected, byteCount = append(expected, fmt.Sprint(uid, model.flags[uid], model.messages[uid])), byteCount+int64(len(model.messages[uid]))
		}
		scanErr := c.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			uidsByID[message.DeliveryID] = append(uidsByID[message.DeliveryID], message.UID)
			stored, err := c.Mailboxes.ReadEnvelope(reader, message)
			if err == nil && stored.HasBody() {
				stored.Data, err = c.Mailboxes.ReadMessage(reader, message)
			}
			actual = append(actual, fmt.Sprint(message.UID, message.Flags, string(stored.Data)+string(slices.Concat(stored.KeyPackets...))))
			return true, err
		})
		status, statusErr := c.Mailboxes.GetStatus(reader, owner)
		laterUIDs, firstUID := uids[len(uids)/2:], model.nextUID
		if len(laterUIDs) > 0 {
			firstUID = laterUIDs[0]
		}
		listing, listErr := c.Mailboxes.ListUIDs(reader, owner, firstUID)
		requireElements(t, []error{errors.Join(scanErr, statusErr, listErr)}, nil)
		requireElements(t, actual, expected...)
		requireElements(t, listing.UIDs, laterUIDs...)
		requireElements(t, []uint32{status.NextUID, listing.NextUID}, model.nextUID, model.nextUID)
		requireElements(t, []int64{int64(status.MessageCount), status.ChatBytes + status.UpdateBytes}, int64(len(uids)), byteCount)
		for number := 1; number <= modelIDCount; number++ {
			foundUIDs, err := c.Mailboxes.ListUIDsByID(reader, owner, newID(number))
			requireElements(t, []error{err}, nil)
			requireElements(t, foundUIDs, uidsByID[newID(number)]...)
		}
	}
}

func TestMailboxesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := modelCheck{mailboxtest.New(t, mailbox.Limits{}, alice, bob), map[address.Address]*mailboxModel{}, new(atomic.Int64)}
		for _, owner := range []address.Address{alice, bob} {
			c.models[owner] = &mailboxModel{1, map[uint32]string{}, map[uint32]mailbox.Flags{}, map[string]uint32{}, map[string]bool{}, false}
		}
		t.Repeat(map[string]func(*rapid.T){
			"deliver": c.deliverBatch, "deliver again": c.deliverBatch, "roll back": c.rollBackBatch, "acknowledge": c.acknowledge, "unlink": c.unlink,
			"connect": func(t *rapid.T) { c.Mailboxes.Watch(ownerGenerator.Draw(t, "owner"), func(mailbox.Change) {}) },
			"expunge": c.expunge, "index": c.indexJournal, "new epoch": c.beginEpoch, "power loss": func(*rapid.T) { c.SimulatePowerLoss() },
			"collect": c.collectPacks, "crash": c.crashDuringBackgroundWork, "drain": c.setDraining,
			"": func(t *rapid.T) {
				c.View(func(reader store.Reader) error {
					c.checkMailboxes(t, reader)
					_, err := c.Mailboxes.Verify(reader)
					return err
				})
			},
		})
		c.Update(func(tx *store.Tx) error {
			return errors.Join(c.Mailboxes.DeleteAccount(tx, alice), c.Mailboxes.DeleteAccount(tx, bob))
		})
		requireElements(t, []error{c.Mailboxes.Sweep(context.Background(), c.Clock.Now()), c.Store.Verify(context.Background())}, nil, nil)
		clear(c.models)
		c.collectPacks(t)
	})
}
