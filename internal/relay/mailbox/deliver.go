package mailbox

import (
	"errors"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// sourceShareDivisor sets the share of the free update quota that one sending
// relay can hold once half of the quota is used.
const sourceShareDivisor = 8

func newDeliveredResult() envelope.Result { return envelope.NewResult(250, "2.0.0 delivered") }

// CheckRecipient returns a Refused result if recipient cannot receive mail here,
// and a Delivered result otherwise. An unknown address and a retired one get the
// same result.
func (s *Service) CheckRecipient(reader store.Reader, recipient address.Address) (envelope.Result, error) {
	return s.checkAccount(reader, recipient, false)
}

// checkAccount defers a slice for an unknown address. Its owner has signed that
// address, so this relay has probably lost the account with its disk, and the
// next login creates it again. No sender repeats a refused update.
func (s *Service) checkAccount(reader store.Reader, recipient address.Address, isSlice bool) (envelope.Result, error) {
	holder, found, err := s.accounts.Get(reader, recipient)
	switch {
	case err != nil:
		return envelope.Result{}, err
	case !found && isSlice && s.accounts.CheckNewAddress(recipient) == nil:
		return envelope.NewResult(450, "4.1.1 no such mailbox until its next login"), nil
	case !found || holder.State != account.Active:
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
	current := delivery{service: s, tx: tx, message: message, now: s.clock.Now(), appended: make([]address.Address, 0, len(message.Recipients))}
	results := make([]envelope.Result, len(message.Recipients))
	for index := range message.Recipients {
		if record.contains(&message, index) {
			results[index] = newDeliveredResult()
			continue
		}
		if results[index], err = current.appendMessage(index); err != nil {
			return nil, err
		}
		if results[index].Status == envelope.Delivered {
			record.add(&message, index)
		}
	}
	if len(current.appended) == 0 {
		return results, nil
	}
	record.save(tx, current.now)
	return results, current.finish()
}

func isEmpty(data []byte) bool { return len(data) == 0 }

// delivery is one call of Deliver.
type delivery struct {
	service  *Service
	tx       *store.Tx
	message  envelope.Envelope
	now      time.Time
	blob     store.BlobID // zero until the first recipient is admitted
	appended []address.Address
	// The draining mailboxes among appended: their indexes in the recipients,
	// and the UIDs that they gave to the message.
	drainingIndexes []int
	drainingUIDs    []uint32
}

// loadRecipient returns the state of recipient's mailbox, or nil and the reason.
func (s *Service) loadRecipient(tx *store.Tx, recipient address.Address, isSlice bool) (*state, envelope.Result, error) {
	if cached, found := s.states.Get(tx, recipient.Local()); found && cached.isKnownActive && cached.owner == recipient {
		return cached, envelope.Result{}, nil
	}
	if result, err := s.checkAccount(tx.BypassCache(), recipient, isSlice); err != nil || result.Status != envelope.Delivered {
		return nil, result, err
	}
	current, err := s.loadState(tx, recipient)
	if err != nil {
		return nil, envelope.Result{}, err
	}
	current.isKnownActive = true
	return current, envelope.Result{}, nil
}

// appendMessage delivers to the recipient at index.
func (d *delivery) appendMessage(index int) (envelope.Result, error) {
	message := &d.message
	current, result, err := d.service.loadRecipient(d.tx, message.Recipients[index], message.IsSliced())
	if current == nil {
		return result, err
	}
	row := Message{UID: current.nextUID, From: message.From, Class: message.Class, Received: d.now, IsForwarded: message.IsForwarded}
	if message.IsSliced() {
		row.keyPacket = message.KeyPackets[index]
	}
	row.Size = int64(len(message.Data) + len(row.keyPacket))
	result, err = d.service.checkQuota(d.tx, current, &row, message.SourceDomain)
	if err == nil && result.Status == envelope.Deferred && current.isDraining && len(current.devices) > 0 {
		// The copies that every device has must not stop the forwarding.
		err = current.deleteMessagesThrough(d.tx, current.getLowestDeviceCursor())
		if d.service.saveState(d.tx, current); err == nil {
			row.chargedSource = ""
			result, err = d.service.checkQuota(d.tx, current, &row, message.SourceDomain)
		}
	}
	if err != nil || result.Status != envelope.Delivered {
		return result, err
	}
	if d.blob == 0 {
		if d.blob, err = message.StoreData(d.tx, len(message.Recipients)); err != nil {
			return envelope.Result{}, err
		}
	}
	row.blob = d.blob
	d.appended = append(d.appended, current.owner)
	if current.isDraining {
		d.drainingIndexes, d.drainingUIDs = append(d.drainingIndexes, index), append(d.drainingUIDs, row.UID)
	}
	return result, current.appendMessage(d.tx, row)
}

// finish runs the hooks last, because they may deliver to the same mailboxes.
func (d *delivery) finish() error {
	if err := d.tx.ReleaseBlob(d.blob, len(d.message.Recipients)-len(d.appended)); err != nil {
		return err
	}
	watchers, appended, change := &d.service.watchers, d.appended, ChangeChat
	if d.message.Class == envelope.Update {
		change = ChangeUpdate
	}
	d.tx.OnCommit(func() { watchers.notify(change, appended...) })
	if len(d.drainingIndexes) > 0 {
		for _, hook := range d.service.hooks {
			if err := hook(d.tx, d.drainingUIDs, d.message.SelectRecipients(d.drainingIndexes...)); err != nil {
				return err
			}
		}
	}
	if d.message.Class == envelope.Update {
		return nil
	}
	for _, hook := range d.service.chatHooks {
		if err := hook(d.tx, appended, d.message.Data); err != nil {
			return err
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
	row.chargedSource = address.GetRegisteredDomain(sourceDomain)
	charged, err := store.GetUint(reader, buildOwnerKey(tableSourceUsage, current.owner).AppendString(row.chargedSource))
	if err != nil {
		return envelope.Result{}, err
	}
	if int64(charged)+row.Size > (quota-used)/sourceShareDivisor {
		return envelope.NewResult(452, "4.2.2 the sending relay has used its share of the update quota"), nil
	}
	return newDeliveredResult(), nil
}
