package run

import (
	"fmt"
	"sync"
	"time"

	"example.org/vostok/internal/sim/host"
)

const progressInterval = 200 * time.Millisecond

// Phase is a stage of a run.
type Phase string

// The phases, in order.
const (
	PhaseRelays   Phase = "starting relays"
	PhaseProfiles Phase = "seeding profiles"
	PhaseSchedule Phase = "running"
	PhaseSettle   Phase = "settling"
	PhaseAudit    Phase = "auditing"
	PhaseCheck    Phase = "checking"
)

// Progress is the state of a run on this host.
type Progress struct {
	Phase Phase
	// Elapsed is the real time since Run was called.
	Elapsed time.Duration
	// Expected holds the counts of a complete run, and Actual those so far.
	Expected, Actual host.Counts
	// StoppedRelays are the domains of the relays that have shut down.
	StoppedRelays []string
}

// String describes the phase and the counts that it advances.
func (p Progress) String() string {
	actual, expected := p.Actual, p.Expected
	text := fmt.Sprintf("%4.0f s  %s", p.Elapsed.Seconds(), p.Phase)
	switch p.Phase {
	case PhaseProfiles:
		return fmt.Sprintf("%s: %d/%d", text, actual.Profiles, expected.Profiles)
	case PhaseSchedule, PhaseSettle:
		text += ":"
		if actual.Profiles < expected.Profiles {
			text += fmt.Sprintf(" %d/%d profiles,", actual.Profiles, expected.Profiles)
		}
		return fmt.Sprintf("%s %d/%d changes, %d/%d updates applied online, %d/%d chat messages sent, %d stored", text,
			actual.Changes, expected.Changes, actual.AppliedUpdates, expected.AppliedUpdates,
			actual.SentMessages, expected.SentMessages, actual.StoredMessages)
	case PhaseAudit:
		return fmt.Sprintf("%s: %d/%d users, %d with a real client", text, actual.AuditedUsers, expected.AuditedUsers, actual.AuditedByClient)
	}
	return text
}

// progressTracker sums the counts of its sources and reports them.
type progressTracker struct {
	onProgress func(Progress)
	started    time.Time
	expected   host.Counts

	mutex         sync.Mutex
	phase         Phase
	sources       []func() host.Counts
	stoppedRelays []string
}

func (t *progressTracker) addSource(getCounts func() host.Counts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sources = append(t.sources, getCounts)
}

func (t *progressTracker) addStoppedRelay(domain string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stoppedRelays = append(t.stoppedRelays, domain)
}

// enterPhase reports the final counts of the last phase, and then the new one.
func (t *progressTracker) enterPhase(phase Phase) {
	t.report()
	t.mutex.Lock()
	t.phase = phase
	t.mutex.Unlock()
	t.report()
}

func (t *progressTracker) report() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.onProgress == nil || t.phase == "" {
		return
	}
	progress := Progress{Phase: t.phase, Elapsed: time.Since(t.started), Expected: t.expected, StoppedRelays: t.stoppedRelays}
	progress.Actual = t.sumCounts()
	t.onProgress(progress)
}

func (t *progressTracker) sumCounts() (total host.Counts) {
	for _, getCounts := range t.sources {
		total.Add(getCounts())
	}
	return total
}

func (t *progressTracker) getActual() host.Counts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sumCounts()
}

// startReporting reports periodically, until stop is called.
func (t *progressTracker) startReporting() (stop func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		ticker := time.NewTicker(progressInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				t.report()
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}
