package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/store/segment"
	"example.org/vostok/internal/relay/witness"
)

const (
	storeDirectoryName = "store"
	// StoreMarkerName is an empty directory beside the store of a one-node relay.
	// It tells a store that is missing from one that was never created.
	StoreMarkerName = "store.created"
)

func buildStoreOptions(config Config, options Options) store.Options {
	return store.Options{
		FS: options.FS, Logger: options.Logger, Clock: options.Clock,
		// Only a running relay waits for disk space.
		FailsWhenFull: func() bool { return options.isClosing == nil || options.isClosing.Load() },
		MemoryBytes:   min(config.Limits.GetMemoryBytes()/15, store.DefaultMemoryBytes),
		// This is half of what computeConnectionLimit leaves.
		MaxOpenFiles: min(listener.GetDescriptorLimit()/4, 256+listener.GetDescriptorLimit()/100),
	}.ApplyDefaults()
}

// openStore opens the store of a one-node relay.
func openStore(ctx context.Context, config Config, options Options) (*store.Store, error) {
	database, err := openUnconvertedStore(ctx, config, options)
	if err != nil {
		return nil, err
	}
	if err := prepareStore(ctx, database, config.Domain); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// openUnconvertedStore is openStore for a command that only reads. The release that
// wrote the store can still open it afterwards.
func openUnconvertedStore(ctx context.Context, config Config, options Options) (*store.Store, error) {
	storeOptions, marker := buildStoreOptions(config, options), config.resolvePath(StoreMarkerName)
	_, err := storeOptions.FS.Stat(marker)
	storeOptions.MustExist = !errors.Is(err, fs.ErrNotExist)
	database, err := store.Open(config.resolvePath(storeDirectoryName), storeOptions)
	if errors.Is(err, store.ErrUnreadable) {
		return nil, fmt.Errorf("%w; start again, and if the error persists, copy the store to another disk with a tool that skips unreadable sectors, or restore a backup", err)
	}
	if errors.Is(err, store.ErrCorrupt) {
		return nil, fmt.Errorf("%w; mount the store or restore a backup, or, to start with no accounts and let anyone take their addresses, delete %s and %s",
			err, config.resolvePath(storeDirectoryName), marker)
	} else if err != nil {
		return nil, describeStoreError(config, err)
	}
	isReplicated, err := replica.IsReplicated(database)
	if isReplicated {
		err = fmt.Errorf("the store in %s belongs to a three-node relay; it needs its %s, or `vostok relay node detach`", config.Directory, membershipFileName)
	}
	if err == nil {
		err = checkDomain(ctx, database, config.Domain, storeOptions.Clock.Now())
	}
	if err == nil && !storeOptions.MustExist {
		err = errors.Join(storeOptions.FS.MkdirAll(marker, 0o700), segment.SyncDirectory(storeOptions.FS, storeOptions.FS.PathDir(marker)))
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// describeStoreError explains a failure to get the store's lock or disk space.
func describeStoreError(config Config, err error) error {
	if store.IsOutOfSpace(err) {
		return fmt.Errorf("free some space on the disk of %s, since even reading the store writes to it: %w", config.resolvePath(storeDirectoryName), err)
	}
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("another process is using the relay in %s: %w", config.Directory, err)
	}
	return err
}

// prepareStore makes database ready for the services of the relay at domain.
func prepareStore(ctx context.Context, database *store.Store, domain string) error {
	if err := checkDomain(ctx, database, domain, time.Time{}); err != nil {
		return err
	}
	if err := errors.Join(database.Migrate(ctx, listMigrations(domain)), database.DiscardPendingBodies(ctx)); err != nil {
		return err
	}
	return database.Update(ctx, func(tx *store.Tx) error {
		// The lost transactions may have assigned UIDs.
		hasLoss, err := tx.TakeNewLoss()
		if err == nil && hasLoss {
			_, err = recordLoss(tx, 0)
		}
		return err
	})
}

// checkDomain records domain in a new store, and refuses one of another domain. The witness copies
// from before createdAt then belong to an earlier installation with the same keys.
func checkDomain(ctx context.Context, database *store.Store, domain string, createdAt time.Time) error {
	return database.Update(ctx, func(tx *store.Tx) error {
		key := store.NewKey(store.TableRelay)
		stored, found, err := tx.Get(key)
		if !found {
			tx.Set(key, []byte(domain))
			witness.IgnoreCopiesBefore(tx, createdAt)
		} else if string(stored) != domain {
			return fmt.Errorf("domain is %s, but the store belongs to %s", domain, stored)
		}
		return err
	})
}
