package engine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
)

func TestSiblingGetsHistoryPastTheLimitsOfOneMail(t *testing.T) {
	smallFiles := []pgpmime.Attachment{{FileName: "note", Data: []byte("note")}}
	for name, fileLists := range map[string][][]pgpmime.Attachment{
		"200 messages with a file":   slices.Repeat([][]pgpmime.Attachment{smallFiles}, 200),
		"one message with 199 files": {slices.Repeat(smallFiles, 199), smallFiles},
		"a file of 33 MiB":           {{{FileName: "large", Data: bytes.Repeat([]byte("eleven byte"), 3<<20)}}, smallFiles},
	} {
		t.Run(name, func(t *testing.T) {
			_, laptop, bob := startChat(t, 2)
			if !laptop.transferHistory(bob, fileLists) {
				t.Error("the sibling lacks files, or has other ones")
			}
		})
	}
}

func TestKnownIssueSiblingLacksHistoryPastTheSizeLimitOfTheRelay(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	relays.Reconfigure(0, func(config *server.Config) { config.Limits.MessageBytes = 9 << 20 })
	isComplete := laptop.transferHistory(bob, [][]pgpmime.Attachment{{{FileName: "large", Data: generateIncompressibleData(10 << 20)}}})
	knownissue.ExpectFailure(t, isComplete, "the sibling lacks the file")
}

func generateIncompressibleData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// transferHistory stores one message of contact for each of fileLists, and reports whether a sibling gets the same files.
func (d *testDevice) transferHistory(contact *testDevice, fileLists [][]pgpmime.Attachment) bool {
	t, phone := d.t, d.linkSibling()
	requireNoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error {
		for index, files := range fileLists {
			now := d.Clock.Now()
			row := store.Message{Contact: contact.Fingerprint(), MessageID: fmt.Sprint(index), State: store.MessageReceived, SentAt: now, StoredAt: now}
			requireNoError(t, d.Chat.InsertMessage(tx, &row, files))
		}
		return d.Siblings.RequestComparison(tx)
	}))
	for _, device := range []*testDevice{d, phone, d, phone} {
		syncDevices(device)
		d.relays.WaitUntilSettled()
	}
	return reflect.DeepEqual(phone.readAllFiles(), d.readAllFiles())
}

// readAllFiles returns the files of each message by Message-ID.
func (d *testDevice) readAllFiles() map[string][]chat.File {
	d.t.Helper()
	messages, err := d.ListMessages(chat.MessageQuery{})
	requireNoError(d.t, err)
	files := make(map[string][]chat.File)
	for _, message := range messages {
		for index := range message.Attachments {
			file, err := d.ReadAttachment(message.ID, index)
			requireNoError(d.t, err)
			files[message.MessageID] = append(files[message.MessageID], file)
		}
	}
	return files
}

func TestSiblingOfAnEarlierReleaseGetsNoFragments(t *testing.T) {
	for name, test := range map[string]struct {
		revisions            *[]byte
		expectedMessageCount int
	}{"earlier release": {nil, 1}, "current release": {new(ledger.NewInventory(nil).Encode()), 2}} {
		t.Run(name, func(t *testing.T) {
			_, laptop, bob := startChat(t, 2)
			phone := laptop.linkSibling()
			for range 3 {
				syncInTurn(laptop, phone) // This ends the comparison that follows the link.
			}
			now := laptop.Clock.Now()
			inventory, err := json.Marshal(map[string]any{"at": now, "value": ledger.NewInventory(nil).Encode(), "revisions": test.revisions, "is_answer": true})
			requireNoError(t, err)
			requireNoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
				for _, fileCount := range []int{199, 1} {
					row := store.Message{Contact: bob.Fingerprint(), MessageID: fmt.Sprint(fileCount), State: store.MessageReceived, SentAt: now, StoredAt: now}
					requireNoError(t, laptop.Chat.InsertMessage(tx, &row, slices.Repeat([]pgpmime.Attachment{{FileName: "note", Data: []byte("note")}}, fileCount)))
				}
				return tx.PutSiblingRequest(store.SiblingRequest{Device: string(phone.GetDeviceID()), Format: "inventory-1", Body: inventory})
			}))
			syncInTurn(laptop, phone)
			if messageCount := len(phone.readAllFiles()); messageCount != test.expectedMessageCount {
				t.Errorf("the sibling has %d messages, expected %d", messageCount, test.expectedMessageCount)
			}
		})
	}
}
