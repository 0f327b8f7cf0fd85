package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store/segment"
)

const (
	// OriginalDirectoryName is where MinimizeInPlace leaves the sealed original.
	OriginalDirectoryName = "original"
	// minimalDirectoryName exists while MinimizeInPlace runs. It has a configuration file from when the minimal relay is
	// complete until it is installed. The relay does not start for all that time, so no store serves too early.
	minimalDirectoryName = "minimizing"
	minimalLockName      = "minimizing.lock"
	minimalProbeName     = "minimizing.probe"

	minimizationCheckInterval = time.Hour
	// minimizationRetryDelay follows a failed attempt, since the relay is down during each attempt.
	minimizationRetryDelay = 24 * time.Hour
)

// MinimizeInPlace is Minimize for a relay that keeps its directory, and so its service unit, its certificate
// renewal and its backups. After a crash, ResumeMinimization leaves either the original or the minimal relay.
func MinimizeInPlace(ctx context.Context, directory string, options MinimizeOptions) (summary MinimizeSummary, err error) {
	if err := ResumeMinimization(directory); err != nil {
		return summary, err
	}
	config, err := LoadConfig(directory)
	if err == nil {
		err = config.checkNoOriginal()
	}
	if err != nil {
		return summary, err
	}
	err = holdStagingLock(directory, func() (err error) {
		summary, err = writeMinimalRelay(ctx, directory, filepath.Join(directory, minimalDirectoryName), options, true)
		return errors.Join(err, settleStaging(directory))
	})
	return summary, err
}

// checkNoOriginal precedes the staging, since settleStaging takes that directory for the result of its own run.
func (c Config) checkNoOriginal() error {
	if original := c.resolvePath(OriginalDirectoryName); isPresent(original) {
		return fmt.Errorf("%s exists, so the relay is minimal already; otherwise move that directory away", original)
	}
	return nil
}

// ResumeMinimization completes or undoes an interrupted MinimizeInPlace. Call it before LoadConfig.
func ResumeMinimization(directory string) error {
	if !isPresent(filepath.Join(directory, minimalDirectoryName)) {
		return nil
	}
	return holdStagingLock(directory, func() error { return settleStaging(directory) })
}

