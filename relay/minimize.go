package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
	"example.org/vostok/internal/relay/witness"
)

// minimalRetention is how long a minimal relay waits for a user to return.
const minimalRetention = Duration(3650 * day)

// extendForMinimalRelay returns r with the periods that a minimal relay has whatever its configuration says.
func (r RetentionConfig) extendForMinimalRelay() RetentionConfig {
	for _, period := range []*Duration{&r.Chat, &r.Max, &r.IdleDevice, &r.IdleAccount} {
		*period = max(*period, minimalRetention)
	}
	return r
}

// minimalUIDCount UIDs of each mailbox are reserved for the notices of a minimal relay.
const minimalUIDCount = 256

// sealFileName marks the directory of a relay from which Minimize has written a minimal one, and
// its later backups. The witnesses seal an earlier one. Such a relay does not start: a user who has moved on the minimal relay would
// never fetch what it accepts.
const sealFileName = "minimized"

// sealHistoryFileName outlives the seal until the next start, and is in no backup. The witnesses do not undo the operator's deletion of the seal.
const sealHistoryFileName = "was-minimized"

// ErrQueueNotEmpty means that Minimize would discard mail that only the original can send.
var ErrQueueNotEmpty = errors.New("the relay has not sent all its mail")

// MinimizeOptions are the settings of Minimize.
type MinimizeOptions struct {
	// DiscardsQueue gives up the outgoing mail and the held updates, instead of returning ErrQueueNotEmpty.
	DiscardsQueue bool
	// ConfirmEndOfDrains, unless nil, is called before anything is written if drains are running. Its error cancels the minimization.
	ConfirmEndOfDrains func(drainCount int) error
	// Clock dates the notice. It defaults to the system's.
	Clock *clock.Clock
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
	// QueuedDeliveries counts the recipients in the outgoing queue. The minimal relay
	// sends only ContinuedForwards of them, which are forwards of drains.
	QueuedDeliveries  int `json:"queued_deliveries"`
	ContinuedForwards int `json:"continued_forwards"`
	// EndedDrains counts the addresses whose new mail was still being forwarded, and is now refused.
	EndedDrains int `json:"ended_drains"`
	// UnfinishedChanges counts the relay changes with updates that the minimal relay does not send.
	UnfinishedChanges uint64 `json:"unfinished_changes"`
}

// Minimize writes to target, which must be empty or absent, the smallest relay that
// tells returning users of the shutdown. All its accounts are retired: they can log in,
// and find the notice and the chat and updates that they never fetched. It accepts no mail.
//
// directory must hold a stopped one-node relay with a shutdown notice or a seal. It keeps all
// its data, but is sealed, and no longer starts. After an error, target holds no relay.
func Minimize(ctx context.Context, directory, target string, options MinimizeOptions) (MinimizeSummary, error) {
	return writeMinimalRelay(ctx, directory, target, options, false)
}

