package tui

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"github.com/rivo/uniseg"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// ownSequences matches the control sequences that renderFrame writes.
var ownSequences = regexp.MustCompile(`\x1b\[([127]?m|[HJK]|\d+;\d+H)`)

// testTerminal is a running Session of Alice, whose contacts are Bob and Carol.
type testTerminal struct {
	t                 *testing.T
	relays            *relaytest.Network
	alice, bob, carol *client.Client
	keyboard          io.Writer
	// wait returns the result of Session.Run.
	wait func() error

	mutex     sync.Mutex
	lastWrite string
}

func newTestTerminal(t *testing.T, prepare func(*testTerminal)) *testTerminal {
	t.Parallel()
	input, keyboard := io.Pipe()
	terminal := &testTerminal{t: t, relays: relaytest.Start(t, 2, relaytest.Options{}), keyboard: keyboard}
	session := NewSession(Options{
		Input: input, Output: terminal,
		GetSize:          func() (int, int, error) { return 100, 20, nil },
		DescribeProgress: func(status client.Status) string { return "state " + string(status.State) },
		DescribeAutoMove: func(move client.AutoMove) string { return "automatic move " + string(move.State) },
		SaveAttachments: func(_ *client.Client, message client.Message, outputDirectory string) ([]string, error) {
			return []string{outputDirectory + "/" + message.Attachments[0].Name}, nil
		},
		ReadFile: func(path string) (*client.File, error) { return &client.File{Name: path, Data: []byte("data")}, nil },
	})
	terminal.alice = terminal.createUser("Alice", session.OnEvent)
	terminal.bob, terminal.carol = terminal.createUser("Bob", nil), terminal.createUser("Carol", nil)
	for _, pair := range [][2]*client.Client{{terminal.alice, terminal.bob}, {terminal.bob, terminal.alice}, {terminal.alice, terminal.carol}, {terminal.carol, terminal.alice}} {
		card, err := pair[0].ExportContact()
		require.NoError(t, err)
		_, err = pair[1].ImportContacts(bytes.NewReader(card))
		require.NoError(t, err)
	}
	if prepare != nil {
		prepare(terminal)
	}
	result := make(chan error)
	go func() { result <- session.Run(t.Context(), terminal.alice) }()
	terminal.wait = sync.OnceValue(func() error { return <-result })
	t.Cleanup(func() { require.NoError(t, errors.Join(keyboard.Close(), terminal.wait())) })
	terminal.waitForScreen("> Bob")
	return terminal
}

func (s *testTerminal) createUser(name string, onEvent func(client.Event)) *client.Client {
	user, err := client.Create(s.t.Context(), s.t.TempDir(), s.relays.Domain(0), client.Options{Name: name, Network: s.relays.Network(), OnEvent: onEvent})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, user.Close()) })
	return user
}

func (s *testTerminal) Write(output []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastWrite = string(output)
	return len(output), nil
}

func (s *testTerminal) waitForScreen(expected string) {
	s.t.Helper()
	s.relays.WaitUntil("the screen shows "+expected, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return strings.Contains(s.lastWrite, expected)
	})
}

func (s *testTerminal) typeKeys(keys string) {
	s.t.Helper()
	_, err := io.WriteString(s.keyboard, keys)
	require.NoError(s.t, err)
}

func (s *testTerminal) sendToAlice(sender *client.Client, text string) {
	s.t.Helper()
	_, err := sender.Send(s.t.Context(), s.alice.Fingerprint(), text)
	require.NoError(s.t, err)
}

func (s *testTerminal) waitForMessage(receiver *client.Client) client.Message {
	s.t.Helper()
	var messages []client.Message
	s.relays.WaitUntil("a message has arrived", func() bool {
		err := receiver.Sync(s.t.Context())
		require.NoError(s.t, err)
		messages, err = receiver.ListMessages(client.MessageQuery{IncomingOnly: true})
		require.NoError(s.t, err)
		return len(messages) > 0
	})
	return messages[0]
}

