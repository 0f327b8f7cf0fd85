package partner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
)

const (
	// ProbeInterval is the time between two rounds of probes.
	ProbeInterval = time.Hour
	// requestTimeout is in real time.
	requestTimeout   = 10 * time.Second
	concurrentProbes = 64
	// maxSilence ends the observation of an enrolled relay. Contacts expire a day later.
	maxSilence = 3 * 365 * 24 * time.Hour
)

// Options are the dependencies and settings of a Monitor. All are required.
type Options struct {
	Domain string
	// Partners are the relays that the operator has named.
	Partners []string
	Store    *store.Store
	Peers    peer.Caller
	// Clock must be steady, so that a wrong wall clock lengthens no outage.
	Clock  *clock.Clock
	Logger *slog.Logger
	// GetInfo asks a relay for its description.
	GetInfo func(ctx context.Context, domain string) (api.Info, error)
	// ListReferences returns further relays, whose answer shows that this relay's network works.
	ListReferences func() []string
}

// Monitor probes the observed relays and stores their outages. It is safe for concurrent use.
type Monitor struct {
	options     Options
	enrollments *ratelimit.Limiter[string]
	// wakes has a channel for the enrollment with each partner.
	wakes map[string]chan struct{}

	// mutex is held from the computation of a change until its commit.
	mutex sync.Mutex
	rows  map[string]row
	// lastRound is the start of the last round, or else the time of Open, so the time in which
	// no Monitor ran is in no interval. wasConnected means that a relay answered in that round.
	lastRound    reading
	wasConnected bool
	// enrolledAt has the last enrollment of each relay since the last round.
	enrolledAt map[string]time.Time
}

// Open loads the stored outages, which Run then maintains.
func Open(ctx context.Context, options Options) (*Monitor, error) {
	m := &Monitor{
		options: options, lastRound: readClock(options.Clock), enrolledAt: map[string]time.Time{},
		enrollments: ratelimit.New[string](options.Clock, enrollmentsPerHour, time.Hour), wakes: map[string]chan struct{}{},
	}
	for _, domain := range options.Partners {
		m.wakes[domain] = make(chan struct{}, 1)
	}
	err := options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		m.rows, err = loadRows(reader)
		return err
	})
	return m, err
}

// GetOutage returns the report about domain, and false if the monitor does not observe it.
func (m *Monitor) GetOutage(domain string) (api.OutageReport, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.rows[domain]
	// The outage grows between rounds too, so that all devices compute the same start from it.
	if stored.silence > 0 && m.wasConnected {
		stored.silence += readClock(m.options.Clock).measureObserved(m.lastRound, m.options.Clock.Scale())
	}
	// The relay may have run for up to one interval after its last answer.
	report := api.OutageReport{Duration: api.Duration(max(stored.silence-ProbeInterval, 0)), ClosingDate: stored.closingDate}
	return report, stored.isEnrolled || m.isNamed(domain)
}

func (m *Monitor) isNamed(domain string) bool { return slices.Contains(m.options.Partners, domain) }

// Run probes the observed relays, and enrolls this one with its partners, until ctx is done.
func (m *Monitor) Run(ctx context.Context) error {
	var enrollments sync.WaitGroup
	defer enrollments.Wait()
	for _, domain := range m.options.Partners {
		enrollments.Go(func() { m.maintainEnrollment(ctx, domain) })
	}
	for {
		start := readClock(m.options.Clock)
		if err := m.runRound(ctx, start); err != nil && ctx.Err() == nil {
			m.options.Logger.Error("cannot store the outages of partner relays", "error", err)
		}
		if m.options.Clock.WaitUntil(ctx, start.time.Add(ProbeInterval), nil) != nil {
			return nil
		}
	}
}

// reading is one of the monitor's clock, together with one of the system's monotonic clock.
type reading struct{ time, monotonic time.Time }

func readClock(timeSource *clock.Clock) reading { return reading{timeSource.Now(), time.Now()} }

