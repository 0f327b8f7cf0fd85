// Package fetch reads a mailbox over IMAP (RFC 9051).
//
// Start at Dial. A Session yields messages in batches, so that the caller can store many with
// one fsync. A Vostok relay pushes new ones (package imapd), and with any other the session
// waits in IDLE (RFC 2177). The caller stores the cursor together with the messages.
package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
	"example.org/vostok/internal/network"
)

// The durations are in real time.
const (
	// heartbeatInterval replaces keepAliveInterval on a Vostok relay with several nodes. It bounds
	// how long mail waits for a device whose node hangs.
	heartbeatInterval = 30 * time.Second
	// keepAliveInterval is the longest silence, which servers and middleboxes tolerate. It
	// exceeds the interval of a device's surveys and acknowledgements, which then replace NOOP.
	keepAliveInterval = 11 * time.Minute
)

var (
	// ErrLoginRefused means that the server rejected the credentials.
	ErrLoginRefused = errors.New("login refused")
	// ErrMessageRefused means that the server will never accept the message.
	ErrMessageRefused = errors.New("message refused")
)

// Session is a connection with the INBOX selected. Its methods must not be called
// concurrently. After an error, only Close is valid.
type Session struct {
	connection *connection
	owner      address.Address
	// onClose is set by Tunnels.
	onClose func()
	// isBusy is set during a bulk transfer.
	isBusy atomic.Bool
	// pingCount is the number of Ping calls that an IDLE would block.
	pingCount atomic.Int32
	// newMail holds a value if the server announced mail since the last Fetch began.
	newMail chan struct{}
	// lastUID is the greatest UID that Fetch has yielded or was told to skip.
	lastUID              uint32
	hasFetched, isPushed bool
	// isReplicated is set with isPushed if the relay has several endpoints.
	isReplicated bool
	// selectedCount is the number of messages at SELECT.
	selectedCount int
	// cursorDownload and prefetch were sent with the login, and are nil once CheckCursor and Fetch have used them.
	cursorDownload *download
	prefetch       *batchRequest
	// hasBatches and lacksBatches are both false until the server has answered a batchRequest.
	hasBatches, lacksBatches bool

	// mutex guards what the reader writes.
	mutex        sync.Mutex
	capabilities []string
	// allowsKeywords means that the mailbox stores any keyword (RFC 9051, section 7.1).
	allowsKeywords bool
	// uidNext is 0 if the server did not report it.
	uidValidity, uidNext uint32
	acknowledgedUID      uint32
	// deviceCursors has the arguments of XCURSORS.
	deviceCursors string
	lineage       api.Lineage
	incarnation   string
	relayTime     time.Time
	isRemoved     bool
	listing       listing
	// hasQuarantinedMail is set by XQUARANTINED.
	hasQuarantinedMail bool
}

// Dial logs in as owner and selects the INBOX.
func Dial(ctx context.Context, relays *network.Network, owner address.Address, password string) (*Session, error) {
	return DialAndPrefetch(ctx, relays, owner, password, nil)
}

// DialAndPrefetch is Dial, and sends the requests of CheckCursor and Fetch for the UID at cursor
// with the login, unless cursor is nil. It does not wait for their responses.
func DialAndPrefetch(ctx context.Context, relays *network.Network, owner address.Address, password string, cursor *uint32) (*Session, error) {
	return DialAndVerify(ctx, relays, owner, password, cursor, IdentityCheck{})
}

// DialAndVerify is DialAndPrefetch, and sends the password only if the server passes check.
func DialAndVerify(ctx context.Context, relays *network.Network, owner address.Address, password string, cursor *uint32, check IdentityCheck) (*Session, error) {
	socket, err := watchdog.Dial(ctx, relays, owner.Domain(), network.IMAP)
	if err != nil {
		return nil, err
	}
	return newSession(ctx, socket, owner, password, cursor, check)
}

var quoter = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\r", "", "\n", "")

func quote(text string) string { return `"` + quoter.Replace(text) + `"` }

