package replica

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/knownissue"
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
				err = Detach(options)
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
	requireNoError(t, err)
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

// The other nodes may be gone, and a later Detach then lacks the entries.
func TestKnownIssueStartTruncatesAnUnreadableLogBeforeALeaderAnswers(t *testing.T) {
	c := startCluster(t, nil)
	c.put("key", "value")
	c.waitUntilRedundant()
	c.cutPower(1)
	options := c.buildUnreadableLogOptions()
	options.applyDefaults()
	log, err := (&Node{options: options, id: 1, logger: options.Store.Logger}).openFiles()
	if err == nil {
		_ = log.disk.Close() // Its reads still fail.
	}
	knownissue.ExpectFailure(t, err != nil, "the node has opened its store without the unreadable entries")
}
