package shutdown

import (
	"encoding/json"
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

// Neither an operator nor Delta Chat repeats a notice or a subscription that a restore has undone.

const (
	noticeCopyName       = "shutdown notice"
	senderKeyCopyName    = "postmaster key"
	subscriptionCopyKind = "subscription"
	noticeCopyVersion    = 1
)

var errUnreadKey = errors.New("a witness may have the key, and none has answered since the relay lost data")

// KeepCopies puts the later notices, subscriptions and the postmaster's key in copies. onNoticeRecovered must
// not block. Call it before the first transaction.
func (s *Service) KeepCopies(copies *witness.Copies, onNoticeRecovered func()) {
	s.copies = copies
	copies.RegisterSetting(noticeCopyName, func(tx *store.Tx, value []byte) error {
		var next *api.ShutdownNotice
		row := store.NewDecoder(value, noticeCopyVersion)
		if err := errors.Join(json.Unmarshal(row.ReadBytes(), &next), row.Finish()); err != nil {
			return err
		}
		tx.OnCommit(onNoticeRecovered)
		state, err := Load(tx)
		return errors.Join(err, s.replaceNotice(tx, state.Notice, next))
	})
	copies.RegisterSetting(senderKeyCopyName, func(tx *store.Tx, value []byte) error {
		tx.Set(store.NewKey(tableSenderKey), value)
		tx.OnCommit(func() { s.senderKey.Store(nil) })
		return nil
	})
	copies.RegisterAccountValue(subscriptionCopyKind, s.applySubscriptionCopy)
}

// putNoticeCopy takes nil for a withdrawal.
func (s *Service) putNoticeCopy(tx *store.Tx, next *api.ShutdownNotice) error {
	encoded, err := json.Marshal(next)
	return errors.Join(err, s.copies.Put(tx, noticeCopyName, store.NewEncoder(noticeCopyVersion).PutBytes(encoded).Bytes()))
}

// putSenderKeyCopy follows the key's creation, and each subscription, since an earlier release may have created it.
func (s *Service) putSenderKeyCopy(tx *store.Tx) error {
	value, found, err := tx.Get(store.NewKey(tableSenderKey))
	if !found {
		return err
	}
	return s.copies.Put(tx, senderKeyCopyName, value)
}

// saveSubscriber replaces the certificate of owner, which may be of another key.
func (s *Service) saveSubscriber(tx *store.Tx, owner address.Address, certificate *cert.Certificate) error {
	subscribers.removeCertificate(tx, owner)
	subscribers.saveCertificate(tx, owner, certificate)
	value, _, err := tx.Get(subscribers.buildKey(owner))
	return errors.Join(err, s.copies.Put(tx, witness.FormatName(subscriptionCopyKind, owner), value))
}

// applySubscriptionCopy starts no drain, which has a copy of its own.
func (s *Service) applySubscriptionCopy(tx *store.Tx, owner address.Address, value []byte) (isApplied bool, _ error) {
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err != nil || !found || holder.State == account.Deleted {
		return false, err
	}
	certificate, err := decodeSubscriber(value)
	if err != nil {
		return false, nil //nolint:nilerr // A key that is no longer accepted must not stop the recovery.
	}
	return true, s.saveSubscriber(tx, owner, certificate)
}
