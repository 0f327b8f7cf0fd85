package chat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/invitation"
	"example.org/vostok/internal/format/pgpmime"
)

// Version 3 of Delta Chat's SecureJoin protocol has four steps. The first two are encrypted to
// a password from the link, and the others are ordinary hidden messages.
const (
	stepKeyRequest  = "vc-request-pubkey"
	stepKey         = "vc-pubkey"
	stepJoinRequest = "vc-request-with-auth"
	// The last step is one of these.
	stepContactAdded = "vc-contact-confirm"
	stepMemberAdded  = "vg-member-added"

	headerStep        = "secure-join"
	headerToken       = "secure-join-auth"
	headerJoinerKey   = "secure-join-fingerprint"
	headerJoinedGroup = "secure-join-group"
)

// A request for the inviter's key is repeated until it is answered, for about a month.
var keyRequestBackoff = clock.Backoff{Initial: 10 * time.Minute, Max: 7 * 24 * time.Hour}

const maxKeyRequestCount = 14

// listPasswords returns the passwords of the user's links and of the links that await a key.
func (c *Service) listPasswords(tx *store.Tx) (passwords []string, err error) {
	invitations, err := c.Records.ListValidInvitations(tx)
	if err != nil {
		return nil, err
	}
	for _, entry := range invitations {
		passwords = append(passwords, invitation.GetPassword(c.Fingerprint(), entry.Token))
	}
	handshakes, err := tx.ListHandshakes()
	for _, handshake := range handshakes {
		if link, err := invitation.Parse(handshake.Link); err == nil {
			passwords = append(passwords, invitation.GetPassword(link.Fingerprint, link.Token))
		}
	}
	return passwords, err
}

// ApplyKeyRequest reports whether received asks for the user's key, and queues the answer if it
// has a valid token. The request need not be signed.
func (c *Service) ApplyKeyRequest(tx *store.Tx, received *pgpmime.Received) (bool, error) {
	if received.Headers[headerStep] != stepKeyRequest {
		return false, nil
	}
	used, err := c.findInvitation(tx, received.Headers[headerToken])
	if used == nil || received.From == "" {
		return true, err
	}
	return true, tx.PutHandshake(store.Handshake{Token: used.Token, Recipients: []profile.Address{received.From}})
}

// isHiddenStep reports whether a message with headers belongs to a handshake and is not shown.
func isHiddenStep(headers map[string]string) bool {
	return headers[headerStep] != "" && headers[headerStep] != stepMemberAdded
}

func isJoinRequest(headers map[string]string) bool {
	return headers[headerStep] == stepJoinRequest || headers[headerStep] == "vg-request-with-auth"
}

// findRequestedInvitation returns nil unless received is a valid request to join.
func (c *Service) findRequestedInvitation(tx *store.Tx, received *pgpmime.Received) (*store.Invitation, error) {
	// The signed fingerprint keeps anyone else from passing the request off as their own.
	if joiner, _ := cert.ParseFingerprint(received.Headers[headerJoinerKey]); joiner != received.Sender.Fingerprint() {
		return nil, nil
	}
	return c.findInvitation(tx, received.Headers[headerToken])
}

// applyStep continues a handshake after a new step from a contact.
func (c *Service) applyStep(tx *store.Tx, incoming *IncomingMail) error {
	received := incoming.Received
	sender := received.Sender.Fingerprint()
	if err := c.Contacts.QueueContactChanges(tx, sender); err != nil {
		return err
	}
	if isJoinRequest(received.Headers) {
		used, err := c.findRequestedInvitation(tx, received)
		if used == nil {
			return err
		}
		return queueAdmission(tx, admission{Token: used.Token, Joiner: sender, RequestedAt: c.getArrivalTime(incoming)})
	}
	handshakes, err := tx.ListHandshakes()
	for _, handshake := range handshakes {
		if link, parseErr := invitation.Parse(handshake.Link); err == nil && parseErr == nil && link.Fingerprint == sender {
			hasLeft, departureErr := hasLeftSinceJoin(tx, link.Group)
			if err = errors.Join(departureErr, tx.DeleteHandshake(handshake)); err == nil && !hasLeft {
				err = c.queueJoinRequest(tx, link)
			}
		}
	}
	return err
}

