package simtest

import "sync"

// taskGroup is a sync.WaitGroup to which a task can be added during Wait, as a crash
// point does whenever a relay reaches it.
type taskGroup struct {
	mutex sync.Mutex
	count int
	// finished is closed when count returns to zero.
	finished chan struct{}
}

func (g *taskGroup) Go(task func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.count++; g.count == 1 {
		g.finished = make(chan struct{})
	}
	go func() {
		defer func() {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			if g.count--; g.count == 0 {
				close(g.finished)
			}
		}()
		task()
	}()
}

func (g *taskGroup) Wait() {
	g.mutex.Lock()
	finished := g.finished
	g.mutex.Unlock()
	if finished != nil {
		<-finished
	}
}
