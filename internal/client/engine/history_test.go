package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

func TestSiblingGetsHistoryPastTheLimitsOfOneMail(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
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

func TestSiblingGetsHistoryPastTheSizeLimitOfTheRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct{ limit, fileSize int }{
		"above the size of a fragment": {9 << 20, 10 << 20},
		"below it":                     {1 << 20, 3 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			relays.Reconfigure(0, func(config *relay.Config) { config.Limits.MessageBytes = int64(test.limit) })
			if !laptop.transferHistory(bob, [][]pgpmime.Attachment{{{FileName: "large", Data: generateIncompressibleData(test.fileSize)}}}) {
				t.Error("the sibling lacks the file")
			}
		})
	}
}

func generateIncompressibleData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// transferHistory stores one message of contact for each of fileLists, and reports whether a sibling gets the same files.
func (d *testDevice) transferHistory(contact *testDevice, fileLists [][]pgpmime.Attachment) bool {
	t, phone := d.t, d.linkSibling()
	require.NoError(t, d.Store.Update(t.Context(), func(tx *store.Tx) error {
		for index, files := range fileLists {
			now := d.Clock.Now()
			row := store.Message{Contact: contact.Fingerprint(), MessageID: fmt.Sprint(index), State: types.MessageStateReceived, SentAt: now, StoredAt: now}
			require.NoError(t, d.Chat.InsertMessage(tx, &row, files))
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
func (d *testDevice) readAllFiles() map[string][]types.File {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{})
	require.NoError(d.t, err)
	files := make(map[string][]types.File)
	for _, message := range messages {
		for index := range message.Attachments {
			file, err := d.ReadAttachment(message.ID, index)
			require.NoError(d.t, err)
			files[message.MessageID] = append(files[message.MessageID], file)
		}
	}
	return files
}
