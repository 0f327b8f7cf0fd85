package smtpd

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
)

// NewSubmission returns the server for the relay's users. It registers the handler
// for queue.KindSubmission, so call it before the queue runs.
func NewSubmission(options Options) *Server {
	s := newServer(options, submissionPolicy{})
	options.Queue.HandleResults(queue.KindSubmission, s.options.notifySender)
	return s
}

// runAuth implements PLAIN (RFC 4954, RFC 4616). A first login creates the account.
func (s *session) runAuth(arguments string) error {
	mechanism, response, hasResponse := strings.Cut(arguments, " ")
	switch {
	case !s.policy.offersLogin():
		return newReply(502, "5.5.1 this port has no authentication")
	case !s.conn.HasTLS():
		return replyNeedsTLS
	case !s.isGreeted || s.login != "":
		return newReply(503, "5.5.1 AUTH must follow EHLO, and can succeed once")
	case !strings.EqualFold(mechanism, "PLAIN"):
		return newReply(504, "5.5.4 the only mechanism is PLAIN")
	case !hasResponse:
		s.addReply(newReply(334, ""))
		response, _ = s.readCommand()
	}
	decoded, err := base64.StdEncoding.DecodeString(response)
	fields := strings.Split(string(decoded), "\x00")
	if err != nil || len(fields) != 3 {
		return newReply(501, "5.5.2 expected a PLAIN response in base64")
	}
	if fields[0] != "" && fields[0] != fields[1] {
		return newReply(535, "5.7.8 authorization identity must be empty or equal the user name")
	}
	return s.logIn(fields[1], fields[2])
}

func (s *session) logIn(userName, password string) error {
	login, err := address.Parse(userName)
	if err != nil {
		return newReply(535, "5.7.8 user name must be an address: "+err.Error())
	}
	holder, err := s.Accounts.Login(s.ctx, login, password)
	if err == nil && holder.State != account.Active {
		err = s.explainRetirement(login)
	}
	switch {
	case errors.Is(err, account.ErrDenied):
		return newReply(535, "5.7.8 "+err.Error())
	case errors.Is(err, account.ErrLimited):
		return newReply(454, "4.7.0 "+err.Error())
	case err != nil:
		return err
	}
	s.ctx, s.login = s.Gate.ChargeAccount(s.ctx, holder), login
	s.addReply(newReply(235, "2.7.0 authenticated"))
	return nil
}

type submissionPolicy struct{}

func (submissionPolicy) offersLogin() bool { return true }

func (submissionPolicy) reachCrashPoint() { crashpoint.Reach("relay.submission.after-commit") }

func (submissionPolicy) checkSender(s *session, path string) (address.Address, error) {
	if s.login == "" {
		return "", newReply(530, "5.7.0 authentication required")
	}
	if from, err := address.Parse(path); err != nil || from != s.login {
		return "", newReply(553, "5.7.1 MAIL FROM must be the login address")
	}
	return s.login, nil
}

// parseRecipient accepts unknown recipients too, because Delta Chat abandons the
// whole message at the first refusal.
//
// An address that this relay cannot route is returned in quotes, for splitMalformed.
func (submissionPolicy) parseRecipient(_ *session, path string) (address.Address, error) {
	recipient, err := address.Parse(path)
	switch {
	case err == nil:
		return recipient, nil
	case !strings.Contains(path, "@") || len(path) > address.MaxLength:
		return "", newMalformedRecipientReply(err)
	}
	return address.Address(`"` + dsn.SanitizeText(path) + `"`), nil
}

// removeRecipients returns message without the recipients that isRemoved accepts.
func removeRecipients(message envelope.Envelope, isRemoved func(address.Address) bool) envelope.Envelope {
	if !slices.ContainsFunc(message.Recipients, isRemoved) {
		return message
	}
	var keptIndexes []int
	for index, recipient := range message.Recipients {
		if !isRemoved(recipient) {
			keptIndexes = append(keptIndexes, index)
		}
	}
	return message.SelectRecipients(keptIndexes...)
}

// splitMalformed separates the results of parseRecipient that are no valid addresses.
func splitMalformed(message envelope.Envelope) (valid envelope.Envelope, refusals []queue.Outcome) {
	isMalformed := func(recipient address.Address) bool { return strings.HasPrefix(recipient.String(), `"`) }
	for _, recipient := range message.Recipients {
		if isMalformed(recipient) {
			refusals = append(refusals, queue.Outcome{Recipient: recipient, Result: malformedResult})
		}
	}
	return removeRecipients(message, isMalformed), refusals
}

var malformedResult = envelope.Result{Status: envelope.Refused, Code: 501, Reason: "5.1.3 malformed recipient"}

func (submissionPolicy) prepareMessage(s *session, received *wire.Message) (storeFunc, error) {
	message, header, refusal := intake.CheckBody(s.ctx, s.Store, received.Envelope)
	if refusal != nil {
		return nil, convertResult(*refusal)
	}
	if header.From != s.login {
		return nil, newReply(554, "5.7.1 the From field must be the login address")
	}
	if err := s.Gate.AdmitRecipients(s.ctx, s.login, len(message.Recipients)); err != nil {
		return nil, err
	}
	if postmaster := notice.Sender(s.Domain); slices.Contains(message.Recipients, postmaster) && s.HandlePostmasterMail != nil {
		// Nothing that the postmaster acts on is large enough to have a body handle.
		if !message.HasBody() {
			if err := s.HandlePostmasterMail(s.ctx, s.login, message.Data); err != nil {
				return nil, err
			}
		}
		message = removeRecipients(message, func(recipient address.Address) bool { return recipient == postmaster })
	}
	message, refusals := splitMalformed(message)
	s.Queue.WaitForTurn(s.ctx, s.login, message, s.flushReplies)
	terms := queue.Terms{Owner: s.login, Origin: queue.Origin{Kind: queue.KindSubmission, Reference: encodeReference(s.login, header.MessageID)}}
	return func(tx *store.Tx) (*reply, error) {
		err := s.Accounts.CheckSubmission(tx, terms.Owner)
		if err != nil {
			return replyOK, err
		}
		if len(message.Recipients) == 0 {
			return replyOK, s.notifySender(tx, terms.Origin.Reference, refusals)
		}
		_, err = s.Queue.Append(tx, message, terms)
		if errors.Is(err, queue.ErrLimited) { // Append has written nothing, so the other messages can commit.
			return convertRefusal(err), nil
		}
		if err == nil {
			err = s.notifySender(tx, terms.Origin.Reference, refusals)
		}
		return newReply(250, "2.0.0 OK: queued"), err
	}, nil
}
