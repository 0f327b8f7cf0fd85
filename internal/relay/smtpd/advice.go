package smtpd

import (
	"fmt"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// MoveLinks is the part of [movelink.Service] that the submission server uses.
type MoveLinks interface {
	FormatAdvice(reader store.Reader, owner address.Address) (line string, hasLink bool, _ error)
	AdmitMessageRefusal(reader store.Reader, holder account.Account) bool
}

// useMoveAdvice calls use if login, whose password is checked, has a move link. A refusal stands without it.
func (s *session) useMoveAdvice(login address.Address, use func(reader store.Reader, advice string)) {
	if s.MoveLinks != nil && login != "" {
		_ = s.Store.ViewLocal(s.ctx, func(reader store.Reader) error {
			advice, hasLink, err := s.MoveLinks.FormatAdvice(reader, login)
			if err == nil && hasLink {
				use(reader, advice)
			}
			return err
		})
	}
}

// addMoveAdvice extends a permanent refusal, which Delta Chat shows on the message that has failed.
func (s *session) addMoveAdvice(refusal *reply) *reply {
	if refusal.text[0] == '5' {
		s.useMoveAdvice(s.login, func(_ store.Reader, advice string) {
			refusal = &reply{fmt.Sprintf("%.120s; %s\r\n", strings.TrimSpace(refusal.text), advice)}
		})
	}
	return refusal
}

// refuseRetired returns the refusal of the login of holder, or nil if it has set messageRefusal instead.
func (s *session) refuseRetired(holder account.Account) error {
	err := s.Accounts.ExplainRetirement(s.ctx)
	s.useMoveAdvice(holder.Address, func(reader store.Reader, advice string) {
		if err = fmt.Errorf("%w; %s", account.ErrRetired, advice); s.MoveLinks.AdmitMessageRefusal(reader, holder) {
			err, s.messageRefusal = nil, newReply(550, "5.7.1 not sent: "+advice)
		}
	})
	return err
}

var replyLogInAgain = newReply(421, "4.7.0 the address is retired; log in again")

// refuseMessage ends the session only at the second MAIL. Delta Chat pipelines the
// commands after the first, and reads no reply if it cannot write them.
func (s *session) refuseMessage() error {
	refusal := s.messageRefusal
	if s.messageRefusal = replyLogInAgain; refusal == replyLogInAgain {
		s.closeWith(refusal)
	}
	return refusal
}
