package cluster

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/store/storetest"
	"example.org/vostok/relay"
)

var (
	damageSeed  = flag.Uint64("damage-seed", 1, "selects the faults of the damage test")
	damageCount = flag.Int("damage-count", 8, "the number of faults of the damage test")
)

// The package replica tries every fault in turn. This test takes a sample of them
// through real processes and files, under load.
func TestDamageToAnyNodeLosesNothing(t *testing.T) {
	t.Parallel()
	n, random := newLocalNetwork(t), rand.New(rand.NewPCG(*damageSeed, 0))
	n.start(n.machines[0], n.machines[peerIndex])
	n.grow()
	load := newWorkload(t, n.networkFile)
	load.start()
	for index := range *damageCount {
		victim := n.machines[(n.waitUntilRedundant()+index%2)%relay.NodeCount]
		load.waitForProgress()
		isRunning := index/2%2 == 0
		if !isRunning {
			n.stop(victim, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[random.IntN(2)])
		}
		waitUntil(t, func() error { // A running node may remove the file at the same moment.
			directory := filepath.Join(victim.directory, "store")
			faults := storetest.ListFaults(vfs.Default, directory)
			description, err := faults[random.IntN(len(faults))].Inject(vfs.Default, directory, random)
			t.Log(description)
			return err
		})
		if isRunning {
			load.waitForProgress()
			n.stop(victim, syscall.SIGKILL)
		}
		n.start(victim)
	}
	n.waitUntilRedundant()
	load.verify()
	// Each node in turn serves all mail.
	for hasLed := map[int]bool{}; len(hasLed) < relay.NodeCount; {
		leaderIndex := n.waitUntilRedundant()
		for _, login := range load.recipients[:2] {
			waitUntil(t, func() error { return load.checkMailbox(login) })
		}
		hasLed[leaderIndex] = true
		n.stop(n.machines[leaderIndex], syscall.SIGTERM)
		n.start(n.machines[leaderIndex])
	}
}
