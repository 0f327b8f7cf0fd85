package queue

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// The queue of commit dcdf494 wrote the rows. It had one tracked message in each of its forms.
func TestRowsOfVersion1AreDelivered(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var dump struct {
			Rows    [][2][]byte
			Blobs   map[store.BlobID][]byte
			Tickets map[string]string
		}
		compressed, err := os.ReadFile("testdata/version-1.json.gz")
		require.NoError(f.t, err)
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(f.t, err)
		require.NoError(f.t, json.NewDecoder(reader).Decode(&dump))
		parseTicket := func(name string) (ticket Ticket) {
			_, err := fmt.Sscanf(dump.Tickets[name], "%x-%d", &ticket.Epoch, &ticket.Sequence)
			require.NoError(f.t, err)
			return ticket
		}
		f.stop()
		require.NoError(f.t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			for _, row := range dump.Rows {
				tx.Set(row[0], row[1])
			}
			for expected, contents := range dump.Blobs {
				if id, err := tx.PutBlob(contents, 1); err != nil || id != expected {
					return errors.Join(fmt.Errorf("the blob has the ID %d, expected %d", id, expected), err)
				}
			}
			_, err := reorderReceipts(tx, nil)
			return err
		}))
		f.startQueue()
		f.requireProgress(parseTicket("deferred"), "exceptions[bob@one.test:452]")
		time.Sleep(time.Hour)
		for text, recipient := range map[string]address.Address{"deferred": bob, "backlog": carol, "log": "dave@three.test", "blob": "dave@three.test"} {
			f.requireCopies(text, 1, recipient)
		}
		f.requireProgress(parseTicket("blob"), "")
		f.requireEmpty()
	})
}
