package announce

import (
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// maxRecoveries bounds the steps of one pass that a recheck ends, so that a relay
// that answers only status requests cannot keep a slow upload from finishing.
const maxRecoveries = 4

// Recheck is an announcement that a relay may hold and release, and whose status
// the pass lacks.
type Recheck struct {
	ID    api.ID
	Login api.Credentials
}

// listRechecks returns the announcements whose amendment or cancellation must not
// wait for step if their relay answers.
func (p *Pass) listRechecks(state *account.State, step Step) (rechecks []Recheck) {
	if step.Action == ActionWait || step.Action == ActionReadRecipients || p.recoveryCount >= maxRecoveries {
		return nil
	}
	for _, entry := range state.Announcements {
		observed, isObserved := p.observations[entry.ID]
		// A sibling can upload an older list at any time after the relay had none.
		isUnknown := observed.status.State == "" && (isObserved || step.Action == ActionObserve)
		if isUnknown && entry.IsOpen() && entry.OfferedVersion != 0 && entry.Holder == "" && entry.ID != step.Announcement.ID {
			login, _ := state.FindCredentials(entry.Outbox)
			rechecks = append(rechecks, Recheck{ID: entry.ID, Login: login})
		}
	}
	return rechecks
}

// applyRecovery records the status that has ended abandoned, whose own effect is unknown.
func (p *Pass) applyRecovery(a *Account, abandoned Step, report Report, now time.Time) {
	p.recoveryCount++
	delete(p.observations, abandoned.Announcement.ID)
	for _, host := range abandoned.Hosts {
		visit := p.copies[host]
		visit.isSlow = true
		p.copies[host] = visit
	}
	if entry, found := a.State.FindAnnouncement(report.ID); found {
		delete(p.probes, entry.Outbox)
		p.Apply(a, newStep(ActionObserve, a.State, entry), Result{Status: report.Status}, now)
	}
}
