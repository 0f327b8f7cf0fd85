package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

const (
	testKind    = "value"
	testSetting = "setting"
	// Every test relay has the account of existing, and lacks that of missing.
	existing, missing = address.Address("existing@relay.test"), address.Address("missing@relay.test")
)

var threeWitnesses = []string{"one.test", "two.test", "three.test"}

// recordNetwork has the record stores of all other relays.
type recordNetwork struct {
	mutex        sync.Mutex
	records      map[string]map[record.Key]*record.Record
	down         []string
	refusesLarge bool
}

func (n *recordNetwork) setDown(domains ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.down = domains
}

func (n *recordNetwork) exchange(_ context.Context, operations []api.RecordOperation) []api.RecordResult {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	results := make([]api.RecordResult, len(operations))
	for index, operation := range operations {
		if n.records[operation.Relay] == nil {
			n.records[operation.Relay] = map[record.Key]*record.Record{}
		}
		switch stored := n.records[operation.Relay][operation.Key]; {
		case slices.Contains(n.down, operation.Relay):
			results[index].Error = api.Errorf(api.CodeUnavailable, "no answer")
		case operation.Write == nil:
			results[index].Record = stored
		case len(operation.Write.Ciphertext) > 16<<10 && n.refusesLarge:
			results[index].Error = api.Errorf(api.CodeForbidden, "over half of the quota")
		case stored != nil && stored.Sequence >= operation.Write.Sequence:
			results[index] = api.RecordResult{Record: stored, Error: api.Errorf(api.CodeConflict, "conflict")}
		default:
			n.records[operation.Relay][operation.Key] = operation.Write
		}
	}
	return results
}

func (n *recordNetwork) getRecord(ctx context.Context, domain string, key record.Key) (*record.Record, error) {
	result := n.exchange(ctx, []api.RecordOperation{{Relay: domain, Key: key}})[0]
	if result.Error != nil {
		return nil, result.Error
	}
	return result.Record, nil
}

// runWithNetwork runs test in virtual time.
func runWithNetwork(t *testing.T, test func(*testing.T, *recordNetwork)) {
	synctest.Test(t, func(t *testing.T) { test(t, &recordNetwork{records: map[string]map[record.Key]*record.Record{}}) })
}

// testRelay is one store of the same relay, with a setting and one value per account.
type testRelay struct {
	*Copies
	t       *testing.T
	network *recordNetwork
	options Options
	listed  []string
	stop    func()
}

func newTestRelay(t *testing.T, network *recordNetwork, witnesses ...string) *testRelay {
	r := &testRelay{t: t, network: network, options: createOptions(t, state{generation: 1, witnesses: witnesses}), stop: func() {}}
	r.options.Clock = clock.New(clock.Settings{})
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *testRelay) update(function func(*store.Tx) error) {
	r.t.Helper()
	require.NoError(r.t, r.options.Store.Update(r.t.Context(), function))
}

func buildValueKey(name string) store.Key { return store.NewKey(store.TableAccount).AppendString(name) }

// load stops the relay, and prepares a run without its background tasks.
func (r *testRelay) load() *testRelay {
	r.stop()
	require.NoError(r.t, r.options.Store.BeginEpoch(r.t.Context()))
	r.Copies = NewCopies(CopyOptions{
		Options: r.options, ExpiryClock: r.options.Clock, Exchange: r.network.exchange, ListRelays: func() []string { return r.listed },
		ListAccounts: func(_ store.Reader, after address.Address, _ int) ([]address.Address, error) {
			return slices.DeleteFunc([]address.Address{existing}, func(owner address.Address) bool { return owner <= after }), nil
		},
	})
	r.RegisterSetting(testSetting, func(tx *store.Tx, value []byte) error { return r.saveValue(tx, testSetting, value) })
	r.RegisterAccountValue(testKind, func(tx *store.Tx, owner address.Address, value []byte) (bool, error) {
		return true, r.saveValue(tx, FormatName(testKind, owner), value)
	})
	require.NoError(r.t, r.Load(r.t.Context(), time.Hour))
	return r
}

// restart returns once the relay has had a minute for its work.
func (r *testRelay) restart() *testRelay {
	ctx, cancel := context.WithCancel(r.t.Context())
	var tasks sync.WaitGroup
	copies := r.load().Copies
	tasks.Go(func() { copies.Run(ctx) })
	r.stop = func() { cancel(); tasks.Wait() }
	time.Sleep(time.Minute)
	return r
}

func (r *testRelay) restartAfterLoss() *testRelay {
	r.stop()
	r.update(MarkLoss)
	return r.restart()
}

// skipTime spares the test the probes in between.
func (r *testRelay) skipTime(duration time.Duration) {
	r.options.Clock.Jump(duration)
	time.Sleep(time.Minute)
}

func (r *testRelay) saveValue(tx *store.Tx, name string, value []byte) error {
	tx.Set(buildValueKey(name), value)
	return r.Put(tx, name, value)
}

func (r *testRelay) setValue(name, value string) {
	r.update(func(tx *store.Tx) error { return r.saveValue(tx, name, []byte(value)) })
	time.Sleep(time.Minute)
}

