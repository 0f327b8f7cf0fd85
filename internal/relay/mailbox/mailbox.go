package mailbox

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	tableDevices       = store.TableMailbox + iota // local part -> devices
	tableMessages      = store.TableMessages       // local part, last UID -> run
	tableSourceUsage   = store.TableMailbox + iota // local part, sending relay -> bytes
	tableDeduplication                             // digest -> deliveryRecord
	tableValidity                                  // -> incarnation.validityOffset
	tableSweep                                     // -> time of the last retention sweep
	tableIncarnation                               // -> incarnation
	tableArrivals                                  // -> arrivalLog
	tableJournalBounds                             // -> journalBounds
	tableJournal                                   // sequence number -> entries of one pack
	tableHeaders                                   // local part -> header
	tableDeletedSlices                             // sequence number -> entries whose bytes are still in their packs
	tableRelocations                               // pack -> relocation
	tableConversion                                // -> 1 once every mailbox has its header row
	tableQuarantine                                // local part, former UID -> run of one entry
)

// tableFetchedIDs maps a local part, a week and a sequence number to a row of the fetched index.
const tableFetchedIDs = store.TableMailboxExtension

// maxMemoryBytes holds the headers of 800,000 mailboxes, and up to 8 million slices.
const maxMemoryBytes = 320 << 20

const day = 24 * time.Hour

// ErrNotFound is returned for an address that has no mailbox.
var ErrNotFound = errors.New("no such mailbox")

// Limits are the quotas and retention periods. A zero field means its value in
// [DefaultLimits].
type Limits struct {
	// ChatQuotaBytes bounds the chat in one mailbox.
	ChatQuotaBytes int64
	// UpdateQuotaBytes bounds the updates in one mailbox.
	UpdateQuotaBytes int64
	// ChatRetention is how long chat that no linked device lacks is kept,
	// counted only while the account logs in regularly.
	ChatRetention time.Duration
	// MaxRetention is how long any message that no linked device lacks is kept.
	MaxRetention time.Duration
	// DeviceIdleLimit is how long a silent device holds a message back.
	DeviceIdleLimit time.Duration
	// AccountIdleLimit is the time without a login after which an account is
	// deleted.
	AccountIdleLimit time.Duration
	// DeduplicationWindow is how long a retry is recognized.
	DeduplicationWindow time.Duration
}

// DefaultLimits returns the default of every limit.
func DefaultLimits() Limits { return Limits{}.applyDefaults() }

func (l Limits) applyDefaults() Limits {
	return Limits{
		ChatQuotaBytes:      cmp.Or(l.ChatQuotaBytes, 1<<30),
		UpdateQuotaBytes:    cmp.Or(l.UpdateQuotaBytes, 1<<30),
		ChatRetention:       cmp.Or(l.ChatRetention, timing.ChatRetention),
		MaxRetention:        cmp.Or(l.MaxRetention, timing.MaxRetention),
		DeviceIdleLimit:     cmp.Or(l.DeviceIdleLimit, timing.DeviceIdleLimit),
		AccountIdleLimit:    cmp.Or(l.AccountIdleLimit, timing.AccountIdleLimit),
		DeduplicationWindow: cmp.Or(l.DeduplicationWindow, timing.DeduplicationWindow),
	}
}

// Dependencies are the collaborators of a Service. Store, Accounts and Clock are
// required.
type Dependencies struct {
	Store    *store.Store
	Accounts *account.Service
	Clock    *clock.Clock
	// ExpiryClock must be the clock of Accounts. Nil means Clock.
	ExpiryClock *clock.Clock
	Logger      *slog.Logger
	Limits      Limits
	// MemoryBytes, unless zero, lowers the limit on the memory of the journal and of the
	// headers. Beyond it, deliveries read and write rows of their mailboxes.
	MemoryBytes int64
	// GetClosingDate returns the date of an announced shutdown, or zero.
	GetClosingDate func(store.Reader) (time.Time, error)
	// DeleteChatMarks, unless nil, is federation.DeleteChatMarks.
	DeleteChatMarks func(tx *store.Tx, sender string) (hadMarks bool, err error)
	// RunLookups, unless nil, is admission.Gate.RunLookups.
	RunLookups lookupRunner
}

// Drained is a message that draining mailboxes have stored. The envelope lists only
// those, and has a Body unless it is sliced.
type Drained struct {
	envelope.Envelope
	// UIDs has the message's UID for each recipient.
	UIDs []uint32
}