func TestCommandsActOnTheSelectedChat(t *testing.T) {
	s := newTestTerminal(t, nil)
	for _, step := range [][2]string{
		{"tpyo", "#1 "}, {"/file notes.txt", "/save 2"}, {"/save 2 downloads", "Saved downloads/notes.txt"},
		{"/edit 1 typo", "[edited]"}, {"/react 1 +", "reactions: + you"}, {"/search NOTES", `messages with "NOTES"`},
		{"/search", "typo"}, {"/delete 1", "Deleted for everyone"}, {"/timer 7d", "disappear after 7 days"},
		{"/find carol", "> Carol"}, {"/save 2", "this chat has no message 2"},
		{"\x15/delete-contact", "type /delete-contact Carol"}, {" carol", "> Bob"},
	} {
		s.typeKeys(step[0] + "\r")
		s.waitForScreen(step[1])
	}
	if _, err := s.alice.FindContact("Carol"); !errors.Is(err, client.ErrContactNotFound) {
		t.Errorf("FindContact returned %v", err)
	}
}

func TestIncomingMessageDoesNotRedirectADraft(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.typeKeys("for Bb\x1b[Do\x05 👍🏽\x7f\x7f\x1b[200~\r/quit\x1b[201~")
	s.sendToAlice(s.carol, "look \x1b[2J here")
	s.waitForScreen("(1) Carol")
	s.typeKeys("\r")
	if actual := s.waitForMessage(s.bob).Text; actual != "for Bob\n/quit" {
		t.Errorf("Bob received %q", actual)
	}
	s.typeKeys("/find car\r")
	s.waitForScreen(`look \x1b[2J here`)
	s.typeKeys("/file notes.txt\r")
	if attachments := s.waitForMessage(s.carol).Attachments; len(attachments) != 1 || attachments[0].Name != "notes.txt" {
		t.Errorf("Carol received the attachments %v", attachments)
	}
}

func TestMoveShowsItsProgress(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.typeKeys("/move unknown.test\r")
	s.waitForScreen("Not moved")
	s.typeKeys("/move relay2.test\r")
	s.waitForScreen("0/2 reached  state queued")
	s.relays.Clock().Jump(15 * time.Minute)
	s.waitForScreen("[################] 2/2 reached  state served")
	s.typeKeys("/mvoe\r")
	s.waitForScreen("unknown command /mvoe")
	s.typeKeys("\x15/find\r")
	s.waitForScreen("expected /find TEXT")
	s.typeKeys("\x15/quit\r")
	require.NoError(t, s.wait())
	s.waitForScreen(leaveScreen)
}

func TestShutdownNoticeIsShownUntilABareMove(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.typeKeys("/move\r")
	s.waitForScreen("name a relay with /move RELAY")
	s.waitForScreen("which anybody can enter, has relay2.test")
	date := s.relays.Clock().Now().Add(40 * 24 * time.Hour)
	_, err := s.relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: date, SuggestedRelays: []string{"relay2.test"}, Message: "Grüße\x1b[2J\n\u202ethanks"})
	require.NoError(t, err)
	s.waitForScreen(`The operator of relay1.test writes: Grüße\x1b[2J \u202ethanks`)
	s.waitForScreen("relay1.test shuts down on " + date.Local().Format(time.DateOnly))
	s.typeKeys("/move\r")
	s.waitForScreen("0/2 reached")
	s.waitForScreen("@relay2.test")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if strings.Contains(s.lastWrite, "shuts down") {
		t.Errorf("the screen still shows the notice: %s", s.lastWrite)
	}
}

func TestDeadRelayIsShownWithWhatToDo(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.relays.Stop(0)
	s.waitForScreen("Type /move to replace the address on the unreachable relay")
}

