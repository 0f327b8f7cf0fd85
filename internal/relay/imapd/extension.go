package imapd

// maxPushedBytes is the size above which a pushed message comes without its content.
const maxPushedBytes = 256 << 10

// runExtension serves XVOSTOK, which docs/imap.md specifies.
func (s *session) runExtension(c *command) error {
	c.expect(' ')
	switch name := c.readKeyword(); {
	case name == "API" && s.ServeAPI != nil:
		return s.runAPI(c)
	case name == "ASYNC" && s.ServeAPI != nil:
		return s.startAPI(c)
	case name == "PUSH" && s.state == stateSelected:
		return s.runPush(c)
	}
	return newSyntaxError("expected XVOSTOK API, XVOSTOK ASYNC, or XVOSTOK PUSH after SELECT")
}

func (s *session) isPushing() bool { return s.selection != nil && s.selection.pushUID != 0 }

// runPush leaves the backlog to the reportChanges that precedes its completion.
func (s *session) runPush(c *command) error {
	c.expect(' ')
	firstUID := c.readNumber()
	if err := c.readEnd(); err != nil {
		return err
	}
	if err := s.confirmLeadership(); err != nil {
		return err
	}
	s.selection.pushUID = max(firstUID, 1)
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
	items := []fetchItem{{name: "INTERNALDATE"}, {name: "RFC822.SIZE"}, {name: "BODY[]", section: &section{}, maxSize: maxPushedBytes}}
	return s.visitPages([]span{unsent}, maxPageMessages, func(page []entry) error { return s.writePage(page, items) })
}
