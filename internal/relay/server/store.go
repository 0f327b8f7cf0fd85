package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
)

const storeDirectoryName = "store"

func buildStoreOptions(options Options) store.Options {
	return store.Options{FS: options.FS, Logger: options.Logger}
}

// openStore opens the store of a one-node relay.
func openStore(ctx context.Context, config Config, options Options) (*store.Store, error) {
	database, err := store.Open(config.resolvePath(storeDirectoryName), buildStoreOptions(options))
	if err != nil {
		return nil, describeStoreError(config, err)
	}
	isReplicated, err := replica.IsReplicated(database)
	if isReplicated {
		err = fmt.Errorf("the store in %s belongs to a three-node relay; it needs its %s, or `vostok relay node detach`", config.Directory, membershipFileName)
	}
	if err == nil {
		err = prepareStore(ctx, database, config.Domain)
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// describeStoreError explains a failure to get the store's lock.
func describeStoreError(config Config, err error) error {
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("another process is using the relay in %s: %w", config.Directory, err)
	}
	return err
}

// prepareStore makes database ready for the services of the relay at domain.
func prepareStore(ctx context.Context, database *store.Store, domain string) error {
	if err := checkDomain(ctx, database, domain); err != nil {
		return err
	}
	return database.Migrate(ctx, listMigrations(domain))
}

// checkDomain records domain in a new store, and refuses one of another domain.
func checkDomain(ctx context.Context, database *store.Store, domain string) error {
	return database.Update(ctx, func(tx *store.Tx) error {
		key := store.NewKey(store.TableRelay)
		stored, found, err := tx.Get(key)
		if !found {
			tx.Set(key, []byte(domain))
		} else if string(stored) != domain {
			return fmt.Errorf("domain is %s, but the store belongs to %s", domain, stored)
		}
		return err
	})
}
