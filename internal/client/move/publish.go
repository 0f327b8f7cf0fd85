package move

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
)

// storeProposal stores the change of state with the given ID, before any locator names its address.
func (c *Service) storeProposal(ctx context.Context, state *account.State, id api.ID) error {
	index := slices.IndexFunc(state.Changes, func(change account.Change) bool { return change.ID == id })
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		tx.Notify(store.TopicContact) // Run waits for announcementLockName, and adopts the proposal if this process dies.
		if a.Progress.Proposal = &state.Changes[index]; a.Progress.Proposal.RetiresLocator {
			return c.Outgoing.Contacts.ApproveCurrentContacts(tx)
		}
		return nil
	})
}

// adoptProposal completes the change that a crash or a failed commit has interrupted, and returns
// the account. The caller holds announcementLockName, so no change is in progress.
func (c *Service) adoptProposal(ctx context.Context) (*announce.Account, error) {
	if a, err := c.Records.ReadAccount(); err != nil || a.Progress.Proposal == nil {
		return a, err
	}
	if err := c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, _ time.Time) error {
		if proposal := a.Progress.Proposal; proposal != nil {
			a.State.Merge(&account.State{Changes: []account.Change{*proposal}})
		}
		a.Progress.Proposal = nil
		return nil
	}); err != nil {
		return nil, err
	}
	return c.Records.ReadAccount()
}

// publishChange writes the account record of changed. No device that lacks the change reads the new relay's
// copy while the record relays have it, so that copy then waits for the commit of the upload.
func (p *reconciliation) publishChange(ctx context.Context, previous *account.State, changed *announce.Account) ([]announce.CopyResult, error) {
	mergeCopies := func(hosts []string) ([]announce.CopyResult, error) {
		ctx, cancel := context.WithTimeout(ctx, p.proxy.GetMergeTimeout())
		defer cancel()
		return p.proxy.MergeCopies(ctx, changed, hosts)
	}
	hosts, newHost := changed.ListRecordHosts(), p.created.Domain()
	knownHosts := (&announce.Account{State: previous, Progress: changed.Progress}).ListRecordHosts()
	if p.created == "" || !previous.HasLease() || slices.Contains(knownHosts, newHost) || slices.Contains(changed.State.ListRecordRelays(), newHost) {
		return mergeCopies(hosts)
	}
	copies, err := mergeCopies(slices.DeleteFunc(hosts, func(host string) bool { return host == newHost }))
	if err != nil {
		return nil, err
	}
	if p.proxy.CountReached(p.created, previous.ListRecordRelays()) >= api.LeaseQuorum {
		p.proxy.PostponeCopy(newHost)
		return copies, nil
	}
	newCopy, err := mergeCopies([]string{newHost})
	return append(copies, newCopy...), err
}
