package witness

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

const (
	witnessCount = 3
	// renewalInterval is the age from which any copy of a running relay is recognized. A witness
	// that has been silent for that long is replaced.
	renewalInterval = 24 * time.Hour
)

var retryBackoff = clock.Backoff{Initial: time.Second, Max: 6 * time.Hour}

// ErrSuperseded means that a one-node relay is a copy from before its domain got three nodes.
var ErrSuperseded = errors.New("this store is a copy from before the relay grew to three nodes, and would serve old data beside them; " +
	"start the nodes instead or, if they are gone, run `vostok relay node detach --others-are-gone --accept-loss` here")

// Options describe one relay.
type Options struct {
	Store  *store.Store
	Domain string
	// Secret is the same in every copy and backup of the relay. Other domains may share it.
	Secret []byte
	// KnownRelays are the first witnesses of a store that has none.
	KnownRelays []string
	// IsCluster is true for a three-node relay. It is never refused: its nodes check each other, and the
	// trial start of a backup elsewhere must not stop it.
	IsCluster bool
	// IsMinimal is true for a relay that `vostok relay minimize` has written.
	IsMinimal bool
	// UIDSkip is the skip with which the relay serves.
	UIDSkip uint64
	// CheckTimeout is the real time for which Check waits for a witness.
	CheckTimeout time.Duration
	Clock        *clock.Clock
	Logger       *slog.Logger
}

// statement is the content of the record, whose sequence number is the generation.
type statement struct {
	generation uint64
	isCluster  bool
	uidSkip    uint64
	isMinimal  bool
	// witnesses has every relay on which the store has copies, or looks for them. It is in a record of its own.
	witnesses []string
}

// statementVersion must not change: a disk copy from before an upgrade runs with the earlier
// release, which takes a statement that it cannot read for none, and then reuses UIDs.
const statementVersion = 1

func (o Options) deriveKey(purpose string) [32]byte {
	mac := hmac.New(sha256.New, o.Secret)
	mac.Write([]byte("vostok witness " + purpose + " " + o.Domain))
	return [32]byte(mac.Sum(nil))
}

func (o Options) newSigner() record.Signer { return record.NewSigner(o.deriveKey("signature")) }

// GetRecordKey returns the key of the record on the witnesses.
func (o Options) GetRecordKey() record.Key { return o.newSigner().Key() }

func (o Options) sealStatement(s statement) (record.Record, error) {
	fields := store.NewEncoder(statementVersion).PutBool(s.isCluster).PutUint(s.uidSkip).PutBool(s.isMinimal)
	return o.newSigner().Seal(o.deriveKey("encryption"), s.generation, fields.Bytes())
}

// openStatement returns generation 0 for nil, and for a record that this relay has not signed.
func (o Options) openStatement(sealed *record.Record) statement {
	if sealed == nil {
		return statement{}
	}
	content, err := sealed.Open(o.GetRecordKey(), o.deriveKey("encryption"))
	if err != nil {
		return statement{}
	}
	fields := store.NewDecoder(content, statementVersion)
	opened := statement{generation: sealed.Sequence, isCluster: fields.ReadBool(), uidSkip: fields.ReadUint(), isMinimal: fields.ReadBool()}
	if fields.Finish() != nil {
		return statement{}
	}
	return opened
}

// isSupersededBy reports whether the relay, which has local, must not serve.
func (o Options) isSupersededBy(local state, remote statement) bool {
	return remote.generation > local.generation && remote.isCluster && !o.IsCluster && !local.isTakingOver
}

// OutdatedError means that a later copy of the store has served.
type OutdatedError struct {
	// newest has the generation 0 if the later copy had that of the store.
	newest statement
}

func (e *OutdatedError) Error() string {
	if e.newest.generation == 0 {
		return "a later copy of this store has served, in the same run"
	}
	return fmt.Sprintf("a later copy of this store has served, with generation %d", e.newest.generation)
}

// IsMinimal reports whether the later copy is a minimal relay.
func (e *OutdatedError) IsMinimal() bool { return e.newest.isMinimal }

