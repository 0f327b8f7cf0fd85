package replica

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestHistoryIsLinearizableUnderFaults")
	seedCount = flag.Uint64("seed-count", 3, "number of seeds of TestHistoryIsLinearizableUnderFaults")
)

// counterModel is one counter. The input says whether to increment it, and the
// output is the value that the operation saw or wrote. An increment with an
// unknown outcome ends at infinity, where it has no visible effect.
var counterModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, isIncrement, output any) (bool, any) {
		value := state.(uint64)
		if isIncrement.(bool) {
			value++
		}
		return value == output.(uint64), value
	},
}

// runOperation increments or reads the counter on database. isRecorded is false
// if the operation certainly had no effect.
func runOperation(ctx context.Context, database *store.Store, isIncrement bool) (value uint64, isRecorded bool, err error) {
	key := buildKey("counter")
	if !isIncrement {
		err = database.View(ctx, func(reader store.Reader) (err error) {
			value, err = store.GetUint(reader, key)
			return err
		})
		return value, err == nil, err
	}
	err = database.Update(ctx, func(tx *store.Tx) (err error) {
		if value, err = store.GetUint(tx, key); err == nil {
			value, isRecorded = value+1, true
			tx.SetUint(key, value)
		}
		return err
	})
	return value, isRecorded, err
}

// injectFault damages node id, and returns the repair.
func injectFault(c *cluster, kind int, id uint64, oldDisk *vfs.MemFS) (repair func()) {
	switch kind {
	case 0:
		c.isolate(id)
		return c.heal
	case 1:
		c.block(id, id%NodeCount+1)
		c.block(id, (id+1)%NodeCount+1)
		return c.heal
	case 2:
		for other := range c.machines {
			c.cutPower(other)
		}
		c.machines[id].files = oldDisk
		return func() {
			for other := range c.machines {
				c.start(other)
			}
		}
	}
	// The third node lags, so that the damaged node's copy matters.
	c.isolate(id%NodeCount + 1)
	time.Sleep(3 * testTickInterval)
	c.cutPower(id)
	switch kind {
	case 3:
		c.machines[id].files = oldDisk
	case 4:
		c.machines[id].files = vfs.NewCrashableMem()
	}
	c.start(id)
	return c.heal
}

func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	const clientCount, faultKindCount = 4, 6
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := startCluster(t, func(c *cluster) { c.maxLogBytes = 16 << 10 })
			ctx, stopClients := context.WithCancel(t.Context())
			var (
				clients        sync.WaitGroup
				mutex          sync.Mutex
				history        []porcupine.Operation
				unknown        []porcupine.Operation
				confirmedCount atomic.Int64
				sequence       atomic.Int64
			)
			defer clients.Wait()
			defer stopClients()
			for client := range uint64(clientCount) {
				random := rand.New(rand.NewPCG(seed, client))
				clients.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
						// Former leaders are asked too.
						database, isIncrement := c.getLeaderStore(1+random.Uint64N(NodeCount)), random.IntN(2) == 0
						if database == nil {
							continue
						}
						start := sequence.Add(1)
						value, isRecorded, err := runOperation(ctx, database, isIncrement)
						operation := porcupine.Operation{Input: isIncrement, Output: value, Call: start, Return: sequence.Add(1)}
						mutex.Lock()
						if err == nil {
							history = append(history, operation)
							confirmedCount.Add(1)
						} else if isRecorded {
							operation.Return = math.MaxInt64
							unknown = append(unknown, operation)
						}
						mutex.Unlock()
					}
				})
			}
			waitForProgress := func() {
				expectedCount := confirmedCount.Load() + 60
				c.waitUntil("operations succeed", func() bool { return confirmedCount.Load() >= expectedCount })
			}

			random := rand.New(rand.NewPCG(seed, clientCount))
			for _, step := range random.Perm(2 * faultKindCount) {
				leader, follower, _ := c.waitUntilRedundant()
				target := []uint64{leader, follower}[step%2]
				oldDisk := c.copyDisk(target)
				waitForProgress()
				repair := injectFault(c, step/2, target, oldDisk)
				time.Sleep(time.Duration(random.IntN(4*electionTicks)) * testTickInterval)
				repair()
				waitForProgress()
			}
			stopClients()
			clients.Wait()

			if !porcupine.CheckOperations(counterModel, resolveUnknown(history, unknown)) {
				t.Errorf("the history of %d operations is not linearizable", len(history))
			}
		})
	}
}

// resolveUnknown adds to history the increments of unknown outcome that it
// needs: for each value that no confirmed increment wrote, the earliest attempt.
func resolveUnknown(history, unknown []porcupine.Operation) []porcupine.Operation {
	written, greatest := map[uint64]bool{}, uint64(0)
	for _, operation := range history {
		value := operation.Output.(uint64)
		written[value], greatest = written[value] || operation.Input.(bool), max(greatest, value)
	}
	for _, operation := range unknown {
		if value := operation.Output.(uint64); !written[value] && value <= greatest {
			history, written[value] = append(history, operation), true
		}
	}
	return history
}