func (c *Service) queueStep(tx *store.Tx, recipient profile.Fingerprint, headers map[string]string) error {
	row := store.Message{Kind: store.KindHandshake, Contact: recipient, Text: "Secure-Join: " + headers[headerStep], Details: store.MessageDetails{Headers: headers}}
	return c.queueMessage(tx, &row, nil, nil)
}

// SubmitHandshakes submits the due mails that go to users whose key is unknown. It returns
// when the next is due, or the zero time.
func (c *Service) SubmitHandshakes(ctx context.Context) (next time.Time, err error) {
	for {
		handshakes, err := profile.Read(c.Profile, (*store.Tx).ListHandshakes)
		if err != nil || len(handshakes) == 0 {
			return time.Time{}, err
		}
		handshake, now := handshakes[0], c.Clock.Now()
		if handshake.DueAt.After(now) {
			return handshake.DueAt, nil
		}
		if err := c.submitHandshake(ctx, handshake); err != nil {
			return time.Time{}, err
		}
		handshake.DueAt = now.Add(keyRequestBackoff.Delay(handshake.AttemptCount))
		handshake.AttemptCount++
		err = c.Store.Update(ctx, func(tx *store.Tx) error {
			if handshake.Link == "" || handshake.AttemptCount > maxKeyRequestCount {
				return tx.DeleteHandshake(handshake)
			}
			return tx.PostponeHandshake(handshake)
		})
		if err != nil {
			return time.Time{}, err
		}
	}
}

// submitHandshake returns nil once one of the user's relays has accepted or refused the mail.
func (c *Service) submitHandshake(ctx context.Context, handshake store.Handshake) error {
	step, inviter := stepKey, c.Fingerprint()
	if link, err := invitation.Parse(handshake.Link); err == nil {
		step, inviter = stepKeyRequest, link.Fingerprint
		moved, err := c.Records.LookUpInviter(ctx, link.Locator)
		c.LogFailure(ctx, "look up the inviter", err)
		// The record can be older than the link.
		handshake.Recipients = slices.Compact(slices.Sorted(slices.Values(append(moved, handshake.Recipients...))))
	}
	var own *cert.Certificate
	mailboxes, err := profile.Read(c.Profile, func(tx *store.Tx) (_ []store.Mailbox, err error) {
		if own, err = profile.GetOwnCertificate(tx); err != nil {
			return nil, err
		}
		isBlocked, err := loadBlockPredicate(tx)
		if err != nil {
			return nil, err
		}
		if contact, _, err := tx.GetContact(inviter); err != nil || isBlocked(contact) {
			return nil, err
		}
		if step == stepKey {
			// The link may have been withdrawn since the request.
			if used, err := c.findInvitation(tx, handshake.Token); used == nil {
				return nil, err
			}
		}
		return tx.ListMailboxes()
	})
	for _, mailbox := range mailboxes {
		if mailbox.Draining {
			continue
		}
		raw, encryptErr := pgpmime.EncryptWithPassword(c.Identity, own, []byte(invitation.GetPassword(inviter, handshake.Token)), pgpmime.Message{
			From: mailbox.Address, FromName: c.Name, MessageID: pgpmime.NewMessageID(), Date: c.Clock.Now(), Text: "Secure-Join: " + step,
			Headers: map[string]string{headerStep: step, headerToken: handshake.Token},
		})
		if encryptErr != nil {
			return encryptErr
		}
		if _, err = c.Submitter.Submit(ctx, profile.GetCredentials(mailbox), handshake.Recipients, raw); err == nil || errors.Is(err, submit.ErrRefused) {
			return nil
		}
		err = fmt.Errorf("submit invitation mail on %s: %w", mailbox.Address.Domain(), err)
	}
	return err
}