// Forwarder passes on the mail of draining mailboxes.
type Forwarder interface {
	// ForwardNewMail runs in the transaction that stored messages, and must keep no
	// reference to them. It may call Deliver. An error aborts the transaction.
	ForwardNewMail(tx *store.Tx, messages []Drained) error
	// NoteQuarantinedSlice runs in the transaction that quarantines the slice uid of owner.
	NoteQuarantinedSlice(tx *store.Tx, owner address.Address, uid uint32) error
	// ForwardReleasedMail forwards the message that was quarantined as formerUID, and has returned as uid.
	ForwardReleasedMail(tx *store.Tx, owner address.Address, formerUID, uid uint32) error
	// GetForwardedUID returns the UID up to which a new address has owner's mail, apart from
	// the messages that isRefused selects. isRefused may be nil.
	GetForwardedUID(tx *store.Tx, owner address.Address) (uid uint32, isRefused func(*Message) bool, err error)
	// NeedsSignedUpdates reports whether owner defers a slice from its origin with
	// envelope.CodeSendWhole.
	NeedsSignedUpdates(tx *store.Tx, owner address.Address) (bool, error)
	// HasOverrides reports whether NeedsSignedUpdates is true for any mailbox.
	HasOverrides(tx *store.Tx) (bool, error)
}

// Service manages all mailboxes of a relay. It is safe for concurrent use.
type Service struct {
	store       *store.Store
	accounts    *account.Service
	clock       *clock.Clock
	expiryClock *clock.Clock
	logger      *slog.Logger
	limits      atomic.Pointer[Limits]
	// addressSuffix follows the local part of each owner.
	addressSuffix string
	// The journal is indexed at indexingBytes, and takes no more at maxJournalBytes.
	indexingBytes, maxJournalBytes, headerCacheBytes int
	getClosingDate                                   func(store.Reader) (time.Time, error)
	deleteChatMarks                                  func(*store.Tx, string) (bool, error)
	runLookups                                       lookupRunner
	serviceAddress                                   address.Address
	forwarder                                        Forwarder
	chatHooks                                        []ChatHook
	reportLostAccount                                func(address.Address)

	incarnation atomic.Pointer[incarnation] // nil before Load
	journal     journalCache
	idFilters   *idFilterCache
	watchers    watcherSet
	damage      damageLog
	// passEnded is closed once the indexer has made room in the journal. It is nil while the indexer cannot.
	passEnded atomic.Pointer[chan struct{}]
	// isQuarantineUnused is set from a Load that finds no quarantined message until the first
	// QuarantineMessage. It spares each SELECT a scan.
	isQuarantineUnused atomic.Bool
	// cleanups has the mailboxes whose deletion did not fit in its transaction.
	cleanups ownerSet
	fetches  chan fetchRecord
	// deletedBytes estimates what CollectPacks would free.
	deletedBytes                               atomic.Int64
	journalGrown, cleanupNeeded, slicesDeleted chan struct{}
	quarantineGrown                            chan struct{}

	// The remaining fields belong to the transaction that is running.
	headers           *keytable.Cache[header] // by local part
	envelopeCount     uint64
	comparisons       sliceComparisons
	forwardedPayloads payloadFilter
	idleDelivery      *delivery
	rowBuffer         []byte
	tailBuffer        []tailEntry
}

// New returns a Service. Mail expires only while Run is running.
func New(dependencies Dependencies) *Service {
	memoryBytes := int(min(cmp.Or(dependencies.MemoryBytes, maxMemoryBytes), maxMemoryBytes))
	s := &Service{
		store:            dependencies.Store,
		accounts:         dependencies.Accounts,
		clock:            dependencies.Clock,
		expiryClock:      cmp.Or(dependencies.ExpiryClock, dependencies.Clock),
		logger:           cmp.Or(dependencies.Logger, slog.New(slog.DiscardHandler)),
		addressSuffix:    "@" + dependencies.Accounts.Domain(),
		indexingBytes:    memoryBytes * 2 / 5,
		maxJournalBytes:  memoryBytes * 3 / 5,
		headerCacheBytes: memoryBytes * 2 / 5,
		idFilters:        newIDFilterCache(memoryBytes / 10),
		getClosingDate:   dependencies.GetClosingDate,
		deleteChatMarks:  dependencies.DeleteChatMarks,
		runLookups:       dependencies.RunLookups,
		slicesDeleted:    make(chan struct{}, 1),
		journalGrown:     make(chan struct{}, 1),
		cleanupNeeded:    make(chan struct{}, 1),
		quarantineGrown:  make(chan struct{}, 1),
		fetches:          make(chan fetchRecord, maxPendingFetches),
	}
	if s.runLookups == nil {
		s.runLookups = runAllLookups
	}
	s.limits.Store(new(dependencies.Limits.applyDefaults()))
	s.headers = keytable.NewCache[header](s.headerCacheBytes)
	s.accounts.OnCreate(s.initializeMailbox)
	s.accounts.OnStateChange(func(tx *store.Tx, owner address.Address) {
		if cached := s.headers.Get(tx, owner.Local()); cached != nil {
			cached.isKnownActive = false // The next delivery reads the account.
		}
		s.idFilters.uncoverMailbox(tx, owner)
		tx.OnCommit(func() { s.watchers.notify(ChangeRemoval, owner) })
	})
	s.accounts.OnLogin(func(tx *store.Tx, holder account.Account) {
		if cached := s.headers.Get(tx, holder.Address.Local()); cached != nil {
			cached.recordAccount(&holder)
		}
	})
	return s
}

