package smtpd

import (
	"fmt"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const referenceVersion = 1

// encodeReference returns what the queue keeps for notifySender.
func encodeReference(sender address.Address, messageID string) []byte {
	messageID = dsn.SanitizeText(strings.Trim(messageID, "<>"))
	return store.NewEncoder(referenceVersion).PutString(sender.String()).PutString(messageID).Bytes()
}

// notifySender is the queue.ResultHandler of submitted mail. It puts one
// notification for the refused and the delayed recipients in the sender's
// mailbox.
func (o *Options) notifySender(tx *store.Tx, reference []byte, outcomes []queue.Outcome) error {
	var report dsn.Report
	for _, outcome := range outcomes {
		recipient := dsn.Recipient{Address: outcome.Recipient}
		switch {
		case outcome.Result.Status == envelope.Refused:
			recipient.Action, recipient.Status = dsn.Failed, "5.0.0"
		case outcome.Delayed:
			recipient.Action, recipient.Status = dsn.Delayed, "4.0.0"
		default:
			continue
		}
		if status := outcome.Result.GetEnhancedStatus(); status != "" {
			recipient.Status = status
		}
		recipient.Diagnostic = outcome.Result.String()
		report.Recipients = append(report.Recipients, recipient)
	}
	if len(report.Recipients) == 0 {
		return nil
	}
	fields := store.NewDecoder(reference, referenceVersion)
	sender := address.Address(fields.ReadString())
	report.MessageID = fields.ReadString()
	if err := fields.Finish(); err != nil {
		return fmt.Errorf("decode submission reference: %w", err)
	}
	return o.Queue.Enqueue(tx, envelope.Envelope{
		Recipients:   []address.Address{sender},
		Data:         dsn.Format(report, sender, o.Clock.Now()),
		SourceDomain: o.Domain,
	}, queue.Origin{Kind: queue.KindNone})
}
