package tui

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/vostok/client"
)

const scrollLineCount = 10

// Help lists the keys and the commands.
const Help = `  Up, Down, Tab          select a chat
  PgUp, PgDn             scroll
  Enter                  send the input line; start it with // to send a slash
  /find TEXT             select the next chat with TEXT in its name or address
  /search [TEXT]         show only the chat's messages that contain TEXT, or all again
  /file PATH             send a file
  /save ID [DIR]         save the files of a message, by default in the current directory
  /edit ID TEXT          replace the text of your message
  /delete ID             delete a message; your own is deleted for everyone
  /react ID [EMOJI]      set or withdraw your reaction
  /timer DURATION        make later messages disappear, as with 1h or 7d; off ends that
  /join LINK             accept an invite link
  /delete-contact NAME   delete the selected contact and the chat
  /move [RELAY] [--now]  move to RELAY; without it, leave a closing relay for one that it suggests
  /help                  show this list
  /quit, Ctrl-C          quit`

var errQuit = errors.New("quit")

// handleKey reports whether the user has quit.
func (s *Session) handleKey(ctx context.Context, pressed key) (hasQuit bool) {
	m := s.model
	m.notice = ""
	if m.isHelpShown && pressed.code == keyPageUp {
		m.helpOffset = max(m.helpOffset-m.helpPageSize, 0)
		return false
	} else if m.isHelpShown && pressed.code == keyPageDown {
		m.helpOffset += m.helpPageSize
		return false
	}
	m.isHelpShown = false
	switch pressed.code {
	case keyQuit:
		return true
	case keyUp:
		m.selectChat(m.findSelectedIndex() - 1)
	case keyDown:
		m.selectChat(m.findSelectedIndex() + 1)
	case keyPageUp:
		m.scrollOffset += scrollLineCount
	case keyPageDown:
		m.scrollOffset = max(m.scrollOffset-scrollLineCount, 0)
	case keyEnter:
		// The draft stays if it fails, so that the user can correct it.
		origin := m.selected
		if err := s.executeLine(ctx, m.drafts[origin].getText()); err != nil {
			m.notice = err.Error()
			return errors.Is(err, errQuit)
		}
		delete(m.drafts, origin)
	default:
		m.drafts[m.selected] = m.drafts[m.selected].applyKey(pressed)
	}
	return false
}

// executeLine sends line or, if it starts with a single slash, runs it.
func (s *Session) executeLine(ctx context.Context, line string) error {
	if strings.TrimSpace(line) == "" {
		return nil
	}
	if !strings.HasPrefix(line, "/") || strings.HasPrefix(line, "//") {
		return s.queueDraft(client.Draft{Text: strings.TrimPrefix(line, "/")})
	}
	command, argument, _ := strings.Cut(strings.TrimSpace(line), " ")
	switch argument = strings.TrimSpace(argument); {
	case command == "/quit":
		return errQuit
	case command == "/help":
		s.model.isHelpShown, s.model.helpOffset = true, 0
		return nil
	case command == "/find" && argument != "":
		if !s.model.selectNextMatch(argument) {
			return fmt.Errorf("no chat matches %q", argument)
		}
		return nil
	case command == "/file" && argument != "":
		file, err := s.options.ReadFile(argument)
		if err != nil {
			return err
		}
		return s.queueDraft(client.Draft{File: file})
	case command == "/move":
		return s.startMove(ctx, strings.Fields(argument))
	case command == "/search":
		s.model.search, s.model.scrollOffset = argument, 0
		return nil
	case command == "/join" && argument != "":
		s.enqueueLine(func(ctx context.Context) (string, error) {
			_, err := s.device.Join(ctx, argument)
			return "The chat appears once the inviter has answered.", err
		})
		return nil
	case command == "/timer" && argument != "":
		duration, err := ParseTimer(argument)
		if selected := s.model.selected; err == nil {
			s.enqueueLine(func(ctx context.Context) (string, error) {
				return "", s.device.SetTimer(ctx, client.Chat{Contact: selected.contact, Group: selected.group}, duration)
			})
		}
		return err
	case command == "/delete-contact":
		return s.deleteContact(argument)
	case slices.Contains([]string{"/save", "/edit", "/delete", "/react"}, command) && argument != "":
		selected := s.model.selected
		s.enqueueLine(func(ctx context.Context) (string, error) {
			return s.executeMessageCommand(ctx, selected, command, argument)
		})
		return nil
	}
	for line := range strings.Lines(Help) {
		if usage, _, _ := strings.Cut(strings.TrimSpace(line), "  "); strings.HasPrefix(usage, command+" ") {
			return errors.New("expected " + usage)
		}
	}
	return fmt.Errorf("unknown command %s; /help lists the commands, and // sends a slash", command)
}

