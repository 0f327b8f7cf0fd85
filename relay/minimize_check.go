package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// minimalAccountBytes bounds the rows and the encrypted notice of one account of a minimal relay, apart from its index of fetched mail.
const minimalAccountBytes = 4 << 10

// minimizationCheck has what can be known of a minimization before it writes anything, and so while the relay serves.
type minimizationCheck struct {
	config Config
	source offlineRelay
	// target is the directory of the minimal relay, which need not exist.
	target string
	// files measures its free space.
	files         vfs.FS
	isInPlace     bool
	discardsQueue bool

	// summary gets the counts of what is not sent.
	summary MinimizeSummary
	// strandedCount counts the deliveries that only the original can make.
	strandedCount int
	mailBytes     int64
}

// run returns the first reason why the minimization would fail, lose mail, or leave a relay that does not start.
func (c *minimizationCheck) run(ctx context.Context) error {
	if err := c.config.checkKeyFiles(); err != nil {
		return fmt.Errorf("the minimal relay would not start: %w", err)
	}
	queued, err := queue.LoadStats(ctx, queue.Options{Domain: c.config.Domain, Store: c.source.store, Clock: clock.System(), ExpiryClock: c.source.expiryClock})
	if c.summary.QueuedDeliveries, c.strandedCount = queued.PendingDeliveries, queued.PendingDeliveries; err != nil {
		return fmt.Errorf("read the outgoing queue: %w", err)
	}
	if err := errors.Join(c.source.store.View(ctx, c.countUnfinishedChanges), c.source.mailboxes.VisitAccounts(ctx, c.countAccount, nil)); err != nil {
		return err
	}
	if c.strandedCount = max(c.strandedCount, 0); !c.discardsQueue && (c.strandedCount > 0 || c.summary.UnfinishedChanges > 0) {
		return fmt.Errorf("%w: %d deliveries and %d relay changes wait for other relays", ErrQueueNotEmpty, c.strandedCount, c.summary.UnfinishedChanges)
	}
	if err := c.checkSpace(); err != nil || !c.isInPlace {
		return err
	}
	return c.config.checkStoreIsMovable()
}

func (c *minimizationCheck) countUnfinishedChanges(reader store.Reader) error {
	uploadCount, holderErr := holder.CountActive(reader)
	announcementCount, announcementErr := holder.CountHeldAnnouncements(reader)
	c.summary.UnfinishedChanges = uploadCount + announcementCount
	return errors.Join(holderErr, announcementErr)
}

func (c *minimizationCheck) countAccount(reader store.Reader, owner account.Account) error {
	move, moveErr := drain.LoadMove(reader, owner)
	redemption, redemptionErr := movelink.LoadRedemption(reader, owner.Address)
	isSubscriber, err := shutdown.IsSubscriber(reader, owner.Address)
	if err := errors.Join(moveErr, redemptionErr, err); err != nil || owner.State == account.Deleted {
		return err
	}
	if move.IsRunning {
		c.summary.EndedDrains++
	}
	c.summary.ContinuedForwards += move.PendingCount
	// The app of a subscriber or of a move link is known to have left, so its mail must not depend on the minimal relay being run.
	if c.strandedCount += move.LocalBacklogCount; !isSubscriber && redemption == (movelink.Redemption{}) {
		c.strandedCount -= move.PendingCount
	}
	c.mailBytes += minimalAccountBytes
	return c.source.mailboxes.VisitUnfetched(reader, owner, func(message mailbox.Message) error {
		c.mailBytes += message.Size
		return nil
	})
}

// checkSpace includes the reserve, below which the new store would refuse the mail.
func (c *minimizationCheck) checkSpace() error {
	directory := c.target
	for !isPresent(directory) && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
	}
	requiredBytes := store.ReservedBytes + c.mailBytes + c.mailBytes/8
	// A file system that cannot report its usage counts as having room.
	if usage, err := c.files.GetDiskUsage(directory); err == nil && usage.AvailBytes < uint64(requiredBytes) {
		return fmt.Errorf("%w: the minimal relay needs %s in %s, and %s are free",
			store.ErrDiskFull, bytesize.Format(requiredBytes), directory, bytesize.Format(int64(usage.AvailBytes)))
	}
	return nil
}

// checkStoreIsMovable moves an empty directory out of the store, which fails if the store is a mount point.
func (c Config) checkStoreIsMovable() error {
	if err := c.checkNoOriginal(); err != nil {
		return err
	}
	storePath, probeTarget := c.resolvePath(storeDirectoryName), c.resolvePath(minimalProbeName)
	if info, err := os.Lstat(storePath); err != nil || info.Mode()&fs.ModeSymlink != 0 {
		return err
	}
	probe, err := createCheckpointDirectory(c)
	if err == nil {
		err = errors.Join(os.RemoveAll(probeTarget), os.Rename(probe, probeTarget), os.RemoveAll(probe), os.RemoveAll(probeTarget))
	}
	if err != nil {
		return fmt.Errorf("cannot move %s, which may be a mount point: %w", storePath, err)
	}
	return nil
}

// checkMinimization is the check of MinimizeInPlace on the running relay. That starts
// again after the attempt, so the files of its own configuration must be usable too.
func (s *Server) checkMinimization(ctx context.Context) error {
	config, err := LoadConfig(s.config.Directory)
	if err == nil && config.Domain != s.config.Domain {
		err = fmt.Errorf("domain is %s, but the running relay is %s", config.Domain, s.config.Domain)
	}
	if err == nil {
		err = s.config.checkKeyFiles()
	}
	if err != nil {
		return err
	}
	check := minimizationCheck{config: config, target: config.Directory, files: buildStoreOptions(config, s.options).FS, isInPlace: true}
	err = s.useServices(func(set *services) error {
		check.source = offlineRelay{s.store, set.expiryClock, set.accounts, set.mailboxes}
		return nil
	})
	if err != nil {
		return err
	}
	return check.run(ctx)
}
