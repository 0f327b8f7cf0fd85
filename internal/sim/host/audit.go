package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
)

const (
	// userAuditTimeout is the real time in which one user's audit must finish.
	userAuditTimeout = 10 * time.Minute
	// minAuditOverrun is how long the users in progress at Settings.AuditDeadline may still take.
	minAuditOverrun = time.Minute
	// maxLoginAttempts limits the attempts at a mailbox whose relay rejects the credentials.
	maxLoginAttempts = 8
	// auditsPerCore keeps the cores busy while audits wait for round trips.
	auditsPerCore = 12
)

// auditUsers records the final state of this process's share of the partition,
// even if it fails for some users. start is the origin of the schedule.
//
// It reads the mailboxes of every offline user. Online users,
// recipients of chat and the share that the scenario names then run a real
// client, whose contacts and inbox are recorded. So does one device of as many
// further users as fit into audit.apply_time.
func (h *Host) auditUsers(ctx context.Context, start time.Time) error {
	var userDeadline time.Time
	started := time.Now()
	users := h.startAudit(start)
	// In order of index, all hosts would load the same relay at the same time.
	rand.Shuffle(len(users), func(a, b int) { users[a], users[b] = users[b], users[a] })
	if deadline := h.settings.AuditDeadline; !deadline.IsZero() {
		userDeadline = deadline.Add(max(h.settings.LossDetectionTimeout, minAuditOverrun))
	}
	var failureCount atomic.Int64
	var firstFailure error
	var position atomic.Int64
	err := processConcurrently(ctx, slices.Values(users), auditsPerCore*min(runtime.GOMAXPROCS(0), CoresPerProcess), func(ctx context.Context, user int) error {
		if deadline := h.settings.AuditDeadline; !deadline.IsZero() && time.Now().After(deadline) {
			h.Append(history.Event{Kind: history.AuditSkipped, User: uint32(user), At: h.GetElapsed()})
			return nil
		}
		ctx, cancel := context.WithDeadline(ctx, clock.Earliest(userDeadline, time.Now().Add(userAuditTimeout)))
		defer cancel()
		progress := float64(position.Add(1)-1) / float64(len(users))
		deadline := computeApplyDeadline(h.settings.Scenario.Audit.ApplyTime.Duration, progress, h.users.GetRelayLoad(user))
		devices := h.selectAuditedDevices(user, time.Since(started) < deadline)
		if err := h.auditUser(ctx, user, devices); err != nil {
			h.Append(history.Event{Kind: history.AuditFailed, User: uint32(user), At: h.GetElapsed()})
			if failureCount.Add(1) == 1 {
				firstFailure = fmt.Errorf("user %d: %w", user, err)
			}
		}
		h.addCounts(Counts{AuditedUsers: 1, AuditedByClient: min(len(devices), 1)})
		return nil
	})
	if err != nil || firstFailure == nil {
		return err
	}
	return fmt.Errorf("the audit failed for %d users, first for %w", failureCount.Load(), firstFailure)
}

// startAudit sets the clock of a new process, and returns its share of the users.
func (h *Host) startAudit(start time.Time) (users []int) {
	h.start = start
	if jump := h.settings.Scenario.SumCalendarJumps(); jump > 0 {
		h.network.Clock().Jump(jump)
	}
	for user := range h.settings.Partition.ScanUsers(h.users) {
		if user/h.settings.Partition.Count%h.settings.ProcessCount == h.settings.ProcessIndex {
			users = append(users, user)
		}
	}
	return users
}

// hasUsedLostRelay reports whether the devices of user would wait for a relay on a lost host.
func (h *Host) hasUsedLostRelay(user int) bool {
	return slices.ContainsFunc(h.users.ListUsedDomains(user), h.isRelayLost)
}

// selectAuditedDevices returns the devices of user that run a real client: all
// if the check needs them, and otherwise one if hasTime is true.
func (h *Host) selectAuditedDevices(user int, hasTime bool) (devices []DeviceID) {
	switch changes := h.users.ListChanges(user); {
	case h.needsClientAudit(user):
		devices = h.listDevices(user)
	case hasTime && len(changes) > 0:
		devices = append(devices, DeviceID{user, changes[0].Device})
	case hasTime:
		devices = append(devices, DeviceID{user, 0})
	}
	return devices
}

func (h *Host) listDevices(user int) (devices []DeviceID) {
	for index := range h.users.GetDeviceCount(user) {
		devices = append(devices, DeviceID{user, index})
	}
	return devices
}

