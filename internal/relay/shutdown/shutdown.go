package shutdown

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const (
	tableState = store.TableShutdown + iota
	tableTimers
	tableSenderKey
	tableSubscribers           // local part -> certificate
	tableFingerprints          // fingerprint, local part -> nothing
	tableUnnotified            // local part -> nothing
	tableCandidates            // local part -> certificate
	tableCandidateFingerprints // fingerprint, local part -> nothing
	tableNotified              // local part -> AnnouncedAt of the notice that the user has seen
	tableOtherAddresses        // local part -> nothing
	tablePostponedLists        // local part -> nothing
)

// A transaction of a mailing ends at either limit. Each subscriber costs a
// signature and a key packet.
const (
	maxPageAccounts    = 256
	maxPageSubscribers = 16
)

// Queue is the part of [queue.Queue] that the service uses.
type Queue interface {
	Append(tx *store.Tx, message envelope.Envelope, terms queue.Terms) (queue.Ticket, error)
}

// Drains is the part of the drain service that the service uses.
type Drains interface {
	FollowRelayList(tx *store.Tx, owner address.Address, addresses []address.Address, changedAt time.Time) error
}

// Options are the dependencies of a Service. All are required.
type Options struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Drains    Drains
	Queue     Queue
	// Clock is the wall clock, and ExpiryClock that of package uptime.
	Clock, ExpiryClock *clock.Clock
	Logger             *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	options      Options
	timers       *schedule.Schedule
	senderKey    atomic.Pointer[senderKey]
	inboxChanged chan struct{}
	answers      *ratelimit.Limiter[address.Address]
	// copies is nil without KeepCopies.
	copies *witness.Copies
}

// New returns the service. Call it before the first transaction.
func New(options Options) *Service {
	s := &Service{options: options, inboxChanged: make(chan struct{}, 1)}
	s.answers = ratelimit.New[address.Address](options.Clock, maxAnswersPerDay, 24*time.Hour)
	s.timers = schedule.New(options.Store, options.Clock, options.Logger, tableTimers, func(tx *store.Tx, owner []byte) error {
		if len(owner) > 0 {
			return errors.Join(s.mailLateNotice(tx, address.Address(owner)), s.followPostponedList(tx, address.Address(owner)))
		}
		return s.mailNextPage(tx)
	})
	options.Accounts.OnCreate(s.handleNewAccount)
	options.Accounts.OnStateChange(func(tx *store.Tx, owner address.Address) {
		if holder, _, _ := options.Accounts.Get(tx, owner); holder.State == account.Deleted { // The caller has just read the row.
			subscribers.removeCertificate(tx, owner)
			candidates.removeCertificate(tx, owner)
			for _, table := range []store.Table{tableUnnotified, tableNotified, tableOtherAddresses, tablePostponedLists} {
				tx.Delete(buildOwnerKey(table, owner))
			}
		} else if holder.IsReceiving() {
			s.scheduleLateNotice(tx, owner)
		} else if holder.Restriction == account.Banned { // That has ended the forwarding.
			postponeList(tx, owner)
		}
	})
	options.Mailboxes.OpenServiceMailbox(s.getSender(), func(mailbox.Change) {
		select {
		case s.inboxChanged <- struct{}{}:
		default:
		}
	})
	return s
}

// Run continues a mailing, and reads the postmaster's mailbox, until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	ctx = store.WithOwner(ctx, "task:postmaster")
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { s.copies.WaitForScan(ctx); s.readInbox(ctx) }) // A lost subscription must precede its relay lists.
	if err := s.resumeNotice(ctx); err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("the reminders and the end of the shutdown may wait until the next start", "error", err)
	}
	return s.timers.Run(ctx)
}

// State is the notice with the progress of its mailing.
type State struct {
	// Notice is nil unless a shutdown is announced.
	Notice *api.ShutdownNotice
	// IsMailing is true until every account has been sent the last change or reminder.
	IsMailing bool

	// mailedThrough is the last account that the mailing has passed.
	mailedThrough address.Address
}

// Load returns the stored state.
func Load(reader store.Reader) (State, error) {
	state, err := loadStateRow(reader)
	if state.Notice == nil {
		return state, err
	}
	message, _, messageErr := reader.Get(buildMessageKey())
	state.Notice.Message = string(message)
	return state, errors.Join(err, messageErr, loadDistribution(reader, state.Notice))
}

// loadStateRow is Load with only the date and the suggestions of the notice.
func loadStateRow(reader store.Reader) (State, error) {
	value, found, err := reader.Get(store.NewKey(tableState))
	if err != nil || !found {
		return State{}, err
	}
	row := store.NewDecoder(value, 1)
	state := State{IsMailing: row.ReadBool(), mailedThrough: address.Address(row.ReadString())}
	if row.ReadBool() {
		state.Notice = &api.ShutdownNotice{Date: row.ReadTime()}
		for range row.ReadCount() {
			state.Notice.SuggestedRelays = append(state.Notice.SuggestedRelays, row.ReadString())
		}
	}
	return state, row.Finish()
}

func buildMessageKey() store.Key { return store.NewKey(tableState).AppendString("message") }

// saveDetails stores the parts of announced, which may be nil, that the state's row lacks.
func saveDetails(tx *store.Tx, announced *api.ShutdownNotice) {
	if saveDistribution(tx, announced); announced == nil || announced.Message == "" {
		tx.Delete(buildMessageKey())
	} else {
		tx.Set(buildMessageKey(), []byte(announced.Message))
	}
}

