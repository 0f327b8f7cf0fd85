package simtest

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/simtest/schedule"
)

const (
	maxEligibleAge = 3 * 365 * 24 * time.Hour
	// deliveryTime is how long after a send its recipient counts as having the message,
	// unless a fault intervenes.
	deliveryTime = time.Minute
)

// pair is a user and another user, as the first sees the second.
type pair struct{ user, peer uint32 }

// plan is the check.Plan of a finished run.
type plan struct {
	world *World
	// eligibleSince has the contacts whom a user must update.
	eligibleSince map[pair]time.Duration
	// isUndetermined overrides eligibleSince.
	isUndetermined, isBlocked, hasContact map[pair]bool
}

// newPlan derives the relations from the declarations, and from the commands and
// messages of the run.
func newPlan(w *World, events []history.Event) *plan {
	p := &plan{w, map[pair]time.Duration{}, map[pair]bool{}, map[pair]bool{}, map[pair]bool{}}
	for _, declaration := range w.schedule.Declarations {
		p.addDeclaration(declaration)
	}
	initiallyEligible := maps.Clone(p.eligibleSince)
	sentTimes, isAmbiguous := map[uint64]time.Duration{}, map[pair]bool{}
	for _, event := range events {
		relation := pair{event.User, event.Peer}
		switch event.Kind {
		case history.ChatSent:
			sentTimes[event.Message] = event.At
			p.recordSeenTime(relation, event.At)
		case history.ChatStored:
			// Mail that waits in the mailbox counts, because a change fetches it first.
			sent, isKnown := sentTimes[event.Message]
			if isKnown && !slices.ContainsFunc(events, isFault) {
				event.At = min(event.At, sent+deliveryTime)
			}
			switch retired, found := w.retirements[event.User]; {
			case !found || event.At < retired.start:
				p.recordSeenTime(relation, event.At)
			case !retired.isSaved || sent <= retired.end || w.hasImported(pair{event.Peer, event.User}):
				isAmbiguous[relation] = true // The sender may have written before the retirement, or to a later address.
			}
		}
	}
	for _, command := range w.relationCommands {
		if command.verb == "import" {
			p.recordSeenTime(command.pair, command.at)
		} else {
			p.isUndetermined[command.pair], p.isBlocked[command.pair] = true, true
		}
	}
	for relation := range isAmbiguous {
		if _, isEligible := p.eligibleSince[relation]; !isEligible && !p.isBlocked[relation] {
			p.isUndetermined[relation] = true
		}
	}
	// A device that is lost or restored may have been the only one to know a new contact.
	for _, event := range events {
		for relation := range p.eligibleSince {
			if _, isInitial := initiallyEligible[relation]; !isInitial && relation.user == event.User && (event.Kind == history.DeviceLost || event.Kind == history.DeviceRestored) {
				p.isUndetermined[relation] = true
			}
		}
	}
	return p
}

func isFault(event history.Event) bool { return event.Kind == history.FaultFired }

// relationCommand is a successful import, block or unblock.
type relationCommand struct {
	pair
	verb string
	at   time.Duration
}

func (d *device) recordRelation(verb string, peer *account) {
	kinds := map[string]history.Kind{"block": history.ContactBlocked, "unblock": history.ContactUnblocked, "import": history.ContactImported}
	d.recorder.Record(history.Event{Kind: kinds[verb], Peer: peer.index})
	w := d.world
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.relationCommands = append(w.relationCommands, relationCommand{pair{d.account.index, peer.index}, verb, w.getElapsed()})
}

func (w *World) hasImported(relation pair) bool {
	return slices.ContainsFunc(w.relationCommands, func(command relationCommand) bool { return command.pair == relation && command.verb == "import" })
}

// retirement is a command that asked to retire the locator. A stranger who writes after its end is not eligible.
type retirement struct {
	start, end time.Duration
	isSaved    bool
}

func (d *device) recordRetirement(start time.Duration, isSaved bool) {
	w := d.world
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, found := w.retirements[d.account.index]; !found {
		w.retirements[d.account.index] = retirement{start, w.getElapsed(), isSaved}
	}
}

func (p *plan) recordSeenTime(relation pair, at time.Duration) {
	if since, isKnown := p.eligibleSince[relation]; relation.user != relation.peer && (!isKnown || at < since) {
		p.eligibleSince[relation] = at
	}
}

func (p *plan) addDeclaration(declaration schedule.Line) {
	names := declaration.Arguments
	switch declaration.Verb {
	case "group":
		names = names[1:]
		for _, first := range names[1:] {
			for _, second := range names[1:] {
				// The creator's gossip introduces the other members to each other.
				relation := pair{p.world.getAccount(first).index, p.world.getAccount(second).index}
				if !p.hasContact[relation] {
					p.isUndetermined[relation] = true
				}
			}
		}
	case "contacts", "knows", "blocks":
	default:
		return
	}
	for _, name := range names[1:] {
		relations := []pair{{p.world.getAccount(names[0]).index, p.world.getAccount(name).index}}
		if declaration.Verb == "contacts" || declaration.Verb == "group" {
			relations = append(relations, pair{relations[0].peer, relations[0].user})
		}
		for _, relation := range relations {
			p.hasContact[relation], p.isBlocked[relation] = true, p.isBlocked[relation] || declaration.Verb == "blocks"
			if declaration.GetDuration("age", 0) < maxEligibleAge {
				p.eligibleSince[relation] = 0
			}
		}
	}
}

func (p *plan) ScanLocalUsers() iter.Seq[uint32] { return slices.Values(p.ListContacts(0)) }

func (p *plan) GetInitialAddresses(user uint32) []string {
	return strings.Split(history.FormatList(p.world.accounts[user].initialAddresses), ",")
}

func (p *plan) ListAnnouncers(recipient uint32) []uint32 { return p.ListContacts(recipient) }

func (p *plan) ListContacts(uint32) (users []uint32) {
	for _, owner := range p.world.accounts {
		users = append(users, owner.index)
	}
	return users
}

func (p *plan) GetEligibility(mover, contact uint32) (check.Eligibility, time.Duration) {
	relation := pair{mover, contact}
	since, isEligible := p.eligibleSince[relation]
	switch {
	case mover == contact:
	case p.isUndetermined[relation]:
		return check.Undetermined, 0
	case isEligible && !p.isBlocked[relation]:
		return check.Eligible, since
	}
	return check.Ineligible, 0
}

func (p *plan) HasContact(user, peer uint32) bool    { return p.hasContact[pair{user, peer}] }
func (p *plan) IsBlocked(user, peer uint32) bool     { return p.isBlocked[pair{user, peer}] }
func (p *plan) FindProcess(_, _ uint32) uint32       { return 0 }
func (p *plan) ListActivity(uint32) []check.Activity { return nil }