func (r *testRelay) getValue(name string) (value string) {
	r.update(func(tx *store.Tx) error {
		stored, _, err := tx.Get(buildValueKey(name))
		value = string(stored)
		return err
	})
	return value
}

func (r *testRelay) lookUp(owner address.Address) Lookup {
	lookup, err := r.LookUpAccount(r.t.Context(), owner, owner == missing)
	require.NoError(r.t, err)
	return lookup
}

func (r *testRelay) countOutbox() (count int) {
	r.update(func(tx *store.Tx) error {
		entries, err := listOutbox(tx, 0, 1<<20)
		count = len(entries)
		return err
	})
	return count
}

// publish writes the next generation to the relay's witnesses.
func (r *testRelay) publish() error {
	publisher := Publisher{Options: r.options, Exchange: r.network.exchange, SuggestRelays: func() []string { return nil }}
	local, err := publisher.beginGeneration(r.t.Context(), 0, nil)
	require.NoError(r.t, err)
	_, _, err = publisher.publish(r.t.Context(), local, time.Time{})
	return err
}

// Each witness is down for one version, so one of them keeps an outdated value.
func TestCopyGoesToTheWitnessesThatAnswerAndTheNewestCounts(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		r := newTestRelay(t, network, "one.test", "two.test").restart()
		for _, domain := range []string{"one.test", "two.test"} {
			network.setDown(domain)
			r.setValue(testSetting, "without "+domain)
			copies, silent := r.readCopies(t.Context(), []string{"one.test", "two.test"}, []string{testSetting})
			require.Equal(t, "without "+domain, string(copies[0].value))
			require.Equal(t, []string{domain}, silent)
			time.Sleep(time.Hour)
		}
		r.stop()
		network.setDown()
		require.Equal(t, "without two.test", newTestRelay(t, network, "two.test", "one.test").restartAfterLoss().getValue(testSetting))
	})
}

func TestOutboxSurvivesARestartAndReachesEveryWitness(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		const valueCount = maxCopiesPerExchange + 1
		network.setDown(threeWitnesses...)
		r := newTestRelay(t, network, threeWitnesses...).restart()
		r.update(func(tx *store.Tx) (err error) {
			for index := range 2 * valueCount {
				err = errors.Join(err, r.Put(tx, fmt.Sprint("name", index%valueCount), nil))
			}
			return err
		})
		r.stop()
		network.setDown("three.test")
		require.Equal(t, valueCount, r.restart().countOutbox())
		network.setDown()
		time.Sleep(time.Hour)
		require.Zero(t, r.countOutbox())
		r.stop()
		for _, domain := range threeWitnesses {
			require.Equal(t, valueCount+1, len(network.records[domain]), "the values and the position on %s", domain)
		}
	})
}

func TestOlderCopyReplacesNeitherTheStoreNorANewerCopy(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		name := FormatName(testKind, existing)
		original := newTestRelay(t, network, "one.test", "two.test").restart()
		original.setValue(name, "first")
		network.setDown("one.test")
		original.setValue(name, "second")
		original.stop()

		network.setDown("two.test")
		restored := newTestRelay(t, network, "one.test", "two.test").restartAfterLoss()
		require.Equal(t, "first", restored.getValue(name))
		restored.skipTime(3 * renewalInterval)
		network.setDown()
		time.Sleep(time.Hour)
		require.Equal(t, "second", restored.getValue(name))

		network.setDown("one.test", "two.test")
		restored.setValue(name, "third")
		restored.stop()
		restored.update(func(tx *store.Tx) error { // The witnesses stay behind.
			entries, err := listOutbox(tx, 0, 1)
			return errors.Join(err, removeFromOutbox(tx, name, entries[0].revision))
		})
		network.setDown()
		require.Equal(t, "third", restored.restartAfterLoss().getValue(name))
	})
}

func TestMigratedStoreIgnoresTheCopiesFromBeforeItsLastCommit(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		original := newTestRelay(t, network, threeWitnesses...).restart()
		original.setValue(FormatName(testKind, existing), "outdated")
		savedAt := time.Now()
		time.Sleep(time.Second)
		original.setValue(testSetting, "lost")
		restored := newTestRelay(t, network, threeWitnesses...)
		restored.update(func(tx *store.Tx) error { return MigrateRevisions(tx, savedAt, true) })
		require.Empty(t, restored.restart().getValue(FormatName(testKind, existing)))
		require.Equal(t, "lost", restored.getValue(testSetting))
	})
}

func TestLookupsPrecedeTheScanAndOutlastIt(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		original := newTestRelay(t, network, threeWitnesses...).restart()
		for _, name := range []string{testSetting, FormatName(testKind, existing), FormatName(testKind, missing)} {
			original.setValue(name, "lost")
		}
		restored := newTestRelay(t, network, threeWitnesses...).restart()
		require.False(t, restored.lookUp(missing).HasCopies(), "a store without a loss asks nobody")
		restored.stop()
		restored.update(MarkLoss)
		require.Equal(t, "lost", restored.load().getValue(testSetting))
		close(restored.searched)
		require.True(t, restored.lookUp(existing).HasCopies())
		require.Equal(t, "lost", restored.restart().getValue(FormatName(testKind, existing)))
		restored.skipTime(100 * renewalInterval)
		require.True(t, restored.restart().lookUp(missing).HasCopies())
	})
}

