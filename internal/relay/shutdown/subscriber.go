package shutdown

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"regexp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// A subscriber is an account with the certificate of its owner. The owner proves that
// they hold both, in one of two ways:
//
//   - They submit the subscription request, or a later certificate that lists the address, from the account.
//   - If their app sends through another relay, the postmaster puts a challenge in the
//     mailbox, and the app returns its Message-ID in a read receipt or a reply.
//
// From then on a newer relay list of that key, which lacks the address, starts a drain.

const (
	challengeBytes      = 16
	migrationPageLength = 256
)

// challengePattern matches the Message-ID of a challenge, and captures the local part.
var challengePattern = regexp.MustCompile(`[0-9a-f]{32}\.([a-z0-9._-]{1,64})@localhost`)

// IndexSubscribers is a step of the migration that indexes subscribers by fingerprint.
func IndexSubscribers(tx *store.Tx, cursor []byte) (next []byte, err error) {
	table, count := store.NewKey(tableSubscribers), 0
	if len(cursor) == 0 {
		cursor = table
	}
	err = tx.Scan(cursor, table.End(), func(key, value []byte) (bool, error) {
		if count++; count > migrationPageLength {
			next = slices.Clone(key)
			return false, nil
		}
		if certificate, err := decodeSubscriber(value); err == nil { // A key that is no longer accepted starts no drain.
			tx.Set(subscribers.buildIndexPrefix(certificate.Fingerprint()).AppendString(store.NewKeyDecoder(key).ReadString()), nil)
		}
		return true, nil
	})
	return next, err
}

// answerKeyRequest answers the first step of the handshake. The answer is public, so
// the request needs no decryption.
func (s *Service) answerKeyRequest(key *senderKey, from address.Address) effect {
	if !s.admitAnswer(from) {
		return nil
	}
	password := "securejoin/" + key.formatFingerprint() + "/" + invitationToken
	reply, err := pgpmime.EncryptWithPassword(key.identity, key.certificate, []byte(password), s.buildStep(from, "vc-pubkey"))
	if err != nil {
		return nil
	}
	return func(tx *store.Tx) error { return s.enqueueReply(tx, reply, from) }
}

// answerSubscription confirms the contact. It subscribes login, and challenges each other address on
// this relay that certificate lists. A repeated request gets the same answers again.
func (s *Service) answerSubscription(key *senderKey, login, from address.Address, certificate *cert.Certificate) effect {
	if !s.admitAnswer(from) {
		return nil
	}
	confirmation := s.buildStep(from, "vc-contact-confirm")
	confirmation.Gossip = []pgpmime.Gossip{{Address: from, Certificate: certificate}}
	reply, err := key.encrypt(certificate, confirmation)
	if err != nil {
		s.options.Logger.Debug("subscription has an unusable key")
		return nil
	}
	return func(tx *store.Tx) error {
		err, owners := s.enqueueReply(tx, reply, from), s.listLocalAddresses(certificate)
		if login != "" {
			_, subscriptionErr := s.addSubscriber(tx, login, certificate)
			err = errors.Join(err, subscriptionErr, s.confirmSubscription(tx, login))
		} else if len(owners) == 0 {
			raw, encryptionErr := key.encrypt(certificate, s.buildMessage(from, notice.FormatMissingAddress(s.options.Accounts.Domain())))
			return errors.Join(err, encryptionErr, s.enqueueReply(tx, raw, from))
		}
		for _, owner := range owners {
			switch {
			case owner == login:
			case subscribers.hasKey(tx, owner, certificate):
				err = errors.Join(err, s.confirmSubscription(tx, owner))
			default:
				err = errors.Join(err, s.challengeAddress(tx, key, owner, certificate))
			}
		}
		return err
	}
}

// applyContactCertificate handles the certificate in any other mail of a contact. owners have proved that it is theirs.
// Each further address on this relay is challenged once, so the subscription may precede the sign-up.
func (s *Service) applyContactCertificate(tx *store.Tx, key *senderKey, from address.Address, owners []address.Address, certificate *cert.Certificate) (err error) {
	for _, owner := range owners {
		isNew, subscriptionErr := s.addSubscriber(tx, owner, certificate)
		if err = errors.Join(err, subscriptionErr); isNew {
			err = errors.Join(err, s.confirmSubscription(tx, owner))
		}
	}
	err = errors.Join(err, s.followCandidate(tx, certificate), s.followSubscriber(tx, certificate))
	for _, owner := range s.listLocalAddresses(certificate) {
		if !subscribers.hasKey(tx, owner, certificate) && !candidates.hasKey(tx, owner, certificate) && s.admitAnswer(from) {
			err = errors.Join(err, s.challengeAddress(tx, key, owner, certificate))
		}
	}
	return err
}

