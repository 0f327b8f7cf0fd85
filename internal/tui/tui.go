// Package tui is the terminal interface of `vostok chat`: the chat list, the
// messages of one chat, an input line, shutdown notices and the progress of a move.
//
// Create a [Session], open the client with its OnEvent and with it as the log
// destination, and call [Session.Run]. The screen is rebuilt from the profile, so
// it also shows what other processes store.
package tui

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
)

// All intervals are in real time.
const (
	// refreshInterval bounds the delay of a resize, and of messages that another
	// process has stored. chatListInterval does so for contacts and groups.
	refreshInterval  = 250 * time.Millisecond
	chatListInterval = 3 * time.Second
	// runRetryInterval is the time between attempts to take over from `vostok run`.
	runRetryInterval     = 2 * time.Second
	activeStatusInterval = 500 * time.Millisecond
	idleStatusInterval   = 5 * time.Second
	// retryStatusInterval applies while a relay retries, which can take days.
	retryStatusInterval = time.Minute

	// orderMessageCount is the number of messages that order the list at the start.
	orderMessageCount = 2000
	// pageMessageCount is the number of messages loaded beyond the scroll position.
	pageMessageCount = 100

	// These switch the alternate screen and bracketed paste on and off.
	enterScreen = "\x1b[?1049h\x1b[?2004h"
	leaveScreen = "\x1b[?2004l\x1b[?1049l"
)

// Options connect a Session to a terminal in raw mode.
type Options struct {
	// Input is read by a goroutine that ends only when a Read returns.
	Input  io.Reader
	Output io.Writer
	// GetSize returns the current size of the terminal, in cells.
	GetSize func() (width, height int, err error)
	// DescribeProgress returns one line about the last change of the relay list.
	DescribeProgress func(client.Status) string
	// DescribeAutoMove returns one line about an automatic move.
	DescribeAutoMove func(client.AutoMove) string
	// ReadFile returns the file that /file sends.
	ReadFile func(path string) (*client.File, error)
	// SaveAttachments does the work of /save, and returns the paths.
	SaveAttachments func(device *client.Client, message client.Message, outputDirectory string) ([]string, error)
}

// Session is one run of the interface.
type Session struct {
	options Options
	device  *client.Client
	// model belongs to the goroutine of Run. Others send it edits on updates.
	model   *model
	updates chan func(*model)
	tasks   sync.WaitGroup
	input   *inputQueue

	profileChanged, statusChanged chan struct{}
	notices                       chan string
	chatsLoadedAt                 time.Time
	lastFrame                     string
}

// NewSession returns a session that does nothing until Run.
func NewSession(options Options) *Session {
	return &Session{
		options: options, model: newModel(), updates: make(chan func(*model)), input: newInputQueue(),
		profileChanged: make(chan struct{}, 1), statusChanged: make(chan struct{}, 1), notices: make(chan string, 1),
	}
}

// sendIfReady drops value if channel is full.
func sendIfReady[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// OnEvent is the value for client.Options.OnEvent. It never blocks.
func (s *Session) OnEvent(event client.Event) {
	switch event.(type) {
	case client.ChangeSaved, client.AnnouncementChanged:
		sendIfReady(s.statusChanged, struct{}{})
	case client.MessageStored, client.MessageSubmitted, client.MessageFailed, client.MessageChanged, client.MessageDeleted, client.ShutdownAnnounced,
		client.AutoMovePlanned, client.AddressReplaced:
		sendIfReady(s.profileChanged, struct{}{})
	}
}

// Write shows a log record in the notice line, where it cannot damage the
// screen. It never blocks.
func (s *Session) Write(record []byte) (int, error) {
	sendIfReady(s.notices, strings.TrimSpace(string(record)))
	return len(record), nil
}

// Run keeps device online and shows it, until the user quits, the input ends or
// ctx ends. Before it returns, it restores the screen and saves every entered line.
func (s *Session) Run(ctx context.Context, device *client.Client) (err error) {
	s.device, s.model.self = device, device.Fingerprint()
	recent, err := device.ListMessages(client.MessageQuery{Limit: orderMessageCount})
	if err != nil {
		return err
	}
	s.model.addMessages(recent, false)

	ctx, cancel := context.WithCancel(ctx)
	defer s.tasks.Wait()
	defer cancel()
	runErrors := make(chan error, 1)
	s.tasks.Go(func() { runErrors <- s.stayOnline(ctx) })
	s.tasks.Go(func() { s.watchStatus(ctx) })
	keys := make(chan key, 256)
	go s.readKeys(ctx, keys)

	if _, err := io.WriteString(s.options.Output, enterScreen); err != nil {
		return err
	}
	defer func() {
		_, leaveErr := io.WriteString(s.options.Output, leaveScreen)
		err = errors.Join(err, leaveErr, s.finishInput(ctx))
	}()
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		if len(keys) == 0 {
			if err := s.refreshScreen(); err != nil {
				return err
			}
		}
		select {
		case pressed, isOpen := <-keys:
			if !isOpen || s.handleKey(ctx, pressed) {
				return nil
			}
		case update := <-s.updates:
			update(s.model)
		case s.model.notice = <-s.notices:
		case <-s.profileChanged:
		case <-ticker.C:
		case err := <-runErrors:
			return err
		}
	}
}

