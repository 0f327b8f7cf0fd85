package tui

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivo/uniseg"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/terminal"
)

const (
	minWidth, minHeight = 40, 8
	maxListWidth        = 24
	progressBarWidth    = 16
	// maxShownTextSize is the number of bytes shown of one message.
	maxShownTextSize = 16 << 10

	styleBold    = "\x1b[1m"
	styleFaint   = "\x1b[2m"
	styleReverse = "\x1b[7m"
	styleReset   = "\x1b[m"
	cursorHome   = "\x1b[H"

	helpText = "↑↓ chat  PgUp/PgDn scroll  /find NAME  /file PATH  /move  /help  /quit"
)

func applyStyle(style, text string) string { return style + text + styleReset }

// renderFrame returns the output that redraws the whole screen. It clamps
// scrollOffset, which depends on the size.
func (m *model) renderFrame(width, height int) string {
	if width < minWidth || height < minHeight {
		return cursorHome + "\x1b[J" + fitLine("Enlarge the window", width)
	}
	// The last column stays empty, because terminals differ in when they wrap.
	width--
	var footer []string
	// A warning takes up to a quarter of the screen. Five rows remain for the title, the panes and the rest of the footer.
	for _, warning := range m.listWarnings() {
		lines := wrapText(warning, width)
		for _, line := range lines[:min(len(lines), height/4)] {
			footer = append(footer, applyStyle(styleBold, fitLine(line, width)))
		}
	}
	footer = footer[:min(len(footer), height-5)]
	if m.status.State != "" && m.status.State != client.ChangeStateUnchanged {
		footer = append(footer, applyStyle(styleReverse, fitLine(m.formatProgress(), width)))
	}
	input, cursorColumn := m.renderInput(width)
	hint := helpText
	if m.isHelpShown {
		hint = "PgUp/PgDn scroll  any other key: back"
	}
	footer = append(footer, applyStyle(styleFaint, fitLine(cmp.Or(m.notice, hint), width)), input)

	lines := []string{applyStyle(styleReverse, fitLine(" Vostok  "+address.Join(m.status.Addresses, ", "), width))}
	paneHeight, listWidth := height-len(lines)-len(footer), min(maxListWidth, width/3)
	if m.isHelpShown {
		lines = append(lines, m.renderHelp(width, paneHeight)...)
	} else {
		list, conversation := m.renderList(listWidth, paneHeight), m.renderConversation(width-listWidth-2, paneHeight)
		for row := range paneHeight {
			lines = append(lines, list[row]+"│ "+conversation[row])
		}
	}
	return fmt.Sprintf("%s%s\x1b[K\x1b[%d;%dH", cursorHome, strings.Join(append(lines, footer...), "\x1b[K\r\n"), height, cursorColumn)
}

// listWarnings returns what stays on the screen until its cause has ended.
func (m *model) listWarnings() (warnings []string) {
	for _, shutdown := range m.shutdowns {
		advice := "Type /move RELAY to leave it."
		if len(shutdown.SuggestedRelays) > 0 {
			advice = "Type /move to pick one of its suggestions: " + strings.Join(shutdown.SuggestedRelays, ", ")
		}
		warnings = append(warnings, fmt.Sprintf("Your relay %s shuts down on %s. %s", shutdown.Relay, shutdown.Date.Local().Format("2006-01-02 15:04"), advice))
	}
	if warnings = append(warnings, m.plannedMoves...); m.status.Problem != "" {
		warnings = append(warnings, "Problem: "+m.status.Problem)
	}
	if slices.ContainsFunc(m.status.Relays, func(relay client.RelayStatus) bool { return relay.Problem != "" }) {
		warnings = append(warnings, "Type /move to replace the address on the unreachable relay.")
	}
	if m.relayChoices != "" {
		warnings = append(warnings, m.relayChoices)
	}
	for _, shutdown := range m.shutdowns {
		if shutdown.Message != "" {
			warnings = append(warnings, "The operator of "+shutdown.Relay+" writes: "+strings.Join(strings.Fields(shutdown.Message), " "))
		}
	}
	return warnings
}

// renderHelp clamps helpOffset, which depends on the size.
func (m *model) renderHelp(width, height int) []string {
	help, lines := wrapText(Help, width), make([]string, height)
	m.helpOffset, m.helpPageSize = max(min(m.helpOffset, len(help)-height), 0), height
	copy(lines, help[m.helpOffset:])
	return lines
}

