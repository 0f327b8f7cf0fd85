package host

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

// tamperedMailboxCount is the number of mailboxes that one fault tries.
const tamperedMailboxCount = 8

// TamperWithUpdates does to some mailboxes what a hostile relay could, through
// IMAP with their owners' passwords. It returns the number of updates that it
// delayed, reordered, replayed or forged. It calls wait while updates are withheld.
func (h *Host) TamperWithUpdates(ctx context.Context, failure scenario.Failure, random *rand.Rand, wait func() error) (updateCount int, err error) {
	additions := map[int][][]byte{}
	for _, user := range h.selectTamperedUsers(failure, random) {
		if failure == scenario.ForgedUpdate {
			additions[user], err = h.forgeUpdates(user, random)
		} else {
			additions[user], err = h.takeUpdates(ctx, user, failure != scenario.ReplayedUpdate)
		}
		if err != nil {
			return 0, fmt.Errorf("tamper with the mailbox of user %d: %w", user, err)
		}
	}
	if err := wait(); err != nil {
		return 0, err
	}
	for user, updates := range additions {
		if failure != scenario.DelayedUpdate {
			slices.Reverse(updates) // The oldest list arrives last.
		}
		for _, raw := range updates {
			if err := h.useMailbox(ctx, user, func(session *imapclient.Client) error { return appendMail(session, raw) }); err != nil {
				return 0, err
			}
		}
		if failure != scenario.ReorderedUpdate || len(updates) > 1 {
			updateCount += len(updates)
		}
	}
	return updateCount, nil
}

// selectTamperedUsers returns users who keep their mailbox and run a real client
// later. Real updates are certain to be in it only if no device runs earlier.
func (h *Host) selectTamperedUsers(failure scenario.Failure, random *rand.Rand) (users []int) {
	for user := range h.settings.Partition.ScanUsers(h.users) {
		isOnline := h.users.IsOnline(user)
		_, returns := h.users.GetReturnTime(user)
		isWaiting := !isOnline && !returns && h.users.IsAuditedByClient(user)
		if (isWaiting || isOnline && failure == scenario.ForgedUpdate) && !h.users.IsMover(user) &&
			!h.users.HasUsedStoppedRelay(user) && len(h.users.ListAnnouncers(user)) > 0 {
			users = append(users, user)
		}
	}
	random.Shuffle(len(users), func(a, b int) { users[a], users[b] = users[b], users[a] })
	return users[:min(len(users), tamperedMailboxCount)]
}

// useMailbox repeats use on the user's first mailbox until it succeeds, since
// other faults may be in force.
func (h *Host) useMailbox(ctx context.Context, user int, use func(*imapclient.Client) error) error {
	for failureCount := 0; ; failureCount++ {
		err := h.openSession(ctx, user, h.users.ListAccounts(user)[0], use)
		if err == nil || h.network.Clock().Sleep(ctx, retryBackoff.Delay(failureCount)) != nil {
			return err
		}
	}
}

// takeUpdates returns the genuine updates in a mailbox. It records their
// arrival, so that the checker does not blame the product for the delay.
func (h *Host) takeUpdates(ctx context.Context, user int, removes bool) (updates [][]byte, err error) {
	recorder, err := h.newRecorder(DeviceID{User: user}, nil)
	if err != nil {
		return nil, err
	}
	recorder.Record(history.Event{Kind: history.MailboxTampered})
	var uids imap.UIDSet
	err = h.useMailbox(ctx, user, func(session *imapclient.Client) error {
		updates, uids = nil, nil
		return h.scanSession(session, h.users.ListAccounts(user)[0], func(mail observe.Mail) {
			if event, _ := recorder.InspectMail(mail); event.Kind == history.UpdateFetched && event.Flags&history.Injected == 0 {
				h.history.Append(event)
				updates = append(updates, mail.Raw)
				uids.AddNum(imap.UID(mail.UID))
			}
		})
	})
	if err != nil || !removes || len(updates) == 0 {
		return updates, err
	}
	return updates, h.useMailbox(ctx, user, func(session *imapclient.Client) error {
		if _, err := session.Select("INBOX", nil).Wait(); err != nil {
			return err
		}
		deleted := &imap.StoreFlags{Op: imap.StoreFlagsAdd, Silent: true, Flags: []imap.Flag{imap.FlagDeleted}}
		return errors.Join(session.Store(uids, deleted, nil).Close(), session.Expunge().Close())
	})
}

