package smtpd

import (
	"cmp"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
)

// NewInbound returns the server for other relays.
func NewInbound(options Options) *Server { return newServer(options, inboundPolicy{}) }

type inboundPolicy struct{}

func (inboundPolicy) offersLogin() bool { return false }

func (inboundPolicy) reachCrashPoint() { crashpoint.Reach("relay.inbound.after-commit") }

func (inboundPolicy) checkSender(_ *session, path string) (from address.Address, err error) {
	if path == "" {
		return "", nil
	}
	if from, err = address.Parse(path); err != nil {
		return "", newReply(501, "5.1.7 malformed sender: "+err.Error())
	}
	return from, nil
}

// checkRecipient accepts unknown and full mailboxes too, because a stock relay
// abandons the message for all its recipients at the first refusal.
func (inboundPolicy) checkRecipient(s *session, recipient address.Address) error {
	if recipient.Domain() != s.Domain {
		return newReply(550, "5.7.1 this relay accepts mail only for "+s.Domain)
	}
	return nil
}

func (inboundPolicy) prepareMessage(s *session, received *wire.Message) (storeFunc, error) {
	message, refusal := intake.CheckInboundBody(s.ctx, s.Store, received.Envelope, s.LookupTXT)
	if refusal == nil && s.Queue.IsBlocked(message.SourceDomain) {
		refusal = intake.NewBlockedResult()
	}
	if refusal != nil {
		return nil, convertResult(*refusal)
	}
	messageID, err := readMessageID(s, message)
	if err != nil {
		return nil, err
	}
	return func(tx *store.Tx) (*reply, error) {
		results, err := s.Mailboxes.Deliver(tx, message)
		if err != nil {
			return nil, err
		}
		// SMTP has one reply for all recipients. After a deferral, those who have the
		// message drop the retry.
		combined := envelope.CombineResults(results)
		if combined.Status == envelope.Delivered && messageID != "" {
			err = s.reportRefusals(tx, message, messageID, results)
		}
		return convertResult(combined), err
	}, nil
}

// readMessageID returns "" unless message may need a notification. That goes only
// to a sender whose domain has signed the message, so it is no backscatter.
func readMessageID(s *session, message envelope.Envelope) (string, error) {
	if len(message.Recipients) == 1 || message.Class != envelope.Chat || message.From == "" || message.From.Domain() != message.SourceDomain {
		return "", nil
	}
	data, err := message.OpenData(s.ctx, s.Store)
	if err != nil {
		return "", err
	}
	header, err := mailauth.ReadHeader(data)
	return strings.Trim(header.MessageID, "<>"), err
}

// reportRefusals tells the sender of an accepted message which recipients refused it.
func (s *session) reportRefusals(tx *store.Tx, message envelope.Envelope, messageID string, results []envelope.Result) error {
	report := dsn.Report{MessageID: messageID}
	for index, result := range results {
		// The postmaster is a contact of subscribers, so their updates name it.
		if recipient := message.Recipients[index]; result.Status == envelope.Refused && recipient != notice.Sender(s.Domain) {
			status := cmp.Or(enhancedStatusPattern.FindString(result.Reason), "5.0.0")
			report.Recipients = append(report.Recipients, dsn.Recipient{Address: recipient, Action: dsn.Failed, Status: status, Diagnostic: result.String()})
		}
	}
	if len(report.Recipients) == 0 {
		return nil
	}
	return s.Queue.Enqueue(tx, envelope.Envelope{
		Recipients: []address.Address{message.From}, Data: dsn.FormatFrom(s.Domain, report, message.From, s.Clock.Now()), SourceDomain: s.Domain,
	}, queue.Origin{})
}
