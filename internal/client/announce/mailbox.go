package announce

import (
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
	for _, login := range a.State.ListRemovedLogins() {
		if !a.Progress.Drains[login.Address].Ended {
			mailboxes = append(mailboxes, Mailbox{Credentials: login, Draining: true})
		}
	}
	return mailboxes
}