// listLocalAddresses returns the addresses on this relay that certificate lists.
func (s *Service) listLocalAddresses(certificate *cert.Certificate) []address.Address {
	return slices.DeleteFunc(slices.Clone(certificate.RelayList().Addresses), func(listed address.Address) bool {
		return listed.Domain() != s.options.Accounts.Domain() || listed == s.getSender()
	})
}

// confirmSubscription does nothing unless owner is a subscriber.
func (s *Service) confirmSubscription(tx *store.Tx, owner address.Address) error {
	state, stateErr := Load(tx)
	confirmation, err := s.encryptText(tx, owner, notice.FormatConfirmation(owner, state.Notice), false)
	if err := errors.Join(stateErr, err); err != nil || confirmation == nil {
		return err
	}
	// The channel comes first, so that it exists on each device that has the confirmation.
	_, err = s.mailSubscriber(tx, owner, notice.FormatChannelIntroduction(owner.Domain()))
	return errors.Join(err, s.enqueueMail(tx, confirmation, owner))
}

// challengeAddress puts a message for the key of certificate only in the mailbox of owner.
func (s *Service) challengeAddress(tx *store.Tx, key *senderKey, owner address.Address, certificate *cert.Certificate) error {
	message := s.buildMessage(owner, notice.FormatChallenge(owner))
	message.MessageID, message.Headers = key.formatChallenge(owner, certificate), map[string]string{"Chat-Disposition-Notification-To": s.getSender().String()}
	raw, err := key.encrypt(certificate, message)
	if err != nil {
		return nil //nolint:nilerr // One unusable key must not stop the postmaster.
	}
	return errors.Join(s.enqueueMail(tx, raw, owner), s.addCandidate(tx, owner, certificate))
}

func (k *senderKey) encrypt(recipient *cert.Certificate, message pgpmime.Message) ([]byte, error) {
	return pgpmime.Encrypt(k.identity, k.certificate, []*cert.Certificate{recipient}, message)
}

// formatChallenge returns a Message-ID that only the reader of owner's mailbox learns.
// It is worthless with any other certificate, so it proves nothing if a stranger has
// named the address and its real owner answers.
func (k *senderKey) formatChallenge(owner address.Address, certificate *cert.Certificate) string {
	secret := k.identity.DeriveSecret("subscription challenge " + certificate.Fingerprint().String() + " " + owner.String())
	return hex.EncodeToString(secret[:challengeBytes]) + "." + owner.Local() + "@localhost"
}