func (h *Host) auditUser(ctx context.Context, user int, devices []DeviceID) (err error) {
	defer func() { err = errors.Join(err, h.archiveProfiles(user)) }()
	if !h.users.IsOnline(user) {
		// This comes first, because relays delete what every device has acknowledged.
		if err := h.auditMailboxes(ctx, user); err != nil {
			return err
		}
	}
	if h.hasUsedLostRelay(user) || h.settings.Scenario.Audit.FinalPhase.Duration > 0 {
		return nil
	}
	return h.auditDevices(ctx, user, devices)
}

// archiveProfiles archives again the profiles that the audit of user has extracted.
func (h *Host) archiveProfiles(user int) (err error) {
	for index := range h.users.GetDeviceCount(user) {
		if h.users.IsActive(user, index) {
			err = errors.Join(err, h.archiveProfile(DeviceID{user, index}))
		}
	}
	return err
}

// auditDevices runs a real client on devices of one user, and records the result.
func (h *Host) auditDevices(ctx context.Context, user int, ids []DeviceID) (err error) {
	var devices []*device
	hasFinalPhase := h.settings.Scenario.Audit.FinalPhase.Duration > 0
	for _, id := range ids {
		openClient := h.openProfile
		if !h.users.IsActive(user, id.Device) {
			if !hasFinalPhase {
				defer func() { err = errors.Join(err, os.RemoveAll(h.settings.GetProfileDirectory(id))) }()
			}
			openClient = h.createProfile
		} else if h.isLost(id) {
			continue
		}
		d, openErr := h.newDevice(id, h.users.IsOnline(user) || hasFinalPhase, openClient)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, d.close()) }()
		devices = append(devices, d)
	}
	for index, d := range devices {
		// A fault may have kept this device's change from the account record, and
		// the devices before it need that address to fetch their mail.
		if index > 0 && slices.ContainsFunc(h.users.ListChanges(user), func(change population.Change) bool { return change.Device == d.id.Device }) {
			if err := d.catchUp(ctx); err != nil {
				return describeDeviceError(d.id, err)
			}
		}
	}
	for _, d := range devices {
		if err := errors.Join(d.catchUp(ctx), d.recorder.RecordFinalState(d.client, population.InitialVersion)); err != nil {
			return describeDeviceError(d.id, err)
		}
	}
	return nil
}

// needsClientAudit reports whether a user's devices must run in the audit.
// After changes on several devices, only they can tell the merged list.
func (h *Host) needsClientAudit(user int) bool {
	changes := h.users.ListChanges(user)
	return h.users.IsOnline(user) || h.users.IsAuditedByClient(user) || len(h.users.ListReceivedMessages(user)) > 0 ||
		slices.ContainsFunc(changes, func(change population.Change) bool { return change.Device != changes[0].Device })
}

// listAccounts returns the user's current and draining accounts.
func (h *Host) listAccounts(ctx context.Context, user int) ([]population.Account, error) {
	if !h.users.IsMover(user) {
		return h.users.ListAccounts(user), nil
	}
	// Only the profiles have the credentials that the client generated.
	var accounts []population.Account
	for index := range h.users.GetDeviceCount(user) {
		id := DeviceID{user, index}
		if err := h.extractProfile(id); err != nil {
			return nil, err
		}
		profile, err := store.Open(h.settings.GetProfileDirectory(id))
		if errors.Is(err, store.ErrNoProfile) {
			continue
		} else if err != nil {
			return nil, err
		}
		err = profile.View(ctx, func(tx *store.Tx) error {
			mailboxes, err := tx.ListMailboxes()
			for _, mailbox := range mailboxes {
				if account := (population.Account{Address: mailbox.Address, Password: mailbox.Password}); !slices.Contains(accounts, account) {
					accounts = append(accounts, account)
				}
			}
			return err
		})
		if err := errors.Join(err, profile.Close()); err != nil {
			return nil, err
		}
	}
	if len(accounts) == 0 { // Every profile is lost.
		return h.users.ListAccounts(user), nil
	}
	return accounts, nil
}