// newSession takes one round trip, and another if check has a pin.
func newSession(ctx context.Context, socket *watchdog.Connection, owner address.Address, password string, cursor *uint32, check IdentityCheck) (*Session, error) {
	s := &Session{owner: owner, newMail: make(chan struct{}, 1)}
	s.connection = newConnection(socket, s.applyResponse)
	go s.connection.readResponses()
	if err := check.verify(ctx, s.connection, owner.Domain()); err != nil {
		s.Close()
		return nil, err
	}
	// The message count of SELECT announces nothing new.
	isCount := func(next response) bool {
		count, found := strings.CutSuffix(strings.ToUpper(next.text), " EXISTS")
		if found {
			s.selectedCount, _ = strconv.Atoi(count)
		}
		return found
	}
	login, selection := &command{text: "LOGIN " + quote(owner.String()) + " " + quote(password)}, &command{text: "SELECT INBOX", onData: isCount}
	commands := []*command{login, selection}
	if cursor != nil && *cursor != 0 {
		s.cursorDownload = s.newPrefixDownload(*cursor, digestPrefixSize)
		commands = append(commands, &s.cursorDownload.command)
	}
	if cursor != nil {
		// The capabilities arrive only with the replies. Another server answers BAD, which has no effect.
		s.prefetch = newBatchRequest(*cursor)
		commands = append(commands, &s.prefetch.command)
	}
	err := s.connection.send(ctx, commands...)
	if err == nil {
		err = s.connection.waitForAll(ctx, login, selection)
	}
	if err == nil && s.UIDValidity() == 0 {
		err = errors.New("server reported no UIDVALIDITY")
	}
	if err != nil {
		if s.Close(); hasCode(err, "AUTHENTICATIONFAILED") {
			return nil, fmt.Errorf("%w: %w", ErrLoginRefused, err)
		}
		return nil, fmt.Errorf("IMAP login: %w", err)
	}
	return s, nil
}

// applyResponse runs on the reader's goroutine.
func (s *Session) applyResponse(next response) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, rest := cutValue(next.text)
	second, list := cutValue(rest)
	switch first, second = strings.ToUpper(first), strings.ToUpper(second); {
	case first == "OK":
		s.applyCode(cutCode(next.text))
	case next.tag != "*":
	case first == "CAPABILITY":
		s.applyCode(first, rest)
	case first == "BYE":
		return fmt.Errorf("server closed the connection: %.300q", rest)
	case second == "EXISTS" && !s.listing.isPushed:
		s.announceMail()
	case second == "FETCH":
		data, err := parseFetch(list, next.literals)
		if err != nil || data.UID == 0 || !data.hasSize {
			return err
		}
		return s.addMessage(data)
	case strings.HasPrefix(next.text, batchPrefix) && len(next.literals) == 1:
		return s.addBatch(next.literals[0])
	}
	return nil
}

// addMessage needs the mutex.
func (s *Session) addMessage(data fetchData) error {
	if s.listing.isPushed {
		s.announceMail()
	}
	return s.listing.add(data)
}

func (s *Session) applyCode(name, arguments string) {
	number, _ := strconv.ParseUint(arguments, 10, 32)
	switch name {
	case "CAPABILITY":
		s.capabilities = strings.Fields(strings.ToUpper(arguments))
	case "PERMANENTFLAGS":
		s.allowsKeywords = strings.Contains(arguments, `\*`)
	case "UIDVALIDITY":
		s.uidValidity = uint32(number)
	case "UIDNEXT":
		s.uidNext = uint32(number)
	case "XACKNOWLEDGED":
		s.acknowledgedUID = uint32(number)
	case "XLINEAGE":
		s.lineage = parseLineage(arguments)
	case "XCURSORS":
		s.deviceCursors = arguments
	case "XQUARANTINED":
		s.hasQuarantinedMail = true
	case "XREMOVED":
		s.isRemoved = true
	case "XTIME":
		if milliseconds, err := strconv.ParseUint(arguments, 10, 48); err == nil {
			s.relayTime = time.UnixMilli(int64(milliseconds))
		}
	case "XEPOCH":
		s.incarnation = arguments
	}
}

func (s *Session) announceMail() {
	select {
	case s.newMail <- struct{}{}:
	default:
	}
}

func (s *Session) clearNewMail() {
	select {
	case <-s.newMail:
	default:
	}
}

func readLocked[Value any](s *Session, field *Value) Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *field
}

func (s *Session) hasExtension() bool {
	return slices.Contains(readLocked(s, &s.capabilities), "XVOSTOK")
}

// UIDValidity identifies the UID sequence of the mailbox. UIDs that were seen under another
// value mean nothing in this session.
func (s *Session) UIDValidity() uint32 { return readLocked(s, &s.uidValidity) }

// IsRemoved reports whether a Vostok relay drains the address, or has retired it.
func (s *Session) IsRemoved() bool { return readLocked(s, &s.isRemoved) }

// Incarnation changes when a Vostok relay may have lost state. Other relays have none.
func (s *Session) Incarnation() string { return readLocked(s, &s.incarnation) }

