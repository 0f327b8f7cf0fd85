// Package parallel spreads CPU-bound loops over all cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls process once for each index from 0 to count-1, on up to
// GOMAXPROCS goroutines, and returns when all calls have returned.
func ForEach(count int, process func(index int)) {
	var nextIndex atomic.Int64
	runWorker := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			process(index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}
