package tui

import (
	"cmp"
	"slices"
	"strings"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
)

// chatID names a one-to-one chat or a group. The zero value names none.
type chatID struct {
	contact client.Fingerprint
	group   string
}

func getChatID(message client.Message) chatID {
	if message.Group != "" {
		return chatID{group: message.Group}
	}
	return chatID{contact: message.Contact}
}

type chat struct {
	id   chatID
	name string
	// detail follows the name in the title.
	detail string
}

// model is everything that the screen shows. It does no I/O.
type model struct {
	// chats is in display order. The selection and the drafts are kept by ID, so
	// that a message that reorders the list cannot change a draft's recipient.
	chats    []chat
	selected chatID
	drafts   map[chatID]editor

	self           client.Fingerprint
	names          map[client.Fingerprint]string
	lastMessageIDs map[chatID]int64
	unreadCounts   map[chatID]int
	// newestMessageID is the greatest ID that addMessages has seen.
	newestMessageID int64

	// messages are the newest of the selected chat, oldest first.
	messages []client.Message
	// search, if not empty, selects which of them are shown.
	search string
	// scrollOffset is the number of lines between the screen and the newest one.
	scrollOffset int

	// isHelpShown replaces both panes with Help, from line helpOffset. helpPageSize lines of it fit.
	isHelpShown              bool
	helpOffset, helpPageSize int

	shutdowns []client.ShutdownNotice
	// relayChoices lists public relays after a /move that found no target, until the next /move.
	relayChoices string
	// plannedMoves describes the automatic moves to come. lastReplaced is the address of the last completed one.
	plannedMoves []string
	lastReplaced client.Address
	status       client.Status
	// progress describes status in one line.
	progress string
	notice   string
}

func newModel() *model {
	return &model{drafts: make(map[chatID]editor), lastMessageIDs: make(map[chatID]int64), unreadCounts: make(map[chatID]int)}
}

// setAutoMoves shows a completed move once, as the notice.
func (m *model) setAutoMoves(moves []client.AutoMove, describe func(client.AutoMove) string) {
	var last client.AutoMove
	m.plannedMoves = nil
	for _, move := range moves {
		if move.State != client.AutoMoveStateDone {
			m.plannedMoves = append(m.plannedMoves, describe(move))
		} else if move.At.After(last.At) {
			last = move
		}
	}
	if last.Address != "" && last.Address != m.lastReplaced {
		m.lastReplaced, m.notice = last.Address, describe(last)
	}
}

func (m *model) setChats(contacts []client.Contact, groups []client.Group) {
	m.chats, m.names = nil, make(map[client.Fingerprint]string, len(contacts))
	for _, contact := range contacts {
		addresses := address.Join(contact.Addresses, ", ")
		m.names[contact.Fingerprint] = cmp.Or(contact.Name, addresses)
		if !contact.Blocked {
			// Anyone can claim a name, so the title also shows the key.
			detail := addresses + "  key " + contact.Fingerprint.String()[:16] + "  " + contact.Bio
			m.chats = append(m.chats, chat{id: chatID{contact: contact.Fingerprint}, name: m.names[contact.Fingerprint], detail: detail})
		}
	}
	for _, group := range groups {
		var members []string
		for _, member := range group.Members {
			if name, isContact := m.names[member]; isContact {
				members = append(members, name)
			}
		}
		m.chats = append(m.chats, chat{id: chatID{group: group.ID}, name: "#" + group.Name, detail: strings.Join(members, ", ")})
	}
	m.sortChats()
}

func (m *model) getName(user client.Fingerprint) string {
	if user == m.self {
		return "you"
	}
	return cmp.Or(m.names[user], user.String())
}

// addMessages moves the chats of new messages to the top.
func (m *model) addMessages(messages []client.Message, areUnread bool) {
	for _, message := range messages {
		id := getChatID(message)
		m.lastMessageIDs[id], m.newestMessageID = message.ID, message.ID
		if areUnread && !message.Outgoing && id != m.selected {
			m.unreadCounts[id]++
		}
	}
	if len(messages) > 0 {
		m.sortChats()
	}
}

func (m *model) sortChats() {
	slices.SortStableFunc(m.chats, func(left, right chat) int {
		return cmp.Compare(m.lastMessageIDs[right.id], m.lastMessageIDs[left.id])
	})
	// Only the user changes the selection, even if its chat has left the list: they may be typing.
	if m.selected == (chatID{}) && m.drafts[m.selected].getText() == "" {
		m.selectChat(0)
	}
}

func (m *model) findSelectedIndex() int {
	return slices.IndexFunc(m.chats, func(entry chat) bool { return entry.id == m.selected })
}

// selectChat wraps around at both ends of the list.
func (m *model) selectChat(index int) {
	if len(m.chats) == 0 {
		return
	}
	m.selected, m.messages, m.scrollOffset = m.chats[(index+len(m.chats))%len(m.chats)].id, nil, 0
	m.search = ""
	delete(m.unreadCounts, m.selected)
}

// selectNextMatch selects the next chat whose name or detail contains query.
func (m *model) selectNextMatch(query string) (found bool) {
	start := m.findSelectedIndex() + 1
	for offset := range m.chats {
		index := (start + offset) % len(m.chats)
		if entry := m.chats[index]; strings.Contains(strings.ToUpper(entry.name+" "+entry.detail), strings.ToUpper(query)) {
			m.selectChat(index)
			return true
		}
	}
	return false
}
