package smtpd

import (
	"context"
	"io"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/store"
)

// NewInbound returns the server for other relays, with STARTTLS (RFC 3207).
func NewInbound(options Options) *Server {
	return newServer(options, func(s *Server, connection *smtp.Conn) smtp.Session {
		_, hasTLS := connection.TLSConnectionState()
		return &inboundSession{transaction: transaction{server: s}, hasTLS: hasTLS}
	})
}

type inboundSession struct {
	transaction
	hasTLS bool
}

// Mail implements smtp.Session.
func (s *inboundSession) Mail(text string, _ *smtp.MailOptions) (err error) {
	if !s.hasTLS {
		return newReply(530, 7, 0, "STARTTLS required")
	}
	if text == "" {
		return nil
	}
	if s.from, err = address.Parse(text); err != nil {
		return newReply(501, 1, 7, "malformed sender: "+err.Error())
	}
	return nil
}

// Rcpt implements smtp.Session.
func (s *inboundSession) Rcpt(text string, _ *smtp.RcptOptions) error {
	recipient, err := parseRecipient(text)
	if err != nil {
		return err
	}
	options := &s.server.options
	if recipient.Domain() != options.Domain {
		return newReply(550, 7, 1, "this relay accepts mail only for "+options.Domain)
	}
	if recipient == notice.Sender(options.Domain) {
		// It is a contact of subscribers, so their updates name it. A stock relay
		// would abandon the whole transaction at a refusal here.
		return nil
	}
	var result envelope.Result
	err = options.Store.View(s.server.ctx, func(reader store.Reader) error {
		result, err = options.Mailboxes.CheckRecipient(reader, recipient)
		return err
	})
	if err != nil {
		return s.server.reportInternalError(err)
	}
	if result.Status != envelope.Delivered {
		return convertResult(result)
	}
	s.recipients = append(s.recipients, recipient)
	return nil
}

// Data implements smtp.Session.
func (s *inboundSession) Data(reader io.Reader) error {
	data, err := readData(reader)
	if err != nil {
		return err
	}
	if len(s.recipients) == 0 {
		return newReply(550, 1, 1, "no such mailbox")
	}
	options := &s.server.options
	ctx, cancel := context.WithTimeout(s.server.ctx, intake.KeyLookupTimeout)
	defer cancel()
	message, refusal := intake.CheckInbound(ctx, envelope.Envelope{From: s.from, Recipients: s.recipients, Data: data}, options.LookupTXT)
	if refusal != nil {
		return convertResult(*refusal)
	}
	var results []envelope.Result
	err = options.Store.UpdateUrgently(s.server.ctx, func(tx *store.Tx) error {
		results, err = options.Mailboxes.Deliver(tx, message)
		return err
	})
	if err != nil {
		return s.server.reportInternalError(err)
	}
	crashpoint.Reach("relay.inbound.after-commit")
	return combineResults(results)
}

// combineResults returns the one reply that SMTP has for all recipients. If
// they differ it asks for a retry, which those who have the message drop.
func combineResults(results []envelope.Result) error {
	isUniform := true
	for _, result := range results {
		if result.Status == envelope.Deferred {
			return convertResult(result)
		}
		isUniform = isUniform && result.Status == results[0].Status
	}
	if !isUniform {
		return newReply(451, 2, 0, "a mailbox closed during the transaction, try again")
	}
	if results[0].Status == envelope.Refused {
		return convertResult(results[0])
	}
	return nil
}

func convertResult(result envelope.Result) error {
	reply := &smtp.SMTPError{Code: result.Code, Message: result.Reason}
	if enhancedStatusPattern.MatchString(result.Reason) {
		reply.EnhancedCode = smtp.NoEnhancedCode
	}
	return reply
}
