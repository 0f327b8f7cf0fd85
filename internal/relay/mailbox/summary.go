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
	// UnfetchedCount counts the chat from others that no client is known to have.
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
		MessageCount: int(current.messageCount), ByteCount: current.chatBytes + current.updateBytes, DeviceCount: len(current.devices),
		IsFull: current.isFull, IsConnected: s.watchers.contains(holder.Address), LastLogin: s.ConvertToWallTime(holder.LastLogin),
		IsDormant: s.isDormant(holder.Address, holder.LastLogin, s.expiryClock.Now()),
	}
	err = s.visitUnfetched(reader, current, holder, forwardedUID, func(Message) error {
		summary.UnfetchedCount++
		return nil
	})
	return summary, err
}

// VisitUnfetched visits the messages that [Summary.UnfetchedCount] counts.
func (s *Service) VisitUnfetched(reader store.Reader, holder account.Account, forwardedUID uint32, visit func(Message) error) error {
	current, err := s.loadState(reader, holder.Address)
	if err != nil {
		return err
	}
	return s.visitUnfetched(reader, current, holder, forwardedUID, visit)
}

func (s *Service) visitUnfetched(reader store.Reader, current *state, holder account.Account, forwardedUID uint32, visit func(Message) error) error {
	var fetchedUID uint32
	for _, device := range current.devices {
		fetchedUID = max(fetchedUID, device.Cursor)
	}
	hasDevice := len(current.devices) > 0
	if current.chatBytes == 0 || fetchedUID >= current.nextUID-1 || !hasDevice && s.watchers.contains(holder.Address) {
		return nil
	}
	return s.scanMessages(reader, current.handle, fetchedUID+1, func(message *Message) (bool, error) {
		// A client that links no device fetches everything when it logs in.
		isFetched := !hasDevice && (message.Flags&(FlagSeen|FlagDeleted) != 0 || message.storedAt.Unix() < holder.LastLogin.Unix())
		isFromOthers := message.Class == envelope.Chat && message.From != "" && message.From != holder.Address
		if !isFromOthers || isFetched || message.UID <= forwardedUID && message.IsForwardable() {
			return true, nil
		}
		return true, visit(*message)
	})
}