// deleteContact needs a confirmation, since a new message can change the selection.
func (s *Session) deleteContact(confirmation string) error {
	m := s.model
	if m.selected.contact == "" {
		return errors.New("no contact is selected")
	}
	if name := m.getName(m.selected.contact); !strings.EqualFold(confirmation, name) {
		return fmt.Errorf("to delete the contact and all messages, type /delete-contact %s", name)
	}
	// The deletion needs no download, but must follow the earlier lines, which may write to the contact.
	if contact := m.selected.contact; s.input.pendingCount > 0 {
		s.enqueueLine(func(context.Context) (string, error) { return "", s.device.DeleteContact(contact) })
	} else if err := s.device.DeleteContact(contact); err != nil {
		return err
	}
	m.chats = slices.DeleteFunc(m.chats, func(entry chat) bool { return entry.id == m.selected })
	m.selectChat(0)
	return nil
}

// executeMessageCommand runs a command whose first argument is a message of the selected chat.
func (s *Session) executeMessageCommand(ctx context.Context, selected chatID, command, arguments string) (notice string, err error) {
	idText, rest, _ := strings.Cut(arguments, " ")
	id, _ := strconv.ParseInt(strings.TrimPrefix(idText, "#"), 10, 64)
	message, err := s.device.GetMessage(id)
	if err != nil || getChatID(message) != selected {
		return "", fmt.Errorf("this chat has no message %s", idText)
	}
	switch rest = strings.TrimSpace(rest); command {
	case "/save":
		paths, err := s.options.SaveAttachments(s.device, message, cmp.Or(rest, "."))
		return "Saved " + strings.Join(paths, ", "), err
	case "/edit":
		return "", s.device.EditMessage(ctx, id, rest)
	case "/react":
		return "", s.device.ReactToMessage(ctx, id, rest)
	}
	isForEveryone, err := s.device.DeleteMessage(ctx, id)
	return DescribeDeletion(isForEveryone), err
}

// startTask runs task in the background, and shows its notice or its error.
func (s *Session) startTask(ctx context.Context, task func() (notice string, err error)) {
	s.tasks.Go(func() {
		notice, err := task()
		if err != nil {
			notice = err.Error()
		}
		// A task without a notice must not erase that of a later one.
		s.postUpdate(ctx, func(m *model) { m.notice = cmp.Or(notice, m.notice) })
	})
}

// queueDraft saves a message to the selected chat. The running client submits it.
func (s *Session) queueDraft(draft client.Draft) error {
	m := s.model
	if m.findSelectedIndex() < 0 {
		return errors.New("no chat is selected, or its contact was blocked or deleted")
	}
	draft.Contact, draft.Group, m.scrollOffset = m.selected.contact, m.selected.group, 0
	s.enqueueLine(func(ctx context.Context) (string, error) {
		if draft.Group == "" {
			ctx = s.input.submission.AttachWithoutWait(ctx)
		}
		_, err := s.device.SendDraft(ctx, draft)
		return "", err
	})
	return nil
}

// startMove moves in the background, so that chat continues.
func (s *Session) startMove(ctx context.Context, arguments []string) error {
	options := client.MoveOptions{Now: slices.Contains(arguments, "--now")}
	relays := slices.DeleteFunc(arguments, func(argument string) bool { return argument == "--now" })
	if len(relays) > 1 {
		return errors.New("expected /move [RELAY] [--now]")
	}
	s.model.notice, s.model.relayChoices = "Moving…", ""
	s.startTask(ctx, func() (notice string, err error) {
		var result client.ChangeResult
		if len(relays) == 0 {
			result, err = s.device.ReplaceAddresses(ctx, "", options)
		} else {
			result, err = s.device.Move(ctx, relays[0], options)
		}
		switch {
		case errors.Is(err, client.ErrNoSuggestion):
			choices := s.describeOpenRelays(ctx)
			s.postUpdate(ctx, func(m *model) { m.relayChoices = choices })
			return "Not moved; name a relay with /move RELAY, because " + err.Error(), nil
		case err != nil:
			return "Not moved: " + err.Error(), nil
		case result.State == client.ChangeStateUnchanged:
			return "Nothing changed. Your address is " + result.Address.String() + ".", nil
		}
		return strings.TrimSpace("Your address is " + result.Address.String() + ". " + result.Problem), nil
	})
	return nil
}

// describeOpenRelays names the first relays of the public list that accept accounts, or returns "".
func (s *Session) describeOpenRelays(ctx context.Context) string {
	const maxCount = 5
	relays, _ := s.device.ListRelays(ctx) // The notice is complete without them.
	var domains []string
	for _, relay := range relays {
		if relay.Source == client.RelaySourcePublic && relay.FreeAccounts != nil && *relay.FreeAccounts > 0 && len(domains) < maxCount {
			domains = append(domains, relay.Domain)
		}
	}
	if domains == nil {
		return ""
	}
	return "The public list, which anybody can enter, has " + strings.Join(domains, ", ") + ". A relay sees whom you write to."
}
