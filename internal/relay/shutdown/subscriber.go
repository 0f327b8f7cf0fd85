package shutdown

import (
	"crypto/hmac"
	"encoding/hex"
	"errors"
	"regexp"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// A subscriber is an account with the certificate of its owner. The owner proves that
// they hold both, in one of two ways:
//
//   - They submit the signed subscription request from the account.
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

// answerSubscription confirms the contact. It subscribes login, or challenges the
// first address on this relay that certificate lists, and challenges the other ones.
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
		state, err := Load(tx)
		if err := errors.Join(err, s.enqueueReply(tx, reply, from)); err != nil {
			return err
		}
		domain := s.options.Accounts.Domain()
		message := s.buildMessage(from, notice.FormatWelcome(domain))
		if state.Notice != nil {
			message.Text = notice.FormatText(domain, state.Notice)
		}
		listed := certificate.RelayList().Addresses
		first := login
		if login != "" {
			err = s.addSubscriber(tx, login, certificate)
		} else if index := slices.IndexFunc(listed, func(entry address.Address) bool { return entry.Domain() == domain }); index >= 0 {
			first, message = listed[index], s.buildChallenge(key, listed[index], certificate, message.Text)
			err = s.addCandidate(tx, first, certificate)
		}
		if err == nil && slices.Contains(listed, first) {
			err = s.challengeAddresses(tx, first, certificate, nil)
		}
		if err != nil {
			return err
		}
		raw, err := key.encrypt(certificate, message)
		if err != nil {
			return err
		}
		return s.enqueueReply(tx, raw, message.To[0])
	}
}

func (s *Service) buildChallenge(key *senderKey, owner address.Address, certificate *cert.Certificate, text string) pgpmime.Message {
	message := s.buildMessage(owner, text)
	message.MessageID, message.Headers = key.formatChallenge(owner, certificate), map[string]string{"Chat-Disposition-Notification-To": s.getSender().String()}
	return message
}

// challengeAddresses challenges each address on this relay that certificate lists, except
// subscriber and those in known. Each needs its own proof before it gets a drain.
func (s *Service) challengeAddresses(tx *store.Tx, subscriber address.Address, certificate *cert.Certificate, known []address.Address) error {
	for _, owner := range certificate.RelayList().Addresses {
		if owner.Domain() != subscriber.Domain() || owner == subscriber || slices.Contains(known, owner) || !s.admitAnswer(subscriber) {
			continue
		}
		key, err := s.getSenderKey(tx) // It is older than every subscription.
		if err != nil {
			return err
		}
		message := s.buildChallenge(key, owner, certificate, notice.FormatFurtherAddress(owner))
		raw, err := key.encrypt(certificate, message)
		if err != nil {
			return nil //nolint:nilerr // One unusable key must not stop the postmaster.
		}
		challenge := s.buildEnvelope(raw, owner)
		challenge.DeduplicationKey = []byte(message.MessageID) // Each subscribed address of the key gets the same list.
		_, err = s.options.Queue.Append(tx, challenge, queue.Terms{})
		if err := errors.Join(err, s.addCandidate(tx, owner, certificate)); err != nil {
			return err
		}
	}
	return nil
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

// addSubscriber binds owner to certificate, which is proved to be theirs.
func (s *Service) addSubscriber(tx *store.Tx, owner address.Address, certificate *cert.Certificate) error {
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err != nil || !found || !holder.IsReceiving() {
		return err
	}
	certificate = mergeCandidate(tx, owner, certificate)
	candidates.removeCertificate(tx, owner)
	stored, err := subscribers.loadCertificate(tx, owner)
	if err == nil && stored != nil && stored.Fingerprint() == certificate.Fingerprint() {
		return s.followSubscriber(tx, certificate)
	}
	subscribers.removeCertificate(tx, owner)
	subscribers.saveCertificate(tx, owner, certificate)
	if listed := certificate.RelayList().Addresses; len(listed) > 0 && !slices.Contains(listed, owner) {
		return s.options.Drains.FollowRelayList(tx, owner, listed)
	}
	return nil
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
	subscribers.saveCertificate(tx, owner, merged)
	if list := merged.RelayList(); list.Version > stored.RelayList().Version && len(list.Addresses) > 0 && !merged.HasRevocation() {
		return errors.Join(s.options.Drains.FollowRelayList(tx, owner, list.Addresses), s.challengeAddresses(tx, owner, merged, stored.RelayList().Addresses))
	}
	return nil
}

// EncryptForSubscriber returns text as a chat message, or nil if owner has not
// subscribed or their key is no longer usable.
func (s *Service) EncryptForSubscriber(reader store.Reader, owner address.Address, text string) ([]byte, error) {
	certificate, err := subscribers.loadCertificate(reader, owner)
	if err != nil || certificate == nil {
		return nil, nil //nolint:nilerr // They still get the cleartext mail.
	}
	key, err := s.getSenderKey(reader) // It is older than every subscription.
	if err != nil {
		return nil, err
	}
	raw, _ := key.encrypt(certificate, s.buildMessage(owner, text)) // An expired key must not stop the mailing.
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