func (s *Session) readKeys(ctx context.Context, keys chan<- key) {
	defer close(keys)
	for reader := newKeyReader(s.options.Input); ; {
		pressed, err := reader.readKey()
		if err != nil {
			return
		}
		select {
		case keys <- pressed:
		case <-ctx.Done():
			return
		}
	}
}

// stayOnline runs the client, or waits while another process does. It returns
// nil when ctx ends.
func (s *Session) stayOnline(ctx context.Context) error {
	for {
		err := s.device.Run(ctx)
		if !errors.Is(err, client.ErrAlreadyRunning) {
			return err
		}
		if clock.System().Sleep(ctx, runRetryInterval) != nil {
			return nil
		}
	}
}

func (s *Session) postUpdate(ctx context.Context, update func(*model)) {
	select {
	case s.updates <- update:
	case <-ctx.Done():
	}
}

// watchStatus runs apart from the screen, because GetStatus may ask a relay.
func (s *Session) watchStatus(ctx context.Context) {
	for ctx.Err() == nil {
		status, err := s.device.GetStatus(ctx)
		s.postUpdate(ctx, func(m *model) {
			if err != nil {
				m.notice = err.Error()
			} else {
				m.status, m.progress = status, s.options.DescribeProgress(status)
			}
		})
		interval := idleStatusInterval
		if status.WaitingFor == client.WaitDelivery {
			interval = activeStatusInterval
		} else if status.State == client.ChangeStateServed && status.Contacts.Pending+status.Contacts.Refused > 0 {
			interval = retryStatusInterval
		}
		_ = clock.System().WaitUntil(ctx, time.Now().Add(interval), s.statusChanged) // The loop checks ctx.
	}
}

// refreshScreen reads the profile, and redraws the screen if it has changed.
func (s *Session) refreshScreen() error {
	if err := s.loadProfile(); err != nil {
		return err
	}
	width, height, err := s.options.GetSize()
	if err != nil {
		return err
	}
	if frame := s.model.renderFrame(width, height); frame != s.lastFrame {
		s.lastFrame = frame
		_, err = io.WriteString(s.options.Output, frame)
	}
	return err
}

func (s *Session) loadProfile() error {
	m := s.model
	arrived, err := s.device.ListMessages(client.MessageQuery{AfterID: m.newestMessageID})
	if err != nil {
		return err
	}
	m.addMessages(arrived, true)
	if m.shutdowns, err = s.device.ListShutdownNotices(); err != nil {
		return err
	}
	moves, err := s.device.ListAutoMoves()
	if err != nil {
		return err
	}
	m.setAutoMoves(moves, s.options.DescribeAutoMove)
	// A message can bring a new contact or group.
	if len(arrived) > 0 || time.Since(s.chatsLoadedAt) > chatListInterval {
		contacts, contactsErr := s.device.ListContacts()
		groups, groupsErr := s.device.ListGroups()
		if err := errors.Join(contactsErr, groupsErr); err != nil {
			return err
		}
		m.setChats(contacts, groups)
		s.chatsLoadedAt = time.Now()
	}
	if m.selected != (chatID{}) {
		// A message takes at least two lines.
		m.messages, err = s.device.ListMessages(client.MessageQuery{
			Contact: m.selected.contact, Group: m.selected.group, Limit: pageMessageCount + m.scrollOffset/2, SenderOrder: true, Search: m.search,
		})
	}
	return err
}
