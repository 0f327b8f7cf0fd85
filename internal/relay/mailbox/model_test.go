package mailbox_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// mailboxModel is a naive mailbox.
type mailboxModel struct {
	lastUID  uint32
	messages map[uint32]string
	cursors  map[string]uint32
	seenKeys map[string]bool
}

func (m *mailboxModel) isLacked(uid uint32) bool {
	return len(m.cursors) > 0 && uid > slices.Min(slices.Collect(maps.Values(m.cursors)))
}

func (m *mailboxModel) deleteAcknowledged() {
	maps.DeleteFunc(m.messages, func(uid uint32, _ string) bool { return len(m.cursors) > 0 && !m.isLacked(uid) })
}

func TestMailboxesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
		models := map[address.Address]*mailboxModel{}
		for _, owner := range []address.Address{alice, bob} {
			models[owner] = &mailboxModel{messages: map[uint32]string{}, cursors: map[string]uint32{}, seenKeys: map[string]bool{}}
		}
		owners, devices := rapid.SampledFrom([]address.Address{alice, bob}), rapid.SampledFrom([]string{"phone", "laptop"})
		t.Repeat(map[string]func(*rapid.T){
			"deliver": func(t *rapid.T) {
				text := fmt.Sprintf("body %d", rapid.IntRange(0, 100).Draw(t, "key"))
				message := newChat(text, rapid.SliceOfN(owners, 1, 3).Draw(t, "recipients")...)
				message.Class = envelope.Class(rapid.IntRange(0, 1).Draw(t, "class"))
				message.DeduplicationKey = message.Data
				f.Deliver(message)
				for _, owner := range message.Recipients {
					if model := models[owner]; !model.seenKeys[text] {
						model.lastUID++
						model.messages[model.lastUID], model.seenKeys[text] = text, true
					}
				}
			},
			"acknowledge": func(t *rapid.T) {
				owner, device := owners.Draw(t, "owner"), devices.Draw(t, "device")
				model := models[owner]
				uid := rapid.Uint32Range(0, model.lastUID).Draw(t, "uid")
				f.Acknowledge(owner, device, uid)
				model.cursors[device] = max(model.cursors[device], uid)
				model.deleteAcknowledged()
			},
			"unlink": func(t *rapid.T) {
				owner, device := owners.Draw(t, "owner"), devices.Draw(t, "device")
				f.Update(func(tx *store.Tx) error { return f.Mailboxes.RemoveDevice(tx, owner, device) })
				delete(models[owner].cursors, device)
				models[owner].deleteAcknowledged()
			},
			"expunge": func(t *rapid.T) {
				owner := owners.Draw(t, "owner")
				uid := rapid.Uint32Range(0, models[owner].lastUID+1).Draw(t, "uid")
				f.Update(func(tx *store.Tx) error {
					if _, _, err := f.Mailboxes.UpdateFlags(tx, owner, uid, 0, mailbox.FlagDeleted); err != nil {
						return err
					}
					return f.Mailboxes.Expunge(tx, owner, []uint32{uid, uid})
				})
				if !models[owner].isLacked(uid) {
					delete(models[owner].messages, uid)
				}
			},
			"power loss": func(*rapid.T) { f.SimulatePowerLoss() },
			"": func(t *rapid.T) {
				for owner, model := range models {
					checkMailbox(t, f, owner, model)
				}
			},
		})
	})
}

func checkMailbox(t *rapid.T, f *mailboxtest.Fixture, owner address.Address, model *mailboxModel) {
	var expected []string
	var byteCount int64
	for _, uid := range slices.Sorted(maps.Keys(model.messages)) {
		expected = append(expected, model.messages[uid])
		byteCount += int64(len(model.messages[uid]))
	}
	requireElements(t, f.ReadMessages(owner), expected...)
	status := f.GetStatus(owner)
	if status.NextUID != model.lastUID+1 || status.MessageCount != len(expected) || status.ChatBytes+status.UpdateBytes != byteCount {
		t.Fatalf("status is %+v, expected next UID %d, %d messages and %d bytes", status, model.lastUID+1, len(expected), byteCount)
	}
}
