package witness

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// ExchangeFunc runs record operations on other relays.
type ExchangeFunc func(context.Context, []api.RecordOperation) []api.RecordResult

// CopyOptions are the dependencies of Copies.
type CopyOptions struct {
	Options
	// ExpiryClock measures the silence of a witness.
	ExpiryClock *clock.Clock
	Exchange    ExchangeFunc
	// ListRelays returns every relay that may have been a witness.
	ListRelays func() []string
	// ListAccounts returns up to limit of the addresses that follow after, which is empty at first.
	ListAccounts func(reader store.Reader, after address.Address, limit int) ([]address.Address, error)
}

// Copies keeps small named values on the witnesses, encrypted, and applies them to a store that has lost
// commits. It is safe for concurrent use. A nil Copies keeps nothing, and finds nothing.
type Copies struct {
	options      CopyOptions
	settings     []setting
	sets         map[string]Set
	accountKinds []accountKind
	seals        sealCache

	wakeWriter, wakeRecovery chan struct{}
	missingAccounts          chan address.Address
	// searched is closed after the first search for witnesses, and scanned after the first attempt at a scan.
	searched, scanned chan struct{}

	// mayHaveDeferredSets belongs to Load, and then to the goroutine of runRecovery.
	mayHaveDeferredSets bool
	// adoptedName belongs to the transaction that is running. It names the copy that is being applied.
	adoptedName string

	mutex sync.Mutex
	// writtenRevision is the greatest revision up to which every witness has the outbox.
	writtenRevision uint64
	// checkedAccounts has the accounts that a login has looked up. It is nil unless the first scan is outstanding.
	checkedAccounts   map[address.Address]bool
	hasUnreadSettings bool
	silentSources     []string
}

// setting is a value of the whole relay.
type setting struct {
	name  string
	apply func(tx *store.Tx, value []byte) error
}

// accountKind is a value that each account can have.
type accountKind struct {
	name  string
	apply func(tx *store.Tx, owner address.Address, value []byte) (isApplied bool, _ error)
	// isNeededForMail is nil without RecoverForMail.
	isNeededForMail func(value []byte) bool
}

// NewCopies returns the copies of one relay. Register the values and call Load before the first transaction.
func NewCopies(options CopyOptions) *Copies {
	return &Copies{
		options: options, wakeWriter: make(chan struct{}, 1), wakeRecovery: make(chan struct{}, 1),
		missingAccounts: make(chan address.Address, pageSize), searched: make(chan struct{}), scanned: make(chan struct{}),
	}
}

// RegisterSetting has apply called with the copy under name, if that is newer than the store.
func (c *Copies) RegisterSetting(name string, apply func(tx *store.Tx, value []byte) error) {
	c.settings = append(c.settings, setting{name, apply})
}

// RegisterAccountValue is RegisterSetting for the copies under FormatName(kind, owner), which are applied in the
// order of their registration. If apply returns false, it is called once more after the owner's other
// copies, which may create the account.
func (c *Copies) RegisterAccountValue(kind string, apply func(tx *store.Tx, owner address.Address, value []byte) (isApplied bool, _ error)) {
	c.accountKinds = append(c.accountKinds, accountKind{name: kind, apply: apply})
}

// RecoverForMail has deferred mail bring a missing account back if isNeeded accepts its value of the registered kind. Any
// other account waits for its owner, because its creation counts as a login.
func (c *Copies) RecoverForMail(kind string, isNeeded func(value []byte) bool) {
	c.accountKinds[slices.IndexFunc(c.accountKinds, func(entry accountKind) bool { return entry.name == kind })].isNeededForMail = isNeeded
}

// FormatName returns the name of one account's value.
func FormatName(kind string, owner address.Address) string { return kind + " " + owner.Local() }

// Run writes the copies to the witnesses, and reads those that the store has lost, until ctx ends.
func (c *Copies) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.runRecovery(ctx) })
	tasks.Go(func() { c.lookUpMissingAccounts(ctx) })
	c.writeOutbox(ctx)
}

// A revision is the wall clock's time of a Put in microseconds, which a restore does not set back, and
// the sequence number of the copy's record.

func buildRevisionKey(name string) store.Key {
	return store.NewKey(tableWitness).AppendString("revision").AppendString(name)
}

