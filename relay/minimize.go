package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/pelletier/go-toml/v2"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/identity"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
	"example.org/vostok/internal/relay/witness"
)

// minimalRetention is how long a minimal relay waits for a user to return.
const minimalRetention = Duration(3650 * day)

// minimalUIDCount UIDs of each mailbox are reserved for the notices of a minimal relay.
const minimalUIDCount = 256

// sealFileName marks the directory of a relay from which Minimize has written a minimal one, and
// its later backups. The witnesses seal an earlier one. Such a relay does not start: a user who has moved on the minimal relay would
// never fetch what it accepts.
const sealFileName = "minimized"

// sealHistoryFileName outlives the seal, and is in no backup. The witnesses do not undo the operator's deletion of the seal.
const sealHistoryFileName = "was-minimized"

// ErrQueueNotEmpty means that Minimize would discard mail that only the original can send.
var ErrQueueNotEmpty = errors.New("the relay has not sent all its mail")

// MinimizeOptions are the settings of Minimize.
type MinimizeOptions struct {
	// DiscardsQueue gives up the outgoing mail and the held updates, instead of returning ErrQueueNotEmpty.
	DiscardsQueue bool
}

// MinimizeSummary is the result of Minimize.
type MinimizeSummary struct {
	// Accounts counts those that can still log in.
	Accounts int `json:"accounts"`
	// Messages and Bytes count the unfetched chat from others that was kept.
	Messages int   `json:"messages"`
	Bytes    int64 `json:"bytes"`
	// DamagedMessages counts those that were replaced by a notice.
	DamagedMessages int `json:"damaged_messages"`
	// QueuedDeliveries counts the recipients in the outgoing queue, which the minimal relay lacks.
	QueuedDeliveries int `json:"queued_deliveries"`
	// UnfinishedChanges counts the relay changes with updates that the minimal relay does not send.
	UnfinishedChanges uint64 `json:"unfinished_changes"`
}

// Minimize writes to target, which must be empty or absent, the smallest relay that
// tells returning users of the shutdown. All its accounts are retired: they can log in,
// and find the notice and the chat and updates that they never fetched. It accepts no mail.
//
// directory must hold a stopped one-node relay with a shutdown notice. It keeps all its
// data, but is sealed, and no longer starts. After an error, target holds no relay.
func Minimize(ctx context.Context, directory, target string, options MinimizeOptions) (summary MinimizeSummary, err error) {
	config, err := LoadConfig(directory)
	if err != nil {
		return summary, err
	}
	if entries, err := os.ReadDir(target); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return summary, errors.Join(fmt.Errorf("%s is not an empty directory", target), err)
	}
	minimal := config
	minimal.Directory = target
	minimal.Retention.IdleAccount, minimal.Retention.IdleDevice, minimal.Retention.Max = minimalRetention, minimalRetention, minimalRetention
	err = readOfflineRelay(ctx, config, func(source offlineRelay) error {
		job := minimization{ctx: ctx, source: source, options: options}
		err := source.store.View(ctx, func(reader store.Reader) (err error) {
			if job.state, err = shutdown.Load(reader); err == nil && job.state.Notice == nil {
				err = errors.New("the relay has no shutdown notice; announce one with `vostok relay shutdown`")
			}
			return err
		})
		if err == nil {
			err = os.MkdirAll(target, 0o700)
		}
		if err == nil {
			err = useOfflineRelay(ctx, minimal, job.run)
		}
		if summary = job.summary; err == nil && !(restoreHistory{directory}).saveUIDSkip(config.Domain, source.mailboxes.GetUIDSkip()+minimalUIDCount) {
			err = fmt.Errorf("cannot write %s", formatRestoreRecordPath(directory, config.Domain))
		}
		if err == nil {
			err = config.writeSeal()
		}
		return err
	})
	if err != nil {
		return summary, errors.Join(err, os.RemoveAll(minimal.resolvePath(storeDirectoryName)), os.RemoveAll(minimal.resolvePath(StoreMarkerName)))
	}
	return summary, copySettings(config, minimal)
}

func (c Config) writeSeal() error {
	err := atomicfile.Write(c.resolvePath(sealFileName), []byte("This file keeps the relay from starting, because a minimal relay replaces it. Delete it only if none has ever run.\n"), 0o644)
	if err != nil {
		return err
	}
	return atomicfile.Write(c.resolvePath(sealHistoryFileName), nil, 0o644)
}

