package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/store/segment"
	"example.org/vostok/internal/relay/store/storetest"
	"example.org/vostok/internal/testutil"
)

// putBlobs adds count confirmed blobs to confirmed.
func (c *cluster) putBlobs(confirmed map[store.BlobID][]byte, count, size int) {
	c.t.Helper()
	for range count {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(len(confirmed))}).Read(data)
		var id store.BlobID
		c.waitUntil("a leader stores a blob", func() bool {
			c.restartStoppedNodes()
			return c.tryLeaders(func(database *store.Store) error {
				return database.Update(c.t.Context(), func(tx *store.Tx) (err error) {
					id, err = tx.PutBlob(data, 1)
					return err
				})
			}) == nil
		})
		if confirmed[id] != nil {
			c.t.Fatalf("blob ID %d was given out twice", id)
		}
		confirmed[id] = data
	}
}

// restartStoppedNodes does what a supervisor does for a node that has exited.
func (c *cluster) restartStoppedNodes() {
	for id := range c.machines {
		if node := c.getNode(id); node != nil && node.ctx.Err() != nil {
			c.cutPower(id)
			c.start(id)
		}
	}
}

// waitUntilIntact returns once every node has every blob.
func (c *cluster) waitUntilIntact(confirmed map[store.BlobID][]byte) {
	c.t.Helper()
	c.waitUntil("every node has every blob", func() bool {
		c.restartStoppedNodes()
		for id := range c.machines {
			disk := c.getNode(id).GetDisk()
			for blob, expected := range confirmed {
				if data, err := disk.ReadBlob(blob); err != nil || disk.GetDamage() != (store.Damage{}) {
					return false
				} else if !bytes.Equal(data, expected) {
					c.t.Fatalf("node %d has other bytes for blob %d", id, blob)
				}
			}
		}
		return true
	})
	c.waitUntilRedundant()
}

// fillCluster gives each node tables, flushed segments and an unflushed log.
func fillCluster(c *cluster) map[store.BlobID][]byte {
	confirmed := map[store.BlobID][]byte{}
	for range 25 {
		// Without a batch of several entries, all nodes end their segments at the same blobs.
		c.putBlobs(confirmed, 1, testSegmentBytes/4)
		c.waitUntilRedundant()
	}
	c.waitUntilIntact(confirmed)
	return confirmed
}

func (c *cluster) injectFault(id uint64, fault storetest.Fault, random *rand.Rand) {
	files := c.machines[id].files
	c.waitUntil(fmt.Sprint("the fault is injected: ", fault), func() bool {
		description, err := fault.Inject(files, "/store", random)
		c.t.Logf("node %d: %s, %v", id, description, err)
		return err == nil // A running node may remove the file at the same moment.
	})
	for _, directory := range []string{"/", "/store", "/store/segments"} {
		_ = segment.SyncDirectory(files, directory) // It may be what was deleted.
	}
}

func TestThreeNodesRepairEachKindOfDamage(t *testing.T) {
	testutil.SkipIfShort(t)
	sample := newCluster(t, nil)
	fillCluster(sample)
	for id := range sample.machines {
		sample.cutPower(id)
	}
	for index, fault := range storetest.ListFaults(sample.machines[1].files, "/store") {
		for variant, name := range []string{"stopped leader", "running leader", "stopped follower", "running follower"} {
			t.Run(fmt.Sprint(fault, " on a ", name), func(t *testing.T) {
				c, random := startCluster(t, nil), rand.New(rand.NewPCG(uint64(index), uint64(variant)))
				confirmed := fillCluster(c)
				victim, follower, _ := c.waitUntilRedundant()
				if strings.HasSuffix(name, "follower") {
					victim = follower
				}
				if strings.HasPrefix(name, "stopped") {
					c.cutPower(victim)
				}
				c.injectFault(victim, fault, random)
				c.putBlobs(confirmed, 3, 100)
				if c.getNode(victim) != nil {
					c.waitUntilIntact(confirmed)
					c.cutPower(victim)
				}
				c.start(victim)
				c.putBlobs(confirmed, 3, 100)
				c.waitUntilIntact(confirmed)
			})
		}
	}
}

func TestNodesWithDifferentDamagedBlobsRepairEachOther(t *testing.T) {
	c := startCluster(t, nil)
	confirmed := fillCluster(c)
	for id := range c.machines {
		c.cutPower(id)
		require.NoError(t, c.machines[id].files.Remove(fmt.Sprint("/store/segments/", findFullSegments(t, c.machines[id].files)[id-1])))
	}
	for id := range c.machines {
		c.start(id)
	}
	c.waitUntilIntact(confirmed)
}

func findFullSegments(t *testing.T, files vfs.FS) (found []segment.FileID) {
	all, err := segment.OpenFiles(files, "/store", 1)
	require.NoError(t, err)
	ids, err := all.List()
	require.NoError(t, err)
	for _, id := range ids {
		if size, _ := all.GetSize(id); size >= testSegmentBytes {
			found = append(found, id)
		}
	}
	return found
}

