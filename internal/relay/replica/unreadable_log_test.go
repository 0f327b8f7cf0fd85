package replica

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

func TestReadErrorTruncatesNoLogThatNoLeaderWouldResend(t *testing.T) {
	for name, isGrowing := range map[string]bool{"growth": true, "detach": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			if isGrowing {
				c.restoreFounder()
				c.startFounderAlone()
			}
			if c.put("key", "value"); !isGrowing {
				c.waitUntilRedundant()
			}
			c.cutPower(1)
			options := c.buildUnreadableLogOptions()
			var err error
			if isGrowing {
				options.applyDefaults()
				_, err = (&Node{options: options, id: 1, logger: options.Store.Logger}).openFiles()
			} else {
				err = Detach(c.t.Context(), options, AcceptLoss)
			}
			// ErrCorrupt would make a start set the store aside.
			if err == nil || errors.Is(err, store.ErrCorrupt) {
				t.Fatalf("opening the store returned %v, expected a failure that keeps it", err)
			}
			if isGrowing {
				c.startFounderAlone()
				c.requireValue("key", "value")
			}
		})
	}
}

func TestReadErrorDoesNotSetTheFoundersStoreAside(t *testing.T) {
	c := startCluster(t, nil)
	c.restoreFounder()
	options := buildDetachOptions(c.machines[1].files)
	options.Store.FS = errorfs.Wrap(options.Store.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	options.Membership, err = ReadMembership(c.machines[1].membershipPath)
	require.NoError(t, err)
	options.MembershipPath, options.Listener = c.machines[1].membershipPath, bindSocket(t).Attach()
	if node, err := Start(options); err == nil {
		t.Errorf("node 1 has started, and closed with the error %v", node.Close())
	}
	c.startFounderAlone()
}

func (c *cluster) buildUnreadableLogOptions() Options {
	options := buildDetachOptions(c.machines[1].files)
	options.Store.FS = errorfs.Wrap(options.Store.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".seg") && operation.Offset > 0 {
			return syscall.EIO
		}
		return nil
	}))
	return options
}

// The other nodes may be gone, so that a later Detach needs all that this one has.
func TestReadErrorDuringAStartLosesNoEntry(t *testing.T) {
	for name, id := range map[string]uint64{"sole voter": 1, "node 1": 1, "node 2": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			if name == "sole voter" {
				c.restoreFounder()
				c.startFounderAlone()
			}
			if c.put("key", "value"); name != "sole voter" {
				c.waitUntilApplied(id, "key")
			}
			for other := range c.machines {
				c.cutPower(other)
			}
			image := c.machines[id].files
			for _, extension := range []string{".seg", ".sst"} {
				for intactReadCount, hasStarted := int64(0), false; !hasStarted; intactReadCount++ {
					c.machines[id].files = image.CrashClone(vfs.CrashCloneCfg{})
					hasStarted = c.startAndStopWithReadErrors(id, extension, intactReadCount)
					c.viewDetached(id, func(reader store.Reader) error {
						value, _, err := reader.Get(buildKey("key"))
						loss, lossErr := store.GetLoss(reader)
						if string(value) != "value" || loss != "" {
							t.Errorf("after %d intact reads of %s files the value is %q and the loss %q, expected no loss", intactReadCount, extension, value, loss)
						}
						return errors.Join(err, lossErr)
					})
				}
			}
		})
	}
}

// startAndStopWithReadErrors fails the reads of the files with extension after the first
// intactReadCount. It reports whether node id has started without any failed read.
func (c *cluster) startAndStopWithReadErrors(id uint64, extension string, intactReadCount int64) bool {
	var readCount atomic.Int64
	var hasStarted atomic.Bool
	options := buildDetachOptions(c.machines[id].files)
	options.Store.FS = errorfs.Wrap(options.Store.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, extension) && !hasStarted.Load() && readCount.Add(1) > intactReadCount {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	options.Membership, err = ReadMembership(c.machines[id].membershipPath)
	require.NoError(c.t, err)
	options.MembershipPath, options.Listener = c.machines[id].membershipPath, bindSocket(c.t).Attach()
	node, err := Start(options)
	if hasStarted.Store(true); err == nil {
		require.NoError(c.t, node.Close())
	} else if !errors.Is(err, syscall.EIO) {
		c.t.Fatalf("after %d intact reads Start returned %v, expected EIO", intactReadCount, err)
	}
	return err == nil && readCount.Load() <= intactReadCount
}

// waitUntilApplied reads the row in the Raft loop, since a snapshot closes the disk.
func (c *cluster) waitUntilApplied(id uint64, name string) {
	c.waitUntil("the node has the row", func() (found bool) {
		require.NoError(c.t, c.getNode(id).call(func(l *loop) (err error) {
			_, found, err = l.log.disk.GetRow(buildKey(name))
			return err
		}))
		return found
	})
}

func TestNodeWithAnUnreadableLogCopiesTheStoreOnlyFromTwoCompletePeers(t *testing.T) {
	c := startCluster(t, useDefaultTicks)
	c.put("key", "value")
	c.waitUntilApplied(1, "key")
	for id := range c.machines {
		c.cutPower(id)
	}
	intactDisk := c.machines[3].files
	c.machines[3].files = vfs.NewCrashableMem()
	c.start(2)
	c.start(3)
	options := c.buildUnreadableLogOptions()
	var err error
	options.Membership, err = ReadMembership(c.machines[1].membershipPath)
	require.NoError(t, err)
	options.MembershipPath, options.Listener = c.machines[1].membershipPath, bindSocket(t).Attach()
	if _, err := Start(options); !errors.Is(err, syscall.EIO) {
		t.Fatalf("beside an empty node Start returned %v, expected EIO", err)
	}

	c.cutPower(3)
	c.machines[3].files = intactDisk
	c.start(3)
	c.waitForRole(2, 3, RoleRecovering)
	options.Listener = bindSocket(t).Attach()
	if _, err := Start(options); !errors.Is(err, syscall.EIO) {
		t.Fatalf("beside nodes that may be old images Start returned %v, expected EIO", err)
	}
	c.continueOn(2, RefuseLoss)
	files := c.machines[1].files
	badSegments, err := files.List("/store/segments")
	require.NoError(t, err)
	options.Store.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		_, statErr := files.Stat("/store/" + workDirectoryName + "/" + damagedDirectoryName)
		isOldFile := statErr != nil && slices.Contains(badSegments, files.PathBase(operation.Path))
		if operation.Kind == errorfs.OpFileReadAt && isOldFile && operation.Offset > 0 {
			return syscall.EIO
		}
		return nil
	}))
	// A busy machine can make a probe time out, after which a supervisor starts the node again.
	var node *Node
	c.waitUntil("node 1 starts", func() bool {
		options.Listener = bindSocket(t).Attach()
		node, err = Start(options)
		return err == nil
	})
	require.NoError(t, node.Close())
	c.start(1)
	c.waitUntilRedundant()
	c.requireValue("key", "value")
	c.requireLoss(false)
}
