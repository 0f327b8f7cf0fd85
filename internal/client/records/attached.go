package records

import (
	"slices"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

// attachedWrites are unconditional writes that share the requests, and with them the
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

func (w *attachedWrites) listPending(hosts []string) []api.RecordOperation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(w.pending), func(operation api.RecordOperation) bool { return !slices.Contains(hosts, operation.Relay) })
}

func (w *attachedWrites) confirm(operations []api.RecordOperation, results []api.RecordResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, result := range results {
		position := slices.Index(w.pending, operations[index])
		if position >= 0 && (result.Error == nil || result.Error.Code == api.CodeConflict) {
			w.pending, w.confirmed = slices.Delete(w.pending, position, position+1), append(w.confirmed, operations[index])
		}
	}
}
