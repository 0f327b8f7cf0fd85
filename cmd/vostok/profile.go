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
	"example.org/vostok/internal/address"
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

// secondAddressDisclosure says what a second address reveals.
const secondAddressDisclosure = `The operator of that relay sees your IP address, who writes to you and when, the size
of each message, and the recipients of what you send through it, but no content.`

func newInitCommand(app *application) *cobra.Command {
	var name string
	var singleAddress bool
	command := &cobra.Command{
		Use:   "init RELAY",
		Short: "Create a profile and an address on a relay",
		Long: `Create a profile and an address on RELAY. If RELAY names partner relays, also create
a second address on one of them, so that mail still arrives if RELAY fails.

` + secondAddressDisclosure,
		Example: "  vostok init relay.example.org --name Alice",
		Args:    requireArguments("RELAY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.createProfile(true, func(directory string, options client.Options) (*client.Client, error) {
				options.Name, options.SingleAddress = name, singleAddress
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
	command.Flags().BoolVar(&singleAddress, "single-address", false, "create no second address on a partner relay")
	return command
}

// createProfile calls create with the directory and the options that the global
// flags select, and prints the identity of the new profile.
func (app *application) createProfile(isNewAccount bool, create func(directory string, options client.Options) (*client.Client, error)) error {
	directory, options, err := app.getProfileSettings()
	if err != nil {
		return err
	}
	device, err := create(directory, options)
	if err != nil {
		return err
	}
	return errors.Join(app.printIdentity(device, isNewAccount), device.Close())
}

// printIdentity prints the addresses and the fingerprint of a profile. The second address of a
// new account is on a relay that the user has not chosen, so it also explains that one.
func (app *application) printIdentity(device *client.Client, isNewAccount bool) error {
	addresses, err := device.ListAddresses()
	if err != nil {
		return err
	}
	result := struct {
		Address     client.Address     `json:"address"`
		Fingerprint client.Fingerprint `json:"fingerprint"`
		Addresses   []client.Address   `json:"addresses"`
		Note        string             `json:"note,omitempty"`
	}{Address: addresses[0], Fingerprint: device.Fingerprint(), Addresses: addresses}
	if isNewAccount && len(addresses) > 1 {
		result.Note = fmt.Sprintf("Your second address keeps you reachable if %s fails. It is on its partner %s.\n%s\n"+
			"To have only one address: vostok address remove %s", addresses[0].Domain(), addresses[1].Domain(), secondAddressDisclosure, addresses[1])
	}
	return app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Address:     %s\nFingerprint: %s\n", result.Address, result.Fingerprint)
		if len(addresses) > 1 {
			fmt.Fprintf(w, "Also:        %s\n", address.Join(addresses[1:], ", "))
		}
		if result.Note != "" {
			fmt.Fprintf(w, "\n%s\n", result.Note)
		}
	})
}