// auditMailboxes records the mail in the user's mailboxes.
func (h *Host) auditMailboxes(ctx context.Context, user int) error {
	accounts, err := h.listAccounts(ctx, user)
	if err != nil {
		return err
	}
	var addresses []address.Address
	for _, account := range accounts {
		addresses = append(addresses, account.Address)
	}
	recorder, err := h.newRecorder(DeviceID{User: user}, addresses)
	if err != nil {
		return err
	}
	missingAnnouncers := map[uint32]bool{}
	required, optional := h.splitAccounts(user, accounts)
	if len(optional) > 0 {
		for _, announcer := range h.users.ListAnnouncers(user) {
			if !h.hasUsedLostRelay(announcer) {
				missingAnnouncers[uint32(announcer)] = true
			}
		}
	}
	for index, account := range slices.Concat(required, optional) {
		if index == len(required) && len(missingAnnouncers) == 0 {
			h.addCounts(Counts{SkippedMailboxes: len(optional)})
			break
		}
		events, err := h.readMailbox(ctx, user, account, recorder)
		if err != nil {
			return fmt.Errorf("read the mailbox %s: %w", account.Address, err)
		}
		h.history.Append(events...)
		for _, event := range events {
			if event.Kind == history.UpdateFetched && event.Flags&(history.Injected|history.Unreadable) == 0 {
				delete(missingAnnouncers, event.Peer)
			}
		}
	}
	return nil
}

// splitAccounts returns as optional the accounts that are needed only if the others lack an update.
// Those are the initial ones of a user who left them before the first release and was sent no
// chat: they forward each update as it arrives. Reading them all would make every host wait for
// the closing relay. A fault of a disk or clock can hit the forward alone.
func (h *Host) splitAccounts(user int, accounts []population.Account) (required, optional []population.Account) {
	changes := h.users.ListChanges(user)
	if len(changes) == 0 || changes[len(changes)-1].At >= h.settings.FirstRelease || h.needsClientAudit(user) || h.settings.Scenario.NeedsMachine() {
		return accounts, nil
	}
	initial := h.users.ListAccounts(user)
	for _, account := range accounts {
		if slices.Contains(initial, account) && !slices.ContainsFunc(changes[len(changes)-1].Relays, func(relay int) bool {
			return population.FormatRelayDomain(relay) == account.Address.Domain()
		}) {
			optional = append(optional, account)
		} else {
			required = append(required, account)
		}
	}
	return required, optional
}

// readMailbox returns the events of the mail of account, or none if its relay is gone or is lost meanwhile.
func (h *Host) readMailbox(ctx context.Context, user int, account population.Account, recorder *observe.Recorder) ([]history.Event, error) {
	domain := account.Address.Domain()
	ctx, cancel := h.cancelOnLoss(ctx, domain)
	defer cancel()
	var events []history.Event
	err := retryMailboxRead(ctx, func() error {
		if events = nil; h.isRelayGone(domain) {
			return nil
		}
		err := h.scanMailbox(ctx, user, account, func(mail observe.Mail) {
			if event, isRecorded := recorder.InspectMail(mail); isRecorded {
				event.Flags |= history.Audited
				events = append(events, event)
			}
		})
		if err != nil {
			h.logger.Warn("cannot read a mailbox", "user", user, "error", err)
		}
		return err
	})
	if err != nil && h.isRelayGone(domain) {
		return nil, nil
	}
	return events, err
}

// retryMailboxRead calls read until it succeeds or ctx ends, as a device does, because an overloaded relay
// can refuse, evict or time out any number of sessions. Only a refused login ends it earlier.
func retryMailboxRead(ctx context.Context, read func() error) error {
	for attempt := 1; ; attempt++ {
		err := read()
		isLast := errors.Is(err, fetch.ErrLoginRefused) && attempt >= maxLoginAttempts
		if err == nil || isLast || clock.System().Sleep(ctx, retryBackoff.Delay(attempt-1)) != nil {
			return err
		}
	}
}

// scanMailbox calls visit for each mail of account. It makes the requests of a device that fetches
// for the first time, but acknowledges nothing: a real client may still need the mail.
func (h *Host) scanMailbox(ctx context.Context, user int, account population.Account, visit func(observe.Mail)) error {
	session, err := fetch.DialAndPrefetch(ctx, h.getNetwork(user), account.Address, account.Password, new(uint32(0)))
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Fetch(ctx, 0, func(batch []fetch.Message) error {
		for _, message := range batch {
			if message.Err != nil {
				return fmt.Errorf("UID %d: %w", message.UID, message.Err)
			}
			visit(observe.Mail{Mailbox: account.Address, UID: message.UID, Raw: message.Raw, ArrivedAt: message.ArrivedAt})
		}
		return nil
	})
}
