package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/relay"
)

const defaultRelayCount = 3

func newSimCommand(app *application) *cobra.Command {
	return newParentCommand("sim", "Start local networks and run scenarios",
		newSimUpCommand(app),
		newSimDownCommand(app),
		newSimRunCommand(app),
		newSimSoakCommand(app),
		newSimCheckCommand(app),
		newSimHistoryCommand(app),
		newSimClientsCommand(app),
		newSimProxyCommand(app),
	)
}

func addNetworkDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`DIR` that holds the network (required)")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return addUsageHint(command, errors.New("missing flag --dir"))
		}
		return nil
	}
}

func newSimUpCommand(app *application) *cobra.Command {
	var options localnet.Options
	var relayCount, replicaCount int
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start relay1.test and further relays in the background",
		Long: `Start relay1.test and further relays in the background, and write DIR/network.json.
If DIR already holds a network, start the relays that are down, with their data.`,
		Example: `  vostok sim up --dir net --relays 3
  vostok --network net/network.json init relay1.test`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if relayCount < 1 || relayCount > localnet.MaxRelayCount {
				return fmt.Errorf("--relays is %d, expected 1 to %d", relayCount, localnet.MaxRelayCount)
			}
			if command.Flags().Changed("time-scale") && options.TimeScale <= 0 {
				return fmt.Errorf("--time-scale is %g, expected a positive number", options.TimeScale)
			}
			if _, err := os.Stat(filepath.Join(options.Directory, localnet.NetworkFileName)); err != nil || command.Flags().Changed("relays") {
				options.Domains = localnet.ListDomains(relayCount)
			}
			switch replicaCount {
			case 1:
			case relay.NodeCount:
				options.Replicated = localnet.ListDomains(relayCount)
			default:
				return fmt.Errorf("--replicas is %d, expected 1 or %d", replicaCount, relay.NodeCount)
			}
			path, err := localnet.Up(command.Context(), options)
			if err != nil {
				return err
			}
			return printLocalNetwork(app, path)
		},
	}
	addNetworkDirectoryFlag(command, &options.Directory)
	command.Flags().IntVar(&relayCount, "relays", defaultRelayCount, "number of relays")
	command.Flags().IntVar(&replicaCount, "replicas", 1, "nodes of each relay: 1 or 3")
	command.Flags().BoolVar(&options.HasPartners, "partners", false, "make the relays partners of each other")
	command.Flags().Float64Var(&options.TimeScale, "time-scale", 0, "run protocol timers `K` times faster than real time")
	return command
}

func printLocalNetwork(app *application, path string) error {
	file, err := network.ReadFile(path)
	if err != nil {
		return err
	}
	result := struct {
		NetworkFile string `json:"network_file"`
		network.File
	}{path, file}
	return app.printResult(result, func(w io.Writer) {
		for _, node := range file.Relays {
			fmt.Fprintf(w, "%s is running as process %d.\n", node.Domain, node.PID)
		}
		fmt.Fprintf(w, "Pass --network %s to other commands, or set VOSTOK_NETWORK.\n", path)
	})
}

func newSimDownCommand(app *application) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop the relays of a local network and keep their data",
		Args:  requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			count, err := localnet.Down(command.Context(), directory)
			if errors.Is(err, os.ErrNotExist) {
				return addHint(err, "pass the --dir of 'vostok sim up'")
			}
			if err != nil {
				return err
			}
			return app.printResult(map[string]int{"stopped": count}, func(w io.Writer) {
				fmt.Fprintf(w, "Relay processes stopped: %d.\n", count)
			})
		},
	}
	addNetworkDirectoryFlag(command, &directory)
	return command
}

func newSimCheckCommand(app *application) *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge the results of the hosts of a run",
		Long: `Merge the host-N.json files in and below each DIR, and print the report.
The command fails if a promise was violated or the result of a host is missing.`,
		Example: "  vostok sim check results/* --report merged",
		RunE: func(command *cobra.Command, directories []string) error {
			if len(directories) == 0 {
				return addUsageHint(command, errors.New("missing argument DIR"))
			}
			merged, err := report.Merge(directories...)
			if err != nil && outputDirectory != "" {
				err = errors.Join(err, report.Remove(outputDirectory))
			}
			if err != nil {
				return err
			}
			if outputDirectory != "" {
				if err := merged.Write(outputDirectory); err != nil {
					return err
				}
			}
			return errors.Join(app.printResult(merged, merged.Print), merged.Err())
		},
	}
	command.Flags().StringVar(&outputDirectory, "report", "", "write report.json and report.html to `DIR`")
	return command
}

func newSimProxyCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:    "proxy",
		Short:  "Forward and count the traffic between relays; started by 'sim run'",
		Hidden: true,
		Args:   requireArguments(),
		RunE:   func(*cobra.Command, []string) error { return localnet.ServeProxy(app.stdin, app.stdout) },
	}
}
