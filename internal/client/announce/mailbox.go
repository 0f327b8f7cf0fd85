package announce

import (
	"slices"

	"example.org/vostok/internal/api"
)

// Mailbox is an address that the device fetches.
type Mailbox struct {
	api.Credentials
	Draining bool
}

// ListMailboxes returns the current addresses, then the draining ones, each
// group newest first.
func (a *Account) ListMailboxes() []Mailbox {
	var mailboxes []Mailbox
	for _, current := range a.State.ListAddresses() {
		login, _ := a.State.FindCredentials(current)
		mailboxes = append(mailboxes, Mailbox{Credentials: login})
	}
	for _, removed := range a.State.ListRemovedAddresses() {
		if !a.Progress.Drains[removed].Ended {
			login, _ := a.State.FindCredentials(removed)
			mailboxes = append(mailboxes, Mailbox{Credentials: login, Draining: true})
		}
	}
	return mailboxes
}

// ListWatchedDomains returns the former relays whose lineage shows whether they still have an address as retired. It
// omits those from which the list is hidden, since a probe would show them the current relay.
func (a *Account) ListWatchedDomains() (domains []string) {
	for owner, drain := range a.Progress.Drains {
		if drain.IsWatched() && !a.State.IsHiddenFrom(owner) {
			domains = append(domains, owner.Domain())
		}
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}