// ContinueAbove adopts the later copy's generation and witnesses, and calls recordLoss in the same transaction, with
// the UID skip that the copy has served with. No service may be using the store. It fails on a
// former leader that has met the generation of its successor, since that can commit nothing.
func (e *OutdatedError) ContinueAbove(ctx context.Context, options Options, recordLoss func(tx *store.Tx, uidSkip uint64) error) error {
	err := options.Store.Update(ctx, func(tx *store.Tx) error {
		local, err := loadState(tx)
		if err != nil {
			return err
		}
		local.generation = max(local.generation, e.newest.generation)
		local.save(tx)
		if err := recordLoss(tx, e.newest.uidSkip); err != nil || e.newest.generation == 0 {
			return err
		}
		return modifyLoss(tx, func(l *loss) {
			l.addSources(e.newest.witnesses...)
			l.needsSearch = len(e.newest.witnesses) == 0
		})
	})
	if err == nil {
		options.Logger.Warn("a later copy of this store has served; continuing as after a restore", "newest_generation", e.newest.generation)
	}
	return err
}

// GetRecordFunc returns nil if the relay at domain has no record under key.
type GetRecordFunc func(ctx context.Context, domain string, key record.Key) (*record.Record, error)

// Check asks the witnesses through getRecord, and returns ErrSuperseded or an OutdatedError if the store
// is an old copy. It waits only for the first witness that is not behind the store, so a silent one
// delays no start. [Publisher.Run] and [Copies.CheckPositions] hear the others.
func Check(ctx context.Context, options Options, getRecord GetRecordFunc) error {
	var local state
	var lost loss
	var end api.Position
	err := options.Store.View(ctx, func(reader store.Reader) error {
		var errs [3]error
		local, errs[0] = loadState(reader)
		lost, errs[1] = loadLoss(reader)
		end, errs[2] = store.ReadPosition(reader)
		return errors.Join(errs[:]...)
	})
	if local.addWitnesses(options.KnownRelays); err != nil || len(local.witnesses) == 0 {
		return err
	}
	type answer struct {
		sealed, list *record.Record
		err          error
	}
	answers := make(chan answer, len(local.witnesses))
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, options.CheckTimeout)
	defer cancel()
	for _, domain := range local.witnesses {
		requests.Go(func() {
			sealed, err := getRecord(ctx, domain, options.GetRecordKey())
			if err == nil && sealed != nil && sealed.Sequence == local.generation && end.Epoch != lost.epoch {
				err = options.checkLastPosition(ctx, getRecord, domain, end)
			}
			var list *record.Record
			if err == nil && sealed != nil && sealed.Sequence > local.generation {
				list, _ = getRecord(ctx, domain, options.newListSigner().Key()) // A search replaces a missing list.
			}
			answers <- answer{sealed, list, err}
		})
	}
	var errs []error
	for range local.witnesses {
		next := <-answers
		if outdated, isOutdated := errors.AsType[*OutdatedError](next.err); isOutdated {
			return outdated
		}
		switch remote := options.openStatement(next.sealed); {
		case next.err != nil:
			errs = append(errs, next.err)
		case options.isSupersededBy(local, remote):
			return ErrSuperseded
		case remote.generation > local.generation:
			remote.witnesses = options.openWitnessList(next.list, remote.generation)
			return &OutdatedError{remote}
		case remote.generation == local.generation:
			return nil
		}
	}
	if len(errs) == len(local.witnesses) {
		options.Logger.Warn("no other relay has confirmed that this store is the newest copy; starting anyway", "error", errors.Join(errs...))
	}
	return nil
}

// Publisher keeps the record current while the relay serves.
type Publisher struct {
	Options
	// OverwritesRecords makes Run continue above any other copy's generation without an error.
	OverwritesRecords bool
	Exchange          ExchangeFunc
	// SuggestRelays returns candidates for witnesses.
	SuggestRelays func() []string
}

// Run publishes a new generation now, and then every renewalInterval. It returns nil when ctx ends, and
// ErrSuperseded or an OutdatedError if a witness that Check has missed shows that the store is an old copy.
func (p *Publisher) Run(ctx context.Context) error {
	var silent []string
	var newestGeneration uint64
	for failureCount := 0; ctx.Err() == nil; {
		next := p.Clock.Now().Add(renewalInterval)
		local, err := p.beginGeneration(ctx, newestGeneration, silent)
		if err == nil {
			silent, newestGeneration, err = p.publish(ctx, local, next)
		}
		if _, isOutdated := errors.AsType[*OutdatedError](err); isOutdated || errors.Is(err, ErrSuperseded) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			p.Logger.Warn("cannot publish the generation of the store", "error", err)
		}
		if err != nil || newestGeneration > 0 || len(local.witnesses) == 0 {
			next, failureCount = p.Clock.Now().Add(retryBackoff.Delay(failureCount)), failureCount+1
		} else {
			failureCount = 0
		}
		_ = p.Clock.WaitUntil(ctx, next, nil) // The loop condition checks ctx.
	}
	return nil
}

