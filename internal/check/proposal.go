package check

import (
	"slices"

	"example.org/vostok/internal/sim/history"
)

// A device records a list as a proposal before it publishes it. If a crash then hides the save,
// only the proposal tells the list's addresses and its first version.

// applyProposals gives each list the version with which it was proposed. The first event with
// a list has a greater one if a record relay was replaced in between, which needs no update.
func (u *user) applyProposals() {
	for index := 1; index < len(u.lists); index++ {
		list, previous := u.lists[index], u.lists[index-1]
		for _, proposal := range u.proposals {
			if proposal.digest == list.digest && proposal.at <= list.at && previous.version < proposal.version && proposal.version < list.version && !u.hasSaved(list) {
				list.version = proposal.version
			}
		}
	}
}

// hasSaved reports whether a ChangeSaved event has list and its version.
func (u *user) hasSaved(list *ownList) bool {
	return slices.ContainsFunc(list.origin.accountEvents, func(event history.Event) bool {
		return event.Kind == history.ChangeSaved && event.Version == list.version && event.List == list.digest
	})
}

// listPossibleLists returns u.lists, and between them the proposals that no other event has shown.
func (u *user) listPossibleLists() []*ownList {
	lists := slices.Clone(u.lists)
	for _, proposal := range u.proposals {
		// One that no list follows has not taken effect, or the audit would have found it.
		index := slices.IndexFunc(lists, func(list *ownList) bool { return list.version > proposal.version })
		if index > 0 && !slices.ContainsFunc(lists, func(list *ownList) bool { return list.digest == proposal.digest }) {
			lists = slices.Insert(lists, index, proposal)
		}
	}
	return lists
}
