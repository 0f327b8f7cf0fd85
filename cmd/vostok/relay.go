package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"text/tabwriter"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/machine"
	"example.org/vostok/relay"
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
		commands.newSignUpCommand(), commands.newInviteCommand(), commands.newPageCommand(),
		commands.newBackupCommand(), commands.newRestoreCommand(), commands.newAcceptDamageCommand(), commands.newNodeCommand(), commands.newDomainCommand())
	parent.AddCommand(commands.listMailboxCommands()...)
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

// loadOptions returns the options that connect a relay to the network of --network.
func (c *relayCommands) loadOptions() (options relay.Options, err error) {
	if options.Network, err = c.loadNetwork(); options.Network != nil {
		options.DialNode = options.Network.DialNode
	}
	return options, err
}

// addStartHint says how to start the relay if err means that it is not running.
func (c *relayCommands) addStartHint(err error) error {
	if !errors.Is(err, relay.ErrNotRunning) {
		return err
	}
	if _, statErr := os.Stat(filepath.Join(c.directory, relay.ConfigFileName)); errors.Is(statErr, os.ErrNotExist) {
		return addHint(fmt.Errorf("no relay in %s", c.directory), "name the relay's directory with --dir DIR")
	}
	return addHint(err, "start it with 'vostok relay run --dir %s'", c.directory)
}

func (c *relayCommands) newRunCommand() *cobra.Command {
	var logLevel slog.Level
	var isSimulated, staysFull bool
	command := &cobra.Command{
		Use:     "run",
		Short:   "Serve until SIGINT or SIGTERM; SIGHUP reloads the limits and the certificate",
		Example: "  vostok relay run --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := relay.ResumeMinimization(c.directory); err != nil {
				return err
			}
			config, err := relay.LoadConfig(c.directory)
			if err != nil {
				return err
			}
			options, err := c.loadOptions()
			if err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewTextHandler(c.app.stderr, &slog.HandlerOptions{Level: logLevel}))
			if isSimulated {
				if options.FS, err = attachSimulatedDisk(command.Context(), options.Network); err != nil {
					return err
				}
			}
			reloads := make(chan os.Signal, 1)
			signal.Notify(reloads, syscall.SIGHUP)
			defer signal.Stop(reloads)
			governor.LimitHeap(config.Limits.GetMemoryBytes())
			go governor.Run(command.Context())
			// The offline commands cannot read a simulated disk.
			options.Minimization.IsAutomatic = !staysFull && options.FS == nil
			for {
				if isSimulated {
					if options.Listeners, err = listenForSimulatedDevices(config.Listen); err != nil {
						return err
					}
				}
				isMinimizable, err := c.serveRelay(command.Context(), config, options, reloads)
				if err != nil || !isMinimizable {
					return err
				}
				options.Minimization.LastError = c.minimizeAfterRun(command.Context(), options.Logger)
				if command.Context().Err() != nil {
					return nil
				}
				// The operator has asked for no restart, so only what a reload applies may change.
				if loaded, err := relay.LoadConfig(c.directory); err == nil {
					config.Limits = loaded.Limits
				}
			}
		},
	}
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` that is logged: debug, info, warn or error")
	command.Flags().BoolVar(&staysFull, "no-minimize", false, "do not become a minimal relay at the end of a shutdown")
	command.Flags().BoolVar(&isSimulated, "simulated", false, "use the simulator's disk, which skips fsync, and its clock")
	command.Flags().Lookup("simulated").Hidden = true
	return command
}

// serveRelay runs the relay until it stops or ctx ends, or, with an automatic minimization, until its shutdown is complete.
func (c *relayCommands) serveRelay(ctx context.Context, config relay.Config, options relay.Options, reloads <-chan os.Signal) (isMinimizable bool, _ error) {
	running, err := relay.Start(ctx, config, options)
	if err != nil {
		return false, err
	}
	if err := c.printListeners(config.Domain, running); err != nil {
		return false, errors.Join(err, running.Close())
	}
	var minimizable <-chan struct{}
	if options.Minimization.IsAutomatic {
		minimizable = watchMinimizable(ctx, running)
	}
	for {
		select {
		case <-reloads:
			running.ReloadCertificate()
			limits, _ := running.ReloadLimits() // It logs its error.
			governor.LimitHeap(limits.GetMemoryBytes())
		case <-minimizable:
			return true, running.Close()
		case <-ctx.Done():
			return false, running.Close()
		case <-running.Done():
			return false, running.Close()
		}
	}
}

// attachSimulatedDisk returns nil if the simulator injects no fault into this process.
func attachSimulatedDisk(ctx context.Context, relays *network.Network) (vfs.FS, error) {
	if relays == nil {
		return nil, errors.New("--simulated needs --network")
	}
	simulated, err := machine.Attach(ctx, relays.Clock(), nil)
	if simulated == nil {
		return nil, err
	}
	return simulated.NewFS(), err
}

func (c *relayCommands) printListeners(domain string, running *relay.Server) error {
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
		Short:   "Show the users, queues and problems of the running relay, and whether it can be stopped",
		Example: "  vostok relay status --dir /var/lib/vostok",
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := relay.GetFullStatus(command.Context(), c.directory)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(status, func(w io.Writer) { printRelayStatus(w, status) })
		},
	}
}

// maxPrintedDestinations limits the text output. --json has all that the relay reports.
const maxPrintedDestinations = 20

func printRelayStatus(w io.Writer, status relay.Status) {
	for _, problem := range status.Problems {
		fmt.Fprintln(w, "Problem:", problem)
	}
	if status.Shutdown != nil && !status.IsMinimal {
		fmt.Fprintln(w, status.Verdict)
		for _, reason := range status.Verdict.Reasons {
			fmt.Fprintln(w, " ", reason)
		}
		if status.Verdict.Note != "" {
			fmt.Fprintln(w, " ", status.Verdict.Note)
		}
	}
	if status.Verdict.NextStep != "" {
		fmt.Fprintln(w, status.Verdict.NextStep)
	}
	if status.Shutdown != nil || len(status.Problems) > 0 {
		fmt.Fprintln(w)
	}
	if status.Cluster != nil {
		printClusterStatus(w, *status.Cluster)
		fmt.Fprintln(w)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range status.Summarize() {
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	if len(status.Destinations) > 0 {
		fmt.Fprint(table, "\nDESTINATION\tQUEUED\tHELD UPDATES\tREASON\n")
	}
	for _, destination := range status.Destinations[:min(len(status.Destinations), maxPrintedDestinations)] {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", destination.Domain, destination.QueuedDeliveries, destination.HeldUpdates, destination.Reason)
	}
	_ = table.Flush() // w is a buffer in memory.
}
