package smtpd

import (
	"errors"
	"io"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/dsn"
	"example.org/vostok/internal/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
)

// transaction is the part of a session that both servers share.
type transaction struct {
	server     *Server
	from       address.Address
	recipients []address.Address
}

// Reset implements smtp.Session.
func (t *transaction) Reset() { t.from, t.recipients = "", nil }

// Logout implements smtp.Session.
func (t *transaction) Logout() error { return nil }

// readMessage reads the data and applies the checks that all mail must pass.
func (t *transaction) readMessage(reader io.Reader) (envelope.Envelope, mailauth.Header, error) {
	// After BDAT this runs on its own goroutine, which an aborted transfer
	// leaves running during Reset. The fields are read only after a complete one.
	data, err := io.ReadAll(reader)
	if errors.Is(err, smtp.ErrDataTooLarge) {
		return envelope.Envelope{}, mailauth.Header{}, smtp.ErrDataTooLarge
	}
	if errors.Is(err, smtp.ErrTooLongLine) {
		return envelope.Envelope{}, mailauth.Header{}, newReply(554, 6, 0, "message has a line that is too long")
	}
	if err != nil {
		return envelope.Envelope{}, mailauth.Header{}, newReply(451, 4, 2, "message data is incomplete")
	}
	header, err := mailauth.ParseHeader(data)
	if err != nil {
		return envelope.Envelope{}, header, newReply(554, 6, 0, "malformed message: "+err.Error())
	}
	if err := pgpmime.CheckEncrypted(data); err != nil {
		// 523 is the code by which Delta Chat recognizes this refusal.
		return envelope.Envelope{}, header, newReply(523, 7, 10, "encryption needed: "+err.Error())
	}
	return envelope.Envelope{
		From:             t.from,
		Recipients:       t.recipients,
		Class:            envelope.ClassifySender(header.From),
		Data:             data,
		SourceDomain:     header.From.Domain(),
		DeduplicationKey: header.ComputeDeduplicationKey(),
	}, header, nil
}

func parseRecipient(text string) (address.Address, error) {
	recipient, err := address.Parse(text)
	if err != nil {
		return "", newReply(501, 1, 3, "malformed recipient: "+err.Error())
	}
	return recipient, nil
}

// newReply returns an SMTP reply with the enhanced status code (RFC 3463)
// class.subject.detail, where class is the first digit of code.
func newReply(code, subject, detail int, text string) error {
	return &smtp.SMTPError{Code: code, EnhancedCode: smtp.EnhancedCode{code / 100, subject, detail}, Message: dsn.SanitizeText(text)}
}

// reportInternalError logs the private cause and returns a temporary failure.
func (s *Server) reportInternalError(err error) error {
	if s.ctx.Err() == nil {
		s.options.Logger.Error("SMTP request failed", "error", err)
	}
	return newReply(451, 3, 0, "local error, try again later")
}
