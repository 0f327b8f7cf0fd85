package partner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/peer"
)

const (
	// maxEnrolled bounds the relays that the operator has not named, and maxOperatorEnrolled
	// those of one registered domain. A full table refuses, so that no stranger can displace a report.
	maxEnrolled         = 1024
	maxOperatorEnrolled = 4
	// enrollmentsPerHour bounds the probes that one registered domain can cause.
	enrollmentsPerHour = 120
	// firstRetryDelay doubles with each failed enrollment, up to ProbeInterval.
	firstRetryDelay = time.Second
)

// maintainEnrollment asks the partner at domain to observe this relay, until ctx is done. It
// repeats the request in each interval, because the partner may lose its store.
func (m *Monitor) maintainEnrollment(ctx context.Context, domain string) {
	for retryDelay := firstRetryDelay; ; {
		start, delay := m.options.Clock.Now(), ProbeInterval
		requestCtx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
		response, err := m.options.Peers.Call(requestCtx, domain, peer.KindPartner, nil)
		cancel()
		if err == nil && response.Status == peer.StatusOK {
			retryDelay = firstRetryDelay
		} else {
			delay, retryDelay = retryDelay, min(2*retryDelay, ProbeInterval)
		}
		if m.options.Clock.WaitUntil(ctx, start.Add(delay), m.wakes[domain]) != nil {
			return
		}
	}
}

// Announce makes the partners probe this relay at once. Call it after a shutdown notice was set or
// withdrawn: the relay may stop before their next round.
func (m *Monitor) Announce() {
	for _, wake := range m.wakes {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// ServePeer is the peer.Handler for peer.KindPartner, by which the sender enrolls. It probes the
// sender, so the outage of a relay that returns ends at once.
func (m *Monitor) ServePeer(ctx context.Context, request peer.Request) peer.Response {
	if err := m.enrollRelay(ctx, request.Sender); err != nil {
		m.options.Logger.Debug("enrollment of a partner relay failed", "error", err)
		return peer.Response{Status: peer.StatusUnavailable, Body: []byte("not enrolled, try again later")}
	}
	return peer.Response{Status: peer.StatusOK}
}

func (m *Monitor) enrollRelay(ctx context.Context, domain string) error {
	if !m.enrollments.Allow(address.GetRegisteredDomain(domain), 1) {
		return fmt.Errorf("more than %d enrollments per hour", enrollmentsPerHour)
	}
	probedAt := m.options.Clock.Now()
	info, err := m.probeRelay(ctx, domain)
	if err != nil {
		return err
	}
	answered := m.buildAnsweredRow(info)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case !answered.isEnrolled:
		return errors.New("the sender's partner_relays lacks this relay")
	case !m.hasCapacity(domain):
		return fmt.Errorf("%d relays, or %d of the sender's registered domain, are enrolled", maxEnrolled, maxOperatorEnrolled)
	}
	m.enrolledAt[domain] = probedAt
	return m.commitRows(ctx, map[string]row{domain: answered})
}

// hasCapacity needs the mutex.
func (m *Monitor) hasCapacity(domain string) bool {
	operator, count, operatorCount := address.GetRegisteredDomain(domain), 0, 0
	for other := range m.rows {
		if other != domain && !m.isNamed(other) {
			if count++; address.GetRegisteredDomain(other) == operator {
				operatorCount++
			}
		}
	}
	return m.isNamed(domain) || count < maxEnrolled && operatorCount < maxOperatorEnrolled
}