// GetLimits returns the limits, with their defaults.
func (s *Service) GetLimits() Limits { return *s.limits.Load() }

// SetQuotas replaces two of the limits. A mailbox above its new quota keeps its mail. Calls must not overlap.
func (s *Service) SetQuotas(chatBytes, updateBytes int64) {
	limits := s.GetLimits()
	limits.ChatQuotaBytes, limits.UpdateQuotaBytes = chatBytes, updateBytes
	s.limits.Store(&limits)
}

// SetForwarder registers forwarder. Call it before the first delivery.
func (s *Service) SetForwarder(forwarder Forwarder) { s.forwarder = forwarder }

// ChatHook runs in the transaction that appends a chat message to the mailboxes of
// recipients, draining or not, after the Forwarder. message may end after 16 KiB.
type ChatHook func(tx *store.Tx, recipients []address.Address, message []byte) error

// OnChat registers hook. Call it before the first delivery.
func (s *Service) OnChat(hook ChatHook) { s.chatHooks = append(s.chatHooks, hook) }

// SetDraining starts or ends a period in which owner's mailbox reports each
// delivery to the Forwarder and deletes nothing. Only when it is full does it delete
// the oldest mail that a new address or every linked device has.
func (s *Service) SetDraining(tx *store.Tx, owner address.Address, isDraining bool) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return err
	}
	current.isDraining = isDraining
	if err := s.saveHeader(tx, current); err != nil || isDraining {
		return err
	}
	withDevices, err := s.loadState(tx, owner)
	if err == nil {
		_, err = s.applyAcknowledgements(tx, withDevices)
	}
	return err
}

// Status summarizes a mailbox.
type Status struct {
	// UIDValidity changes whenever UIDs may have been reused (RFC 3501, section
	// 2.3.1.1).
	UIDValidity uint32
	// Incarnation changes whenever the relay may have lost something that it had confirmed.
	Incarnation string
	// NextUID is greater than the UID of every message so far.
	NextUID      uint32
	MessageCount int
	ChatBytes    int64
	UpdateBytes  int64
	// IsFull is true if the mailbox has deferred mail since it last deleted any.
	IsFull bool
	// IsRemoved is true if the address is draining or retired.
	IsRemoved bool
}

// GetStatus returns the status of owner's mailbox, or ErrNotFound.
func (s *Service) GetStatus(reader store.Reader, owner address.Address) (Status, error) {
	holder, found, err := s.accounts.Get(reader, owner)
	if err != nil {
		return Status{}, err
	}
	if !found || holder.State == account.Deleted {
		return Status{}, ErrNotFound
	}
	currentIncarnation, err := s.getIncarnation(reader)
	if err != nil {
		return Status{}, err
	}
	current, err := s.openMailbox(reader, owner)
	if err != nil {
		return Status{}, err
	}
	return Status{
		UIDValidity:  cmp.Or(current.uidValidity, uint32((uint64(holder.Nonce)+currentIncarnation.validityOffset)%uidValidityCount)+1),
		Incarnation:  currentIncarnation.formatID(),
		NextUID:      current.nextUID,
		MessageCount: int(current.messageCount),
		ChatBytes:    current.chatBytes,
		UpdateBytes:  current.updateBytes,
		IsFull:       current.isFull,
		IsRemoved:    current.isDraining || holder.State == account.Retired,
	}, nil
}