// measureObserved returns the time since previous, without what exceeds two intervals of the
// monotonic clock: the process was then suspended. A clock.Jump counts in full.
func (r reading) measureObserved(previous reading, scale float64) time.Duration {
	elapsed := time.Duration(float64(r.monotonic.Sub(previous.monotonic)) * scale)
	return r.time.Sub(previous.time) - max(elapsed-2*ProbeInterval, 0)
}

// startRound stores the outages as GetOutage has reported them, so that a crash or a network
// failure during the probes shortens none. It returns the time since the last round.
func (m *Monitor) startRound(ctx context.Context, start reading) (observed time.Duration, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	observed, changed := max(start.measureObserved(m.lastRound, m.options.Clock.Scale()), 0), map[string]row{}
	for domain, current := range m.rows {
		if current.silence > 0 && m.wasConnected {
			current.silence += observed
			changed[domain] = current
		}
	}
	m.lastRound = start
	return observed, m.commitRows(ctx, changed)
}

// runRound probes each observed relay. An outage begins with the time since the last
// round, unless this relay's own network has failed.
func (m *Monitor) runRound(ctx context.Context, start reading) error {
	observed, startErr := m.startRound(ctx, start)
	m.mutex.Lock()
	domains := slices.AppendSeq(slices.Clone(m.options.Partners), maps.Keys(m.rows))
	m.mutex.Unlock()
	domains = slices.Compact(slices.Sorted(slices.Values(domains)))
	answers := m.probeRelays(ctx, domains)
	isConnected := len(answers) > 0 || len(domains) > 0 && m.isConnected(ctx, domains)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.wasConnected = isConnected
	changed := map[string]row{}
	for _, domain := range domains {
		current, increment := m.rows[domain], observed
		if enrolledAt, hasEnrolled := m.enrolledAt[domain]; hasEnrolled {
			increment = min(increment, start.time.Sub(enrolledAt))
		}
		if info, hasAnswered := answers[domain]; hasAnswered {
			current = m.buildAnsweredRow(info)
		} else if isConnected && current.silence == 0 {
			current.silence = max(increment, 0)
		}
		if !m.isNamed(domain) && (!current.isEnrolled || current.silence > maxSilence) {
			current = row{}
		}
		changed[domain] = current
	}
	maps.DeleteFunc(m.enrolledAt, func(_ string, enrolledAt time.Time) bool { return enrolledAt.Before(start.time) })
	return errors.Join(startErr, m.commitRows(ctx, changed))
}

// isConnected reports whether a relay other than the silent ones answers. A relay that
// knows only one other asks itself, which still needs DNS and its public address.
func (m *Monitor) isConnected(ctx context.Context, silent []string) bool {
	references := slices.DeleteFunc(m.options.ListReferences(), func(domain string) bool { return slices.Contains(silent, domain) })
	if len(references) == 0 && len(silent) == 1 {
		references = []string{m.options.Domain}
	}
	return slices.ContainsFunc(references, func(domain string) bool {
		_, err := m.probeRelay(ctx, domain)
		return err == nil
	})
}

// probeRelays returns the description of each relay that answers.
func (m *Monitor) probeRelays(ctx context.Context, domains []string) map[string]api.Info {
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(concurrentProbes)
	answers := map[string]api.Info{}
	for _, domain := range domains {
		probes.Go(func() error {
			if info, err := m.probeRelay(ctx, domain); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[domain] = info
			}
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
	return answers
}

func (m *Monitor) probeRelay(ctx context.Context, domain string) (api.Info, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := m.options.GetInfo(ctx, domain)
	if err == nil && info.Domain != domain {
		err = fmt.Errorf("the relay that answers for %s is %.80q", domain, info.Domain)
	}
	return info, err
}

func (m *Monitor) buildAnsweredRow(info api.Info) row {
	answered := row{isEnrolled: slices.Contains(info.PartnerRelays, m.options.Domain)}
	if info.Shutdown != nil {
		answered.closingDate = info.Shutdown.Date.UTC()
	}
	return answered
}