// GetClosingDate returns the date of the notice, or zero if there is none.
func GetClosingDate(reader store.Reader) (time.Time, error) {
	state, err := loadStateRow(reader)
	if state.Notice == nil {
		return time.Time{}, err
	}
	return state.Notice.Date, err
}

// FormatAdvice returns one line about the shutdown, or "" if none is announced.
func FormatAdvice(reader store.Reader) (string, error) {
	state, err := Load(reader)
	if state.Notice == nil {
		return "", err
	}
	return notice.FormatLine(state.Notice), err
}

func (state State) encode() []byte {
	row := store.NewEncoder(1).PutBool(state.IsMailing).PutString(state.mailedThrough.String()).PutBool(state.Notice != nil)
	if state.Notice != nil {
		row.PutTime(state.Notice.Date).PutUint(uint64(len(state.Notice.SuggestedRelays)))
		for _, domain := range state.Notice.SuggestedRelays {
			row.PutString(domain)
		}
	}
	return row.Bytes()
}

// save schedules the next page if the mailing is unfinished.
func (s *Service) save(tx *store.Tx, state State) {
	tx.Set(store.NewKey(tableState), state.encode())
	if state.IsMailing {
		s.timers.Add(tx, time.Unix(1, 0), nil) // It is due whatever the clock says.
	}
}

// SetNotice publishes next, or withdraws the notice if next is nil, and starts
// the mailing. Repeating the current notice changes only its weights. It sets next.AnnouncedAt.
func (s *Service) SetNotice(ctx context.Context, next *api.ShutdownNotice) error {
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := Load(tx)
		if err != nil {
			return err
		}
		if next != nil {
			next.AnnouncedAt = s.options.Clock.Now().UTC().Truncate(time.Second)
			if isSameNotice(state.Notice, next) && !state.Notice.AnnouncedAt.IsZero() {
				next.AnnouncedAt = state.Notice.AnnouncedAt
			}
		}
		return errors.Join(s.replaceNotice(tx, state.Notice, next), s.putNoticeCopy(tx, next))
	})
}

// replaceNotice stores next, and starts the mailing if it tells users anything other than previous. Either may be nil.
func (s *Service) replaceNotice(tx *store.Tx, previous, next *api.ShutdownNotice) error {
	// A witness's copy can be from before the relay became minimal.
	if isMinimal, err := account.IsMinimal(tx); err != nil || isMinimal && previous != nil && (next == nil || next.Date.After(previous.Date)) {
		return err
	}
	if !isSameNotice(previous, next) || next != nil && next.Message != previous.Message {
		s.startMailing(tx, next, false)
	}
	if saveDetails(tx, next); next == nil {
		return nil
	}
	return s.saveExpiryDate(tx, next.Date)
}

func isSameNotice(first, second *api.ShutdownNotice) bool {
	if first == nil || second == nil {
		return first == second
	}
	return first.Date.Equal(second.Date) && slices.Equal(first.SuggestedRelays, second.SuggestedRelays)
}

func (s *Service) mailNextPage(tx *store.Tx) error {
	state, err := Load(tx)
	latest, mailingErr := loadMailing(tx)
	isMinimal, minimalErr := account.IsMinimal(tx)
	if err := errors.Join(err, mailingErr, minimalErr); err != nil {
		return err
	} else if !state.IsMailing {
		return s.scheduleReminder(tx, state)
	} else if isMinimal && state.Notice != nil {
		return s.storeNextPage(tx, state)
	}
	domain := s.options.Accounts.Domain()
	var recipients []address.Address
	visitedCount := 0
	err = s.options.Accounts.Scan(tx, state.mailedThrough, func(holder account.Account) (bool, error) {
		var status mailbox.Status
		var err error
		if latest.isReminder && holder.IsReceiving() {
			status, err = s.options.Mailboxes.GetStatus(tx, holder.Address)
		}
		if holder.IsReceiving() && !status.IsRemoved {
			recipients = append(recipients, holder.Address)
		} else if holder.State != account.Deleted && !latest.isReminder {
			tx.Set(buildUnnotifiedKey(holder.Address), nil)
		}
		state.mailedThrough = holder.Address
		visitedCount++
		return visitedCount < maxPageAccounts, err
	})
	if err != nil {
		return err
	}
	state.IsMailing = visitedCount == maxPageAccounts
	text, subscriberCount := notice.FormatText(domain, state.Notice), 0
	cleartext := notice.Format(domain, state.Notice, s.options.Clock.Now())
	if latest.isReminder {
		text = notice.FormatReminder(domain, state.Notice)
		cleartext = notice.FormatMail(domain, state.Notice, s.options.Clock.Now(), text)
	}
	for index, owner := range recipients {
		tx.Delete(buildUnnotifiedKey(owner))
		isSubscriber, err := s.mailSubscriber(tx, owner, text)
		if err != nil {
			return err
		}
		if isSubscriber {
			subscriberCount++
		}
		if subscriberCount == maxPageSubscribers {
			recipients, state.mailedThrough, state.IsMailing = recipients[:index+1], owner, true
			break
		}
	}
	s.save(tx, state)
	tx.OnCommit(func() { crashpoint.Reach("relay.shutdown.after-page") })
	return errors.Join(s.enqueueMail(tx, cleartext, recipients...), s.scheduleReminder(tx, state))
}

func (s *Service) mailSubscriber(tx *store.Tx, owner address.Address, text string) (isSubscriber bool, err error) {
	raw, err := s.EncryptForSubscriber(tx, owner, text)
	if err != nil || raw == nil {
		return false, err
	}
	return true, s.enqueueMail(tx, raw, owner)
}
