package queue

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	reasonBanned = "5.7.1 the operator of the sending relay has disabled the account"
	// ReasonCancelled is that of the refusal of a forward after CancelForwards.
	ReasonCancelled = "5.7.1 the operator has ended a forward to this relay"
)

// forwardPath identifies the forwards of one drain to one relay.
type forwardPath struct {
	owner  address.Address
	domain string
}

// CancelForwards refuses the whole messages that the drain of owner has queued for domain so far.
// A batch in flight may still arrive.
func (q *Queue) CancelForwards(tx *store.Tx, owner address.Address, domain string) error {
	head, err := loadHead(tx)
	if err != nil {
		return err
	}
	tx.Set(store.NewKey(tableCancelledForwards).AppendString(owner.String()).AppendString(domain), store.NewEncoder(rowVersion).PutUint(head.Sequence).Bytes())
	tx.OnCommit(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.cancelledThrough[forwardPath{owner, domain}] = head.Sequence
	})
	return nil
}

func (q *Queue) loadCancellation(key *store.KeyDecoder, value []byte) error {
	row := store.NewDecoder(value, rowVersion)
	q.cancelledThrough[forwardPath{address.Address(key.ReadString()), key.ReadString()}] = row.ReadUint()
	return row.Finish()
}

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

// splitRefused shortens a.sections to a run that is either all refused for one reason or not at all.
// It returns that reason, or an empty string.
func (a *attempt) splitRefused() (reason string) {
	q := a.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.banned)+len(q.cancelledThrough) == 0 || len(a.sections) == 0 {
		return ""
	}
	getReason := func(each *section) string {
		switch e := each.entry; {
		case e.IsSliced:
		case q.banned[e.terms.Owner]:
			return reasonBanned
		case e.terms.Origin.Kind == KindDrain && e.FirstTicket.Sequence <= q.cancelledThrough[forwardPath{e.terms.Owner, a.domain}]:
			return ReasonCancelled
		}
		return ""
	}
	reason = getReason(a.sections[0])
	if end := slices.IndexFunc(a.sections, func(each *section) bool { return getReason(each) != reason }); end >= 0 {
		a.sections, a.hasBacklog = a.sections[:end], true
	}
	return reason
}
