package imapd

import (
	"cmp"
	"encoding/base64"
	"strings"

	"example.org/vostok/internal/address"
)

// capabilities are the same before and after the login, which saves clients a
// round trip. Older versions of Delta Chat look for XCHATMAIL and XDELTAPUSH.
const capabilities = "IMAP4rev1 AUTH=PLAIN SASL-IR LITERAL+ ID IDLE UIDPLUS UNSELECT NAMESPACE QUOTA QUOTA=RES-STORAGE METADATA XCHATMAIL XVOSTOK"

func (s *session) formatCapabilities() string {
	text := capabilities + " APPENDLIMIT=" + formatNumber(s.MaxMessageBytes)
	if s.AddDeviceToken != nil {
		text += " XDELTAPUSH"
	}
	return text
}

func (s *session) runCapability(c *command) error {
	if err := c.readEnd(); err != nil {
		return err
	}
	s.conn.Print("* CAPABILITY ", s.formatCapabilities(), "\r\n")
	return nil
}

func (s *session) runNoop(c *command) error { return c.readEnd() }

func (s *session) runLogout(c *command) error {
	if err := c.readEnd(); err != nil {
		return err
	}
	s.logOut("", "logging out")
	s.isAborted = false
	return nil
}

// runID ignores what the client says of itself (RFC 2971).
func (s *session) runID(c *command) error {
	c.expect(' ')
	c.readItemOrList(func() { s.isDeltaChat = c.readString() == "Delta Chat" || s.isDeltaChat })
	if err := c.readEnd(); err != nil {
		return err
	}
	s.conn.Print("* ID (\"name\" \"Vostok\")\r\n")
	return nil
}

func (s *session) runLogin(c *command) error {
	userName, password := c.readArgument(), c.readArgument()
	if err := c.readEnd(); err != nil {
		return err
	}
	return s.logIn(c, userName, password)
}

// runAuthenticate implements PLAIN (RFC 4616), with an optional initial response
// (RFC 4959).
func (s *session) runAuthenticate(c *command) error {
	c.expect(' ')
	if mechanism := c.readKeyword(); mechanism != "PLAIN" {
		return cmp.Or(c.err, newRefusal("CANNOT", "the only mechanism is PLAIN"))
	}
	if !c.accept(' ') && c.readEnd() == nil {
		s.conn.Print("+ \r\n")
		c.readLine()
	}
	response, err := base64.StdEncoding.DecodeString(c.readWhile("a response", isAtomCharacter))
	fields := strings.Split(string(response), "\x00")
	if c.readEnd() != nil || err != nil || len(fields) != 3 {
		return newSyntaxError("expected a PLAIN response in base64")
	}
	if fields[0] != "" && fields[0] != fields[1] {
		return newRefusal("AUTHORIZATIONFAILED", "authorization identity must be empty or equal the user name")
	}
	return s.logIn(c, fields[1], fields[2])
}

func (s *session) logIn(c *command, userName, password string) error {
	owner, err := address.Parse(userName)
	if err != nil {
		return newRefusal("AUTHENTICATIONFAILED", "the user name is not a valid mail address")
	}
	holder, err := s.Accounts.Login(s.ctx, owner, password)
	if err != nil {
		return err
	}
	s.ctx, s.owner, s.state = s.Gate.ChargeAccount(s.ctx, holder), owner, stateAuthenticated
	c.code = "CAPABILITY " + s.formatCapabilities()
	return nil
}
