package partner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
)

const (
	day             = 24 * time.Hour
	observerDomain  = "observer.test"
	subjectDomain   = "subject.test"
	referenceDomain = "reference.test"
)

// fixture is a Monitor in virtual time, among relays that are entries of a map.
type fixture struct {
	t       *testing.T
	store   *store.Store
	clock   *clock.Clock
	monitor *Monitor
	stop    func()

	mutex sync.Mutex
	// infos has the relays that answer.
	infos  map[string]api.Info
	probed map[string]int
}

func runFixture(t *testing.T, partners []string, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = database.Close() }()
		f := &fixture{t: t, store: database, clock: clock.System(), infos: map[string]api.Info{}, probed: map[string]int{}}
		f.setRelay(api.Info{Domain: subjectDomain})
		f.setRelay(api.Info{Domain: referenceDomain})
		f.start(partners...)
		defer func() { f.stop() }()
		test(f)
	})
}

func (f *fixture) start(partners ...string) {
	monitor, err := Open(f.t.Context(), Options{
		Domain: observerDomain, Partners: partners, Store: f.store, Peers: f, Clock: f.clock.NewSteady(f.clock.Now()), Logger: slog.New(slog.DiscardHandler),
		GetInfo: f.getInfo, ListReferences: func() []string { return []string{subjectDomain, referenceDomain} },
	})
	if err != nil {
		f.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = monitor.Run(ctx) })
	f.monitor, f.stop = monitor, func() { cancel(); running.Wait() }
	// Each later step then happens between two rounds.
	time.Sleep(time.Minute)
}

func (f *fixture) Call(context.Context, string, peer.Kind, []byte) (peer.Response, error) {
	return peer.Response{Status: peer.StatusOK}, nil
}

func (f *fixture) getInfo(_ context.Context, domain string) (api.Info, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.probed[domain]++
	if info, answers := f.infos[domain]; answers {
		return info, nil
	}
	return api.Info{}, errors.New("connection refused")
}

func (f *fixture) setRelay(info api.Info) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.infos[info.Domain] = info
}

func (f *fixture) stopRelay(domain string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.infos, domain)
}

func (f *fixture) takeProbeCount(domain string) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer clear(f.probed)
	return f.probed[domain]
}

// enroll starts a relay that names partners, and reports whether its enrollment succeeds.
func (f *fixture) enroll(domain string, partners ...string) bool {
	f.setRelay(api.Info{Domain: domain, PartnerRelays: partners})
	return f.monitor.ServePeer(f.t.Context(), peer.Request{Sender: domain}).Status == peer.StatusOK
}

// requireOutage ignores the minute since the last round.
func (f *fixture) requireOutage(expected time.Duration) {
	f.t.Helper()
	if report, isObserved := f.monitor.GetOutage(subjectDomain); !isObserved || time.Duration(report.Duration).Truncate(2*time.Minute) != expected {
		f.t.Fatalf("outage is %v and isObserved is %t, expected %v and true", time.Duration(report.Duration), isObserved, expected)
	}
}

func TestOutageIsContinuous(t *testing.T) {
	runFixture(t, []string{subjectDomain}, func(f *fixture) {
		time.Sleep(day)
		f.requireOutage(0)
		f.stopRelay(subjectDomain)
		time.Sleep(2 * day)
		f.requireOutage(2*day - ProbeInterval)
		f.setRelay(api.Info{Domain: subjectDomain})
		time.Sleep(ProbeInterval)
		f.requireOutage(0)
		f.stopRelay(subjectDomain)
		time.Sleep(day)
		f.requireOutage(day - ProbeInterval)
		time.Sleep(ProbeInterval / 2)
		f.requireOutage(day - ProbeInterval/2)
	})
}

func TestOutageSurvivesARestartAndExcludesTheObserversDowntime(t *testing.T) {
	runFixture(t, []string{subjectDomain}, func(f *fixture) {
		closingDate := time.Date(2099, 6, 30, 0, 0, 0, 0, time.UTC)
		f.setRelay(api.Info{Domain: subjectDomain, Shutdown: &api.ShutdownNotice{Date: closingDate}})
		time.Sleep(ProbeInterval)
		f.stopRelay(subjectDomain)
		time.Sleep(day)
		f.stop()
		time.Sleep(10 * day)
		f.start(subjectDomain)
		f.requireOutage(day - ProbeInterval)
		time.Sleep(day)
		f.requireOutage(2*day - ProbeInterval)
		if report, _ := f.monitor.GetOutage(subjectDomain); !report.ClosingDate.Equal(closingDate) {
			f.t.Errorf("ClosingDate is %v, expected %v", report.ClosingDate, closingDate)
		}
	})
}