func buildLastRevisionKey() store.Key {
	return store.NewKey(tableWitness).AppendString("last revision")
}

// buildBaseRevisionKey has the revision of the names without a row, whose values are older than such rows.
func buildBaseRevisionKey() store.Key {
	return store.NewKey(tableWitness).AppendString("base revision")
}

// replaceRevision also removes the previous value of name from the outbox.
func replaceRevision(tx *store.Tx, name string, revision uint64) error {
	previous, previousErr := store.GetUint(tx.BypassCache(), buildRevisionKey(name))
	last, err := store.GetUint(tx, buildLastRevisionKey())
	if previous > 0 {
		err = errors.Join(err, removeFromOutbox(tx, name, previous))
	}
	tx.SetUint(buildRevisionKey(name), revision)
	tx.SetUint(buildLastRevisionKey(), max(last, revision))
	return errors.Join(previousErr, err)
}

// Put has Run write value to every witness once tx has committed. Nothing waits for that.
func (c *Copies) Put(tx *store.Tx, name string, value []byte) error {
	if c == nil || name == c.adoptedName {
		return nil
	}
	last, err := store.GetUint(tx, buildLastRevisionKey())
	revision := max(last+1, uint64(c.options.Clock.Now().UnixMicro()))
	if err := errors.Join(err, replaceRevision(tx, name, revision)); err != nil {
		return err
	}
	if len(value) > record.MaxPlaintextSize {
		c.options.Logger.Warn("a value is too large for the witnesses, so a restore can lose it", "bytes", len(value), "limit", record.MaxPlaintextSize)
		return nil
	}
	addToOutbox(tx, namedCopy{name, value, revision})
	tx.OnCommit(func() { signalWake(c.wakeWriter) })
	return nil
}

func signalWake(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// namedCopy is one version of a value. Its revision is 0 if there is none.
type namedCopy struct {
	name     string
	value    []byte
	revision uint64
}

func (o Options) newCopySigner(name string) record.Signer {
	return record.NewSigner(o.deriveKey("copy " + name))
}

// hasAnswered reports whether result shows what a witness has. A relay without a record store has nothing.
func hasAnswered(result api.RecordResult) bool {
	return result.Error == nil || result.Error.Code == api.CodeForbidden
}

// readCopies returns the newest copy of each name that any of witnesses has, and those that have not answered for every name.
func (c *Copies) readCopies(ctx context.Context, witnesses, names []string) (copies []namedCopy, silent []string) {
	var operations []api.RecordOperation
	for _, name := range names {
		copies = append(copies, namedCopy{name: name})
		key := c.options.newCopySigner(name).Key()
		for _, domain := range witnesses {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: key})
		}
	}
	for index, result := range c.options.Exchange(ctx, operations) {
		if newest := &copies[index/len(witnesses)]; !hasAnswered(result) {
			silent = appendMissing(silent, operations[index].Relay)
		} else if result.Record != nil && result.Record.Sequence > newest.revision {
			if value, err := result.Record.Open(operations[index].Key, c.options.deriveKey("encryption")); err == nil {
				newest.value, newest.revision = value, result.Record.Sequence
			}
		}
	}
	return copies, silent
}

// isNewer reports whether candidate is newer than the store's value. baseRevision is that of a name without a row.
func isNewer(reader store.Reader, candidate namedCopy, baseRevision uint64) (bool, error) {
	if candidate.revision <= baseRevision {
		return false, nil
	}
	stored, err := store.GetUint(reader, buildRevisionKey(candidate.name))
	return candidate.revision > stored, err
}

// adoptCopy calls apply if candidate is newer than the store's value. The value keeps its revision, so
// an outdated copy never replaces a newer one on a witness that has not answered.
func (c *Copies) adoptCopy(tx *store.Tx, candidate namedCopy, baseRevision uint64, apply func() (isApplied bool, _ error)) error {
	if isLost, err := isNewer(tx, candidate, baseRevision); err != nil || !isLost {
		return err
	}
	c.adoptedName = candidate.name
	defer func() { c.adoptedName = "" }()
	if isApplied, err := apply(); err != nil || !isApplied {
		return err
	}
	return replaceRevision(tx, candidate.name, candidate.revision)
}
