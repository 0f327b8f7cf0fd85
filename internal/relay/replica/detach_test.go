package replica

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func buildDetachOptions(files vfs.FS) Options {
	return Options{StoreDirectory: "/store", Directory: "/raft", Store: store.Options{FS: files}}
}

// viewDetached detaches a stopped node, and reads the resulting store.
func (c *cluster) viewDetached(id uint64, function func(store.Reader) error) {
	c.t.Helper()
	options := buildDetachOptions(c.machines[id].files)
	require.NoError(c.t, Detach(c.t.Context(), options, AcceptLoss))
	database, err := store.Open(options.StoreDirectory, options.Store)
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, database.Close()) }()
	require.NoError(c.t, database.View(c.t.Context(), function))
}

func TestShrinkingRepairsTheRemainingCopyFirst(t *testing.T) {
	c := startCluster(t, useDefaultTicks)
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 10, testSegmentBytes/4)
	c.waitUntilIntact(confirmed)
	leader, _, _ := c.waitUntilRedundant()
	c.removeFirstSegment(leader)
	leader = c.retirePeers(leader)
	require.NoError(t, c.getNode(leader).Close())
	c.viewDetached(leader, func(reader store.Reader) error {
		for id, expected := range confirmed {
			if actual, err := reader.GetBlob(id); !bytes.Equal(actual, expected) {
				t.Errorf("blob %d has %d bytes and error %v, expected %d bytes", id, len(actual), err, len(expected))
			}
		}
		return nil
	})
}

func TestDetachRefusesAMissingOrEmptyStore(t *testing.T) {
	files := vfs.NewMem()
	for range 2 { // The first call leaves an empty store.
		require.ErrorContains(t, Detach(t.Context(), buildDetachOptions(files), AcceptLoss), "is missing or empty")
	}
}

func TestDetachReportsLostEntriesUnlessTheNodeHasCaughtUp(t *testing.T) {
	for name, isLossExpected := range map[string]bool{"not started": true, "started alone": true, "caught up": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			c.put("key", "value")
			_, survivor, _ := c.waitUntilRedundant()
			c.syncLogHead(survivor)
			c.cutPower(survivor)
			require.NoError(t, c.machines[survivor].files.RemoveAll("/store/segments"))
			switch name {
			case "started alone":
				c.isolate(survivor)
				c.start(survivor)
			case "caught up":
				c.start(survivor)
				c.waitUntilRedundant()
				require.NoError(t, c.getNode(survivor).call((*loop).tick))
			}
			c.cutPower(survivor)
			c.viewDetached(survivor, func(reader store.Reader) error {
				loss, err := store.GetLoss(reader)
				if (loss != "") != isLossExpected {
					t.Errorf("the loss is %q, expected one: %v", loss, isLossExpected)
				}
				return err
			})
		})
	}
}

// removeFirstSegment damages a running node without its knowledge.
func (c *cluster) removeFirstSegment(id uint64) {
	files := c.machines[id].files
	require.NoError(c.t, files.Remove(fmt.Sprint("/store/segments/", findFullSegments(c.t, files)[0])))
}

// syncLogHead makes the recorded end of a node's log durable, which the system does within 30 s.
func (c *cluster) syncLogHead(id uint64) {
	head, err := c.machines[id].files.Open("/store/HEAD")
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(head.Sync(), head.Close()))
}