func (c Config) wasSealed() bool {
	_, err := os.Stat(c.resolvePath(sealHistoryFileName))
	return err == nil
}

// checkNotSealed returns an error if Minimize has replaced the relay.
func (c Config) checkNotSealed() error {
	path := c.resolvePath(sealFileName)
	_, err := os.Stat(path)
	if err == nil {
		return fmt.Errorf("`vostok relay minimize` has replaced the relay in %s; run its minimal relay instead, or delete %s if no minimal relay has ever run", c.Directory, path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// copySettings writes the configuration file last, since it makes the directory a relay.
func copySettings(source, target Config) error {
	if err := source.copyKeyFiles(target.Directory); err != nil {
		return err
	}
	text, err := toml.Marshal(target)
	if err != nil {
		return err
	}
	return atomicfile.Write(target.resolvePath(ConfigFileName), text, 0o600)
}

// minimization is one call of Minimize.
type minimization struct {
	ctx            context.Context
	source, target offlineRelay
	options        MinimizeOptions
	state          shutdown.State
	postmaster     *shutdown.Service
	// cleartext is the notice that all mailboxes share.
	cleartext store.Body
	summary   MinimizeSummary
	// forwardCount counts the queued deliveries that are copies of mail in a mailbox. It omits those of
	// subscribers and users of a move link, whose app has removed the old address and never fetches its mailbox.
	forwardCount int

	// steps form the next transaction of target, and have stepBytes of mail.
	steps     []func(*store.Tx) error
	stepBytes int
}

func (m *minimization) run(target offlineRelay) (err error) {
	m.target = target
	m.postmaster = shutdown.New(shutdown.Options{Store: m.source.store, Accounts: m.source.accounts, Mailboxes: m.source.mailboxes, Clock: clock.System()})
	cleartext := notice.Format(target.accounts.Domain(), m.state.Notice, clock.System().Now())
	if m.cleartext, err = target.store.WriteBody(m.ctx, bytes.NewReader(cleartext)); err != nil {
		return err
	}
	defer target.store.DiscardBody(m.ctx, m.cleartext)
	err = m.source.store.View(m.ctx, func(reader store.Reader) error {
		return target.store.Update(m.ctx, func(tx *store.Tx) error {
			account.RetireUnknownAddresses(tx)
			return errors.Join(shutdown.CopyNotice(reader, tx), witness.CopyState(reader, tx), federation.CopyMarks(reader, tx), uptime.CopyReading(reader, tx),
				identity.CopyKey(reader, tx))
		})
	})
	if err != nil {
		return err
	}
	queued, err := queue.LoadStats(m.ctx, queue.Options{Domain: target.accounts.Domain(), Store: m.source.store, Clock: clock.System(), ExpiryClock: m.source.expiryClock})
	if m.summary.QueuedDeliveries = queued.PendingDeliveries; err != nil {
		return fmt.Errorf("read the outgoing queue: %w", err)
	}
	if err := m.source.store.View(m.ctx, m.countUnfinishedChanges); err != nil {
		return err
	}
	if err := m.source.mailboxes.VisitAccounts(m.ctx, m.copyAccount, m.commit); err != nil {
		return err
	}
	// The minimal relay has each forwarded message that its user has not fetched.
	if lostCount := max(m.summary.QueuedDeliveries-m.forwardCount, 0); !m.options.DiscardsQueue && (lostCount > 0 || m.summary.UnfinishedChanges > 0) {
		return fmt.Errorf("%w: %d deliveries and %d relay changes wait for other relays", ErrQueueNotEmpty, lostCount, m.summary.UnfinishedChanges)
	}
	return nil
}

func (m *minimization) countUnfinishedChanges(reader store.Reader) error {
	uploadCount, holderErr := holder.CountActive(reader)
	announcementCount, announcementErr := holder.CountHeldAnnouncements(reader)
	m.summary.UnfinishedChanges = uploadCount + announcementCount
	return errors.Join(holderErr, announcementErr)
}

func (m *minimization) commit() error {
	steps := m.steps
	m.steps, m.stepBytes = nil, 0
	return m.target.store.Update(m.ctx, func(tx *store.Tx) (err error) {
		for index := 0; index < len(steps) && err == nil; index++ {
			err = steps[index](tx)
		}
		return err
	})
}

func (m *minimization) addMessage(holder account.Account, message mailbox.Imported) error {
	m.steps = append(m.steps, func(tx *store.Tx) error {
		_, err := m.target.mailboxes.Import(tx, holder.Address, []mailbox.Imported{message})
		return err
	})
	if m.stepBytes += int(message.GetSize()); m.stepBytes > store.ChunkBytes {
		return m.commit()
	}
	return nil
}

func (m *minimization) copyAccount(reader store.Reader, holder account.Account) error {
	move, err := drain.LoadMove(reader, holder)
	if err != nil {
		return err
	}
	redemption, err := movelink.LoadRedemption(reader, holder.Address)
	if err != nil {
		return err
	}
	isSubscriber, err := shutdown.IsSubscriber(reader, holder.Address)
	if err != nil {
		return err
	} else if !isSubscriber && redemption == (movelink.Redemption{}) {
		m.forwardCount += move.PendingCount
	}
	idleTime := max(m.source.expiryClock.Now().Sub(holder.LastLogin), 0)
	m.steps = append(m.steps, func(tx *store.Tx) error {
		redemption.Save(tx, holder.Address)
		return errors.Join(m.target.accounts.CopyRetired(tx, holder, idleTime), move.SaveEnded(tx))
	})
	if holder.State == account.Deleted || holder.Restriction == account.Banned {
		return nil
	}
	m.summary.Accounts++
	status, statusErr := m.source.mailboxes.GetStatus(reader, holder.Address)
	devices, devicesErr := m.source.mailboxes.GetDeviceState(reader, holder.Address)
	encrypted, noticeErr := m.postmaster.EncryptForSubscriber(reader, holder.Address, notice.FormatClosed(holder.Address.Domain(), m.state.Notice))
	var fetchedWeeks []api.FetchedWeek
	fetchedErr := m.source.mailboxes.VisitFetchedIDs(reader, holder.Address, api.FetchedIndexWeeks, "", func(week api.FetchedWeek, _ string) bool {
		fetchedWeeks = append(fetchedWeeks, week)
		return true
	})
	if err := errors.Join(statusErr, devicesErr, noticeErr, fetchedErr); err != nil {
		return err
	}
	m.steps = append(m.steps, func(tx *store.Tx) error {
		m.target.mailboxes.AdoptDevices(tx, devices)
		if err := m.target.mailboxes.AdoptUIDs(tx, holder.Address, status.UIDValidity, 0); err != nil {
			return err
		}
		// Without the index, senders only repeat mail that the user's devices then drop.
		if err := m.target.mailboxes.AddFetchedIDs(tx, holder.Address, fetchedWeeks); !errors.Is(err, mailbox.ErrIndexFull) {
			return err
		}
		return nil
	})
	err = m.source.mailboxes.VisitUnfetched(reader, holder, func(message mailbox.Message) error {
		copied, err := m.copyContent(message)
		if errors.Is(err, mailbox.ErrDamaged) {
			copied, err = m.copyContent(message) // A body that is known to be damaged reads as a notice.
		}
		if err != nil {
			return err
		}
		if _, isDamaged := notice.ParseDamage(holder.Address.Domain(), copied.Data); isDamaged {
			m.summary.DamagedMessages++
		} else {
			copied.DeliveryIDs = []api.DeliveryID{message.DeliveryID}
		}
		if copied.From, copied.Class = message.From, message.Class; message.Class == envelope.Chat && message.From != holder.Address {
			m.summary.Messages, m.summary.Bytes = m.summary.Messages+1, m.summary.Bytes+message.Size
		}
		return m.addMessage(holder, mailbox.Imported{Envelope: copied, UID: message.UID, Received: message.Received})
	})
	for _, text := range []envelope.Envelope{{Body: m.cleartext}, {Data: encrypted}} {
		if err == nil && text.GetSize() > 0 {
			err = m.addMessage(holder, mailbox.Imported{Envelope: text, UID: status.NextUID, Received: clock.System().Now()})
		}
	}
	return err
}

func (m *minimization) copyContent(message mailbox.Message) (envelope.Envelope, error) {
	content, err := m.source.mailboxes.OpenMessage(m.ctx, message)
	if err != nil {
		return envelope.Envelope{}, err
	}
	return intake.ReadMessage(m.ctx, m.target.store, content)
}
