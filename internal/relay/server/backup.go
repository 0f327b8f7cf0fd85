package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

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

// BackupSummary describes a backup.
type BackupSummary = backup.Summary

// RestoreSummary describes a verified backup.
type RestoreSummary struct {
	BackupSummary
	mailbox.Totals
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
	database, err := openStore(ctx, config, Options{})
	if err != nil {
		return err
	}
	if err = database.View(ctx, checkNoLoss); err == nil {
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

// writeBackup puts its checkpoint in the admin directory, where the hard links
// work and the next start removes what a crash leaves.
func writeBackup(ctx context.Context, config Config, disk *store.Disk, output io.Writer) (err error) {
	if err := os.MkdirAll(config.resolvePath(adminDirectoryName), 0o700); err != nil {
		return err
	}
	temporary, err := os.MkdirTemp(config.resolvePath(adminDirectoryName), "backup")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporary)) }()
	if damaged, err := disk.Checkpoint(ctx, filepath.Join(temporary, storeDirectoryName)); err != nil {
		return err
	} else if len(damaged) > 0 {
		return fmt.Errorf("%w: %s; see `vostok relay status`", store.ErrCorrupt, store.Damage{BlobCount: len(damaged)})
	}
	archive := backup.NewWriter(output, config.Domain, time.Now())
	if err := addSettings(archive, config); err != nil {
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

// addSettings adds the configuration file, and those of its key files that are
// in the relay's directory.
func addSettings(archive *backup.Writer, config Config) error {
	for _, name := range []string{ConfigFileName, config.DKIM.KeyFile, config.TLS.CertificateFile, config.TLS.KeyFile, config.TLS.ACMECAFile} {
		if !filepath.IsLocal(name) {
			continue
		}
		err := archive.AddFile(filepath.ToSlash(filepath.Clean(name)), config.resolvePath(name))
		if err != nil && (name == ConfigFileName || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return nil
}

// Restore verifies a backup and makes it a one-node relay in directory, which
// must be empty or absent. The store begins a new epoch; see
// [mailbox.BeginEpoch]. After an error, directory holds no relay.
func Restore(ctx context.Context, directory string, input io.Reader) (summary RestoreSummary, err error) {
	staging := filepath.Join(directory, stagingDirectoryName)
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.RemoveAll(staging)); err != nil {
		return summary, err
	}
	if entries, err := os.ReadDir(directory); err != nil {
		return summary, err
	} else if len(entries) > 0 {
		return summary, fmt.Errorf("%s is not empty (it has %s); restore into a new directory", directory, entries[0].Name())
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	if summary.BackupSummary, err = backup.Extract(input, staging); err != nil {
		return summary, err
	}
	if summary.Totals, err = prepareRestoredStore(ctx, staging); err != nil {
		return summary, fmt.Errorf("verify backup: %w", err)
	}
	return summary, moveRestoredFiles(staging, directory)
}

func prepareRestoredStore(ctx context.Context, directory string) (totals mailbox.Totals, err error) {
	config, err := LoadConfig(directory)
	if err != nil {
		return totals, err
	}
	if _, err := os.Stat(config.resolvePath(storeDirectoryName)); err != nil {
		return totals, err
	}
	database, err := store.Open(config.resolvePath(storeDirectoryName), store.Options{MustExist: true})
	if err != nil {
		return totals, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	if err := errors.Join(prepareStore(ctx, database, config.Domain), database.Verify(ctx)); err != nil {
		return totals, err
	}
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: config.Domain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	if err := mailboxes.Load(ctx); err != nil {
		return totals, err
	}
	err = database.View(ctx, func(reader store.Reader) (err error) {
		totals, err = mailboxes.Verify(reader)
		return err
	})
	if err != nil {
		return totals, err
	}
	// An empty position detaches the store from the cluster that it came from.
	return totals, errors.Join(database.GetDisk().ResetLog(nil, 0, 0), database.Update(ctx, mailbox.BeginEpoch))
}

// moveRestoredFiles moves the configuration file last, so that an interrupted
// restore leaves no relay that can start.
func moveRestoredFiles(staging, directory string) error {
	entries, err := os.ReadDir(staging)
	if err != nil {
		return err
	}
	moveEntry := func(name string) error {
		return errors.Join(os.Rename(filepath.Join(staging, name), filepath.Join(directory, name)), atomicfile.SyncDirectory(directory))
	}
	for _, entry := range entries {
		if entry.Name() == ConfigFileName {
			continue
		}
		if err := moveEntry(entry.Name()); err != nil {
			return err
		}
	}
	return moveEntry(ConfigFileName)
}
