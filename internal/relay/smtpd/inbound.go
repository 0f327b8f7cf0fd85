package smtpd

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/intake"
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

// parseRecipient accepts unknown and full mailboxes too, because a stock relay
// abandons the message for all its recipients at the first refusal.
func (inboundPolicy) parseRecipient(s *session, path string) (address.Address, error) {
	recipient, err := address.Parse(path)
	if err != nil {
		return "", newMalformedRecipientReply(err)
	}
	if recipient.Domain() != s.Domain {
		return "", newReply(550, "5.7.1 this relay accepts mail only for "+s.Domain)
	}
	return recipient, nil
}

func (inboundPolicy) prepareMessage(s *session, received *wire.Message) (storeFunc, error) {
	message, refusal := intake.CheckInboundBody(s.ctx, s.Store, received.Envelope, s.LookupTXT)
	if refusal == nil && message.HasSource(s.Queue.IsBlocked) {
		refusal = intake.NewBlockedResult()
	}
	if refusal != nil {
		return nil, convertResult(*refusal)
	}
	shared, err := intake.PrepareSharedReply(s.ctx, s.Store, message)
	if err != nil {
		return nil, err
	}
	return func(tx *store.Tx) (*reply, error) {
		result, err := shared.Deliver(tx, s.Mailboxes, s.Queue, s.Clock.Now())
		return convertResult(result), err
	}, nil
}
