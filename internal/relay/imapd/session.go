package imapd

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
	"example.org/vostok/internal/stack"
)

const (
	// loginTimeout and logoutTimeout limit the silence of a client before and
	// after its login (RFC 3501 section 5.4).
	loginTimeout  = 3 * time.Minute
	logoutTimeout = 35 * time.Minute
	// maxMalformedCommands ends a connection that is not speaking IMAP.
	maxMalformedCommands = 20
	// A command is throttled by its length and by the rows that it has read. Rows past
	// maxScanRows take turns for a processor instead.
	bytesPerWorkUnit = 256
	rowsPerWorkUnit  = 16
)

// state is a stage of RFC 3501 section 3, as a bit.
type state byte

const (
	stateNotAuthenticated state = 1 << iota
	stateAuthenticated
	stateSelected
	stateLogout

	stateLoggedIn = stateAuthenticated | stateSelected
	stateAny      = stateNotAuthenticated | stateLoggedIn
)

// session is one connection. Only changes is used by other goroutines.
type session struct {
	*Dependencies
	server *Server
	// ctx carries the owner that is charged.
	ctx  context.Context
	conn *wire.Conn

	state       state
	owner       address.Address
	lastInputAt time.Time
	// idleTag is the tag of the IDLE command in progress, or "".
	idleTag        string
	malformedCount int
	// isAborted is set if the server, not the client, has ended a session with a selected mailbox.
	isAborted bool
	// confirmedReadCount is the connection's read count at the last confirmLeadership.
	confirmedReadCount uint64
	// rowCount counts the messages that were scanned since the last command.
	rowCount int
	// sentUIDs has the unfetched messages that were sent whole, and may not have arrived yet.
	sentUIDs []uint32
	// seenUIDs has those for which the FETCH has set \Seen.
	seenUIDs []uint32
	// isAwaitingSelection is set from a SELECT of an account that a move link has created until confirmSelection.
	isAwaitingSelection bool
	// isDeltaChat is set if the client has given that name in ID, and followsSelection if the previous command gave UIDNEXT.
	isDeltaChat, followsSelection bool
	catchUp                       catchUp
	// selection outlives CLOSE, so that the next SELECT only reads what has changed.
	selection     *selection
	changes       changeTracker
	asyncRequests []*asyncRequest
	// watcher is nil until the first asynchronous request.
	watcher *records.Watcher
}

// command is one command while it runs.
type command struct {
	decoder
	tag string
	// isUID is set after the prefix UID.
	isUID bool
	// code, unless empty, is the response code of a successful completion.
	code string
	// isPending is set by a command that is completed later.
	isPending bool
}

// handler describes a command. run reads the arguments through c.readEnd before
// it has any effect, and writes the untagged responses.
type handler struct {
	states state
	run    func(s *session, c *command) error
	// forbidsExpunge is set if no EXPUNGE response may be sent during the form
	// without UID (RFC 3501 section 7.4.1).
	forbidsExpunge bool
	// skipsConfirmation is set if the command says nothing about the mailbox, or
	// itself confirms that this node still leads.
	skipsConfirmation bool
	// isSelection is set if the response gives UIDNEXT. It reports no later message, which
	// Delta Chat would not fetch; the next command does.
	isSelection bool
}

var handlers = map[string]handler{
	"CAPABILITY":   {states: stateAny, run: (*session).runCapability, skipsConfirmation: true},
	"NOOP":         {states: stateAny, run: (*session).runNoop},
	"LOGOUT":       {states: stateAny, run: (*session).runLogout, skipsConfirmation: true},
	"ID":           {states: stateAny, run: (*session).runID, skipsConfirmation: true},
	"LOGIN":        {states: stateNotAuthenticated, run: (*session).runLogin},
	"AUTHENTICATE": {states: stateNotAuthenticated, run: (*session).runAuthenticate},
	"XIDENTITY":    {states: stateNotAuthenticated, run: (*session).runIdentity, skipsConfirmation: true},
	"SELECT":       {states: stateLoggedIn, run: func(s *session, c *command) error { return s.runSelect(c, false) }, skipsConfirmation: true, isSelection: true},
	"EXAMINE":      {states: stateLoggedIn, run: func(s *session, c *command) error { return s.runSelect(c, true) }, skipsConfirmation: true, isSelection: true},
	"LIST":         {states: stateLoggedIn, run: func(s *session, c *command) error { return s.runList(c, "LIST") }},
	"LSUB":         {states: stateLoggedIn, run: func(s *session, c *command) error { return s.runList(c, "LSUB") }},
	"NAMESPACE":    {states: stateLoggedIn, run: (*session).runNamespace},
	"STATUS":       {states: stateLoggedIn, run: (*session).runStatus, skipsConfirmation: true},
	"SUBSCRIBE":    {states: stateLoggedIn, run: (*session).runSubscribe},
	"UNSUBSCRIBE":  {states: stateLoggedIn, run: refuseOtherMailbox},
	"CREATE":       {states: stateLoggedIn, run: refuseOtherMailbox},
	"DELETE":       {states: stateLoggedIn, run: refuseOtherMailbox},
	"RENAME":       {states: stateLoggedIn, run: refuseOtherMailbox},
	"APPEND":       {states: stateLoggedIn, run: (*session).runAppend, skipsConfirmation: true},
	"IDLE":         {states: stateLoggedIn, run: (*session).runIdle},
	"GETQUOTAROOT": {states: stateLoggedIn, run: (*session).runGetQuotaRoot},
	"GETQUOTA":     {states: stateLoggedIn, run: (*session).runGetQuota},
	"GETMETADATA":  {states: stateLoggedIn, run: (*session).runGetMetadata},
	"SETMETADATA":  {states: stateLoggedIn, run: (*session).runSetMetadata},
	"XVOSTOK":      {states: stateLoggedIn, run: (*session).runExtension, skipsConfirmation: true},
	"CHECK":        {states: stateSelected, run: (*session).runNoop},
	"CLOSE":        {states: stateSelected, run: (*session).runClose},
	"UNSELECT":     {states: stateSelected, run: (*session).runUnselect},
	"EXPUNGE":      {states: stateSelected, run: (*session).runExpunge},
	"COPY":         {states: stateSelected, run: refuseOtherMailbox, forbidsExpunge: true},
	"FETCH":        {states: stateSelected, run: (*session).runFetch, forbidsExpunge: true},
	"STORE":        {states: stateSelected, run: (*session).runStore, forbidsExpunge: true},
	"SEARCH":       {states: stateSelected, run: (*session).runSearch, forbidsExpunge: true},
}

