package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
)

// getProfileDirectory returns the directory of --profile, or else the default.
func (app *application) getProfileDirectory() (string, error) {
	if app.profileDirectory != "" {
		return app.profileDirectory, nil
	}
	configDirectory, err := os.UserConfigDir()
	if err != nil {
		return "", addHint(err, "name the profile with --profile DIR")
	}
	return filepath.Join(configDirectory, "vostok"), nil
}

// getProfileSettings returns the directory and the options that the global flags select.
func (app *application) getProfileSettings() (string, client.Options, error) {
	directory, directoryErr := app.getProfileDirectory()
	network, networkErr := app.loadNetwork()
	return directory, client.Options{Network: network, Logger: slog.New(warningHandler{app: app})}, errors.Join(directoryErr, networkErr)
}

// openProfile opens the profile that the global flags select. onEvent may be nil.
func (app *application) openProfile(onEvent func(client.Event)) (*client.Client, error) {
	directory, options, err := app.getProfileSettings()
	if err != nil {
		return nil, err
	}
	options.OnEvent = onEvent
	device, err := client.Open(directory, options)
	if errors.Is(err, client.ErrNoProfile) {
		err = addHint(err, "create one with 'vostok init RELAY', or name another with --profile DIR")
	}
	return device, err
}

// useProfile opens the profile, calls use, warns of shutdowns and closes the profile.
func (app *application) useProfile(onEvent func(client.Event), use func(*client.Client) error) error {
	watcher := &addressWatcher{app: app, onEvent: onEvent}
	device, err := app.openProfile(watcher.handleEvent)
	if err != nil {
		return err
	}
	watcher.device = device
	if err = use(device); errors.Is(err, client.ErrDeviceRemoved) {
		err = addHint(err, "link it again: run 'vostok device export FILE' on another device, and import FILE into a new profile")
	}
	return errors.Join(err, app.warnOfShutdowns(device), app.warnOfAutoMoves(device), device.Close())
}

// runWithProfile adapts the body of a client command to cobra.Command.RunE.
func (app *application) runWithProfile(body func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		return app.useProfile(nil, func(device *client.Client) error { return body(command, device, arguments) })
	}
}

func newInitCommand(app *application) *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:     "init RELAY",
		Short:   "Create a profile and an address on a relay",
		Example: "  vostok init relay.example.org --name Alice",
		Args:    requireArguments("RELAY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.createProfile(func(directory string, options client.Options) (*client.Client, error) {
				options.Name = name
				device, err := client.Create(command.Context(), directory, arguments[0], options)
				if errors.Is(err, client.ErrProfileExists) {
					err = addHint(err, "change relays with 'vostok move RELAY', or create another profile with --profile DIR")
				} else if api.HasCode(err, api.CodeForbidden) {
					err = addHint(err, "choose another relay; the web page of a closing one suggests some")
				}
				return device, err
			})
		},
	}
	command.Flags().StringVar(&name, "name", "", "the `NAME` that your contacts see")
	return command
}

// createProfile calls create with the directory and the options that the global
// flags select, and prints the identity of the new profile.
func (app *application) createProfile(create func(directory string, options client.Options) (*client.Client, error)) error {
	directory, options, err := app.getProfileSettings()
	if err != nil {
		return err
	}
	device, err := create(directory, options)
	if err != nil {
		return err
	}
	return errors.Join(app.printIdentity(device), device.Close())
}

// printIdentity prints the newest address and the fingerprint of a profile.
func (app *application) printIdentity(device *client.Client) error {
	addresses, err := device.ListAddresses()
	if err != nil {
		return err
	}
	result := struct {
		Address     client.Address     `json:"address"`
		Fingerprint client.Fingerprint `json:"fingerprint"`
	}{addresses[0], device.Fingerprint()}
	return app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Address:     %s\nFingerprint: %s\n", result.Address, result.Fingerprint)
	})
}