func TestOutageExcludesTheTimeWithoutANetwork(t *testing.T) {
	runFixture(t, []string{subjectDomain}, func(f *fixture) {
		f.setRelay(api.Info{Domain: observerDomain})
		f.stopRelay(subjectDomain)
		time.Sleep(day)
		f.stopRelay(referenceDomain)
		// The interval in which the network fails counts, and the one in which it returns does not.
		time.Sleep(ProbeInterval / 2)
		f.requireOutage(day - ProbeInterval/2)
		time.Sleep(5*day - ProbeInterval/2)
		f.requireOutage(day)
		f.setRelay(api.Info{Domain: referenceDomain})
		time.Sleep(day)
		f.requireOutage(2*day - ProbeInterval)
	})
}

func TestOutageIgnoresAWrongWallClock(t *testing.T) {
	runFixture(t, []string{subjectDomain}, func(f *fixture) {
		f.stopRelay(subjectDomain)
		f.clock.Step(30 * day)
		time.Sleep(day)
		f.requireOutage(day - ProbeInterval)
	})
}

func TestSuspendedProcessObservesAtMostTwoIntervals(t *testing.T) {
	start := time.Now()
	resumed := reading{start.Add(5 * day), start.Add(5 * day)}
	if observed := resumed.measureObserved(reading{start, start}, 1); observed != 2*ProbeInterval {
		t.Errorf("observed time is %v, expected %v", observed, 2*ProbeInterval)
	}
}

func TestEnrolledRelayIsObservedUntilItNamesOtherPartners(t *testing.T) {
	runFixture(t, nil, func(f *fixture) {
		isObserved := func() bool {
			_, isObserved := f.monitor.GetOutage(subjectDomain)
			return isObserved
		}
		if f.enroll(subjectDomain, referenceDomain) || isObserved() {
			f.t.Fatal("a relay that names another partner has enrolled")
		}
		if !f.enroll(subjectDomain, observerDomain) {
			f.t.Fatal("the enrollment has failed")
		}
		f.stop()
		f.stopRelay(subjectDomain)
		f.start()
		time.Sleep(4 * day)
		f.requireOutage(4*day - ProbeInterval)
		f.enroll(subjectDomain, observerDomain)
		f.requireOutage(0)

		f.setRelay(api.Info{Domain: subjectDomain})
		time.Sleep(ProbeInterval)
		f.takeProbeCount(subjectDomain)
		time.Sleep(day)
		if count := f.takeProbeCount(subjectDomain); count != 0 || isObserved() {
			f.t.Errorf("a former partner got %d probes and isObserved is %t, expected 0 and false", count, isObserved())
		}
	})
}

func TestEnrollmentsAreBounded(t *testing.T) {
	runFixture(t, []string{"named.example.com"}, func(f *fixture) {
		var results []bool
		for index := range maxOperatorEnrolled + 1 {
			results = append(results, f.enroll(fmt.Sprintf("r%d.example.com", index), observerDomain))
		}
		if expected := append(slices.Repeat([]bool{true}, maxOperatorEnrolled), false); !slices.Equal(results, expected) {
			f.t.Errorf("enrollments of one registered domain returned %v, expected %v", results, expected)
		}
		if !f.enroll("named.example.com", observerDomain) || !f.enroll("r0.example.com", observerDomain) {
			f.t.Error("a named or an enrolled relay is refused at the limit")
		}
		f.takeProbeCount(subjectDomain)
		for range 2 * enrollmentsPerHour {
			f.enroll(subjectDomain, observerDomain)
		}
		if count := f.takeProbeCount(subjectDomain); count != enrollmentsPerHour {
			f.t.Errorf("repeated enrollments caused %d probes, expected %d", count, enrollmentsPerHour)
		}
	})
}
