package main

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/terminal"
	"example.org/vostok/relay"
)

func (c *relayCommands) newBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write the configuration, the keys and the store to FILE, while the relay keeps running",
		Example: "  vostok relay backup --dir /var/lib/vostok /mnt/backup/vostok.tar",
		Args:    requireOutputFile,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := atomicfile.CheckReplaceable(arguments[0], "relay backup", isBackup); err != nil {
				return err
			}
			if err := atomicfile.RemovePartialFiles(arguments[0], isBackup); err != nil {
				return err
			}
			var summary relay.BackupSummary
			err := atomicfile.WriteStream(arguments[0], 0o600, func(output io.Writer) (err error) {
				summary, err = relay.Backup(command.Context(), c.directory, output)
				return err
			})
			if err != nil {
				return err
			}
			if err := relay.RecordBackup(c.directory); err != nil {
				return fmt.Errorf("the backup is complete, but its time was not recorded: %w", err)
			}
			return c.app.printResult(summary, func(w io.Writer) {
				fmt.Fprintf(w, "Backed up %s to %s (%s). The file holds the relay's private keys.\n",
					summary.Domain, arguments[0], bytesize.Format(summary.Bytes))
			})
		},
	}
}

// isBackup reports whether content starts like a backup: a tar archive whose
// first entry is the configuration file.
func isBackup(content io.Reader) bool {
	header, err := tar.NewReader(content).Next()
	return err == nil && header.Name == relay.ConfigFileName
}

func (c *relayCommands) newRestoreCommand() *cobra.Command {
	var verifyOnly bool
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Verify the backup FILE and make it a relay in an empty directory",
		Example: "  vostok relay restore --dir /var/lib/vostok /mnt/backup/vostok.tar\n" +
			"  vostok relay restore --verify-only /mnt/backup/vostok.tar",
		Args: requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			input, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer input.Close() //nolint:errcheck // Nothing was written.
			directory, historyDirectories := c.directory, append([]string{filepath.Dir(arguments[0])}, relay.ListHistoryDirectories(c.directory)...)
			if verifyOnly {
				historyDirectories = nil
				if directory, err = os.MkdirTemp("", "vostok-restore"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
			}
			summary, err := relay.Restore(command.Context(), directory, input, historyDirectories...)
			if err != nil {
				return err
			}
			return c.app.printResult(summary, func(w io.Writer) {
				fmt.Fprintf(w, "Verified the backup of %s from %s. Accounts: %d. Messages: %d.\n",
					terminal.EscapeLine(summary.Domain), summary.CreatedAt.Format(time.RFC3339), summary.Accounts, summary.Messages)
				if !verifyOnly && !summary.IsRecorded {
					fmt.Fprintf(w, "Cannot record this restore in %s or %s. After a further restore, Delta Chat may miss mail.\n", historyDirectories[0], historyDirectories[1])
				}
				if !verifyOnly {
					fmt.Fprintf(w, "Restored it. Make sure that the original is stopped, then run: vostok relay run --dir %s\n", directory)
				}
			})
		},
	}
	command.Flags().BoolVar(&verifyOnly, "verify-only", false, "restore into a temporary directory, and delete it afterwards")
	return command
}