var messageIDPattern = regexp.MustCompile(`(?mi)^Message-ID: <`)

// appendMail changes the Message-ID, because the relay stores each only once.
func appendMail(session *imapclient.Client, raw []byte) error {
	raw = messageIDPattern.ReplaceAll(raw, []byte("${0}"+cryptorand.Text()))
	command := session.Append("INBOX", int64(len(raw)), nil)
	_, writeErr := command.Write(raw)
	closeErr := command.Close()
	_, err := command.Wait()
	return errors.Join(writeErr, closeErr, err)
}

// forgeUpdates returns updates about one mover that the user must not apply.
func (h *Host) forgeUpdates(user int, random *rand.Rand) (updates [][]byte, err error) {
	movers := h.users.ListAnnouncers(user)
	mover := movers[random.IntN(len(movers))]
	recipient, recipientErr := h.keyring.getInitialCertificate(user)
	stale, staleErr := h.keyring.getInitialCertificate(mover)
	identity, identityErr := h.keyring.deriveIdentity(mover)
	if err := errors.Join(recipientErr, staleErr, identityErr); err != nil {
		return nil, err
	}
	// The mover signs a list of the same length, which is then altered.
	const signed, altered = "signed@forger.test", "forged@forger.test"
	future, futureErr := identity.Certify(cert.RelayList{Addresses: []address.Address{signed}, Version: math.MaxInt32}, cert.Notations{})
	tie, tieErr := identity.Certify(cert.RelayList{Addresses: []address.Address{altered}, Version: population.InitialVersion}, cert.Notations{})
	if err := errors.Join(futureErr, tieErr); err != nil {
		return nil, err
	}
	forged, err := cert.ParseTrusted(bytes.ReplaceAll(future.Bytes(), []byte(signed), []byte(altered)))
	if err != nil {
		return nil, err
	}
	for _, certificate := range []*cert.Certificate{stale, tie, forged} {
		raw, err := h.buildUpdate(certificate, recipient)
		if err != nil {
			return nil, err
		}
		updates = append(updates, raw)
	}
	return updates, nil
}

func (h *Host) buildUpdate(certificate, recipient *cert.Certificate) ([]byte, error) {
	sessionKey, err := keyupdate.NewSessionKey(cryptorand.Reader)
	if err != nil {
		return nil, err
	}
	contact := keyupdate.Contact{Fingerprint: recipient.Fingerprint(), Certificate: recipient.Bytes(), Addresses: recipient.RelayList().Addresses}
	chunks, _, chunksErr := keyupdate.BuildChunks(sessionKey, []keyupdate.Contact{contact}, time.Now(), cryptorand.Reader)
	payloads, payloadsErr := keyupdate.BuildPayloads(sessionKey, certificate, observe.ForgerAddress, cryptorand.Reader)
	if err := errors.Join(chunksErr, payloadsErr); err != nil {
		return nil, err
	}
	keyPackets := [][]byte{chunks[0].Recipients[0].KeyPacket}
	return keyupdate.Assemble(observe.ForgerAddress, pgpmime.NewMessageID(), h.network.Clock().Now(), keyPackets, payloads.Select(chunks[0].SEIPDVersion)), nil
}

// openSession calls use with an IMAP session that is logged in to account.
func (h *Host) openSession(ctx context.Context, user int, account population.Account, use func(*imapclient.Client) error) error {
	connection, err := h.getNetwork(user).DialTLS(ctx, account.Address.Domain(), network.IMAP)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	session := imapclient.New(connection, nil)
	if err := session.Login(account.Address.String(), account.Password).Wait(); err != nil {
		return err
	}
	return use(session)
}

func (h *Host) scanSession(session *imapclient.Client, account population.Account, visit func(observe.Mail)) error {
	selected, err := session.Select("INBOX", &imap.SelectOptions{ReadOnly: true}).Wait()
	if err != nil || selected.NumMessages == 0 {
		return err
	}
	section := &imap.FetchItemBodySection{Peek: true}
	command := session.Fetch(imap.UIDSet{{Start: 1}}, &imap.FetchOptions{
		UID: true, InternalDate: true, BodySection: []*imap.FetchItemBodySection{section},
	})
	for next := command.Next(); next != nil; next = command.Next() {
		message, err := next.Collect()
		if err != nil {
			return err
		}
		visit(observe.Mail{
			Mailbox: account.Address, UID: uint32(message.UID), Raw: message.FindBodySection(section), ArrivedAt: message.InternalDate,
		})
	}
	return command.Close()
}