// GetRelayTime returns the relay's clock at the login, or zero if the relay has not told it.
func (s *Session) GetRelayTime() time.Time { return readLocked(s, &s.relayTime) }

// LacksDevice reports whether the server has listed linked devices, and deviceID is not among them.
func (s *Session) LacksDevice(deviceID string) bool {
	entries := strings.Fields(readLocked(s, &s.deviceCursors))
	return len(entries) > 0 && !slices.ContainsFunc(entries, func(entry string) bool { return strings.HasPrefix(entry, deviceID+"=") })
}

// GetDeviceCursor returns the UID that deviceID had acknowledged when the mailbox was selected, or 0
// if the server did not say.
func (s *Session) GetDeviceCursor(deviceID string) uint32 {
	for entry := range strings.FieldsSeq(readLocked(s, &s.deviceCursors)) {
		id, text, _ := strings.Cut(entry, "=")
		if uid, err := strconv.ParseUint(text, 10, 32); err == nil && id == deviceID {
			return uint32(uid)
		}
	}
	return 0
}

// Done is closed when the connection has ended. It is safe for concurrent use with the other methods.
func (s *Session) Done() <-chan struct{} { return s.connection.closed }

// Close drops the connection.
func (s *Session) Close() {
	if s.onClose != nil {
		s.onClose()
	}
	s.connection.socket.Drop()
	<-s.connection.closed
}

// WaitForMail returns when the mailbox may hold mail that the last Fetch did not yield.
func (s *Session) WaitForMail(ctx context.Context) (err error) {
	// waitForNews returns false idleTimeout after the last command.
	waitForNews := func(idleTimeout time.Duration) bool {
		timer := time.NewTimer(idleTimeout - s.connection.getIdleTime())
		defer timer.Stop()
		select {
		case <-s.newMail:
		case <-s.connection.closed:
			err = s.connection.err
		case <-ctx.Done():
			err = ctx.Err()
		case <-timer.C:
			return false
		}
		return true
	}
	if !s.hasExtension() {
		if len(s.newMail) > 0 || s.pingCount.Load() > 0 {
			return nil
		}
		// The next command need not wait for the completion of the IDLE.
		idleErr := s.connection.runInTwoSteps(ctx, &command{text: "IDLE"}, func() []byte {
			waitForNews(keepAliveInterval)
			return []byte("DONE")
		})
		return errors.Join(idleErr, err)
	}
	if !s.isPushed {
		s.mutex.Lock()
		s.isPushed, s.listing.isPushed = true, true
		s.mutex.Unlock()
		s.isReplicated = s.connection.socket.HasAlternatives(ctx)
		push := &command{text: fmt.Sprint("XVOSTOK PUSH ", max(s.lastUID+1, s.lastUID))}
		if s.hasBatches {
			push.text += " BATCH"
		}
		err = s.connection.run(ctx, push)
	}
	idleTimeout, keepAlive := keepAliveInterval, "NOOP"
	if s.isReplicated {
		idleTimeout, keepAlive = heartbeatInterval, "CAPABILITY" // NOOP would cost a Raft round.
	}
	for err == nil && !waitForNews(idleTimeout) {
		if s.connection.getIdleTime() >= idleTimeout {
			err = s.connection.run(ctx, &command{text: keepAlive})
		}
	}
	return err
}

// Wake ends the current or next WaitForMail. It is safe for concurrent use with the other methods.
func (s *Session) Wake() { s.announceMail() }

// Ping returns once the server has answered, and at once during a bulk transfer. It is safe for
// concurrent use with the other methods.
func (s *Session) Ping(ctx context.Context) error {
	if s.isBusy.Load() {
		return nil
	}
	if !s.hasExtension() {
		s.pingCount.Add(1)
		defer s.pingCount.Add(-1)
		s.Wake() // An IDLE excludes other commands.
	}
	return s.connection.run(ctx, &command{text: "NOOP"})
}

// Append adds a message to the INBOX. After ErrMessageRefused the session is still usable.
func (s *Session) Append(ctx context.Context, raw []byte) error {
	s.isBusy.Store(true)
	defer s.isBusy.Store(false)
	appended := &command{text: fmt.Sprintf("APPEND INBOX {%d}", len(raw))}
	err := s.connection.runInTwoSteps(ctx, appended, func() []byte { return raw })
	if err == nil {
		err = s.connection.wait(ctx, appended)
	}
	if hasCode(err, "TOOBIG") || hasCode(err, "CANNOT") || hasCode(err, "PARSE") { // RFC 5530, section 3
		return fmt.Errorf("%w: %w", ErrMessageRefused, err)
	}
	return err
}