// refusal is the error that a tagged NO or BAD reports.
type refusal struct{ status, code, text string }

func (r *refusal) Error() string { return r.text }

func newRefusal(code, text string) error { return &refusal{"NO", code, text} }

func newSyntaxError(text string) error { return &refusal{"BAD", "", text} }

func (s *Server) newSession(ctx context.Context, conn *wire.Conn) wire.Session {
	created := &session{
		Dependencies: &s.dependencies, server: s, ctx: s.dependencies.Gate.ChargeConnection(ctx, conn.GetSocket()), conn: conn,
		state: stateNotAuthenticated, lastInputAt: time.Now(),
	}
	conn.Print("* OK [CAPABILITY ", created.formatCapabilities(), "] Vostok is ready\r\n")
	return created
}

// Resume implements wire.Session.
func (s *session) Resume() (isOpen bool) {
	for {
		timeout := logoutTimeout
		if s.state == stateNotAuthenticated {
			timeout = loginTimeout
		}
		isPipelined := s.conn.HasBufferedInput()
		hasInput, err := s.conn.WaitForInput(s.lastInputAt.Add(timeout))
		stack.Grow()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			s.logOut("", "no command for "+timeout.String())
		case err != nil:
			return false
		case !hasInput:
			s.handleWakeUp()
		case s.idleTag != "":
			s.finishIdle()
		default:
			s.runCommand(isPipelined)
		}
		if hasInput {
			s.lastInputAt = time.Now()
		}
		if s.state == stateLogout {
			if s.isAborted {
				// Delta Chat takes the end of the stream after a whole line for the end of a FETCH.
				s.conn.Print("* ")
			}
			return false
		}
		s.completeAsyncRequests()
		if s.isListening() && !s.conn.HasBufferedInput() {
			s.conn.Flush()
			return true
		}
	}
}

// Close implements wire.Session.
func (s *session) Close() {
	s.cancelAsyncRequests()
	s.dropSelection()
}

// logOut ends the session after the current command.
func (s *session) logOut(code, text string) {
	s.writeStatus("*", "BYE", code, text)
	s.state, s.isAborted = stateLogout, s.isAborted || s.state == stateSelected
}

// runCommand reads and runs a command. isPipelined means that it was read with the previous one.
func (s *session) runCommand(isPipelined bool) {
	commandCount.Add(1)
	c := &command{decoder: decoder{session: s}}
	defer c.releaseMemory()
	c.readLine()
	if c.tag = c.readWhile("a tag", isTagCharacter); c.tag == "" {
		c.tag = "*"
	}
	c.expect(' ')
	name := c.readKeyword()
	if c.isUID = name == "UID"; c.isUID {
		c.expect(' ')
		name = c.readKeyword()
	}
	// Delta Chat reads each response before its next command. Any other client may have sent that first.
	if s.isDeltaChat && !isPipelined && name != "FETCH" && c.err == nil {
		s.confirmDownloads()
	}
	if !isPipelined && name != "FETCH" && c.err == nil {
		s.confirmSeenFlags()
	}
	if !isPipelined && s.isAwaitingSelection {
		s.confirmSelection()
	}
	selected, isKnown := handlers[name]
	err := c.err
	switch {
	case err != nil:
	case !isKnown || c.isUID && !selected.forbidsExpunge && name != "EXPUNGE":
		err = newSyntaxError("unknown command")
	case selected.states&s.state == 0:
		err = newSyntaxError(name + " is not valid in this state")
	default:
		if s.state&stateLoggedIn != 0 && !selected.skipsConfirmation {
			err = s.confirmLeadership()
		}
		if err == nil {
			err = selected.run(s, c)
		}
	}
	s.followsSelection = selected.isSelection
	c.discardRemainder()
	c.releaseMemory()
	s.Gate.Throttle(s.ctx, 1+c.byteCount/bytesPerWorkUnit+min(s.rowCount, maxScanRows)/rowsPerWorkUnit)
	if s.rowCount = 0; err == nil && s.state == stateSelected && !selected.isSelection {
		if s.reportChanges(c.isUID || !selected.forbidsExpunge); s.state == stateLogout {
			return // An OK would say that the client is current.
		}
	}
	if err != nil && name == "FETCH" {
		cause := s.translateError(err)
		if cause.status == "NO" { // Delta Chat ignores the status, and skips the missing messages for good.
			s.logOut(cause.code, cause.text)
			return
		}
	}
	if !c.isPending {
		s.completeCommand(c.tag, c.code, err)
	}
}

