package account_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const banKind = "ban"

// witnessedStore is one store of a relay whose scan does not end.
type witnessedStore struct {
	*account.Service
	store  *store.Store
	copies *witness.Copies
}

// startWitnessedStore keeps the records of the only witness in records. prepare runs before the copies are kept.
func startWitnessedStore(t *testing.T, records *sync.Map, prepare func(*account.Service, *store.Tx) error) witnessedStore {
	database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	timeSource := clock.New(clock.Settings{})
	accounts := account.New(account.Dependencies{Store: database, Clock: timeSource, Domain: mailboxtest.Domain, IssuerKey: []byte("secret")})
	require.NoError(t, errors.Join(database.BeginEpoch(t.Context()), database.Update(t.Context(), func(tx *store.Tx) error { return prepare(accounts, tx) })))
	copies := witness.NewCopies(witness.CopyOptions{
		Options: witness.Options{
			Store: database, Domain: mailboxtest.Domain, Secret: []byte("secret"), KnownRelays: []string{"witness.test"}, Clock: timeSource, Logger: slog.New(slog.DiscardHandler),
		},
		ExpiryClock: timeSource, ListRelays: func() []string { return nil },
		ListAccounts: func(store.Reader, address.Address, int) ([]address.Address, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		},
		Exchange: func(_ context.Context, operations []api.RecordOperation) []api.RecordResult {
			results := make([]api.RecordResult, len(operations))
			for index, operation := range operations {
				if stored, found := records.Load(operation.Key); operation.Write != nil {
					records.Store(operation.Key, operation.Write)
				} else if found {
					results[index].Record = stored.(*record.Record)
				}
			}
			return results
		},
	})
	accounts.KeepCopies(copies)
	copies.RegisterAccountValue(banKind, func(tx *store.Tx, owner address.Address, _ []byte) (bool, error) {
		_, found, err := accounts.Get(tx, owner)
		return found, errors.Join(err, accounts.Restrict(tx, owner, account.Banned))
	})
	require.NoError(t, copies.Load(t.Context(), time.Hour))
	var tasks sync.WaitGroup
	tasks.Go(func() { copies.Run(t.Context()) })
	t.Cleanup(func() { tasks.Wait(); require.NoError(t, database.Close()) })
	return witnessedStore{accounts, database, copies}
}

func TestLoginAppliesTheCopiesBeforeItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var records sync.Map
		const chosen, seed = address.Address("chosen@" + mailboxtest.Domain), "the seed of an issued account"
		createExisting := func(accounts *account.Service, tx *store.Tx) error {
			return accounts.Create(tx, alice, mailboxtest.Password)
		}
		original := startWitnessedStore(t, &records, createExisting)
		issued, issuedPassword, issueErr := original.IssueAccount(t.Context(), seed)
		require.NoError(t, errors.Join(issueErr, original.Authenticate(t.Context(), chosen, mailboxtest.Password)))
		passwords := map[address.Address]string{alice: mailboxtest.Password, chosen: mailboxtest.Password, issued.Address: issuedPassword}
		for owner := range passwords {
			require.NoError(t, original.store.Update(t.Context(), func(tx *store.Tx) error { return original.copies.Put(tx, witness.FormatName(banKind, owner), nil) }))
		}
		time.Sleep(time.Minute)
		restore := func() witnessedStore {
			return startWitnessedStore(t, &records, func(accounts *account.Service, tx *store.Tx) error {
				return errors.Join(createExisting(accounts, tx), witness.MarkLoss(tx))
			})
		}
		restored := restore()
		for owner, password := range passwords {
			require.ErrorIs(t, restored.Authenticate(t.Context(), owner, password), account.ErrRestricted, owner)
		}
		_, _, err := restore().IssueAccount(t.Context(), seed)
		require.ErrorIs(t, err, account.ErrRestricted)
	})
}
