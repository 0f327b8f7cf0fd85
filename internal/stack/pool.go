package stack

import "sync"

// maxIdleCount bounds the memory of a Pool's idle goroutines to about 4 MiB.
const maxIdleCount = 256

// Pool runs tasks on goroutines that it reuses, whose stacks have therefore grown already.
// Its zero value is ready for use, and it is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// idle has a channel for each waiting goroutine. The last has the warmest stack.
	idle     []chan func()
	isClosed bool
}

// Go runs task concurrently, as a go statement does. It never waits for another task.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- task
		p.idle = p.idle[:last]
		return
	}
	tasks := make(chan func(), 1)
	tasks <- task
	go p.runTasks(tasks)
}

func (p *Pool) runTasks(tasks chan func()) {
	for task := range tasks {
		Grow() // The garbage collector shrinks the stack of an idle goroutine.
		task()
		if !p.addIdle(tasks) {
			return
		}
	}
}

// addIdle reports whether the goroutine that reads tasks should wait for another.
func (p *Pool) addIdle(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleCount {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// Close ends the idle goroutines, and each other one after its task. Go remains usable.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