func (s *session) completeCommand(tag, code string, err error) {
	if err == nil {
		s.malformedCount = 0
		s.writeStatus(tag, "OK", code, "completed")
		return
	}
	cause := s.translateError(err)
	s.writeStatus(tag, cause.status, cause.code, cause.text)
	if cause.status == "BAD" {
		if s.malformedCount++; s.malformedCount >= maxMalformedCommands {
			s.logOut("", "too many malformed commands")
		}
	}
}

// translateError returns what the client is told. The cause of an internal error
// goes to the log only.
func (s *session) translateError(err error) *refusal {
	if cause, isRefusal := errors.AsType[*refusal](err); isRefusal {
		return cause
	}
	switch {
	case errors.Is(err, account.ErrDenied):
		return &refusal{"NO", "AUTHENTICATIONFAILED", err.Error()}
	case errors.Is(err, account.ErrLimited):
		return &refusal{"NO", "LIMIT", err.Error()}
	case errors.Is(err, budget.ErrBusy):
		return &refusal{"NO", "UNAVAILABLE", budget.ErrBusy.Error()}
	case errors.Is(err, mailbox.ErrNotFound):
		return &refusal{"NO", "NONEXISTENT", "the account was deleted"}
	case s.ctx.Err() == nil && s.conn.Err() == nil:
		s.Logger.Error("IMAP command failed", "error", err)
	}
	return &refusal{"NO", "UNAVAILABLE", "temporary failure, try again later"}
}

func (s *session) writeStatus(tag, status, code, text string) {
	s.conn.Print(tag, " ", status, " ")
	if code != "" {
		s.conn.Print("[", code, "] ")
	}
	s.conn.Print(dsn.SanitizeText(text), "\r\n")
}

// formatString returns text as a quoted string if it can be one, and else as a literal.
func formatString(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		text = strings.ReplaceAll(text, "\x00", "")
		return "{" + strconv.Itoa(len(text)) + "}\r\n" + text
	}
	return strconv.Quote(text) // It escapes only quotes and backslashes in printable ASCII.
}

// formatNullableString returns NIL for the empty string.
func formatNullableString(text string) string {
	if text == "" {
		return "NIL"
	}
	return formatString(text)
}

func formatNumber[Number ~int | ~int64 | ~uint32](number Number) string {
	return strconv.FormatInt(int64(number), 10)
}

// confirmLeadership makes the reads that follow, and the reported changes, include every
// write that any node had confirmed when the current command arrived. Commands that
// arrived together share one Raft round.
func (s *session) confirmLeadership() error {
	readCount := s.conn.GetReadCount()
	if readCount == s.confirmedReadCount {
		return nil
	}
	err := s.Store.View(s.ctx, func(store.Reader) error { return nil })
	if err == nil {
		s.confirmedReadCount = readCount
	}
	return err
}

// scan reads without a Raft round. A scan that isLarge waits for its owner's turn.
func (s *session) scan(isLarge bool, read func(store.Reader) error) error {
	if err := s.conn.Err(); err != nil {
		return err
	}
	if isLarge {
		release, err := s.Gate.AdmitComputation(s.ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	return s.Store.ViewLocal(s.ctx, read)
}

// reserveMemory charges byteCount to the session's owner until release is called.
// Meanwhile a client that stalls loses its connection.
func (s *session) reserveMemory(byteCount int64) (release func(), err error) {
	return s.reserveMemoryFor(budget.GetOwner(s.ctx), byteCount)
}

// reserveMemoryFor is reserveMemory for owner.
func (s *session) reserveMemoryFor(owner budget.Owner, byteCount int64) (release func(), err error) {
	reservation, err := s.Memory.Reserve(s.ctx, owner, byteCount)
	if err != nil {
		return nil, err
	}
	stopWatch := s.conn.Watch(reservation)
	return func() {
		stopWatch()
		reservation.Release()
	}, nil
}
