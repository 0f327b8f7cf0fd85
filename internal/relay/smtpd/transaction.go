package smtpd

import (
	"errors"
	"io"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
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

// readData returns the message or the reply to a failed transfer. After BDAT it
// runs on its own goroutine, which an aborted transfer leaves running during
// Reset, so callers must not read the transaction after an error.
func readData(reader io.Reader) ([]byte, error) {
	data, err := io.ReadAll(reader)
	if errors.Is(err, smtp.ErrDataTooLarge) {
		return nil, smtp.ErrDataTooLarge
	}
	if errors.Is(err, smtp.ErrTooLongLine) {
		return nil, newReply(554, 6, 0, "message has a line that is too long")
	}
	if err != nil {
		return nil, newReply(451, 4, 2, "message data is incomplete")
	}
	return data, nil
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
