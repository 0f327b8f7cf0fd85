package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// BuildStateMail returns a mail with state and without recipients.
func (c *Service) BuildStateMail(state *account.State) (outgoing.Mail, error) {
	encoded, err := state.MarshalCompressed()
	if err != nil {
		return outgoing.Mail{}, err
	}
	return profile.Read(c.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		return c.Outgoing.NewMail(tx, pgpmime.Message{
			MessageID:   pgpmime.NewMessageID(),
			Date:        c.Clock.Now(),
			Headers:     map[string]string{chat.HeaderAccountSync: "1"},
			Attachments: []pgpmime.Attachment{{FileName: "account", MediaType: "application/octet-stream", Data: encoded}},
		})
	})
}

// stateMailRequestName holds true from RequestStateMail until a relay has taken the mail.
const stateMailRequestName = "state_mail_request"

// RequestStateMail makes the next reconciliation mail the account state. That reaches a running
// device which knows of no sibling, and therefore does not watch the account record.
func RequestStateMail(tx *store.Tx) error {
	return profile.SaveJSONState(tx, stateMailRequestName, true)
}

// mailAccountState tells the siblings by mail what the account record cannot,
// because a stock relay keeps no copy of it, or after RequestStateMail.
func (c *Service) mailAccountState(ctx context.Context, a *announce.Account) error {
	isRequested, err := profile.Read(c.Profile, func(tx *store.Tx) (bool, error) { return profile.LoadJSONState[bool](tx, stateMailRequestName) })
	c.LogFailure(ctx, "store the relay list in a former mailbox", c.appendAccountState(ctx, a))
	isForStockRelay := announce.NeedsStateMail(a)
	if err != nil || !isRequested && !isForStockRelay {
		return err
	}
	mail, err := c.BuildStateMail(a.State)
	if err != nil {
		return err
	}
	// A sibling on a stock relay may know only the addresses that are draining.
	var addresses []profile.Address
	for _, mailbox := range a.ListHolderCandidates() {
		if isForStockRelay || !mailbox.Draining {
			addresses = append(addresses, mailbox.Address)
		}
	}
	mail.AddRecipient(mail.Certificate, addresses)
	if _, _, err := c.Outgoing.SubmitMail(ctx, mail); err != nil {
		return profile.RelayFailure{Err: fmt.Errorf("send the relay list to your other devices: %w", err)}
	}
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.Progress.MailedDigest = a.State.Digest()
		if !slices.Equal(stored.State.Devices, a.State.Devices) {
			return nil // The request may be for a change that a lacks, which starts another reconciliation.
		}
		return tx.DeleteState(stateMailRequestName)
	})
}

// appendedDigestsName holds, for each hidden mailbox, the digest of the last state that appendAccountState has stored there.
const appendedDigestsName = "state_mail_appended"

// appendAccountState is mailAccountState for the mailboxes from which the list is hidden, since
// a mail to them would name a current address. It leaves out those whose last login has failed.
func (c *Service) appendAccountState(ctx context.Context, a *announce.Account) error {
	hidden := slices.DeleteFunc(a.ListMailboxes(), func(mailbox announce.Mailbox) bool {
		return !a.State.HasSiblings() || !a.Progress.Copies[mailbox.Address.Domain()].IsUnsupported || !a.State.IsHiddenFrom(mailbox.Address)
	})
	if len(hidden) == 0 {
		return nil
	}
	ownRelays, relaysErr := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	previous, err := profile.Read(c.Profile, func(tx *store.Tx) (map[profile.Address]string, error) {
		return profile.LoadJSONState[map[profile.Address]string](tx, appendedDigestsName)
	})
	if err := cmp.Or(relaysErr, err); err != nil {
		return err
	}
	digest, digests := a.State.Digest(), map[profile.Address]string{}
	appendState := func(login api.Credentials) error {
		mail, err := c.BuildStateMail(a.State)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		defer cancel()
		return c.Outgoing.AppendMail(ctx, login, mail)
	}
	for _, mailbox := range hidden {
		if previous[mailbox.Address] == digest {
			digests[mailbox.Address] = digest
		} else if ownRelays.IsWorking(mailbox.Address) {
			appendErr := appendState(mailbox.Credentials)
			if err = errors.Join(err, appendErr); appendErr == nil {
				digests[mailbox.Address] = digest
			}
		}
	}
	if maps.Equal(previous, digests) {
		return err
	}
	return errors.Join(err, c.Store.Update(ctx, func(tx *store.Tx) error { return profile.SaveJSONState(tx, appendedDigestsName, digests) }))
}

// readStateMail merges the account states among the first mails of login, which is no mailbox of the profile yet.
func (c *Service) readStateMail(ctx context.Context, login api.Credentials) error {
	session, err := fetch.Dial(ctx, c.Network, login.Address, login.Password)
	if err != nil {
		return err
	}
	defer session.Close()
	applyStates := func(mails []chat.IncomingMail) error {
		return c.Store.Update(ctx, func(tx *store.Tx) (err error) {
			for _, incoming := range mails {
				if received := incoming.Received; incoming.Err != nil || received == nil || received.Kind != pgpmime.KindChat ||
					received.Sender.Fingerprint() != c.Fingerprint() || received.Headers[chat.HeaderAccountSync] == "" {
					continue
				}
				if err = errors.Join(err, chat.CheckSignature(tx, &incoming)); err == nil && incoming.Err == nil {
					err = c.ApplyAccountSync(tx, &incoming)
				}
			}
			return err
		})
	}
	// An error also keeps Fetch from marking the batch as stored.
	errFirstBatchRead := errors.New("the first batch is read")
	err = session.Fetch(ctx, 0, func(batch []fetch.Message) error {
		return cmp.Or(c.Outgoing.Chat.DecodeBatch(batch, applyStates), errFirstBatchRead)
	})
	if errors.Is(err, errFirstBatchRead) {
		return nil
	}
	return err
}

// ApplyAccountSync merges the state in a mail that the user's key has signed.
func (c *Service) ApplyAccountSync(tx *store.Tx, incoming *chat.IncomingMail) error {
	attachments := incoming.Received.Attachments
	if len(attachments) != 1 {
		incoming.Err = fmt.Errorf("account state from another device has %d attachments, expected 1", len(attachments))
		return nil
	}
	var state *account.State
	if state, incoming.Err = account.ParseCompressed(attachments[0].Data); incoming.Err != nil {
		return nil
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	announce.ApplyStateMail(&stored.Account, state, c.Records.GetCorrectedTime(&stored.Account))
	tx.NotifyWatcher()
	return c.Records.SaveAccount(tx, stored)
}
