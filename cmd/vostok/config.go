package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/client"
)

const autoMoveSetting = "auto_move"

var switchValues = map[string]bool{"on": true, "true": true, "off": false, "false": false}

func newConfigCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "config [NAME [VALUE]]",
		Short: "Show your settings, or change one for all of your devices",
		Long: `Show your settings, or change one for all of your devices.

auto_move  on (the default) or off. If on, 'sync', 'run' and 'chat' replace an
           address whose relay is closing or dead. They select only a relay that
           the operator of one of your relays has named.`,
		Example: "  vostok config\n  vostok config auto_move off",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && strings.ReplaceAll(strings.ToLower(arguments[0]), "-", "_") != autoMoveSetting {
				return addUsageHint(command, fmt.Errorf("unknown setting %q, expected %s", arguments[0], autoMoveSetting))
			}
			if len(arguments) < 2 {
				return nil
			}
			if _, isValid := switchValues[strings.ToLower(arguments[1])]; !isValid {
				return addUsageHint(command, fmt.Errorf("%s is %q, expected on or off", autoMoveSetting, arguments[1]))
			}
			return requireArguments()(command, arguments[2:])
		},
		ValidArgsFunction: app.completeArguments(
			func(*client.Client) ([]string, error) { return []string{autoMoveSetting}, nil },
			func(*client.Client) ([]string, error) { return []string{"on", "off"}, nil },
		),
		RunE: app.runWithProfile(func(command *cobra.Command, device *client.Client, arguments []string) error {
			if len(arguments) == 2 {
				if isShared, err := device.SetAutoMove(command.Context(), switchValues[strings.ToLower(arguments[1])]); err != nil {
					return err
				} else if !isShared {
					app.printWarning("the setting is saved, but your other devices learn it only after the next 'vostok sync' here")
				}
			}
			config, err := device.GetConfig()
			if err != nil {
				return err
			}
			return app.printResult(config, func(w io.Writer) {
				fmt.Fprintln(w, autoMoveSetting, map[bool]string{true: "on", false: "off"}[config.AutoMove])
			})
		}),
	}
}
