package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/client"
	"example.org/vostok/internal/textfile"
)

// maxPassphraseSize is in bytes.
const maxPassphraseSize = 4096

func addPassphraseFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "passphrase-file", "", "read the passphrase from the first line of `FILE` (- for standard input) instead of the terminal")
}

func newBackupCommand(app *application) *cobra.Command {
	var passphrasePath string
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write an encrypted copy of your key, contacts and messages",
		Long: `Write a copy of the profile, encrypted with a passphrase. 'vostok restore' turns it into
a working device, also after you have moved. To add a device, use 'vostok device export'.`,
		Example: "  vostok backup vostok.backup",
		Args:    requireOutputFile,
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			passphrase, err := app.readPassphrase(passphrasePath, true)
			if err == nil {
				err = device.Backup(command.Context(), arguments[0], passphrase)
			}
			if err != nil {
				return err
			}
			return app.printResult(map[string]string{"file": arguments[0]}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s. Without the passphrase, nobody can restore it.\n", arguments[0])
			})
		}),
	}
	addPassphraseFlag(command, &passphrasePath)
	return command
}

func newRestoreCommand(app *application) *cobra.Command {
	var passphrasePath string
	var restoreOptions client.RestoreOptions
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create this device's profile from the file of 'vostok backup'",
		Long: `Create this device's profile from a backup. It replaces the device that wrote the backup.
The next sync brings your present addresses, the mail that waits on your relays, and what
your other devices have stored since the backup.`,
		Example: "  vostok restore vostok.backup && vostok sync",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			var backup io.ReadCloser
			backup, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			if restoreOptions.Passphrase, err = app.readPassphrase(passphrasePath, false); err != nil {
				return err
			}
			return app.createProfile(false, func(directory string, options client.Options) (*client.Client, error) {
				device, err := client.Restore(command.Context(), directory, backup, restoreOptions, options)
				switch {
				case errors.Is(err, client.ErrProfileExists):
					err = addHint(err, "restore into a new profile, with --profile DIR")
				case errors.Is(err, client.ErrNotBackup):
					err = addHint(fmt.Errorf("restore %s: %w", arguments[0], err), "a link file needs 'vostok device import', and a relay's backup 'vostok relay restore'")
				case err != nil:
					err = fmt.Errorf("restore %s: %w", arguments[0], err)
				}
				return device, err
			})
		},
	}
	addPassphraseFlag(command, &passphrasePath)
	command.Flags().StringVar(&restoreOptions.DeviceName, "name", "", "the `NAME` of this device in 'device list'")
	command.Flags().BoolVar(&restoreOptions.KeepOriginal, "keep-original", false, "leave the device that wrote the backup linked")
	return command
}

// readPassphrase asks on the terminal if path is empty, twice with needsConfirmation.
func (app *application) readPassphrase(path string, needsConfirmation bool) (string, error) {
	input := app.stdin
	if path == "" {
		passphrase, err := app.promptForPassphrase("Passphrase: ")
		if err != nil || !needsConfirmation {
			return passphrase, err
		}
		repeated, err := app.promptForPassphrase("Passphrase again: ")
		if err == nil && repeated != passphrase {
			err = errors.New("the passphrases differ")
		}
		return passphrase, err
	}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer func() { _ = file.Close() }() // It was only read.
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, maxPassphraseSize+1))
	line, _, _ := strings.Cut(string(textfile.Decode(content)), "\n")
	if err == nil && len(line) > maxPassphraseSize {
		err = fmt.Errorf("the passphrase in %s has more than %d bytes", path, maxPassphraseSize)
	}
	return strings.TrimSuffix(line, "\r"), err
}

func (app *application) promptForPassphrase(prompt string) (string, error) {
	file, isFile := app.stdin.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		return "", addHint(errors.New("standard input is no terminal, so the passphrase cannot be typed"), "pass it with --passphrase-file FILE")
	}
	fmt.Fprint(app.stderr, prompt)
	passphrase, err := term.ReadPassword(int(file.Fd()))
	fmt.Fprintln(app.stderr)
	return string(passphrase), err
}