// writeMinimalRelay is Minimize. With isInPlace it writes no seal, since the complete target acts as one.
func writeMinimalRelay(ctx context.Context, directory, target string, options MinimizeOptions, isInPlace bool) (MinimizeSummary, error) {
	config, err := LoadConfig(directory)
	if err != nil {
		return MinimizeSummary{}, err
	}
	if entries, err := os.ReadDir(target); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return MinimizeSummary{}, errors.Join(fmt.Errorf("%s is not an empty directory", target), err)
	}
	minimal := config
	minimal.Directory, minimal.Retention = target, config.Retention.extendForMinimalRelay()
	job := minimization{ctx: ctx, now: cmp.Or(options.Clock, clock.System()).Now()}
	wasSealed := isPresent(config.resolvePath(sealFileName))
	var hasWrittenTarget, hasWrittenSeal bool
	err = readOfflineRelay(ctx, config, func(source offlineRelay) error {
		check := minimizationCheck{config: config, source: source, target: target, files: vfs.Default, isInPlace: isInPlace, discardsQueue: options.DiscardsQueue}
		job.source = source
		err := source.store.View(ctx, func(reader store.Reader) error { return job.loadNotice(reader, config, wasSealed) })
		if err == nil {
			err = check.run(ctx)
		}
		if job.summary = check.summary; err == nil && job.summary.EndedDrains > 0 && options.ConfirmEndOfDrains != nil {
			err = options.ConfirmEndOfDrains(job.summary.EndedDrains)
		}
		if hasWrittenTarget = err == nil; hasWrittenTarget {
			err = os.MkdirAll(target, 0o700)
		}
		if err == nil {
			err = useOfflineRelay(ctx, minimal, job.run)
		}
		if err == nil && !(restoreHistory{directory}).saveUIDSkip(config.Domain, source.mailboxes.GetUIDSkip()+minimalUIDCount) {
			err = fmt.Errorf("cannot write %s", formatRestoreRecordPath(directory, config.Domain))
		}
		if hasWrittenSeal = err == nil && !isInPlace && !wasSealed; hasWrittenSeal {
			err = config.writeSeal()
		}
		if err == nil {
			err = copySettings(config, minimal)
		}
		return err
	})
	if err == nil || !hasWrittenTarget {
		return job.summary, err
	}
	// The target was empty, and the original starts again only once that holds no relay.
	cleanupErr := os.RemoveAll(minimal.resolvePath(ConfigFileName))
	if cleanupErr == nil && hasWrittenSeal {
		cleanupErr = config.removeSeal()
	}
	entries, _ := os.ReadDir(target) // Its creation may have failed.
	for _, entry := range entries {
		cleanupErr = errors.Join(cleanupErr, os.RemoveAll(filepath.Join(target, entry.Name())))
	}
	return job.summary, errors.Join(err, cleanupErr)
}

const sealText = "This file keeps the relay from starting, because a minimal relay replaces it. Delete it only if none has ever run.\n"

func (c Config) writeSeal() error {
	if err := atomicfile.Write(c.resolvePath(sealFileName), []byte(sealText), 0o644); err != nil {
		return err
	}
	return atomicfile.Write(c.resolvePath(sealHistoryFileName), nil, 0o644)
}

// removeSeal leaves no trace that could be taken for the operator's deletion of the seal.
func (c Config) removeSeal() error {
	return errors.Join(os.RemoveAll(c.resolvePath(sealHistoryFileName)), os.RemoveAll(c.resolvePath(sealFileName)))
}

// consumeSealHistory reports whether the operator has deleted a seal since the last start. That
// decision covers one run, and no later copy of the directory.
func (c Config) consumeSealHistory() (wasSealed bool, _ error) {
	path := c.resolvePath(sealHistoryFileName)
	if !isPresent(path) {
		return false, nil
	}
	return true, os.Remove(path)
}

