package records

import (
	"slices"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/format/record"
)

// attachedWrites are writes that share the requests, and with them the
// commits, of the account record. It is safe for concurrent use.
type attachedWrites struct {
	mutex              sync.Mutex
	pending, confirmed []api.RecordOperation
}

func listWrites(hosts []string, key record.Key, sealed record.Record) (operations []api.RecordOperation) {
	for _, host := range hosts {
		operations = append(operations, api.RecordOperation{Relay: host, Key: key, Write: &sealed})
	}
	return operations
}

// AttachWrite sends a write along with the next MergeCopies to each of hosts.
func (p *RecordProxy) AttachWrite(hosts []string, key record.Key, sealed record.Record) {
	p.attached.mutex.Lock()
	defer p.attached.mutex.Unlock()
	p.attached.pending = append(p.attached.pending, listWrites(hosts, key, sealed)...)
}

// AttachLocator is AttachWrite for the locator of changed. Each host takes it only together with the account
// record of changed, so that no contact learns an address that the devices cannot. Its hosts are therefore
// those that keep the account record of both previous and changed. It returns the key for ListConfirmed.
//
// It attaches nothing if the account has siblings. One of them may have retired the locator, and a
// host that has missed that change reports no conflict.
func (p *RecordProxy) AttachLocator(previous *account.State, changed *announce.Account) (record.Key, error) {
	if changed.State.HasSiblings() {
		return record.Key{}, nil
	}
	knownHosts, nextHosts := (&announce.Account{State: previous, Progress: changed.Progress}).ListRecordHosts(), changed.ListRecordHosts()
	hosts := slices.DeleteFunc(slices.Clone(changed.State.ListLocatorHosts()), func(host string) bool {
		return !slices.Contains(knownHosts, host) || !slices.Contains(nextHosts, host)
	})
	// A confirmed locator stands for the invite records too, which ReconcileLocator writes with it.
	if invitationWrites, err := p.client.listInvitationWrites(changed, hosts); err != nil || len(invitationWrites) > 0 {
		return record.Key{}, err
	}
	key, sealed, err := p.client.SealLocator(changed)
	if err != nil {
		return key, err
	}
	writes := listWrites(hosts, key, sealed)
	for index := range writes {
		writes[index].IfPreviousWritten = true
	}
	p.attached.mutex.Lock()
	defer p.attached.mutex.Unlock()
	p.attached.pending = append(writes, p.attached.pending...)
	return key, nil
}

// ListConfirmed returns the hosts that have the attached write of key, or a greater record.
func (p *RecordProxy) ListConfirmed(key record.Key) (hosts []string) {
	p.attached.mutex.Lock()
	defer p.attached.mutex.Unlock()
	for _, operation := range p.attached.confirmed {
		if operation.Key == key {
			hosts = append(hosts, operation.Relay)
		}
	}
	return hosts
}

// listPending returns the writes for hosts. Those with IfPreviousWritten come first, and only if isFirstWrite: a later
// write has a sibling's changes too, which may have retired that locator.
func (w *attachedWrites) listPending(hosts []string, isFirstWrite func(host string) bool) []api.RecordOperation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(w.pending), func(operation api.RecordOperation) bool {
		return !slices.Contains(hosts, operation.Relay) || operation.IfPreviousWritten && !isFirstWrite(operation.Relay)
	})
}

func (w *attachedWrites) confirm(operations []api.RecordOperation, results []api.RecordResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, result := range results {
		position := slices.Index(w.pending, operations[index])
		if position >= 0 && (result.Error == nil || result.Error.Code == api.CodeConflict && !operations[index].IfPreviousWritten) {
			w.pending, w.confirmed = slices.Delete(w.pending, position, position+1), append(w.confirmed, operations[index])
		}
	}
}