// The follower has the only intact copies when it comes to need a snapshot.
func TestSnapshotDoesNotReplaceAnIntactBlobWithADamagedOne(t *testing.T) {
	c := startCluster(t, func(c *cluster) { c.maxLogBytes = testSegmentBytes })
	confirmed := fillCluster(c)
	leader, away, other := c.waitUntilRedundant()
	c.cutPower(away)
	c.putBlobs(confirmed, 20, testSegmentBytes/4)
	for _, id := range []uint64{leader, other} {
		files := c.machines[id].files
		require.NoError(t, files.Remove(fmt.Sprint("/store/segments/", findFullSegments(t, files)[0])))
	}
	c.start(away)
	c.waitUntilIntact(confirmed)
}

func TestFullLeaderHandsOver(t *testing.T) {
	c := startCluster(t, nil)
	leader, _, _ := c.waitUntilRedundant()
	c.machines[leader].files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
	c.waitUntil("another node leads", func() bool {
		report := c.getReport(leader)
		return report.Unfit == IneligibleFull && report.Role == RoleFollower && report.Leader != 0
	})
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 3, 100)
	c.waitUntilIntact(confirmed)
}

// sizedFS is a file system with a capacity.
type sizedFS struct {
	vfs.FS
	capacity uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used, _ := measurePath(f.FS, "/") // A file may be removed meanwhile.
	return vfs.DiskUsage{AvailBytes: f.capacity - min(used, f.capacity), TotalBytes: f.capacity, UsedBytes: used}, nil
}

func (f sizedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if usage, _ := f.GetDiskUsage(""); usage.AvailBytes < snapshotReserveBytes {
		return nil, errors.New("the test's disk is too full")
	}
	return f.FS.Create(name, category)
}

func TestFollowerRejoinsWithRoomForOneCopy(t *testing.T) {
	c := startCluster(t, func(c *cluster) { c.maxLogBytes = testSegmentBytes })
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 60, testSegmentBytes)
	c.waitUntilIntact(confirmed)
	_, away, _ := c.waitUntilRedundant()
	c.cutPower(away)
	c.putBlobs(confirmed, 10, testSegmentBytes)
	c.machines[away].wrapFiles = func(files vfs.FS) vfs.FS { return sizedFS{files, snapshotReserveBytes + 100*testSegmentBytes} }
	c.start(away)
	c.waitUntilIntact(confirmed)
}

func holdsBytes(files vfs.FS, path string, data []byte) bool {
	if names, err := files.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return holdsBytes(files, files.PathJoin(path, name), data) })
	}
	file, err := files.Open(path)
	if err != nil {
		return false
	}
	content, _ := io.ReadAll(file) // A file in memory cannot fail.
	return file.Close() == nil && bytes.Contains(content, data)
}

func TestDeletedBlobLeavesTheLogOfAQuietRelay(t *testing.T) {
	c, confirmed := startCluster(t, nil), map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 3, 100)
	c.waitUntilIntact(confirmed)
	id := slices.Min(slices.Collect(maps.Keys(confirmed)))
	isStored := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.machines)), func(member *machine) bool { return holdsBytes(member.files, "/", confirmed[id]) })
	}
	c.waitUntil("the blob is deleted", func() bool {
		err := c.tryLeaders(func(database *store.Store) error {
			return database.Update(t.Context(), func(tx *store.Tx) error { return tx.ReleaseBlob(id, 1) })
		})
		_, readErr := c.getNode(1).GetDisk().ReadBlob(id)
		return err == nil || errors.Is(readErr, store.ErrBlobNotFound)
	})
	if c.waitUntilRedundant(); !isStored() {
		t.Fatal("the search finds no blob in the log")
	}
	c.clock.Jump(20 * time.Hour)
	c.waitUntil("no file holds the blob", func() bool { c.clock.Jump(2 * time.Second); return !isStored() })
	delete(confirmed, id)
	for node := range c.machines {
		c.cutPower(node)
		c.start(node)
	}
	c.waitUntilIntact(confirmed)
}

func TestFounderThatLosesItsLogKnowsThatTheOthersVote(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.cutPower(1)
	require.NoError(t, c.machines[1].files.RemoveAll("/store/segments"))
	c.isolate(1)
	c.start(1)
	require.NoError(t, c.getNode(1).call(func(l *loop) error {
		database := l.log.disk.NewStore(nil)
		return errors.Join(database.ViewLocal(t.Context(), func(reader store.Reader) error {
			loss, err := store.GetLoss(reader)
			if loss != "" || l.isSoleVoter() {
				t.Errorf("the founder has recorded the loss %q, and is the only voter: %v", loss, l.isSoleVoter())
			}
			return err
		}), database.Close())
	}))
	c.heal()
	c.waitUntilRedundant()
	c.requireValue("key", "value")
}
