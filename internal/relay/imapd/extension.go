package imapd

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strings"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxPushedBytes is the size above which a pushed message comes without its content.
	maxPushedBytes = 256 << 10
	// maxRequestBytes limits the body of a tunneled API request.
	maxRequestBytes = 1 << 20
)

// runExtension serves XVOSTOK, which docs/imap.md specifies.
func (s *session) runExtension(c *command) error {
	c.expect(' ')
	switch name := c.readKeyword(); {
	case name == "API" && s.ServeAPI != nil:
		return s.runAPI(c)
	case name == "PUSH" && s.state == stateSelected:
		return s.runPush(c)
	}
	return newSyntaxError("expected XVOSTOK API, or XVOSTOK PUSH after SELECT")
}

func (s *session) runAPI(c *command) error {
	method, target := c.readArgument(), c.readArgument()
	var body []byte
	if c.expect(' '); !c.hasNext('{') {
		body = []byte(c.readString())
	} else if size := c.readLiteralSize(); size > maxRequestBytes {
		return newRefusal("TOOBIG", "the request body exceeds "+formatNumber(maxRequestBytes)+" bytes")
	} else if c.err == nil {
		release, err := s.reserveMemory(size)
		if err != nil {
			return err
		}
		body = make([]byte, size)
		_, _ = io.ReadFull(c.openLiteral(), body) // closeLiteral meets the same error.
		release()                                 // The API reserves for its own part.
		c.closeLiteral()
	}
	request, err := http.NewRequestWithContext(s.ctx, method, target, bytes.NewReader(body))
	if c.readEnd() != nil || err != nil || !strings.HasPrefix(target, "/") {
		return cmp.Or(c.err, newSyntaxError("expected an HTTP method and an absolute path"))
	}
	var holder account.Account
	err = s.scan(false, func(reader store.Reader) (err error) {
		if err = s.Accounts.CheckAccess(reader, s.owner); err == nil {
			holder, _, err = s.Accounts.Get(reader, s.owner)
		}
		return err
	})
	if err != nil {
		return err
	}
	status, response := s.ServeAPI(request, holder)
	if len(response) > contentOverheadBytes {
		release, err := s.reserveMemory(int64(len(response)))
		if err != nil {
			return err
		}
		defer release()
	}
	s.conn.Print("* XVOSTOK API ", formatNumber(status), " {", formatNumber(len(response)), "}\r\n")
	s.conn.CopyFrom(bytes.NewReader(response), int64(len(response)))
	s.conn.Print("\r\n")
	return nil
}

func (s *session) isPushing() bool { return s.selection != nil && s.selection.pushUID != 0 }

// runPush leaves the backlog to the reportChanges that precedes its completion.
func (s *session) runPush(c *command) error {
	c.expect(' ')
	firstUID := c.readNumber()
	if err := c.readEnd(); err != nil {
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
