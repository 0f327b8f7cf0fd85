package mailbox

import (
	"errors"
	"math"
	"slices"
	"time"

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
// In a sliced update, that applies to each pair of recipient and key packet.
func (s *Service) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	if message.IsSliced() && (len(message.KeyPackets) != len(message.Recipients) || slices.ContainsFunc(message.KeyPackets, isEmpty)) {
		return nil, errors.New("sliced envelope lacks a key packet for some recipient")
	}
	record, err := loadDeliveryRecord(tx, message)
	if err != nil {
		return nil, err
	}
	current := delivery{service: s, tx: tx, now: s.clock.Now()}
	results := make([]envelope.Result, len(message.Recipients))
	for index := range message.Recipients {
		single := message.SelectRecipient(index)
		if record.contains(single) {
			results[index] = newDeliveredResult()
			continue
		}
		if results[index], err = current.appendMessage(single, index); err != nil {
			return nil, err
		}
		if results[index].Status == envelope.Delivered {
			record.add(single)
		}
	}
	if len(current.appended) == 0 {
		return results, nil
	}
	record.save(tx, current.now)
	return results, current.finish(message)
}

func isEmpty(data []byte) bool { return len(data) == 0 }

// delivery is one call of Deliver.
type delivery struct {
	service  *Service
	tx       *store.Tx
	now      time.Time
	blob     store.BlobID // zero until the first recipient is admitted
	appended []appendedMessage
}

type appendedMessage struct {
	recipientIndex int
	uid            uint32
}

// appendMessage delivers an envelope that has one recipient.
func (d *delivery) appendMessage(single envelope.Envelope, recipientIndex int) (envelope.Result, error) {
	owner := single.Recipients[0]
	result, err := d.service.CheckRecipient(d.tx, owner)
	if err != nil || result.Status != envelope.Delivered {
		return result, err
	}
	current, err := loadState(d.tx, owner)
	if err != nil {
		return envelope.Result{}, err
	}
	row := Message{UID: current.nextUID, From: single.From, Class: single.Class, Received: d.now}
	if single.IsSliced() {
		row.keyPacket = single.KeyPackets[0]
	}
	row.Size = int64(len(single.Data) + len(row.keyPacket))
	if result, err = d.service.checkQuota(d.tx, current, &row, single.SourceDomain); err != nil || result.Status != envelope.Delivered {
		return result, err
	}
	if d.blob == 0 {
		if d.blob, err = d.tx.PutBlob(single.Data, 1); err != nil {
			return envelope.Result{}, err
		}
	}
	row.blob = d.blob
	err = current.appendMessage(d.tx, row)
	d.appended = append(d.appended, appendedMessage{recipientIndex, row.UID})
	return result, err
}

// finish runs the hooks last, because they may deliver to the same mailboxes.
func (d *delivery) finish(message envelope.Envelope) error {
	if err := d.tx.RetainBlob(d.blob, len(d.appended)-1); err != nil {
		return err
	}
	d.tx.OnCommit(func() {
		for _, appended := range d.appended {
			d.service.watchers.notify(message.Recipients[appended.recipientIndex])
		}
	})
	for _, appended := range d.appended {
		single := message.SelectRecipient(appended.recipientIndex)
		for _, hook := range d.service.hooks {
			if err := hook(d.tx, single.Recipients[0], appended.uid, single); err != nil {
				return err
			}
		}
	}
	return nil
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