// listProvedAddresses returns the addresses whose challenges for certificate received answers. One read receipt can name several.
func (s *Service) listProvedAddresses(key *senderKey, received *pgpmime.Received, certificate *cert.Certificate) (owners []address.Address) {
	const maxCandidates = 16
	for _, match := range challengePattern.FindAllStringSubmatch(received.InReplyTo+" "+received.Previous+" "+string(received.Report), maxCandidates) {
		owner := address.Address(match[1] + "@" + s.options.Accounts.Domain())
		if hmac.Equal([]byte(match[0]), []byte(key.formatChallenge(owner, certificate))) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// addSubscriber binds owner to certificate, which is proved to be theirs. isNew is false if they were bound already.
func (s *Service) addSubscriber(tx *store.Tx, owner address.Address, certificate *cert.Certificate) (isNew bool, _ error) {
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err != nil || !found || !holder.IsReceiving() {
		return false, err
	}
	certificate = mergeCandidate(tx, owner, certificate)
	if candidates.removeCertificate(tx, owner); subscribers.hasKey(tx, owner, certificate) {
		return false, s.followSubscriber(tx, certificate)
	}
	if err := errors.Join(s.putSenderKeyCopy(tx), s.saveSubscriber(tx, owner, certificate)); err != nil {
		return false, err
	}
	if listed := certificate.RelayList().Addresses; len(listed) > 0 && !slices.Contains(listed, owner) {
		return true, s.followList(tx, owner, certificate)
	}
	return true, nil
}

// IsSubscriber reports whether the postmaster has a key of owner.
func IsSubscriber(reader store.Reader, owner address.Address) (bool, error) {
	_, found, err := reader.Get(subscribers.buildKey(owner))
	return found, err
}

// followSubscriber applies a certificate to the accounts that are bound to its key.
// It is signed by that key and has a version, so it does not matter who has sent it.
func (s *Service) followSubscriber(tx *store.Tx, certificate *cert.Certificate) error {
	owners, err := subscribers.listOwners(tx, certificate.Fingerprint(), s.options.Accounts.Domain())
	for _, owner := range owners {
		err = errors.Join(err, s.applyCertificate(tx, owner, certificate))
	}
	return err
}

func (s *Service) applyCertificate(tx *store.Tx, owner address.Address, certificate *cert.Certificate) error {
	stored, err := subscribers.loadCertificate(tx, owner)
	if err != nil || stored == nil {
		return nil //nolint:nilerr // One unusable subscriber must not stop the postmaster.
	}
	merged, isChanged, err := cert.Merge(stored, certificate)
	if err != nil || !isChanged {
		return nil //nolint:nilerr // The certificate is of another key.
	}
	if err := s.saveSubscriber(tx, owner, merged); err != nil {
		return err
	}
	if merged.RelayList().Version > stored.RelayList().Version {
		return s.followList(tx, owner, merged)
	}
	return nil
}

// followList passes the relay list of a subscriber to its drain. The app sends a list only
// once, so that of a restricted account waits for the end of the restriction.
func (s *Service) followList(tx *store.Tx, owner address.Address, certificate *cert.Certificate) error {
	list := certificate.RelayList()
	holder, _, err := s.options.Accounts.Get(tx, owner)
	if err != nil || len(list.Addresses) == 0 || certificate.HasRevocation() {
		return err
	} else if holder.Restriction != account.Unrestricted {
		postponeList(tx, owner)
		return nil
	}
	changedAt := time.Unix(min(int64(list.Version), s.options.Clock.Now().Unix()), 0)
	return s.options.Drains.FollowRelayList(tx, owner, list.Addresses, changedAt)
}

func postponeList(tx *store.Tx, owner address.Address) {
	tx.Set(buildOwnerKey(tablePostponedLists, owner), nil)
}

// followPostponedList follows each change of the restriction of owner.
func (s *Service) followPostponedList(tx *store.Tx, owner address.Address) error {
	if _, isPostponed, err := tx.Get(buildOwnerKey(tablePostponedLists, owner)); !isPostponed {
		return err
	}
	tx.Delete(buildOwnerKey(tablePostponedLists, owner))
	certificate, err := subscribers.loadCertificate(tx, owner)
	if err != nil || certificate == nil {
		return nil //nolint:nilerr // One unusable subscriber must not stop the postmaster.
	}
	return s.followList(tx, owner, certificate)
}

// EncryptForSubscriber returns text as a message in the postmaster's channel, or nil if owner has not
// subscribed or their key is no longer usable.
func (s *Service) EncryptForSubscriber(reader store.Reader, owner address.Address, text string) ([]byte, error) {
	return s.encryptText(reader, owner, text, true)
}

// encryptText is EncryptForSubscriber, for the direct chat unless isInChannel.
//
// Delta Chat sends a new relay list only to the members of accepted chats. The direct chat is accepted only on the
// device that has subscribed, and only until it is deleted. Any message of a channel creates that as an accepted chat.
func (s *Service) encryptText(reader store.Reader, owner address.Address, text string, isInChannel bool) ([]byte, error) {
	certificate, err := subscribers.loadCertificate(reader, owner)
	if err != nil || certificate == nil {
		return nil, nil //nolint:nilerr // They still get the cleartext mail.
	}
	key, err := s.getSenderKey(reader) // It is older than every subscription.
	if err != nil {
		return nil, err
	}
	message := s.buildMessage(owner, text)
	if isInChannel {
		// The ID is secret, since a channel belongs to whoever first uses its ID.
		channelID := key.identity.DeriveSecret("notice channel " + certificate.Fingerprint().String())
		message.Headers = map[string]string{"Chat-List-ID": "<" + hex.EncodeToString(channelID[:challengeBytes]) + ">", "Chat-Group-Name": "Notices of " + owner.Domain()}
	}
	raw, _ := key.encrypt(certificate, message) // An expired key must not stop the mailing.
	return raw, nil
}

// enqueueReply drops the reply if strangers have filled the postmaster's queue.
func (s *Service) enqueueReply(tx *store.Tx, raw []byte, recipient address.Address) error {
	if recipient.Domain() == s.options.Accounts.Domain() {
		return s.enqueueMail(tx, raw, recipient)
	}
	message := s.buildEnvelope(raw, recipient)
	message.From = s.getSender()
	if _, err := s.options.Queue.Append(tx, message, queue.Terms{Owner: message.From}); !errors.Is(err, queue.ErrLimited) {
		return err
	}
	return nil
}
