package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/siblings"
	"example.org/vostok/internal/clock"
)

// These aliases name the embedded services, whose methods a Client has too.
type (
	// Contacts is the address book.
	Contacts = contacts.Service
	// Chat has the messages and the groups.
	Chat = chat.Service
	// Devices links and removes devices.
	Devices = devices.Service
)

// Client is an open profile. It is safe for concurrent use.
type Client struct {
	*profile.Profile
	*Contacts
	*Chat
	*Devices
	Records  *records.Service
	Outgoing *outgoing.Service
	Moves    *move.Service
	Drains   *drains.Service
	Lookups  *locate.Service
	Siblings *siblings.Service

	// followedMailboxes has the follower of each address whose mail Run fetches as it arrives.
	followedMailboxes sync.Map
	// followers also has those that are not online.
	followers sync.Map
	// hasRestoredRelay makes Run ask the relays about the account's updates and records again.
	hasRestoredRelay atomic.Bool
	// unstoredSizes has the size of the unstoredMail of each address.
	unstoredSizes sync.Map
	// largeDownloads has a channel by pgpmime.HeadDigest, which is closed when that download has ended.
	largeDownloads sync.Map
	// needsSurvey is set by each new connection, because the relay may have been restored.
	needsSurvey atomic.Bool
	// refreshedAt is the real time at which the last refresh that read a mailbox ended.
	refreshedAt atomic.Pointer[time.Time]
	// sendCount is the number of calls of send that are past their refresh.
	sendCount atomic.Int32
	// clockCheckedAt is the last measurement of checkExpiryClock.
	clockCheckedAt atomic.Pointer[clock.Reading]
	// reportedMoves has the automatic moves that were planned at the last decision.
	reportedMoves atomic.Pointer[[]types.AutoMove]
}

// newClient connects the services of a Client that has no store yet.
func newClient(options types.Options) *Client {
	c := &Client{Profile: profile.New(options)}
	c.Records = &records.Service{Profile: c.Profile, HasOutstandingWork: func(a *announce.Account) bool { return len(c.listOutstandingWork(a)) > 0 }}
	c.Contacts = &contacts.Service{Profile: c.Profile, Records: c.Records}
	c.Chat = &chat.Service{Profile: c.Profile, Contacts: c.Contacts, Records: c.Records}
	c.Outgoing = &outgoing.Service{Profile: c.Profile, Contacts: c.Contacts, Chat: c.Chat, Records: c.Records}
	c.Moves = &move.Service{Profile: c.Profile, Records: c.Records, Outgoing: c.Outgoing}
	c.LoginGuard = c.Moves.GuardLogin
	c.Drains = &drains.Service{Profile: c.Profile, Records: c.Records, Outgoing: c.Outgoing, Moves: c.Moves}
	c.Devices = &devices.Service{Profile: c.Profile, Records: c.Records, Moves: c.Moves}
	c.Lookups = &locate.Service{Profile: c.Profile, Records: c.Records, Contacts: c.Contacts}
	c.Siblings = &siblings.Service{Profile: c.Profile, Contacts: c.Contacts, Chat: c.Chat, Outgoing: c.Outgoing}
	return c
}
