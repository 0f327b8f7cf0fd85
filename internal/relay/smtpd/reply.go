package smtpd

import (
	"errors"
	"fmt"
	"strconv"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

// reply is an SMTP reply as it is sent. Values are never modified.
type reply struct{ text string }

func (r *reply) Error() string { return r.text }

var (
	replyOK           = newReply(250, "2.0.0 OK")
	replyLocalFailure = newReply(451, "4.3.0 local error, try again later")
	replyNeedsTLS     = newReply(530, "5.7.0 STARTTLS required")
)

// newReply returns a reply of one line. text starts with its enhanced status code
// (RFC 3463).
func newReply(code int, text string) *reply {
	return &reply{strconv.Itoa(code) + " " + dsn.SanitizeText(text) + "\r\n"}
}

func convertResult(result envelope.Result) *reply {
	switch {
	case result.Status == envelope.Delivered:
		return replyOK
	case result.GetEnhancedStatus() != "":
		return newReply(result.Code, result.Reason)
	}
	return newReply(result.Code, fmt.Sprintf("%d.0.0 %s", result.Code/100, result.Reason))
}

// convertRefusal returns the reply for an error whose text the client may see, or nil.
func convertRefusal(err error) *reply {
	if refusal, isReply := errors.AsType[*reply](err); isReply {
		return refusal
	}
	switch {
	case errors.Is(err, account.ErrDenied):
		return newReply(550, "5.7.1 "+err.Error())
	case errors.Is(err, account.ErrLimited):
		return newReply(451, "4.7.1 "+err.Error())
	case errors.Is(err, queue.ErrLimited):
		return newReply(452, "4.3.1 "+err.Error())
	case errors.Is(err, budget.ErrBusy):
		return newReply(452, "4.3.2 "+budget.ErrBusy.Error())
	}
	return nil
}

// convertError logs the private cause of an error that is no refusal.
func (s *session) convertError(err error) *reply {
	if refusal := convertRefusal(err); refusal != nil {
		return refusal
	}
	if s.ctx.Err() == nil && s.conn.Err() == nil {
		s.Logger.Error("SMTP request failed", "error", err)
	}
	return replyLocalFailure
}
