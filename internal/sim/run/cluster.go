package run

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/relay"
)

const (
	// DefaultSilenceTimeout is how long a host may be cut off before the others continue
	// without it. A host may always start that late.
	DefaultSilenceTimeout                     = 3 * time.Minute
	settlePollInterval, maxSettlePollInterval = 250 * time.Millisecond, 5 * time.Second
	// sortableTimeLayout makes the order of strings the order of times.
	sortableTimeLayout = "2006-01-02T15:04:05.000000000Z"
)

// The states of a host's relays. The greatest is the state of the network.
const (
	stateSettled  = "1 settled"
	stateBusy     = "2 busy"
	stateTimedOut = "3 timed out"
)

// networkSeed is what the relays of all hosts must have in common.
type networkSeed struct {
	ClockOrigin   time.Time
	AuthoritySeed [32]byte
	DKIMKeyPEM    []byte
}

func (r *runner) joinPeers() (*peer.Group, error) {
	encoded, err := r.settings.Scenario.Encode()
	if err != nil {
		return nil, err
	}
	return peer.Join(peer.Options{
		Hosts: r.options.Hosts, Index: r.options.HostIndex, SilenceTimeout: r.options.SilenceTimeout, StartTimeout: DefaultSilenceTimeout,
		RunID: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(encoded, "%#v", r.options.Hosts))),
	})
}

// agreeOnNetworkSeed returns the same one of the hosts' proposals on every host.
func (r *runner) agreeOnNetworkSeed(ctx context.Context) (seed networkSeed, err error) {
	seed.ClockOrigin = time.Now().UTC()
	rand.Read(seed.AuthoritySeed[:])
	if seed.DKIMKeyPEM, err = relay.GenerateDKIMKey(); err != nil {
		return seed, err
	}
	proposal, err := json.Marshal(seed)
	if err != nil {
		return seed, err
	}
	chosen, err := r.computeMaximum(ctx, string(proposal))
	if err != nil {
		return seed, err
	}
	err = json.Unmarshal([]byte(chosen), &seed)
	return seed, err
}

// agreeOnTime returns the latest of the times that the hosts propose.
func (r *runner) agreeOnTime(ctx context.Context, proposal time.Time) (time.Time, error) {
	latest, err := r.computeMaximum(ctx, proposal.UTC().Format(sortableTimeLayout))
	if err != nil {
		return time.Time{}, err
	}
	return time.Parse(sortableTimeLayout, latest)
}

// waitForPeers returns once every host has called it.
func (r *runner) waitForPeers(ctx context.Context) error {
	_, err := r.computeMaximum(ctx, "")
	return err
}

// computeMaximum is peer.Group.ComputeMaximum, and also acts on the loss of hosts.
func (r *runner) computeMaximum(ctx context.Context, value string) (string, error) {
	result, err := r.peers.ComputeMaximum(ctx, value)
	if err != nil || r.relays == nil {
		return result, err
	}
	if lost := r.peers.ListLost(); len(lost) > len(r.result.LostHosts) {
		domains := r.relays.ListRelaysLostWith(lost)
		r.result.LostHosts = lost
		r.lostRelays.Store(&domains)
		r.relays.SetLostHosts(lost)
		err = r.settings.WriteLostRelays(domains)
	}
	return result, err
}

func (r *runner) getLostRelays() []string {
	if domains := r.lostRelays.Load(); domains != nil {
		return *domains
	}
	return nil
}

// runBesidePeers returns once work has returned on every host. Meanwhile it keeps
// asking the others, so that work learns of a lost host.
func (r *runner) runBesidePeers(ctx context.Context, work func() error) error {
	result := make(chan error, 1)
	go func() { result <- work() }()
	for state := stateBusy; ; {
		select {
		case err := <-result:
			if state = stateSettled; err != nil {
				return err
			}
		case <-time.After(r.getPollInterval()):
		}
		if total, err := r.computeMaximum(ctx, state); err != nil && state == stateBusy && ctx.Err() != nil {
			return errors.Join(err, <-result)
		} else if err != nil || total == stateSettled {
			return err
		}
	}
}