// checkNotSealed returns an error if Minimize has replaced the relay.
func (c Config) checkNotSealed() error {
	if isPresent(filepath.Join(c.resolvePath(minimalDirectoryName), ConfigFileName)) {
		return fmt.Errorf("the minimization of the relay in %s was interrupted; `vostok relay run` completes it", c.Directory)
	}
	path := c.resolvePath(sealFileName)
	_, err := os.Stat(path)
	if err == nil {
		return fmt.Errorf("`vostok relay minimize` has replaced the relay in %s; run its minimal relay instead, minimize it again if that is lost, or delete %s if no minimal relay has ever run", c.Directory, path)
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
	now            time.Time
	// closed is the notice of the minimal relay.
	closed     *api.ShutdownNotice
	postmaster *shutdown.Service
	// cleartext is the notice that all mailboxes share.
	cleartext       store.Body
	isSourceMinimal bool
	summary         MinimizeSummary

	// steps form the next transaction of target, and write stepBytes.
	steps     []func(*store.Tx) error
	stepBytes int
}

// loadNotice makes up the notice of a sealed relay that has none. That is a copy from before the
// announcement, which cannot run to be given one.
func (m *minimization) loadNotice(reader store.Reader, config Config, isSealed bool) error {
	state, err := shutdown.Load(reader)
	if err == nil {
		m.isSourceMinimal, err = account.IsMinimal(reader)
	}
	if err != nil {
		return err
	} else if state.Notice == nil && !isSealed {
		return errors.New("the relay has no shutdown notice; announce one with `vostok relay shutdown`")
	}
	partners := &api.ShutdownNotice{SuggestedRelays: address.ParseDomains(config.PartnerRelays, notice.MaxSuggestions)}
	m.closed = shutdown.BuildClosedNotice(*cmp.Or(state.Notice, partners), m.now)
	return nil
}

func (m *minimization) run(target offlineRelay) (err error) {
	m.target = target
	m.postmaster = shutdown.New(shutdown.Options{Store: m.source.store, Accounts: m.source.accounts, Mailboxes: m.source.mailboxes, Clock: clock.System()})
	domain := target.accounts.Domain()
	cleartext := notice.FormatMail(domain, m.closed, m.now, notice.FormatClosed(domain, m.closed))
	if m.cleartext, err = target.store.WriteBody(m.ctx, bytes.NewReader(cleartext)); err != nil {
		return err
	}
	defer target.store.DiscardBody(m.ctx, m.cleartext)
	err = m.source.store.View(m.ctx, func(reader store.Reader) error {
		m.steps = append(m.steps, func(tx *store.Tx) error {
			account.RetireUnknownAddresses(tx)
			return errors.Join(shutdown.SaveClosedNotice(reader, tx, m.closed), witness.CopyState(reader, tx), uptime.CopyReading(reader, tx))
		})
		return m.copyTables(reader)
	})
	if err != nil {
		return err
	}
	return m.source.mailboxes.VisitAccounts(m.ctx, m.copyAccount, m.commit)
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

func (m *minimization) addStep(byteCount int, step func(*store.Tx) error) error {
	m.steps = append(m.steps, step)
	if m.stepBytes += byteCount; m.stepBytes > store.ChunkBytes {
		return m.commit()
	}
	return nil
}

func (m *minimization) addMessage(holder account.Account, message mailbox.Imported) error {
	return m.addStep(int(message.GetSize()), func(tx *store.Tx) error {
		_, err := m.target.mailboxes.Import(tx, holder.Address, []mailbox.Imported{message})
		return err
	})
}

// encryptNotice returns the notice for a subscriber, or nil. A minimal relay of an earlier
// release has no subscribers, and only the notices that it has encrypted for them.
func (m *minimization) encryptNotice(reader store.Reader, owner address.Address) ([]byte, error) {
	encrypted, err := m.postmaster.EncryptForSubscriber(reader, owner, notice.FormatClosed(owner.Domain(), m.closed))
	if err != nil || encrypted != nil || !m.isSourceMinimal {
		return encrypted, err
	}
	err = m.source.mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
		if message.From == "" && message.Class == envelope.Chat {
			if raw, err := m.source.mailboxes.ReadMessage(reader, message); err == nil && pgpmime.CheckEncrypted(raw) == nil {
				encrypted = bytes.Clone(raw)
			}
		}
		return true, nil
	})
	return encrypted, err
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
	idleTime := max(m.source.expiryClock.Now().Sub(holder.LastLogin), 0)
	m.steps = append(m.steps, func(tx *store.Tx) error {
		redemption.Save(tx, holder.Address)
		return errors.Join(m.target.accounts.CopyRetired(tx, holder, idleTime), move.SaveEnded(tx, m.source.expiryClock.Now()))
	})
	if holder.State == account.Deleted {
		return nil
	} else if holder.Restriction != account.Banned {
		m.summary.Accounts++
	}
	status, statusErr := m.source.mailboxes.GetStatus(reader, holder.Address)
	devices, devicesErr := m.source.mailboxes.GetDeviceState(reader, holder.Address)
	encrypted, noticeErr := m.encryptNotice(reader, holder.Address)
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
		origin := &message
		if _, isDamaged := notice.ParseDamage(holder.Address.Domain(), copied.Data); isDamaged {
			m.summary.DamagedMessages, origin = m.summary.DamagedMessages+1, nil
		} else {
			copied.DeliveryIDs = []api.DeliveryID{message.DeliveryID}
		}
		if copied.From, copied.Class = message.From, message.Class; message.Class == envelope.Chat && message.From != holder.Address {
			m.summary.Messages, m.summary.Bytes = m.summary.Messages+1, m.summary.Bytes+message.Size
		}
		return m.addMessage(holder, mailbox.Imported{Envelope: copied, UID: message.UID, Received: message.Received, Origin: origin})
	})
	for _, text := range []envelope.Envelope{{Body: m.cleartext}, {Data: encrypted}} {
		if err == nil && text.GetSize() > 0 {
			err = m.addMessage(holder, mailbox.Imported{Envelope: text, UID: status.NextUID, Received: m.now})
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
