package engine

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

func TestSiblingGetsHistoryPastTheLimitsOfOneMail(t *testing.T) {
	smallFiles := []pgpmime.Attachment{{FileName: "note", Data: []byte("note")}}
	for name, fileLists := range map[string][][]pgpmime.Attachment{
		"200 messages with a file":   slices.Repeat([][]pgpmime.Attachment{smallFiles}, 200),
		"one message with 199 files": {slices.Repeat(smallFiles, 199), smallFiles},
		"a file of 33 MiB":           {{{FileName: "large", Data: bytes.Repeat([]byte("eleven byte"), 3<<20)}}, smallFiles},
	} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			phone := laptop.linkSibling()
			requireNoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
				for index, files := range fileLists {
					now := laptop.Clock.Now()
					row := store.Message{Contact: bob.Fingerprint(), MessageID: fmt.Sprint(index), State: store.MessageReceived, SentAt: now, StoredAt: now}
					requireNoError(t, laptop.Chat.InsertMessage(tx, &row, files))
				}
				return laptop.Siblings.RequestComparison(tx)
			}))
			for _, device := range []*testDevice{laptop, phone, laptop, phone} {
				syncDevices(device)
				relays.WaitUntilSettled()
			}
			if actual, expected := phone.readAllFiles(), laptop.readAllFiles(); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the sibling has the files of %d messages, expected the same %d", len(actual), len(expected))
			}
		})
	}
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
