package queue

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const reasonBanned = "5.7.1 the operator of the sending relay has disabled the account"

// SetBanned starts or ends the refusal of the whole messages that are charged to owner,
// including those that are queued. A batch in flight may still arrive.
func (q *Queue) SetBanned(tx *store.Tx, owner address.Address, isBanned bool) {
	if key := store.NewKey(tableBanned).AppendString(owner.String()); isBanned {
		tx.Set(key, []byte{rowVersion})
	} else {
		tx.Delete(key)
	}
	tx.OnCommit(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if delete(q.banned, owner); isBanned {
			q.banned[owner] = true
		}
	})
}

// splitBanned shortens a.sections to a run that is either all banned or not at all, and reports which.
func (a *attempt) splitBanned() (areBanned bool) {
	q := a.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.banned) == 0 || len(a.sections) == 0 {
		return false
	}
	isBanned := func(each *section) bool { return !each.entry.IsSliced && q.banned[each.entry.terms.Owner] }
	areBanned = isBanned(a.sections[0])
	if end := slices.IndexFunc(a.sections, func(each *section) bool { return isBanned(each) != areBanned }); end >= 0 {
		a.sections, a.hasBacklog = a.sections[:end], true
	}
	return areBanned
}
