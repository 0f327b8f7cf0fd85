package imapd

import (
	"cmp"
	"slices"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// maxLoggedRanges bounds a deletionLog.
const maxLoggedRanges = 512

// deletionLog has every UID that may have the flag \Deleted, so that only the
// first expunge of a session scans the whole mailbox.
type deletionLog struct{ ranges []numberRange }

func newCompleteRanges() []numberRange { return []numberRange{{1, 0}} }

func (l *deletionLog) add(uid uint32) {
	switch last := len(l.ranges) - 1; {
	case last >= 0 && l.ranges[last].last == 0: // The log covers everything.
	case last >= 0 && l.ranges[last].last+1 == uid:
		l.ranges[last].last = uid
	case len(l.ranges) < maxLoggedRanges:
		l.ranges = append(l.ranges, numberRange{uid, uid})
	default:
		l.ranges = newCompleteRanges()
	}
}

// deletionLogs has the logs of all sessions. It is safe for concurrent use.
type deletionLogs struct {
	mutex sync.Mutex
	logs  map[address.Address][]*deletionLog
}

func (d *deletionLogs) create(owner address.Address) *deletionLog {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.logs == nil {
		d.logs = map[address.Address][]*deletionLog{}
	}
	log := &deletionLog{newCompleteRanges()}
	d.logs[owner] = append(d.logs[owner], log)
	return log
}

func (d *deletionLogs) remove(owner address.Address, log *deletionLog) {
	if log == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.logs[owner] = slices.DeleteFunc(d.logs[owner], func(other *deletionLog) bool { return other == log }); len(d.logs[owner]) == 0 {
		delete(d.logs, owner)
	}
}

// record adds messages to the logs of owner, once their flag may be stored.
func (d *deletionLogs) record(owner address.Address, messages []entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, log := range d.logs[owner] {
		for _, message := range messages {
			log.add(message.UID)
		}
	}
}

// swap replaces the contents of log, and returns the previous ones.
func (d *deletionLogs) swap(log *deletionLog, ranges []numberRange) (previous []numberRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, log.ranges = log.ranges, ranges
	return previous
}

// restore adds a message to one log.
func (d *deletionLogs) restore(log *deletionLog, uid uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log.add(uid)
}

func (s *session) runClose(c *command) (err error) {
	if err = c.readEnd(); err == nil && !s.selection.isReadOnly {
		err = s.expungeAll()
	}
	if err == nil {
		s.unselect()
	}
	return err
}

// runExpunge leaves the EXPUNGE responses to reportChanges.
func (s *session) runExpunge(c *command) error {
	var set []numberRange
	if c.isUID {
		c.expect(' ')
		set = c.readNumberSet()
	}
	if err := cmp.Or(c.readEnd(), s.selection.checkWritable()); err != nil {
		return err
	}
	if c.isUID {
		return s.expungeSpans(s.selection.uids.resolveSet(set, true), func(uint32) {})
	}
	return s.expungeAll()
}

func (s *session) expungeAll() error {
	selected, logs := s.selection, &s.server.deletions
	if selected.deletions == nil {
		selected.deletions = logs.create(s.owner)
	}
	candidates := logs.swap(selected.deletions, nil)
	// Another session may have flagged mail that this one has not been told of.
	status, err := s.getStatus()
	if err != nil || slices.ContainsFunc(candidates, func(uids numberRange) bool { return cmp.Or(uids.last, status.NextUID-1) >= selected.nextUID }) {
		logs.swap(selected.deletions, newCompleteRanges())
	}
	if err != nil {
		return err
	}
	err = s.expungeSpans(selected.uids.resolveSet(candidates, true), func(uid uint32) { logs.restore(selected.deletions, uid) })
	if err != nil {
		logs.swap(selected.deletions, newCompleteRanges())
	}
	return err
}

// expungeSpans deletes the messages in spans that have the flag \Deleted. It passes
// to keep those that stay because a linked device lacks them.
func (s *session) expungeSpans(spans []span, keep func(uid uint32)) error {
	selected := s.selection
	selected.expunged = nil
	return s.visitPages(spans, maxScanRows, func(page []entry) error {
		var uids, keptUIDs []uint32
		for _, message := range page {
			if message.Flags&mailbox.FlagDeleted != 0 {
				uids = append(uids, message.UID)
				if len(selected.expunged) < maxLoggedRanges {
					selected.expunged = appendSpan(selected.expunged, span{message.index, message.index + 1})
				}
			}
		}
		if len(uids) == 0 {
			return nil
		}
		err := s.Store.Update(s.ctx, func(tx *store.Tx) error {
			devices, err := s.Mailboxes.ListDevices(tx, s.owner)
			keptUIDs = slices.DeleteFunc(slices.Clone(uids), func(uid uint32) bool {
				return !slices.ContainsFunc(devices, func(device mailbox.Device) bool { return device.Cursor < uid })
			})
			if err != nil {
				return err
			}
			return s.Mailboxes.Expunge(tx, s.owner, uids)
		})
		for _, uid := range keptUIDs {
			keep(uid)
		}
		return err
	})
}
