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
}

// useMoveAdvice calls use if login, whose password is checked, has a move link. A refusal stands without it.
func (s *session) useMoveAdvice(login address.Address, use func(advice string)) {
	if s.MoveLinks != nil && login != "" {
		_ = s.Store.ViewLocal(s.ctx, func(reader store.Reader) error {
			advice, hasLink, err := s.MoveLinks.FormatAdvice(reader, login)
			if err == nil && hasLink {
				use(advice)
			}
			return err
		})
	}
}

// addMoveAdvice extends a permanent refusal, which Delta Chat shows on the message that has failed.
func (s *session) addMoveAdvice(refusal *reply) *reply {
	if refusal.text[0] == '5' {
		s.useMoveAdvice(s.login, func(advice string) {
			refusal = &reply{fmt.Sprintf("%.120s; %s\r\n", strings.TrimSpace(refusal.text), advice)}
		})
	}
	return refusal
}

// explainRetirement returns the refusal of the login of owner. Accepting that login and refusing the message
// would show the advice on it, but Delta Chat would then not try its other relays.
func (s *session) explainRetirement(owner address.Address) error {
	err := s.Accounts.ExplainRetirement(s.ctx)
	s.useMoveAdvice(owner, func(advice string) { err = fmt.Errorf("%w; %s", account.ErrRetired, advice) })
	return err
}
