package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/backup"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	adminBackupPath = "/v1/backup"
	// stagingDirectoryName holds a backup until Restore has verified it.
	stagingDirectoryName = "restore.tmp"
)

// RestoreSummary describes a verified backup.
type RestoreSummary struct {
	BackupSummary
	mailbox.Totals
	// IsRecorded is true if a history directory has recorded the restore.
	IsRecorded bool `json:"is_recorded"`
}

// Backup writes the configuration, the keys and a consistent copy of the store
// of the relay in directory to output. The relay may be running; a three-node
// relay must be, and directory must be its leader's. The result has the relay's
// private keys. After an error it is incomplete, and Restore refuses it.
func Backup(ctx context.Context, directory string, output io.Writer) (BackupSummary, error) {
	input, err := openAdminResponse(ctx, directory, http.MethodPost, adminBackupPath, nil)
	if errors.Is(err, ErrNotRunning) {
		reader, writer := io.Pipe()
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			writer.CloseWithError(writeOfflineBackup(ctx, directory, writer))
		}()
		defer func() { <-stopped }()
		input, err = reader, nil
	}
	if err != nil {
		return BackupSummary{}, err
	}
	defer input.Close()
	summary, err := backup.Check(io.TeeReader(input, output))
	if err == nil {
		_, err = io.Copy(output, input) // the end-of-archive marker
	}
	return summary, err
}

func writeOfflineBackup(ctx context.Context, directory string, output io.Writer) error {
	config, err := LoadConfig(directory)
	if err != nil {
		return err
	}
	if _, err := os.Stat(config.resolvePath(membershipFileName)); err == nil {
		return fmt.Errorf("the node in %s is stopped; back up a three-node relay on its running leader", directory)
	}
	database, err := openUnconvertedStore(ctx, config, Options{})
	if err != nil {
		return err
	}
	if err = database.View(ctx, checkNoLoss); err == nil && !database.GetDisk().HasPreviousFormat() {
		err = database.Update(ctx, mailbox.EnsureIncarnation)
	}
	if err == nil {
		err = writeBackup(ctx, config, database.GetDisk(), output)
	}
	return errors.Join(err, database.Close())
}

func (s *Server) serveBackup(writer http.ResponseWriter, request *http.Request) {
	// The view shows that this node leads, and so has every confirmed write.
	err := s.useServices(func(*services) error { return s.store.View(request.Context(), checkNoLoss) })
	output := &watchedWriter{Writer: writer}
	if err = errors.Join(err, http.NewResponseController(writer).SetWriteDeadline(time.Time{})); err == nil {
		err = writeBackup(request.Context(), s.config, s.getDisk(), output)
	}
	if err != nil && output.hasWritten {
		s.options.Logger.Error("backup failed", "error", err) // The client sees a truncated archive.
	} else if err != nil {
		writeAdminResponse(writer, nil, err)
	}
}

// checkNoLoss keeps a backup from replacing one that may have the lost writes.
func checkNoLoss(reader store.Reader) error {
	loss, err := store.GetLoss(reader)
	if loss != "" {
		return fmt.Errorf("%s; see `vostok relay status`", loss)
	}
	return err
}

type watchedWriter struct {
	io.Writer
	hasWritten bool
}

func (w *watchedWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.Writer.Write(data)
}

// createCheckpointDirectory uses the store's directory, which may be on a file system of its
// own. Elsewhere the checkpoint would be a copy instead of hard links.
func createCheckpointDirectory(config Config) (string, error) {
	return os.MkdirTemp(config.resolvePath(storeDirectoryName), store.CheckpointPrefix)
}

// removeCheckpointDirectories removes those that a crash has left in the relay in directory.
func removeCheckpointDirectories(directory string) error {
	storeDirectory := filepath.Join(directory, storeDirectoryName)
	names, err := fs.Glob(os.DirFS(storeDirectory), store.CheckpointPrefix+"*")
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(storeDirectory, name)))
	}
	return err
}

func writeBackup(ctx context.Context, config Config, disk *store.Disk, output io.Writer) (err error) {
	temporary, err := createCheckpointDirectory(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporary)) }()
	if err := config.copyUsableSettings(temporary); store.IsOutOfSpace(err) {
		return describeStoreError(config, err)
	} else if err != nil {
		return fmt.Errorf("a restored relay would not start: %w", err)
	}
	if damaged, err := disk.Checkpoint(ctx, filepath.Join(temporary, storeDirectoryName)); err != nil {
		return err
	} else if len(damaged) > 0 {
		return fmt.Errorf("%w: %s; see `vostok relay status`", store.ErrCorrupt, store.Damage{BlobCount: len(damaged)})
	}
	archive := backup.NewWriter(output, config.Domain, time.Now())
	if err := archive.AddFile(ConfigFileName, filepath.Join(temporary, ConfigFileName)); err != nil {
		return err
	}
	err = fs.WalkDir(os.DirFS(temporary), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return archive.AddFile(name, filepath.Join(temporary, name))
	})
	if err != nil {
		return err
	}
	return archive.Close()
}

