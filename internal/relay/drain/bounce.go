package drain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// tableBounces has, by owner, target and Message-ID, the text of each bounce of a forward, until a scan
// has found the message. A stock relay accepts mail first, and reports a refusal afterwards.
const tableBounces = store.TableDrain + 14

// reportPrefixBytes covers the header of a notification of this relay, which has reportType.
const reportPrefixBytes, reportType = 1 << 10, "delivery-status"

// bounce is a row of tableBounces.
type bounce struct {
	owner, target      address.Address
	messageID, problem string
}

func (b bounce) buildKey() store.Key {
	return store.NewKey(tableBounces).AppendString(b.owner.String()).AppendString(b.target.String()).AppendString(b.messageID)
}

// recordBounce is a mailbox.ChatHook. Only the relay of a target can report on it (package intake).
func (s *Service) recordBounce(tx *store.Tx, recipients []address.Address, message []byte) error {
	if len(recipients) != 1 || !bytes.Contains(message[:min(len(message), reportPrefixBytes)], []byte(reportType)) {
		return nil
	}
	report, err := dsn.Parse(message)
	if err != nil || report.MessageID == "" {
		return nil //nolint:nilerr // It is other mail.
	}
	current, err := s.loadState(tx, recipients[0])
	if err != nil {
		return err
	}
	for _, reported := range report.Recipients {
		if reported.Action == dsn.Failed && current.findTarget(reported.Address) != nil {
			problem := dsn.SanitizeText(cmp.Or(reported.Diagnostic, reported.Status, "bounced"))
			tx.Set(bounce{owner: current.owner, target: reported.Address, messageID: report.MessageID}.buildKey(), []byte(problem[:min(len(problem), maxProblemLength)]))
			tx.OnCommit(s.NoteLoss)
		}
	}
	return nil
}

func (s *state) findTarget(to address.Address) *target {
	for index := range s.targets {
		if s.targets[index].address == to {
			return &s.targets[index]
		}
	}
	return nil
}

// applyBounces records each row of tableBounces as a refusal of the message that it names, and deletes it.
func (s *Service) applyBounces(ctx context.Context) error {
	byOwner, table := map[address.Address][]bounce{}, store.NewKey(tableBounces)
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			fields := store.NewKeyDecoder(key)
			row := bounce{address.Address(fields.ReadString()), address.Address(fields.ReadString()), fields.ReadString(), string(value)}
			byOwner[row.owner] = append(byOwner[row.owner], row)
			return true, nil
		})
	})
	for owner, bounces := range byOwner {
		err = errors.Join(err, s.applyOwnerBounces(ctx, owner, bounces))
	}
	return err
}

func (s *Service) applyOwnerBounces(ctx context.Context, owner address.Address, bounces []bounce) error {
	uids, err := s.findBouncedUIDs(ctx, owner, bounces)
	if err != nil {
		return err
	}
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		for _, row := range bounces {
			tx.Delete(row.buildKey())
		}
		return s.modifyState(tx, owner, func(current *state) error {
			for _, row := range bounces {
				entry := current.findTarget(row.target)
				if entry == nil || len(uids[row.messageID]) == 0 {
					continue
				}
				for _, uid := range uids[row.messageID] {
					entry.missingChat = entry.missingChat.addRange(uidRange{uid, uid})
				}
				if entry.problem = row.problem; current.isOverride {
					tx.OnCommit(func() { refusalCount.Add(1) })
				}
			}
			return nil
		})
	})
}

// findBouncedUIDs returns, by Message-ID, the UIDs of the chat of owner that bounces name. It reads the header of each message once.
func (s *Service) findBouncedUIDs(ctx context.Context, owner address.Address, bounces []bounce) (map[string][]uint32, error) {
	var messages []mailbox.Message
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return s.options.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			if !message.IsSlice() && (message.IsImported() || message.IsForwardable()) {
				messages = append(messages, message)
			}
			return true, nil
		})
	})
	uids := make(map[string][]uint32, len(bounces))
	for _, row := range bounces {
		uids[row.messageID] = nil
	}
	for _, message := range messages {
		// A message that is deleted or unreadable by now cannot be sent again.
		if data, err := s.options.Mailboxes.OpenMessage(ctx, message); err == nil {
			header, _ := mailauth.ReadHeader(data)
			messageID := strings.Trim(header.MessageID, "<>")
			if known, isBounced := uids[messageID]; isBounced {
				uids[messageID] = append(known, message.UID)
			}
		}
	}
	return uids, cmp.Or(err, ctx.Err())
}