func (m *model) formatProgress() string {
	contacts := m.status.Contacts
	total := contacts.Reached + contacts.Redirected + contacts.Pending + contacts.Refused
	filled := progressBarWidth
	if contacts.Reached < total {
		filled = progressBarWidth * contacts.Reached / total
	}
	return fmt.Sprintf(" Move [%s%s] %d/%d reached  %s",
		strings.Repeat("#", filled), strings.Repeat("-", progressBarWidth-filled), contacts.Reached, total, m.progress)
}

// renderInput scrolls the draft so that the cursor is visible.
func (m *model) renderInput(width int) (line string, cursorColumn int) {
	const prompt, maxVisibleSize = "> ", 2048
	draft := m.drafts[m.selected]
	before := terminal.EscapeLine(draft.before[max(len(draft.before)-maxVisibleSize, 0):])
	if excess := uniseg.StringWidth(before) - (width - len(prompt) - 2); excess > 0 {
		_, before, _ = cutAtWidth(before, excess+1)
	}
	after := draft.after[:min(len(draft.after), maxVisibleSize)]
	return fitLine(prompt+before+after, width), len(prompt) + uniseg.StringWidth(before) + 1
}

func (m *model) renderList(width, height int) []string {
	lines := slices.Repeat([]string{fitLine("", width)}, height)
	first := max(m.findSelectedIndex()-height+1, 0)
	for row, entry := range m.chats[first:min(first+height, len(m.chats))] {
		switch unreadCount := m.unreadCounts[entry.id]; {
		case entry.id == m.selected:
			lines[row] = applyStyle(styleReverse, fitLine("> "+entry.name, width))
		case unreadCount > 0:
			lines[row] = applyStyle(styleBold, fitLine(fmt.Sprintf("  (%d) %s", unreadCount, entry.name), width))
		default:
			lines[row] = fitLine("  "+entry.name, width)
		}
	}
	return lines
}

func (m *model) renderConversation(width, height int) []string {
	lines := make([]string, height)
	index := m.findSelectedIndex()
	if index < 0 {
		copy(lines, wrapText("No contacts yet. Type /join LINK, or give somebody the link of 'vostok invite'.", width))
		return lines
	}
	title := m.chats[index].name + "  " + m.chats[index].detail
	if m.search != "" {
		title = fmt.Sprintf("%s  messages with %q; /search shows all", m.chats[index].name, m.search)
	}
	lines[0] = applyStyle(styleBold, fitLine(title, width))
	height--
	var history []string
	for _, message := range slices.Backward(m.messages) {
		if history = append(m.renderMessage(message, width), history...); len(history) >= height+m.scrollOffset {
			break
		}
	}
	m.scrollOffset = max(min(m.scrollOffset, len(history)-height), 0)
	end := len(history) - m.scrollOffset
	copy(lines[1:], history[max(end-height, 0):end])
	return lines
}

// renderMessage indents the text, so that it cannot pass for another message.
func (m *model) renderMessage(message client.Message, width int) []string {
	const indent = "  "
	sender := cmp.Or(m.names[message.Contact], message.From.String())
	if message.Outgoing {
		sender = map[client.MessageState]string{client.MessageStateQueued: "(not sent yet) ", client.MessageStateFailed: "(not delivered) "}[message.State] + "you"
	} else {
		sender = "<" + sender + ">"
	}
	lines := []string{applyStyle(styleFaint, fitLine(fmt.Sprintf("%s #%d %s", GetShownTime(message).Local().Format(time.DateTime[5:16]), message.ID, sender), width))}
	var paragraphs []string
	if len(message.Text) > maxShownTextSize {
		paragraphs = append(paragraphs, message.Text[:maxShownTextSize], "[shortened; 'vostok inbox' prints all of it]")
	} else if message.Text != "" {
		paragraphs = append(paragraphs, message.Text)
	}
	for _, attachment := range message.Attachments {
		paragraphs = append(paragraphs, fmt.Sprintf("[file %s, %d bytes: /save %d]", attachment.Name, attachment.Size, message.ID))
	}
	for _, note := range ListNotes(message, m.getName) {
		paragraphs = append(paragraphs, "["+note+"]")
	}
	if message.Failure != "" {
		paragraphs = append(paragraphs, "["+message.Failure+"]")
	}
	for _, line := range wrapText(strings.Join(paragraphs, "\n"), width-len(indent)) {
		lines = append(lines, fitLine(indent+line, width))
	}
	return lines
}
