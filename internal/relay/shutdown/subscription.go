package shutdown

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// Delta Chat shows only encrypted mail, and never reveals its key to a relay. A
// user therefore subscribes by accepting an invitation, which the relay answers
// as the inviter of SecureJoin version 3 (https://securejoin.delta.chat).
const (
	stepField = "secure-join"
	// invitationToken is public. The SMTP login authenticates a subscriber.
	invitationToken = "relay-notices"
	// maxRequestBytes limits a handshake message, also after decompression. It
	// leaves room for the profile image that Delta Chat attaches.
	maxRequestBytes = 512 << 10
)

// senderKey is the OpenPGP key of [notice.Sender].
type senderKey struct {
	identity    *cert.Identity
	certificate *cert.Certificate
}

// getSenderKey returns nil if the key has not been created.
func (s *Service) getSenderKey(reader store.Reader) (*senderKey, error) {
	if cached := s.senderKey.Load(); cached != nil {
		return cached, nil
	}
	value, found, err := reader.Get(store.NewKey(tableSenderKey))
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, 1)
	secret, encoded := row.ReadString(), row.ReadString()
	if err := row.Finish(); err != nil {
		return nil, err
	}
	key := new(senderKey)
	if key.identity, err = cert.ParseIdentity([]byte(secret)); err != nil {
		return nil, err
	}
	key.certificate, err = cert.ParseTrusted([]byte(encoded))
	return key, err
}

// ensureSenderKey creates the key at its first use.
func (s *Service) ensureSenderKey(ctx context.Context) (key *senderKey, err error) {
	if key = s.senderKey.Load(); key != nil {
		return key, nil
	}
	err = s.options.Store.View(ctx, func(reader store.Reader) (err error) {
		key, err = s.getSenderKey(reader)
		return err
	})
	if err == nil && key == nil {
		key, err = s.createSenderKey(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("load the key for notices: %w", err)
	}
	s.senderKey.Store(key)
	return key, nil
}

// createSenderKey returns the stored key if another call was first.
func (s *Service) createSenderKey(ctx context.Context) (*senderKey, error) {
	var key *senderKey
	err := s.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		if key, err = s.getSenderKey(tx); err != nil || key != nil {
			return err
		}
		key = new(senderKey)
		now := s.options.Clock.Now()
		if key.identity, err = cert.Generate(rand.Reader, now); err != nil {
			return err
		}
		list := cert.RelayList{Addresses: []address.Address{s.getSender()}, Version: uint32(now.Unix())}
		if key.certificate, err = key.identity.Certify(list, nil); err != nil {
			return err
		}
		tx.Set(store.NewKey(tableSenderKey), store.NewEncoder(1).PutString(string(key.identity.Marshal())).PutString(string(key.certificate.Bytes())).Bytes())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return key, nil
}

func (s *Service) getSender() address.Address { return notice.Sender(s.options.Accounts.Domain()) }

func (k *senderKey) formatFingerprint() string {
	return strings.ToUpper(k.identity.Fingerprint().String())
}

// GetInvitation returns the link with which a Delta Chat user subscribes.
func (s *Service) GetInvitation(ctx context.Context) (string, error) {
	key, err := s.ensureSenderKey(ctx)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("openpgp4fpr:%s#v=3&a=%s&n=%s&i=%s&s=%[4]s", key.formatFingerprint(),
		url.QueryEscape(s.getSender().String()), url.QueryEscape(s.options.Accounts.Domain()), invitationToken), nil
}

// HandleMail answers encrypted mail that the local account from has submitted
// to [notice.Sender]. It discards all but the two requests of the handshake.
func (s *Service) HandleMail(ctx context.Context, from address.Address, raw []byte) error {
	if len(raw) > maxRequestBytes {
		return nil
	}
	key, err := s.ensureSenderKey(ctx)
	if err != nil {
		return err
	}
	if pgpmime.IsPasswordEncrypted(raw) {
		// The answer is public, so the request needs no decryption.
		password := "securejoin/" + key.formatFingerprint() + "/" + invitationToken
		reply, err := pgpmime.EncryptWithPassword(key.identity, key.certificate, []byte(password), s.buildStep(from, "vc-pubkey"))
		if err != nil {
			return err
		}
		return s.options.Store.Update(ctx, func(tx *store.Tx) error { return s.enqueueMail(tx, reply, from) })
	}
	request, err := pgpmime.DecryptSmall(key.identity, raw, maxRequestBytes)
	if isRequest := err == nil && request.Kind == pgpmime.KindChat && request.Headers[stepField] == "vc-request-with-auth"; isRequest {
		return s.addSubscriber(ctx, key, from, request.Sender)
	}
	return nil
}

// addSubscriber stores certificate, and sends the confirmation and the state.
func (s *Service) addSubscriber(ctx context.Context, key *senderKey, owner address.Address, certificate *cert.Certificate) error {
	confirmation := s.buildStep(owner, "vc-contact-confirm")
	confirmation.Gossip = []pgpmime.Gossip{{Address: owner, Certificate: certificate}}
	reply, err := pgpmime.Encrypt(key.identity, key.certificate, []*cert.Certificate{certificate}, confirmation)
	if err != nil {
		s.options.Logger.Debug("subscription has an unusable key")
		return nil
	}
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := Load(tx)
		if err != nil {
			return err
		}
		tx.Set(buildSubscriberKey(owner), store.NewEncoder(1).PutString(string(certificate.CompactBytes())).Bytes())
		if err := s.enqueueMail(tx, reply, owner); err != nil {
			return err
		}
		domain := s.options.Accounts.Domain()
		text := "If " + domain + " is going to shut down, it will tell you in this chat. Nobody reads your replies."
		if state.Notice != nil {
			text = notice.FormatText(domain, state.Notice)
		}
		_, err = s.notifySubscriber(tx, owner, text)
		return err
	})
}

