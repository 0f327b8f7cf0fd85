package shutdown

import (
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// An account is unnotified if the mailing has passed its address while it received no
// mail, or did not exist. It gets the current notice once it does.

func buildUnnotifiedKey(owner address.Address) store.Key {
	return buildOwnerKey(tableUnnotified, owner)
}

// handleNewAccount is the accounts' creation hook.
func (s *Service) handleNewAccount(tx *store.Tx, holder *account.Account) error {
	state, err := Load(tx)
	if state.Notice != nil {
		tx.Set(buildUnnotifiedKey(holder.Address), nil)
		s.scheduleLateNotice(tx, holder.Address)
	}
	return err
}

func (s *Service) scheduleLateNotice(tx *store.Tx, owner address.Address) {
	s.timers.Add(tx, time.Unix(1, 0), []byte(owner))
}

func (s *Service) mailLateNotice(tx *store.Tx, owner address.Address) error {
	state, stateErr := Load(tx)
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	_, isUnnotified, err := tx.Get(buildUnnotifiedKey(owner))
	latest, mailingErr := loadMailing(tx)
	isAheadOfMailing := state.IsMailing && !latest.isReminder && string(buildUnnotifiedKey(owner)) > string(buildUnnotifiedKey(state.mailedThrough))
	if err := errors.Join(stateErr, accountErr, mailingErr, err); err != nil || !isUnnotified || !holder.IsReceiving() || isAheadOfMailing {
		return err
	}
	tx.Delete(buildUnnotifiedKey(owner))
	if _, err := s.mailSubscriber(tx, owner, notice.FormatText(owner.Domain(), state.Notice)); err != nil {
		return err
	}
	return s.enqueueMail(tx, notice.Format(owner.Domain(), state.Notice, s.options.Clock.Now()), owner)
}
