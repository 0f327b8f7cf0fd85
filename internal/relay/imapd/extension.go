package imapd

import "example.org/vostok/internal/format/mailbatch"

// runExtension serves XVOSTOK, which the package comment specifies.
func (s *session) runExtension(c *command) error {
	c.expect(' ')
	switch name := c.readKeyword(); {
	case name == "API" && s.ServeAPI != nil:
		return s.runAPI(c)
	case name == "ASYNC" && s.ServeAPI != nil:
		return s.startAPI(c)
	case name == "PUSH" && s.state == stateSelected:
		return s.runPush(c)
	case name == "BATCH" && s.state == stateSelected:
		return s.runBatch(c)
	}
	return newSyntaxError("expected XVOSTOK API or ASYNC, or XVOSTOK BATCH or PUSH after SELECT")
}

func (s *session) writeLiteralResponse(label string, literal []byte) {
	s.conn.Print("* XVOSTOK ", label, " {", formatNumber(len(literal)), "}\r\n")
	_, _ = s.conn.Write(literal) // The next read meets the same error.
	s.conn.Print("\r\n")
}

func (s *session) isPushing() bool { return s.selection != nil && s.selection.pushUID != 0 }

// runPush leaves the backlog to the reportChanges that precedes its completion.
func (s *session) runPush(c *command) error {
	c.expect(' ')
	firstUID := c.readNumber()
	isBatched := c.accept(' ')
	if isBatched && c.readKeyword() != "BATCH" {
		c.fail("expected BATCH after the UID")
	}
	if err := c.readEnd(); err != nil {
		return err
	}
	if err := s.confirmLeadership(); err != nil {
		return err
	}
	s.selection.pushUID, s.selection.isPushBatched = max(firstUID, 1), isBatched
	s.updateListening()
	return nil
}

func (s *session) stopPush() {
	if s.isPushing() {
		s.selection.pushUID = 0
		s.updateListening()
	}
}

func (s *session) pushMessages() error {
	selected := s.selection
	unsent := span{selected.uids.countThrough(selected.pushUID - 1), selected.uids.length}
	if unsent.start == unsent.end {
		return nil
	}
	selected.pushUID = selected.nextUID
	if selected.isPushBatched {
		return s.visitPages([]span{unsent}, batchPageMessages, s.writeBatches)
	}
	items := []fetchItem{{name: "INTERNALDATE"}, {name: "RFC822.SIZE"}, {name: "BODY[]", section: &section{}, maxSize: mailbatch.MaxMessageBytes}}
	return s.visitPages([]span{unsent}, maxPageMessages, func(page []entry) error { return s.writePage(page, items) })
}
