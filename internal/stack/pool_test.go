package stack

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The end of synctest.Test also fails if a goroutine remains.
func TestPoolRunsAllTasksAtOnceAndKeepsBoundedIdleGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		runTasks := func(taskCount, expectedIdleCount int) {
			t.Helper()
			var startedCount atomic.Int32
			release := make(chan struct{})
			for range taskCount {
				pool.Go(func() {
					startedCount.Add(1)
					<-release
				})
			}
			if synctest.Wait(); int(startedCount.Load()) != taskCount {
				t.Errorf("%d of %d tasks have started", startedCount.Load(), taskCount)
			}
			close(release)
			if synctest.Wait(); len(pool.idle) != expectedIdleCount {
				t.Errorf("%d goroutines are idle after %d tasks, expected %d", len(pool.idle), taskCount, expectedIdleCount)
			}
		}
		runTasks(3, 3)
		runTasks(2, 3)
		runTasks(2*maxIdleCount, maxIdleCount)
		pool.Close()
		runTasks(3, 0)
	})
}