// notifySubscriber sends text to owner as a chat message, if owner has subscribed.
func (s *Service) notifySubscriber(tx *store.Tx, owner address.Address, text string) (isSubscriber bool, err error) {
	value, found, err := tx.Get(buildSubscriberKey(owner))
	if err != nil || !found {
		return false, err
	}
	row := store.NewDecoder(value, 1)
	encoded := row.ReadString()
	if err := row.Finish(); err != nil {
		return true, err
	}
	certificate, err := cert.ParseTrusted([]byte(encoded))
	if err != nil {
		return true, err
	}
	key, err := s.getSenderKey(tx) // It is older than every subscription.
	if err != nil {
		return true, err
	}
	raw, err := pgpmime.Encrypt(key.identity, key.certificate, []*cert.Certificate{certificate}, s.buildMessage(owner, text))
	if err != nil {
		return true, err
	}
	return true, s.enqueueMail(tx, raw, owner)
}

func (s *Service) buildMessage(to address.Address, text string) pgpmime.Message {
	return pgpmime.Message{
		From: s.getSender(), FromName: s.options.Accounts.Domain(), To: []address.Address{to},
		MessageID: pgpmime.NewMessageID(), Date: s.options.Clock.Now(), Text: text,
	}
}

func (s *Service) buildStep(to address.Address, step string) pgpmime.Message {
	message := s.buildMessage(to, "Secure-Join: "+step)
	message.Headers = map[string]string{stepField: step}
	return message
}

// enqueueMail uses the null sender, which keeps a drain from forwarding the mail.
func (s *Service) enqueueMail(tx *store.Tx, raw []byte, recipients ...address.Address) error {
	message := envelope.Envelope{Recipients: recipients, Data: raw, SourceDomain: s.options.Accounts.Domain()}
	return s.options.Queue.Enqueue(tx, message, queue.Origin{Kind: queue.KindNone})
}

func buildSubscriberKey(owner address.Address) store.Key {
	return store.NewKey(tableSubscribers).AppendString(owner.Local())
}