// beginGeneration commits a generation above newestGeneration, and replaces the silent witnesses. It
// commits nothing while there is no witness.
func (p *Publisher) beginGeneration(ctx context.Context, newestGeneration uint64, silent []string) (state, error) {
	isSilent := func(domain string) bool { return slices.Contains(silent, domain) }
	candidates := slices.DeleteFunc(slices.Concat(p.KnownRelays, p.SuggestRelays()), isSilent)
	local, err := readState(ctx, p.Store)
	if err != nil || len(local.witnesses)+len(candidates) == 0 {
		return local, err
	}
	err = p.Store.Update(ctx, func(tx *store.Tx) (err error) {
		if local, err = loadState(tx); err != nil {
			return err
		}
		local.witnesses, local.generation = slices.DeleteFunc(local.witnesses, isSilent), max(local.generation, newestGeneration)+1
		local.addWitnesses(append(candidates, silent...))
		local.save(tx)
		return nil
	})
	return local, err
}

// publish repeats the write until each witness has it, and returns those that lack it at deadline. It
// stops at a witness with another record of an equal or greater generation, and returns that.
func (p *Publisher) publish(ctx context.Context, local state, deadline time.Time) (silent []string, newestGeneration uint64, _ error) {
	if len(local.witnesses) == 0 {
		return nil, 0, nil
	}
	lost, err := readLoss(ctx, p.Store)
	if err != nil {
		return nil, 0, err
	}
	own := statement{local.generation, p.IsCluster, p.UIDSkip, p.IsMinimal, appendMissing(lost.listSources(), local.witnesses...)}
	sealed, statementErr := p.sealStatement(own)
	list, err := p.sealWitnessList(own)
	if err := errors.Join(statementErr, err); err != nil {
		return nil, 0, fmt.Errorf("seal generation %d: %w", local.generation, err)
	}
	silent = local.witnesses
	for failureCount := 0; ; failureCount++ {
		var operations []api.RecordOperation
		for _, domain := range silent {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: p.GetRecordKey(), Write: &sealed})
		}
		for _, domain := range silent {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: p.newListSigner().Key(), Write: &list})
		}
		results, count := p.Exchange(ctx, operations), len(silent)
		silent = nil
		for index, result := range results[:count] {
			switch remote := p.openStatement(result.Record); {
			case result.Error == nil:
			// A witness that refuses the write with the record of that write shows no other copy.
			case remote.generation < local.generation || bytes.Equal(result.Record.Ciphertext, sealed.Ciphertext):
				silent = append(silent, operations[index].Relay)
			case p.OverwritesRecords:
				newestGeneration, p.UIDSkip = max(newestGeneration, remote.generation), max(p.UIDSkip, remote.uidSkip)
			// This generation is the store's own, so another record with the same one is from a later copy.
			case p.isSupersededBy(state{generation: local.generation - 1, isTakingOver: local.isTakingOver}, remote):
				return nil, 0, ErrSuperseded
			default:
				if refusal := results[count+index]; refusal.Error != nil { // It has the later copy's list.
					remote.witnesses = p.openWitnessList(refusal.Record, remote.generation)
				}
				return nil, 0, &OutdatedError{remote}
			}
		}
		if newestGeneration > 0 {
			return nil, newestGeneration, nil
		} else if len(silent) == 0 {
			return nil, 0, p.finishTakeover(ctx, local)
		}
		retryAt := p.Clock.Now().Add(retryBackoff.Delay(failureCount))
		if retryAt.After(deadline) || p.Clock.WaitUntil(ctx, retryAt, nil) != nil {
			return silent, 0, nil
		}
	}
}

// finishTakeover follows the last witness's confirmation, after which none has a greater generation.
func (p *Publisher) finishTakeover(ctx context.Context, local state) error {
	if !local.isTakingOver {
		return nil
	}
	local.isTakingOver = false
	return p.Store.Update(ctx, func(tx *store.Tx) error {
		local.save(tx)
		return nil
	})
}
