package imapd

import (
	"cmp"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// runAppend delivers a message to the session's own mailbox. One that the mailbox
// has is not stored again, so a device can repeat a copy whose reply it lost. Flags and dates in the
// command are ignored.
func (s *session) runAppend(c *command) error {
	name := c.readArgument()
	if c.expect(' '); c.hasNext('(') {
		c.readList(func() { c.readFlag() })
		c.expect(' ')
	}
	if c.hasNext('"') {
		c.readString()
		c.expect(' ')
	}
	size := c.readLiteralSize()
	if err := cmp.Or(c.err, checkMailboxName(name)); err != nil {
		return err
	}
	if size > s.MaxMessageBytes {
		return newRefusal("TOOBIG", "the message exceeds "+formatNumber(s.MaxMessageBytes)+" bytes")
	}
	received, err := s.conn.ReadMessage(s.ctx, s.Store, s.Memory, c.openLiteral(), func() {})
	if err != nil {
		return err
	}
	defer received.Release(s.ctx)
	stopWatch := s.conn.Watch(received.Reservation)
	c.closeLiteral()
	if stopWatch(); c.readEnd() != nil {
		return c.err
	}
	message, _, failure := intake.CheckBody(s.ctx, s.Store, received.Envelope)
	if failure != nil {
		return convertResult(*failure, "UNAVAILABLE")
	}
	var uid uint32
	var result envelope.Result
	var status mailbox.Status
	err = s.Store.Update(s.ctx, func(tx *store.Tx) (err error) {
		if err = s.Accounts.CheckAccess(tx, s.owner); err == nil {
			uid, result, err = s.Mailboxes.Append(tx, s.owner, message)
		}
		if err == nil {
			status, err = s.Mailboxes.GetStatus(tx, s.owner)
		}
		return err
	})
	if err != nil || result.Status != envelope.Delivered {
		return cmp.Or(err, convertResult(result, "OVERQUOTA"))
	}
	if uid != 0 {
		c.code = "APPENDUID " + formatNumber(status.UIDValidity) + " " + formatNumber(uid)
	}
	return nil
}

func convertResult(result envelope.Result, deferredCode string) error {
	if result.Status == envelope.Deferred {
		return newRefusal(deferredCode, result.Reason)
	}
	return newRefusal("CANNOT", result.Reason)
}