func TestAutomaticMoveIsShownBeforeAndAfter(t *testing.T) {
	s := newTestTerminal(t, nil)
	_, err := s.relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: s.relays.Clock().Now().Add(24 * time.Hour), SuggestedRelays: []string{"relay2.test"}})
	require.NoError(t, err)
	s.waitForScreen("automatic move planned")
	s.relays.Clock().Jump(time.Hour)
	s.waitForScreen("automatic move done")
	s.waitForScreen("@relay2.test")
}

func TestHelpScrollsAndEndsAtAnotherKey(t *testing.T) {
	m := newModel()
	s := &Session{model: m}
	m.drafts[m.selected] = editor{before: "/help"}
	for _, step := range []struct {
		pressed  keyCode
		expected string
	}{{keyEnter, "select a chat"}, {keyPageDown, "/file PATH  "}, {keyPageDown, "/join LINK  "}, {keyPageDown, "/quit, Ctrl-C"}, {keyPageUp, "/edit ID"}, {keyEnter, "No contacts yet"}} {
		s.handleKey(t.Context(), key{code: step.pressed})
		if frame := m.renderFrame(120, 8); !strings.Contains(frame, step.expected) || m.drafts[m.selected].getText() != "" {
			t.Fatalf("after key %d, the screen lacks %q or keeps the input: %s", step.pressed, step.expected, frame)
		}
	}
}

func TestSessionWorksBesideAnotherRun(t *testing.T) {
	s := newTestTerminal(t, func(s *testTerminal) {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- s.alice.Run(ctx) }()
		t.Cleanup(func() { cancel(); require.NoError(t, <-result) })
		s.sendToAlice(s.bob, "oldest")
		s.relays.WaitUntil("the other Run is online", func() bool {
			messages, err := s.alice.ListMessages(client.MessageQuery{})
			return err == nil && len(messages) == 1
		})
	})
	s.sendToAlice(s.bob, strings.Repeat("line\n", 30)+"newest")
	s.waitForScreen("newest")
	s.typeKeys(strings.Repeat("\x1b[5~", 5))
	s.waitForScreen("oldest")
}

// FuzzRenderFrame checks that no input or message escapes its cell on the screen.
func FuzzRenderFrame(f *testing.F) {
	f.Add("a\x1b[Db\x1b[200~\x1b[31m\r\x1b[201~", "\x1b]0;title\a\u202e\t日本語 👨‍👩‍👧 "+strings.Repeat("x", 200), uint8(41), uint8(9))
	f.Add("\x1b\x1b[", "\xff\u009b2J⸻⸻", uint8(3), uint8(0))
	f.Add("", "क"+strings.Repeat("ा", 100), uint8(40), uint8(8))
	f.Fuzz(func(t *testing.T, typed, text string, width, height uint8) {
		fingerprint := client.Fingerprint(strings.Repeat("A", 40))
		m := newModel()
		m.setChats([]client.Contact{{Fingerprint: fingerprint, Name: text}}, []client.Group{{ID: "g", Name: text}})
		m.messages = []client.Message{{Contact: fingerprint, Text: text, Failure: text, Attachments: []client.Attachment{{Name: text}}}}
		m.notice, m.progress, m.status.State = text, text, client.ChangeStateQueued
		m.status.Problem, m.shutdowns, m.isHelpShown = text, []client.ShutdownNotice{{Relay: text}, {SuggestedRelays: []string{text}, Message: text}}, len(typed)%2 == 1
		for reader := newKeyReader(strings.NewReader(typed)); ; {
			pressed, err := reader.readKey()
			if err != nil {
				break
			}
			m.drafts[m.selected] = m.drafts[m.selected].applyKey(pressed)
		}
		lines := strings.Split(ownSequences.ReplaceAllString(m.renderFrame(int(width), int(height)), ""), "\r\n")
		if len(lines) > max(int(height), 1) {
			t.Fatalf("%d lines on a screen with %d", len(lines), height)
		}
		for _, line := range lines {
			if strings.ContainsFunc(line, unicode.IsControl) || uniseg.StringWidth(line) > int(width) {
				t.Fatalf("line %q has a control character or exceeds %d columns", line, width)
			}
		}
	})
}