func TestAccountThatIsCreatedWithoutAWitnessGetsItsCopiesLater(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		restored := newTestRelay(t, network, threeWitnesses...).restartAfterLoss()
		newTestRelay(t, network, "three.test").restart().setValue(FormatName(testKind, existing), "lost")
		network.setDown("three.test")
		lookup, err := restored.LookUpAccount(t.Context(), existing, true)
		require.NoError(t, err)
		restored.update(lookup.Apply)
		require.Empty(t, restored.restart().getValue(FormatName(testKind, existing)))
		network.setDown()
		time.Sleep(time.Hour)
		require.Equal(t, "lost", restored.getValue(FormatName(testKind, existing)))
	})
}

func TestSilentWitnessIsGivenUpOnlyWhileAnotherAnswers(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		network.setDown(threeWitnesses...)
		restored := newTestRelay(t, network, threeWitnesses...).restartAfterLoss()
		restored.skipTime(MaxSilence + time.Hour)
		require.True(t, restored.HasUnreadSettings())
		network.setDown("three.test")
		time.Sleep(time.Minute)
		restored.skipTime(MaxSilence - time.Hour)
		require.False(t, restored.restart().lookUp(missing).IsComplete())
		require.Equal(t, []string{"three.test"}, restored.ListSilentSources())
		time.Sleep(2 * time.Hour)
		require.True(t, restored.lookUp(missing).IsComplete())
		require.Empty(t, restored.ListSilentSources())
	})
}

func TestRestoredRelayFindsTheWitnessesThatItsBackupLacks(t *testing.T) {
	for name, isListed := range map[string]bool{"in the statement": true, "by a search": false} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
				original := newTestRelay(t, network, threeWitnesses...).restart()
				require.NoError(t, original.publish())
				network.setDown("one.test", "two.test")
				original.setValue(testSetting, "lost")
				original.stop()
				network.setDown()
				restored := newTestRelay(t, network, "one.test")
				if !isListed {
					restored.listed = append(slices.Sorted(maps.Keys(network.records)), "other.test")
					unlisted, err := original.options.newSigner().Seal(original.options.deriveKey("encryption"), 3,
						store.NewEncoder(statementVersion).PutBool(false).PutUint(0).PutBool(false).Bytes())
					require.NoError(t, err)
					for _, domain := range threeWitnesses {
						network.records[domain][original.options.GetRecordKey()] = &unlisted
					}
				}
				outdated, isOutdated := errors.AsType[*OutdatedError](Check(t.Context(), restored.options, network.getRecord))
				require.True(t, isOutdated)
				require.NoError(t, outdated.ContinueAbove(t.Context(), restored.options, func(tx *store.Tx, _ uint64) error { return MarkLoss(tx) }))
				require.Equal(t, "lost", restored.restart().getValue(testSetting))
			})
		})
	}
}

// A second store continues the epoch in which the first has stopped.
func TestPositionBeyondTheEndOfAnEpochShowsALossOnce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		r := newTestRelay(t, network, threeWitnesses...).restart()
		require.NoError(t, r.publish())
		r.setValue(testSetting, "kept")
		require.NoError(t, Check(t.Context(), r.options, network.getRecord))
		end := r.options.Store.GetPosition()
		require.NoError(t, r.restart().CheckPositions(t.Context()))

		end.Sequence++
		r.writeCopies(t.Context(), "three.test", end, nil)
		network.setDown("three.test")
		time.AfterFunc(time.Hour, func() { network.setDown() })
		_, isOutdated := errors.AsType[*OutdatedError](r.restart().CheckPositions(t.Context()))
		require.True(t, isOutdated)
		require.NoError(t, r.restartAfterLoss().CheckPositions(t.Context()))
	})
}

func TestPublishedPositionCoversACommitWithoutACopy(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		r := newTestRelay(t, network, threeWitnesses...).restart()
		snapshotEnd := r.options.Store.GetPosition()
		r.update(func(tx *store.Tx) error { return tx.AddUint(buildValueKey("mail"), 1) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, r.PublishPositions(ctx))
		require.NoError(t, r.options.checkLastPosition(t.Context(), network.getRecord, "two.test", r.options.Store.GetPosition()))
		_, isOutdated := errors.AsType[*OutdatedError](r.options.checkLastPosition(t.Context(), network.getRecord, "two.test", snapshotEnd))
		require.True(t, isOutdated)
	})
}

func TestLargeCopyThatAWitnessRefusesHoldsBackNoOther(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		network.refusesLarge = true
		r := newTestRelay(t, network, "one.test").restart()
		r.setValue(testSetting, string(make([]byte, 20<<10)))
		r.setValue(FormatName(testKind, existing), "banned")
		copies, _ := r.readCopies(t.Context(), []string{"one.test"}, []string{FormatName(testKind, existing)})
		require.Equal(t, "banned", string(copies[0].value))
		r.stop()
	})
}
