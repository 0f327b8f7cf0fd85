package activity

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
)

// newLog returns a host of one core that computes until end, and is idle for the rest of 20 seconds.
func newLog(name, role string, end int) *Log {
	log := &Log{Name: name, Role: role, CoreCount: 1, IntervalSeconds: 1, Consumed: map[Resource][]int64{}}
	for second := range 20 {
		state := Idle
		if second < end {
			state = User
		}
		log.Consumed[state] = addToInterval(log.Consumed[state], second, 100)
	}
	return log
}

func TestSummarizeSeparatesTheTail(t *testing.T) {
	relay := newLog("relay", "relays", 5)
	relay.Consumed[RelayCPU] = relay.Consumed[User]
	logs := []*Log{relay}
	for index, end := range []int{2, 2, 2, 4, 4, 4, 4, 4, 10, 20} {
		log := newLog(fmt.Sprint("host ", index), "users", end)
		log.Spans = []Span{{Phase: "audit", End: float64(end), WorkCount: 10 * end}}
		logs = append(logs, log)
	}
	phases := Summarize(logs, []string{"hold", "audit"})
	if len(phases) != 1 {
		t.Fatalf("phases = %+v, expected only the audit", phases)
	}
	phase := phases[0]
	if phase.HostCount != 10 || phase.Half != 4 || phase.NineTenths != 10 || phase.Last != 20 {
		t.Errorf("phase = %+v, expected 10 hosts that finish at 4, 10 and 20 s", phase)
	}
	if relays, users := phase.Roles[0].Percent, phase.Roles[1].Percent; relays[User] != 50 || users[User] != 46 || users[Idle] != 54 {
		t.Errorf("roles = %+v, expected 50%% and 46%% of computing in the first 10 s", phase.Roles)
	}
	if busiest := phase.BusiestRelayHost; busiest == nil || busiest.Name != "relay" {
		t.Errorf("BusiestRelayHost = %+v, expected the only one", busiest)
	}
	if last := phase.LastHosts[0]; last.Name != "host 9" || last.WorkCount != 200 || last.Percent[User] != 100 {
		t.Errorf("last host = %+v, expected host 9, always busy", last)
	}
}

func TestDoubleIntervalKeepsTheSums(t *testing.T) {
	log := &Log{Start: -2, IntervalSeconds: 1, Consumed: map[Resource][]int64{User: {1, 2, 3, 4, 5}}}
	log.doubleInterval()
	if !slices.Equal(log.Consumed[User], []int64{3, 7, 5}) || log.Sum(User, -2, 4) != 15 || log.Sum(User, 0, 1) != 3.5 {
		t.Errorf("log = %+v, expected the intervals 3, 7 and 5 of 2 s", log)
	}
}

func TestRecorderUsesTheOriginAndTheLastSpan(t *testing.T) {
	recorder, origin := Start(), time.Now()
	recorder.SetRelayCPUSource(func() time.Duration { return 3 * time.Second })
	recorder.AddSpan("settle", origin, origin.Add(time.Second), 0)
	recorder.AddSpan("settle", origin, origin.Add(2*time.Second), 7)
	log := recorder.Finish("all", "host 0", origin)
	if !slices.Equal(log.Spans, []Span{{"settle", 0, 2, 7}}) || log.Start > 0 {
		t.Errorf("log = %+v, expected one span of 2 s from the origin", log)
	}
	if total := log.Sum(RelayCPU, -1e6, 1e6); total < 299.9 || total > 300.1 {
		t.Errorf("relay CPU time = %g, expected 300 hundredths of a second", total)
	}
	if runtime.GOOS == "linux" && log.Consumed[Idle] == nil {
		t.Error("the log lacks the machine's counters")
	}
}
