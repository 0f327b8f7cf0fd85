package witness

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// createOptions returns the options of a relay whose store has local. Its check has no effective timeout.
func createOptions(t *testing.T, local state) Options {
	database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	if err := database.Update(t.Context(), func(tx *store.Tx) error {
		local.save(tx)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return Options{
		Store: database, Domain: "relay.test", Secret: []byte("secret"), CheckTimeout: time.Hour, Clock: clock.System(), Logger: slog.New(slog.DiscardHandler),
	}
}

func TestCheckWaitsOnlyForTheFirstWitnessThatIsNotBehind(t *testing.T) {
	for _, generation := range []uint64{5, 6} {
		options := createOptions(t, state{generation: 5, witnesses: []string{"silent.test", "restored.test", "current.test"}})
		restoredAnswered := make(chan struct{})
		err := Check(t.Context(), options, func(ctx context.Context, domain string, _ record.Key) (*record.Record, error) {
			remote := statement{generation: generation}
			switch domain {
			case "silent.test":
				<-ctx.Done()
				return nil, ctx.Err()
			case "restored.test":
				defer close(restoredAnswered)
				remote.generation = 4
			default:
				<-restoredAnswered
			}
			sealed, err := options.sealStatement(remote)
			return &sealed, err
		})
		if _, isOutdated := errors.AsType[*OutdatedError](err); isOutdated != (generation == 6) || !isOutdated && err != nil {
			t.Errorf("Check returned %v for generation 5 in the store and %d on a witness", err, generation)
		}
	}
}

func TestPinnedWitnessGetsEachGenerationWithoutAKnownRelay(t *testing.T) {
	publisher := Publisher{Options: createOptions(t, state{generation: 5, witnesses: []string{"witness.test"}}), SuggestRelays: func() []string { return nil }}
	if local, err := publisher.beginGeneration(t.Context(), 0, nil); err != nil || local.generation != 6 || len(local.witnesses) != 1 {
		t.Errorf("beginGeneration returned %+v and %v, expected generation 6 and the pinned witness", local, err)
	}
}

func TestOnlyAGreaterGenerationOfTheSameRelayAffectsAStart(t *testing.T) {
	const localGeneration = 5
	for name, test := range map[string]struct {
		remote                 statement
		editSigner             func(*Options)
		isTakingOver           bool
		isRefused, isContinued bool
	}{
		"replayed":                 {remote: statement{generation: 4, isCluster: true}},
		"equal":                    {remote: statement{generation: 5, isCluster: true}},
		"later copy":               {remote: statement{generation: 6}, isContinued: true},
		"later cluster":            {remote: statement{generation: 6, isCluster: true}, isRefused: true},
		"restore of a cluster":     {remote: statement{generation: 6, isCluster: true}, isTakingOver: true, isContinued: true},
		"forged":                   {remote: statement{generation: 6, isCluster: true}, editSigner: func(o *Options) { o.Secret = []byte("other") }},
		"domain with the same key": {remote: statement{generation: 6, isCluster: true}, editSigner: func(o *Options) { o.Domain = "other.test" }},
	} {
		t.Run(name, func(t *testing.T) {
			options := createOptions(t, state{localGeneration, []string{"witness.test"}, test.isTakingOver})
			signer := options
			if test.editSigner != nil {
				test.editSigner(&signer)
			}
			sealed, err := signer.sealStatement(test.remote)
			if err != nil {
				t.Fatal(err)
			}
			err = Check(t.Context(), options, func(context.Context, string, record.Key) (*record.Record, error) { return &sealed, nil })
			_, isContinued := errors.AsType[*OutdatedError](err)
			if errors.Is(err, ErrSuperseded) != test.isRefused || !test.isRefused && !isContinued && err != nil || isContinued != test.isContinued {
				t.Errorf("Check returned %v and skipped UIDs: %v, expected a refusal: %v and a skip: %v", err, isContinued, test.isRefused, test.isContinued)
			}
		})
	}
}

func TestWitnessThatReturnsTheWrittenRecordShowsNoLaterCopy(t *testing.T) {
	for _, overwritesRecords := range []bool{false, true} {
		local := state{generation: 5, witnesses: []string{"echo.test"}}
		publisher := Publisher{Options: createOptions(t, local), OverwritesRecords: overwritesRecords}
		publisher.Exchange = func(_ context.Context, operations []api.RecordOperation) []api.RecordResult {
			var results []api.RecordResult
			for _, operation := range operations {
				results = append(results, api.RecordResult{Record: operation.Write, Error: api.Errorf(api.CodeConflict, "conflict")})
			}
			return results
		}
		silent, newestGeneration, err := publisher.publish(t.Context(), local, time.Time{})
		if err != nil || newestGeneration != 0 || len(silent) != 1 {
			t.Errorf("publish returned %q, generation %d and %v, expected one silent witness and no later copy", silent, newestGeneration, err)
		}
	}
}

func TestPublishedStatementHasTheFormatOf013c8072AndItsListReachesAnOldCopy(t *testing.T) {
	later := state{generation: 6, witnesses: []string{"first.test", "second.test"}}
	records := map[record.Key]*record.Record{}
	exchange := func(_ context.Context, operations []api.RecordOperation) (results []api.RecordResult) {
		for _, operation := range operations {
			var result api.RecordResult
			if stored := records[operation.Key]; stored != nil && stored.Sequence > operation.Write.Sequence {
				result = api.RecordResult{Record: stored, Error: api.Errorf(api.CodeConflict, "conflict")}
			} else {
				records[operation.Key] = operation.Write
			}
			results = append(results, result)
		}
		return results
	}
	publisher := Publisher{Options: createOptions(t, later), Exchange: exchange}
	publisher.UIDSkip = 7
	_, _, err := publisher.publish(t.Context(), later, time.Time{})
	require.NoError(t, err)
	content, err := records[publisher.GetRecordKey()].Open(publisher.GetRecordKey(), publisher.deriveKey("encryption"))
	require.NoError(t, err)
	require.Equal(t, store.NewEncoder(1).PutBool(false).PutUint(7).PutBool(false).Bytes(), content)

	earlier := state{generation: 5, witnesses: []string{"first.test"}}
	publisher = Publisher{Options: createOptions(t, earlier), Exchange: exchange}
	_, _, publishErr := publisher.publish(t.Context(), earlier, time.Time{})
	checkErr := Check(t.Context(), publisher.Options, func(_ context.Context, _ string, key record.Key) (*record.Record, error) { return records[key], nil })
	for _, err := range []error{publishErr, checkErr} {
		var outdated *OutdatedError
		require.ErrorAs(t, err, &outdated)
		require.Equal(t, later.witnesses, outdated.newest.witnesses)
	}
}
