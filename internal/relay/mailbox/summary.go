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
	// UnfetchedCount counts the chat from others that a linked device lacks or, without
	// one, that no client is known to have.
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
		IsDormant: s.isDormant(holder.Address, s.accounts.GetAbsenceStart(holder), s.expiryClock.Now()),
	}
	quarantined, err := s.listQuarantined(reader, buildOwnerKey(tableQuarantine, holder.Address))
	for _, message := range quarantined {
		if message.Class == envelope.Chat {
			summary.UnfetchedCount++
		}
	}
	if err != nil || current.chatBytes == 0 {
		return summary, err
	}
	err = s.scanUnacknowledged(reader, current, func(message *Message) error {
		isFetched := message.isFetched && len(current.devices) == 0
		if !isFetched && message.Class == envelope.Chat && message.From != holder.Address && (message.UID > forwardedUID || !message.IsForwardable()) {
			summary.UnfetchedCount++
		}
		return nil
	})
	return summary, err
}

// VisitUnfetched visits the messages that [Summary.UnfetchedCount] counts, the unfetched updates, and the
// unfetched chat whose other copy may be lost: at a new address, or on the device that wrote them.
// It also visits the chat that only RecordFetch has noted, since IMAP acknowledges no response.
func (s *Service) VisitUnfetched(reader store.Reader, holder account.Account, visit func(Message) error) error {
	current, err := s.loadState(reader, holder.Address)
	if err != nil {
		return err
	}
	quarantined, err := s.listQuarantined(reader, buildOwnerKey(tableQuarantine, holder.Address))
	if err == nil {
		err = s.scanUnacknowledged(reader, current, func(message *Message) error { return visit(*message) })
	}
	for index := 0; index < len(quarantined) && err == nil; index++ {
		quarantined[index].UID = current.nextUID + uint32(index) // Clients have passed its former UID.
		err = visit(quarantined[index])
	}
	return err
}