// limitDeadline shortens a wait that starts at since to a third of the time until
// Options.StopAuditAt, so that no wait uses up the time of the audit.
func (r *runner) limitDeadline(since, deadline time.Time) time.Time {
	if r.options.StopAuditAt.IsZero() {
		return deadline
	}
	return clock.Earliest(deadline, since.Add(r.options.StopAuditAt.Sub(since)/3))
}

// gatherResults saves the results of all hosts and their report on the coordinator, so
// that a host which is lost after its check leaves no gap.
func (r *runner) gatherResults(ctx context.Context) error {
	directory := r.options.ReportDirectory
	own, err := os.ReadFile(filepath.Join(directory, report.FormatHostFileName(r.options.HostIndex)))
	if err != nil {
		return err
	}
	// Hosts may share directory, in which case a lost one may have left the file of an earlier run.
	copies := filepath.Join(directory, report.CopiesDirectoryName)
	isCoordinator, err := r.peers.Gather(ctx, own, func(content []byte) error { return report.CopyHost(copies, content) })
	if err != nil || !isCoordinator {
		return err
	}
	r.result.LostHosts = r.peers.ListLost()
	if err := errors.Join(report.WriteHost(directory, r.result), report.WriteHost(copies, r.result)); err != nil {
		return err
	}
	merged, err := report.Merge(copies)
	if err != nil {
		return err
	}
	return merged.Write(directory)
}

// getPollInterval keeps the first host below 400 requests per second.
func (r *runner) getPollInterval() time.Duration {
	return max(settlePollInterval, time.Duration(len(r.options.Hosts))*5*time.Millisecond)
}

// findBusyRelay returns the status of a relay of this host that is not idle, or nil.
// It asks the others only if the relay at previous is idle, because each answer costs
// CPU time in the measured window.
func (r *runner) findBusyRelay(ctx context.Context, previous *relay.Status) (*relay.Status, error) {
	var busy atomic.Pointer[relay.Status]
	visit := func(status relay.Status) {
		if !r.isSettled(status) {
			busy.Store(&status)
		}
	}
	if previous != nil {
		if err := r.relays.VisitRelayStatus(ctx, previous.Domain, visit); err != nil || busy.Load() != nil {
			return busy.Load(), err
		}
	}
	err := r.relays.VisitStatus(ctx, visit)
	return busy.Load(), err
}

// waitUntilSettled reports whether the relays of all hosts became idle before
// deadline. Once each host has been idle, all are asked again, because mail can pass
// to a relay that was already asked.
func (r *runner) waitUntilSettled(ctx context.Context, deadline time.Time) (bool, error) {
	var busy *relay.Status
	var isBusy bool
	deadline = r.limitDeadline(time.Now(), deadline)
	for isConfirming, needsPoll, started := false, true, time.Now(); ; {
		state := stateSettled
		if needsPoll {
			var err error
			busy, err = r.findBusyRelay(ctx, busy)
			// A relay that is too busy to answer must not start the audit on all hosts.
			if isBusy = busy != nil; errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && time.Now().Before(deadline) {
				isBusy, err = true, nil
			} else if err != nil {
				isBusy, state = true, stateTimedOut
			}
			if err := r.tolerateFailure(ctx, "wait until the relays have settled", err); err != nil {
				return false, err
			}
		}
		if isBusy {
			r.extendSettleSpan()
		}
		if busy != nil && time.Now().After(deadline) {
			state = stateTimedOut
			r.result.Errors = append(r.result.Errors, fmt.Sprintf("the time for settling has passed, and a relay still reports %+v", *busy))
		} else if isBusy {
			state = max(state, stateBusy)
		}
		state, err := r.computeMaximum(ctx, state)
		r.result.IsUnsettled = state == stateTimedOut && isBusy
		if err != nil || state == stateTimedOut || state == stateSettled && isConfirming {
			return err == nil && state == stateSettled, err
		}
		if isConfirming, needsPoll = state == stateSettled, state == stateSettled || isBusy; isConfirming {
			continue
		}
		// The error of the window's end stays below a twentieth of the wait.
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(max(r.getPollInterval(), min(time.Since(started)/20, maxSettlePollInterval))):
		}
	}
}
