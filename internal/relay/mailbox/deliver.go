package mailbox

import (
	"math"

	"golang.org/x/net/publicsuffix"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// sourceShareDivisor sets the share of the free update quota that one sending
// relay can hold once half of the quota is used.
const sourceShareDivisor = 8

func newDeliveredResult() envelope.Result { return envelope.NewResult(250, "2.0.0 delivered") }

// CheckRecipient returns a Refused result if recipient can never receive mail
// here, and a Delivered result otherwise. An unknown address and a retired one
// get the same result.
func (s *Service) CheckRecipient(reader store.Reader, recipient address.Address) (envelope.Result, error) {
	holder, found, err := s.accounts.Get(reader, recipient)
	if err != nil {
		return envelope.Result{}, err
	}
	if !found || holder.State != account.Active {
		return envelope.NewResult(550, "5.1.1 no such mailbox"), nil
	}
	return newDeliveredResult(), nil
}

// Deliver appends message to the mailbox of each recipient, and returns one
// result per recipient, in order. The body is stored once. A full mailbox
// defers. A recipient who is listed twice, or who already got a message with
// the same deduplication key, is reported as Delivered and gets no second copy.
func (s *Service) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	record, err := loadDeliveryRecord(tx, message)
	if err != nil {
		return nil, err
	}
	results := make([]envelope.Result, len(message.Recipients))
	var appended []pendingAppend
	for index, recipient := range message.Recipients {
		if recipient.Domain() == s.accounts.Domain() && record.recipients[recipient.Local()] {
			results[index] = newDeliveredResult()
			continue
		}
		var pending pendingAppend
		if pending, results[index], err = s.prepareAppend(tx, recipient, message); err != nil {
			return nil, err
		}
		if results[index].Status == envelope.Delivered {
			record.recipients[recipient.Local()] = true
			appended = append(appended, pending)
		}
	}
	if len(appended) == 0 {
		return results, nil
	}
	record.save(tx, s.clock.Now())
	return results, s.appendMessages(tx, message, appended)
}

// pendingAppend is an admitted message that has not been written yet.
type pendingAppend struct {
	mailbox *state
	message Message
}

func (s *Service) prepareAppend(tx *store.Tx, recipient address.Address, message envelope.Envelope) (pendingAppend, envelope.Result, error) {
	result, err := s.CheckRecipient(tx, recipient)
	if err != nil || result.Status != envelope.Delivered {
		return pendingAppend{}, result, err
	}
	current, err := loadState(tx, recipient)
	if err != nil {
		return pendingAppend{}, envelope.Result{}, err
	}
	row := Message{UID: current.nextUID, From: message.From, Class: message.Class, Size: int64(len(message.Data)), Received: s.clock.Now()}
	result, err = s.checkQuota(tx, current, &row, message.SourceDomain)
	return pendingAppend{current, row}, result, err
}

// checkQuota decides whether row fits in the mailbox, and sets its charged
// source.
//
// The first half of the update quota is unmetered. Beyond it, a sending relay
// may hold a fixed share of what is still free, so junk from one relay always
// leaves room for the others.
func (s *Service) checkQuota(reader store.Reader, current *state, row *Message, sourceDomain string) (envelope.Result, error) {
	used, quota := current.chatBytes, s.limits.ChatQuotaBytes
	if row.Class == envelope.Update {
		used, quota = current.updateBytes, s.limits.UpdateQuotaBytes
	}
	switch {
	case row.Size > quota || row.Class == envelope.Update && row.Size > quota/2:
		return envelope.NewResult(552, "5.2.3 message is larger than the mailbox quota"), nil
	case used+row.Size > quota || current.nextUID == math.MaxUint32:
		return envelope.NewResult(452, "4.2.2 mailbox is full"), nil
	case row.Class == envelope.Chat || used+row.Size <= quota/2:
		return newDeliveredResult(), nil
	}
	row.chargedSource = getRegisteredDomain(sourceDomain)
	charged, err := store.GetUint(reader, buildOwnerKey(tableSourceUsage, current.owner).AppendString(row.chargedSource))
	if err != nil {
		return envelope.Result{}, err
	}
	if int64(charged)+row.Size > (quota-used)/sourceShareDivisor {
		return envelope.NewResult(452, "4.2.2 the sending relay has used its share of the update quota"), nil
	}
	return newDeliveredResult(), nil
}

// getRegisteredDomain makes all subdomains of one operator share one quota. The
// result is never empty.
func getRegisteredDomain(domain string) string {
	if registered, err := publicsuffix.EffectiveTLDPlusOne(domain); err == nil && domain[0] != '[' {
		return registered
	}
	return domain + "."
}

func (s *Service) appendMessages(tx *store.Tx, message envelope.Envelope, appended []pendingAppend) error {
	blob, err := tx.PutBlob(message.Data, len(appended))
	if err != nil {
		return err
	}
	for _, pending := range appended {
		pending.message.blob = blob
		putMessage(tx, pending.mailbox.owner, pending.message)
		pending.mailbox.nextUID++
		if err := pending.mailbox.addUsage(tx, pending.message, 1); err != nil {
			return err
		}
		s.saveState(tx, pending.mailbox)
	}
	// Hooks run after all states are saved, because they may deliver to the
	// same mailboxes.
	for _, pending := range appended {
		for _, hook := range s.hooks {
			if err := hook(tx, pending.mailbox.owner, pending.message.UID, message); err != nil {
				return err
			}
		}
	}
	return nil
}