func holdStagingLock(directory string, run func() error) error {
	lock, err := vfs.Default.Lock(filepath.Join(directory, minimalLockName))
	if err != nil {
		return fmt.Errorf("cannot lock %s, which another process may be minimizing: %w", directory, err)
	}
	return errors.Join(run(), lock.Close())
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// settleStaging installs a complete minimal relay, and discards an incomplete one. Each step can be repeated.
func settleStaging(directory string) error {
	staging := filepath.Join(directory, minimalDirectoryName)
	if !isPresent(staging) {
		return nil
	}
	var archiveErr error
	if isPresent(filepath.Join(staging, ConfigFileName)) {
		if archiveErr = archiveOriginal(directory); archiveErr == nil {
			if err := moveIfPresent(staging, directory, storeDirectoryName); err != nil {
				return err
			}
			if err := moveIfPresent(staging, directory, ConfigFileName); err != nil {
				return err
			}
		} else if !isPresent(filepath.Join(directory, storeDirectoryName)) {
			return archiveErr
		} else if err := errors.Join(os.RemoveAll(filepath.Join(directory, OriginalDirectoryName)), os.Remove(filepath.Join(staging, ConfigFileName))); err != nil {
			return errors.Join(archiveErr, err)
		}
	}
	// A seal belongs to the original, and stays with it if the minimal relay was not installed.
	if isPresent(filepath.Join(directory, OriginalDirectoryName, storeDirectoryName)) {
		if err := errors.Join(Config{Directory: directory}.removeSeal(), segment.SyncDirectory(vfs.Default, directory)); err != nil {
			return errors.Join(archiveErr, err)
		}
	}
	return errors.Join(archiveErr, os.RemoveAll(staging))
}

// archiveOriginal moves the store last. It fails for a store that is a mount point.
func archiveOriginal(directory string) error {
	original := filepath.Join(directory, OriginalDirectoryName)
	if isPresent(filepath.Join(original, storeDirectoryName)) {
		return nil
	}
	config, err := LoadConfig(directory)
	if err == nil {
		err = config.copyKeyFiles(original)
	}
	if err == nil {
		err = copySmallFile(filepath.Join(directory, ConfigFileName), filepath.Join(original, ConfigFileName))
	}
	if err == nil {
		err = atomicfile.Write(filepath.Join(original, sealFileName), []byte(sealText), 0o644)
	}
	if err != nil {
		return err
	}
	return moveIfPresent(directory, original, storeDirectoryName)
}

func moveIfPresent(source, target, name string) error {
	if !isPresent(filepath.Join(source, name)) {
		return nil
	}
	crashpoint.Reach("relay.minimize.before-rename")
	if err := os.Rename(filepath.Join(source, name), filepath.Join(target, name)); err != nil {
		return err
	}
	return errors.Join(segment.SyncDirectory(vfs.Default, target), segment.SyncDirectory(vfs.Default, source))
}

// Minimization says how the caller of Start ends a shutdown.
type Minimization struct {
	// IsAutomatic is true if it calls MinimizeInPlace once WaitUntilMinimizable has returned.
	IsAutomatic bool
	// LastError is that of its previous call. The status reports it.
	LastError error
}

// IsMinimizable reports whether the closing date of a one-node relay has passed, stopping it is safe, and MinimizeInPlace
// can be expected to succeed. The status reports why it cannot. A minimization cannot be undone, so the relay's uptime must confirm the wall clock.
func (s *Server) IsMinimizable(ctx context.Context) bool {
	if !s.isShutdownComplete(ctx) {
		s.minimizationObstacle.Store(nil)
		return false
	}
	if err := s.checkMinimization(ctx); err != nil {
		if s.minimizationObstacle.Swap(&err) == nil && ctx.Err() == nil {
			s.options.Logger.Error("cannot replace the relay with a minimal one", "error", err)
		}
		return false
	}
	s.minimizationObstacle.Store(nil)
	return true
}

func (s *Server) isShutdownComplete(ctx context.Context) bool {
	status, err := s.GetStatus(ctx)
	if err != nil || status.Shutdown == nil || status.IsMinimal || status.Cluster != nil || s.isRecovering(ctx) {
		return false
	}
	date := status.Shutdown.Date
	var now time.Time
	err = s.useServices(func(set *services) (err error) {
		now, err = set.shutdown.GetConfirmedTime(ctx, date)
		return err
	})
	if err != nil || now.Before(date) {
		return false
	}
	status, err = s.GetFullStatus(ctx)
	return err == nil && status.Shutdown != nil && status.Shutdown.Date.Equal(date) && status.computeVerdict(now).IsSafeToStop
}

// WaitUntilMinimizable returns nil once IsMinimizable is true.
func (s *Server) WaitUntilMinimizable(ctx context.Context) error {
	delay := minimizationCheckInterval
	if s.options.Minimization.LastError != nil {
		delay = minimizationRetryDelay
	}
	for ; ; delay = minimizationCheckInterval {
		if err := s.options.Clock.Sleep(ctx, delay); err != nil || s.IsMinimizable(ctx) {
			return err
		}
	}
}

// describeNextStep returns Verdict.NextStep.
func (s *Server) describeNextStep(status Status) string {
	const reason = "Delta Chat users who return late lose their contacts unless a minimal relay serves this domain. "
	const manualSteps = "stop it, run `vostok relay minimize`, and start it again."
	switch {
	case status.IsMinimal:
		return reason + "This is one, so keep it running."
	case status.Cluster != nil:
		return reason + "Only a one-node relay can become one, so run `vostok relay node shrink --stop-others` on the leader."
	case !s.options.Minimization.IsAutomatic:
		return reason + "To make this relay one, " + manualSteps
	}
	return reason + "This relay becomes one by itself once the date has passed and stopping is safe. To end sooner, " + manualSteps
}
