package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/internal/sim/machine"
)

// relayCommands holds the flags that all relay subcommands share.
type relayCommands struct {
	app       *application
	directory string
}

func newRelayCommand(app *application) *cobra.Command {
	commands := &relayCommands{app: app}
	parent := newParentCommand("relay", "Set up, run and inspect a relay",
		commands.newInitCommand(), commands.newRunCommand(), commands.newStatusCommand(),
		commands.newCheckCommand(), commands.newDNSCommand(), commands.newShutdownCommand(), commands.newForwardCommand(),
		commands.newBackupCommand(), commands.newRestoreCommand(), commands.newNodeCommand())
	parent.PersistentFlags().StringVar(&commands.directory, "dir", "vostok-relay", "`DIR` with the relay's configuration, keys and store")
	return parent
}

// loadNetwork returns the network of --network, or nil for the internet as the
// relay's configuration restricts it.
func (c *relayCommands) loadNetwork() (*network.Network, error) {
	if c.app.networkFile == "" {
		return nil, nil
	}
	return c.app.loadNetwork()
}

// addStartHint says how to start the relay if err means that it is not running.
func (c *relayCommands) addStartHint(err error) error {
	if !errors.Is(err, server.ErrNotRunning) {
		return err
	}
	if _, statErr := os.Stat(filepath.Join(c.directory, server.ConfigFileName)); errors.Is(statErr, os.ErrNotExist) {
		return addHint(fmt.Errorf("no relay in %s", c.directory), "name the relay's directory with --dir DIR")
	}
	return addHint(err, "start it with 'vostok relay run --dir %s'", c.directory)
}

func (c *relayCommands) newRunCommand() *cobra.Command {
	var logLevel slog.Level
	command := &cobra.Command{
		Use:     "run",
		Short:   "Serve until SIGINT or SIGTERM",
		Example: "  vostok relay run --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := server.LoadConfig(c.directory)
			if err != nil {
				return err
			}
			options := server.Options{Logger: slog.New(slog.NewTextHandler(c.app.stderr, &slog.HandlerOptions{Level: logLevel}))}
			if options.Network, err = c.loadNetwork(); err != nil {
				return err
			}
			options.DialNode = options.Network.DialNode
			if simulated, err := machine.Attach(command.Context(), options.Network.Clock(), nil); err != nil {
				return err
			} else if simulated != nil {
				options.FS = simulated.NewFS()
			}
			go governor.Run(command.Context())
			running, err := server.Start(command.Context(), config, options)
			if err != nil {
				return err
			}
			if err := c.printListeners(config.Domain, running); err != nil {
				return errors.Join(err, running.Close())
			}
			select {
			case <-command.Context().Done():
			case <-running.Done():
			}
			return running.Close()
		},
	}
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` that is logged: debug, info, warn or error")
	return command
}

func (c *relayCommands) printListeners(domain string, running *server.Server) error {
	result := map[string]string{"domain": domain}
	for _, service := range network.Services() {
		result[service.String()] = running.Addr(service).String()
	}
	if monitoring := running.MonitoringAddr(); monitoring != nil {
		result["dashboard"] = "http://" + monitoring.String()
	}
	return c.app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Serving %s:", domain)
		for _, service := range network.Services() {
			fmt.Fprintf(w, " %s=%s", service, running.Addr(service))
		}
		fmt.Fprintln(w)
		if dashboard := result["dashboard"]; dashboard != "" {
			fmt.Fprintln(w, "Dashboard:", dashboard)
		}
	})
}

func (c *relayCommands) newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the users, drains and queues of the running relay",
		Example: "  vostok relay status --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := server.GetStatus(command.Context(), c.directory)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(status, func(w io.Writer) { printRelayStatus(w, status) })
		},
	}
}

// maxPrintedDestinations limits the text output. --json has all that the relay reports.
const maxPrintedDestinations = 20

func printRelayStatus(w io.Writer, status server.Status) {
	if status.Cluster != nil {
		printClusterStatus(w, *status.Cluster)
		if !status.IsServing {
			fmt.Fprintln(w, "The leader has the rest of the status.")
			return
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range status.Summarize() {
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	if len(status.Destinations) > 0 {
		fmt.Fprint(table, "\nDESTINATION\tQUEUED\tREASON\n")
	}
	for _, destination := range status.Destinations[:min(len(status.Destinations), maxPrintedDestinations)] {
		fmt.Fprintf(table, "%s\t%d\t%s\n", destination.Domain, destination.QueuedDeliveries, destination.Reason)
	}
	_ = table.Flush() // w is a buffer in memory.
}
