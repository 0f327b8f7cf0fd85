package mailbox

import (
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Summary describes the use of a mailbox, for the relay's operator.
type Summary struct {
	MessageCount int
	ByteCount    int64
	DeviceCount  int
	// UnfetchedCount counts the chat messages that no client is known to have.
	UnfetchedCount int
	IsFull         bool
	IsConnected    bool
	IsDormant      bool
	// LastLogin is on the wall clock, and accurate to one day.
	LastLogin time.Time
}

// Summarize describes the mailbox of holder. Messages up to forwardedUID count as fetched.
func (s *Service) Summarize(reader store.Reader, holder account.Account, forwardedUID uint32) (Summary, error) {
	current, err := s.loadState(reader, holder.Address)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{
		MessageCount: current.messageCount, ByteCount: current.chatBytes + current.updateBytes, DeviceCount: len(current.devices),
		IsFull: current.isFull, IsConnected: s.watchers.contains(holder.Address), LastLogin: s.ConvertToWallTime(holder.LastLogin),
		IsDormant: s.isDormant(holder.Address, holder.LastLogin, s.expiryClock.Now()),
	}
	fetchedUID := forwardedUID
	for _, device := range current.devices {
		fetchedUID = max(fetchedUID, device.Cursor)
	}
	if current.chatBytes == 0 || fetchedUID >= current.nextUID-1 || summary.IsConnected && len(current.devices) == 0 {
		return summary, nil
	}
	err = s.scanMessages(reader, current, fetchedUID+1, func(message Message, _ bool) (bool, error) {
		// A client that links no device fetches everything when it logs in.
		isFetched := len(current.devices) == 0 && (message.Flags&(FlagSeen|FlagDeleted) != 0 || message.storedAt.Unix() < holder.LastLogin.Unix())
		if message.Class == envelope.Chat && message.From != "" && !isFetched {
			summary.UnfetchedCount++
		}
		return true, nil
	})
	return summary, err
}
