package imapd

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const inboxName = "INBOX"

func refuseOtherMailbox(*session, *command) error {
	return newRefusal("CANNOT", "INBOX is the only mailbox")
}

func checkMailboxName(name string) error {
	if !strings.EqualFold(name, inboxName) {
		return newRefusal("NONEXISTENT", "INBOX is the only mailbox")
	}
	return nil
}

// readInboxName reads the last argument of a command, which must name the INBOX.
func (c *command) readInboxName() error {
	name := c.readArgument()
	return cmp.Or(c.readEnd(), checkMailboxName(name))
}

func (s *session) runSubscribe(c *command) error { return c.readInboxName() }

func (s *session) runNamespace(c *command) error {
	if err := c.readEnd(); err != nil {
		return err
	}
	s.conn.Print("* NAMESPACE ((\"\" \"/\")) NIL NIL\r\n")
	return nil
}

func (s *session) runList(c *command, name string) error {
	reference, pattern := c.readArgument(), c.readArgument()
	if err := c.readEnd(); err != nil {
		return err
	}
	if pattern == "" { // a request for the delimiter (RFC 3501 section 6.3.8)
		s.conn.Print("* ", name, " (\\Noselect) \"/\" \"\"\r\n")
	} else if matchInbox(reference + pattern) {
		s.conn.Print("* ", name, " (\\Noinferiors) \"/\" INBOX\r\n")
	}
	return nil
}

// matchInbox treats both wildcards alike, because the name has no delimiter.
func matchInbox(pattern string) bool {
	isMatch, _ := path.Match(strings.ReplaceAll(strings.ToUpper(pattern), "%", "*"), inboxName) // An error is no match.
	return isMatch && !strings.ContainsAny(pattern, `?[\`)
}

// getStatus confirms that this node is current.
func (s *session) getStatus() (status mailbox.Status, err error) {
	if err := s.confirmLeadership(); err != nil {
		return status, err
	}
	err = s.Store.ViewLocal(s.ctx, func(reader store.Reader) error {
		if err := s.Accounts.CheckAccess(reader, s.owner); err != nil {
			return err
		}
		status, err = s.Mailboxes.GetStatus(reader, s.owner)
		return err
	})
	return status, err
}

func (s *session) runStatus(c *command) error {
	name := c.readArgument()
	var items []string
	c.expect(' ')
	c.readList(func() { items = append(items, c.readKeyword()) })
	if err := cmp.Or(c.readEnd(), checkMailboxName(name)); err != nil {
		return err
	}
	status, err := s.getStatus()
	values := map[string]int64{
		"MESSAGES": int64(status.MessageCount), "RECENT": 0, "UIDNEXT": int64(status.NextUID), "UIDVALIDITY": int64(status.UIDValidity),
		"UNSEEN": 0, "DELETED": 0, "SIZE": status.ChatBytes + status.UpdateBytes, "APPENDLIMIT": s.MaxMessageBytes,
	}
	if err == nil && (slices.Contains(items, "UNSEEN") || slices.Contains(items, "DELETED")) {
		values["UNSEEN"], values["DELETED"], err = s.countFlags()
	}
	if err != nil {
		return err
	}
	for index, item := range items {
		value, isKnown := values[item]
		if !isKnown {
			return newSyntaxError(fmt.Sprintf("unknown status item %.20s", item))
		}
		items[index] += " " + formatNumber(value)
	}
	s.conn.Print("* STATUS INBOX (", strings.Join(items, " "), ")\r\n")
	return nil
}

func (s *session) countFlags() (unseenCount, deletedCount int64, err error) {
	for firstUID, rowCount := uint32(0), maxScanRows; rowCount == maxScanRows && err == nil; {
		rowCount = 0
		err = s.scan(firstUID > 0, func(reader store.Reader) error {
			return s.Mailboxes.Scan(reader, s.owner, firstUID, func(message mailbox.Message) (bool, error) {
				if message.Flags&mailbox.FlagSeen == 0 {
					unseenCount++
				}
				if message.Flags&mailbox.FlagDeleted != 0 {
					deletedCount++
				}
				firstUID, rowCount, s.rowCount = message.UID+1, rowCount+1, s.rowCount+1
				return rowCount < maxScanRows, nil
			})
		})
	}
	return unseenCount, deletedCount, err
}

func (s *session) runGetQuotaRoot(c *command) error {
	if err := c.readInboxName(); err != nil {
		return err
	}
	s.catchUp.hasRequestedQuota = true
	var advice string
	err := s.scan(false, func(reader store.Reader) (err error) {
		if s.MoveLinks != nil {
			advice, _, err = s.MoveLinks.FormatAdvice(reader, s.owner)
		}
		return err
	})
	if err != nil || advice == "" {
		s.conn.Print("* QUOTAROOT INBOX \"\"\r\n")
		return cmp.Or(err, s.writeQuota())
	}
	// The name of a second root is the only text of a relay that every Delta Chat shows,
	// in its connectivity view. The advice has no character that needs an escape.
	s.conn.Print("* QUOTAROOT INBOX \"\" \"", advice, "\"\r\n* QUOTA \"", advice, "\" (STORAGE 0 1)\r\n")
	return s.writeQuota()
}

func (s *session) runGetQuota(c *command) error {
	if root := c.readArgument(); c.readEnd() != nil || root != "" {
		return cmp.Or(c.err, newRefusal("NONEXISTENT", `the only quota root is ""`))
	}
	return s.writeQuota()
}

// writeQuota reports chat alone, in units of 1,024 bytes (RFC 9208 section 5.1).
// Updates have a quota of their own, on which the user has no influence.
func (s *session) writeQuota() error {
	var status mailbox.Status
	err := s.scan(false, func(reader store.Reader) (err error) {
		status, err = s.Mailboxes.GetStatus(reader, s.owner)
		return err
	})
	if err == nil {
		limit := s.Mailboxes.GetLimits().ChatQuotaBytes
		s.conn.Print("* QUOTA \"\" (STORAGE ", formatNumber((status.ChatBytes+1023)>>10), " ", formatNumber(max(limit>>10, 1)), ")\r\n")
	}
	return err
}