// Restore verifies a backup and makes it a one-node relay in directory, which
// must be absent or empty, except for an empty store directory. The store begins a new incarnation; see
// [mailbox.BeginIncarnation]. After an error, directory holds no relay.
//
// The UIDs continue above those of each earlier restore that had one of historyDirectories.
func Restore(ctx context.Context, directory string, input io.Reader, historyDirectories ...string) (summary RestoreSummary, err error) {
	staging, storeDirectory := filepath.Join(directory, stagingDirectoryName), filepath.Join(directory, storeDirectoryName)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.RemoveAll(staging), checkEmpty(directory, storeDirectoryName)); err != nil {
		return summary, err
	}
	if isPresent(storeDirectory) { // It may be a file system of its own.
		staging = filepath.Join(storeDirectory, stagingDirectoryName)
		if err := errors.Join(os.RemoveAll(staging), checkEmpty(storeDirectory)); err != nil {
			return summary, err
		}
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	if summary.BackupSummary, err = backup.Extract(input, staging); err != nil {
		return summary, err
	}
	if err = prepareRestoredStore(ctx, staging, historyDirectories, &summary); err != nil {
		return summary, fmt.Errorf("verify backup: %w", err)
	}
	return summary, moveRestoredFiles(staging, directory)
}

// checkEmpty ignores allowedNames, and the directory that mkfs creates.
func checkEmpty(directory string, allowedNames ...string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != "lost+found" && !slices.Contains(allowedNames, entry.Name()) {
			return fmt.Errorf("%s is not empty (it has %s); restore into a new directory", directory, entry.Name())
		}
	}
	return err
}

func prepareRestoredStore(ctx context.Context, directory string, history restoreHistory, summary *RestoreSummary) (err error) {
	config, err := LoadConfig(directory)
	if err != nil {
		return err
	}
	if _, err := os.Stat(config.resolvePath(storeDirectoryName)); err != nil {
		return err
	}
	database, err := store.Open(config.resolvePath(storeDirectoryName), store.Options{MustExist: true, FailsWhenFull: func() bool { return true }})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	if err := prepareStore(ctx, database, config.Domain); err != nil {
		return errors.Join(err, database.Verify(ctx))
	}
	var storeCheck errgroup.Group
	storeCheck.Go(func() error { return database.Verify(ctx) })
	summary.Totals, err = verifyMailboxes(ctx, database, config.Domain)
	// Damage in the store is the cause of any error in a mailbox.
	if err = cmp.Or(storeCheck.Wait(), err); err != nil {
		return err
	}
	var uidSkip uint64
	recordedSkip := history.loadUIDSkip(config.Domain)
	// An empty position detaches the store from the cluster that it came from.
	err = errors.Join(database.GetDisk().ResetLog(nil, 0, 0), database.Update(ctx, func(tx *store.Tx) (err error) {
		uidSkip, err = recordTakeover(tx, recordedSkip)
		return err
	}))
	summary.IsRecorded = err == nil && history.saveUIDSkip(config.Domain, uidSkip)
	return err
}

func verifyMailboxes(ctx context.Context, database *store.Store, domain string) (totals mailbox.Totals, err error) {
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: domain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	if err := mailboxes.Load(ctx); err != nil {
		return totals, err
	}
	err = database.View(ctx, func(reader store.Reader) (err error) {
		totals, err = mailboxes.Verify(reader)
		return err
	})
	return totals, err
}

// moveRestoredFiles moves the store, which is on the file system of its target, and copies the other files. The
// configuration file is last, so that an interrupted restore leaves no relay that can start.
func moveRestoredFiles(staging, directory string) error {
	stagedStore, storeDirectory := filepath.Join(staging, storeDirectoryName), filepath.Join(directory, storeDirectoryName)
	entries, err := os.ReadDir(stagedStore)
	err = errors.Join(err, os.MkdirAll(storeDirectory, 0o700), os.MkdirAll(filepath.Join(directory, StoreMarkerName), 0o700))
	for index := 0; index < len(entries) && err == nil; index++ {
		err = os.Rename(filepath.Join(stagedStore, entries[index].Name()), filepath.Join(storeDirectory, entries[index].Name()))
	}
	if err != nil {
		return err
	}
	err = fs.WalkDir(os.DirFS(staging), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == ConfigFileName {
			return err
		}
		return copySmallFile(filepath.Join(staging, name), filepath.Join(directory, name))
	})
	if err := errors.Join(err, atomicfile.SyncDirectory(storeDirectory), atomicfile.SyncDirectory(directory)); err != nil {
		return err
	}
	return copySmallFile(filepath.Join(staging, ConfigFileName), filepath.Join(directory, ConfigFileName))
}
