package smtpd

import (
	"errors"
	"io"
	"slices"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// NewSubmission returns the server for the relay's users, with implicit TLS
// (RFC 8314 section 3.3). It registers the handler for queue.KindSubmission, so
// call it before the queue runs.
func NewSubmission(options Options) *Server {
	s := newServer(options, func(s *Server, connection *smtp.Conn) smtp.Session {
		return &submissionSession{transaction: transaction{server: s}, remoteAddress: connection.Conn().RemoteAddr().String()}
	})
	s.implicitTLS = true
	options.Queue.HandleResults(queue.KindSubmission, s.notifySender)
	return s
}

type submissionSession struct {
	transaction
	remoteAddress string
	login         address.Address
}

// AuthMechanisms implements smtp.AuthSession.
func (s *submissionSession) AuthMechanisms() []string { return []string{sasl.Plain} }

// Auth implements smtp.AuthSession. A first login creates the account.
func (s *submissionSession) Auth(mechanism string) (sasl.Server, error) {
	if mechanism != sasl.Plain {
		return nil, smtp.ErrAuthUnknownMechanism
	}
	return sasl.NewPlainServer(func(identity, username, password string) error {
		if identity != "" && identity != username {
			return newReply(535, 7, 8, "authorization identity must be empty or equal the user name")
		}
		login, err := address.Parse(username)
		if err != nil {
			return newReply(535, 7, 8, "user name must be an address: "+err.Error())
		}
		err = s.server.options.Accounts.Authenticate(account.WithRemoteAddress(s.server.ctx, s.remoteAddress), login, password)
		if errors.Is(err, account.ErrLimited) {
			return newReply(454, 7, 0, err.Error())
		}
		if errors.Is(err, account.ErrDenied) {
			return newReply(535, 7, 8, err.Error())
		}
		if err != nil {
			return s.server.reportInternalError(err)
		}
		s.login = login
		return nil
	}), nil
}

// Mail implements smtp.Session.
func (s *submissionSession) Mail(text string, _ *smtp.MailOptions) error {
	if s.login == "" {
		return newReply(530, 7, 0, "authentication required")
	}
	if from, err := address.Parse(text); err != nil || from != s.login {
		return newReply(553, 7, 1, "MAIL FROM must be the login address")
	}
	s.from = s.login
	return nil
}

// Rcpt implements smtp.Session. It accepts unknown recipients too, because
// Delta Chat abandons the whole message at the first refusal.
func (s *submissionSession) Rcpt(text string, _ *smtp.RcptOptions) error {
	recipient, err := parseRecipient(text)
	if err == nil {
		s.recipients = append(s.recipients, recipient)
	}
	return err
}

// Data implements smtp.Session.
func (s *submissionSession) Data(reader io.Reader) error {
	data, err := readData(reader)
	if err != nil {
		return err
	}
	message, header, refusal := intake.Check(s.from, data)
	if refusal != nil {
		return convertResult(*refusal)
	}
	message.Recipients = s.recipients
	if header.From != s.login {
		return newReply(554, 7, 1, "the From field must be the login address")
	}
	if admit := s.server.options.AdmitRecipients; admit != nil {
		if err := admit(s.login, len(s.recipients)); err != nil {
			return newReply(451, 7, 1, err.Error())
		}
	}
	postmaster := notice.Sender(s.login.Domain())
	if handle := s.server.options.HandlePostmasterMail; handle != nil && slices.Contains(s.recipients, postmaster) {
		if err := handle(s.server.ctx, s.login, data); err != nil {
			return s.server.reportInternalError(err)
		}
		message.Recipients = slices.DeleteFunc(s.recipients, func(recipient address.Address) bool { return recipient == postmaster })
		if len(message.Recipients) == 0 {
			return nil
		}
	}
	origin := queue.Origin{Kind: queue.KindSubmission, Reference: encodeReference(s.login, header.MessageID)}
	var ticket queue.Ticket
	err = s.server.options.Store.UpdateUrgently(s.server.ctx, func(tx *store.Tx) (err error) {
		ticket, err = s.server.options.Queue.Append(tx, message, queue.Terms{Owner: s.login, IsTracked: true, Origin: origin})
		return err
	})
	if errors.Is(err, queue.ErrLimited) {
		return newReply(452, 3, 1, err.Error())
	}
	if err != nil {
		return s.server.reportInternalError(err)
	}
	crashpoint.Reach("relay.submission.after-commit")
	// The library takes the text of any reply, a positive one too, as an error.
	return newReply(250, 0, 0, api.FormatSubmissionReply(api.Ticket(ticket.String())))
}
