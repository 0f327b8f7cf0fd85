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
	// invitationToken is public; subscriber.go says what authenticates a subscriber.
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
	if s.copies.HasUnreadSettings() {
		return nil, errUnreadKey
	}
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
		if key.certificate, err = key.identity.Certify(list, cert.Notations{}); err != nil {
			return err
		}
		tx.Set(store.NewKey(tableSenderKey), store.NewEncoder(1).PutString(string(key.identity.Marshal())).PutString(string(key.certificate.Bytes())).Bytes())
		return s.putSenderKeyCopy(tx)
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

// enqueueMail is for local recipients.
func (s *Service) enqueueMail(tx *store.Tx, raw []byte, recipients ...address.Address) error {
	_, err := s.options.Queue.Append(tx, s.buildEnvelope(raw, recipients...), queue.Terms{})
	return err
}

// buildEnvelope uses the null sender, which keeps a drain from forwarding the mail.
func (s *Service) buildEnvelope(raw []byte, recipients ...address.Address) envelope.Envelope {
	return envelope.Envelope{Recipients: recipients, Data: raw, SourceDomain: s.options.Accounts.Domain()}
}
