// Command vostok is the relay, the client and the simulator of the Vostok
// chat-over-mail network.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/buildinfo"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without waiting for a clean shutdown.
	context.AfterFunc(ctx, stop)
	app := &application{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	if err := newRootCommand(app).ExecuteContext(ctx); err != nil {
		app.printError(err)
		os.Exit(1)
	}
}

// commandGroups lists every subcommand, in the order of the help text.
var commandGroups = []struct {
	title        string
	constructors []func(*application) *cobra.Command
}{
	{"Chat:", []func(*application) *cobra.Command{
		newInitCommand,
		newInviteCommand,
		newJoinCommand,
		newContactCommand,
		newChatCommand,
		newSendCommand,
		newInboxCommand,
		newHistoryCommand,
		newSearchCommand,
		newAttachmentCommand,
		newMessageCommand,
		newTimerCommand,
		newGroupCommand,
		newSyncCommand,
		newRunCommand,
		newRPCCommand,
		newDeviceCommand,
		newBackupCommand,
		newRestoreCommand,
	}},
	{"Changing relays:", []func(*application) *cobra.Command{
		newRelaysCommand,
		newMoveCommand,
		newAddressCommand,
		newStatusCommand,
		newConfigCommand,
	}},
	{"Operating a relay:", []func(*application) *cobra.Command{
		newRelayCommand,
	}},
	{"Local networks:", []func(*application) *cobra.Command{
		newDemoCommand,
		newSimCommand,
	}},
}

func newRootCommand(app *application) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "vostok",
		Short: "Encrypted chat over mail, with relay changes that lose nothing",
		Example: `  vostok demo
  vostok init relay.example.org
  vostok move other.example.net --wait`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	root.SetFlagErrorFunc(addUsageHint)
	flags := root.PersistentFlags()
	flags.BoolVar(&app.jsonOutput, "json", false, "print the result as JSON")
	flags.StringVar(&app.networkFile, "network", os.Getenv("VOSTOK_NETWORK"),
		"`FILE` that replaces DNS and the trust roots, for a local network (or set VOSTOK_NETWORK)")
	flags.StringVar(&app.profileDirectory, "profile", os.Getenv("VOSTOK_PROFILE"),
		"`DIR` of the client's profile (or set VOSTOK_PROFILE; default: vostok in the user's configuration directory)")
	for _, group := range commandGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, newCommand := range group.constructors {
			command := newCommand(app)
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	// By default, a mistyped shell name prints the help and succeeds, so the
	// user would install the help text as a script.
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.Args, completion.RunE = nil, requireSubcommand
	}
	// By default, an unknown help topic succeeds too.
	root.InitDefaultHelpCmd()
	if help, _, err := root.Find([]string{"help"}); err == nil {
		help.Args = requireHelpTopic
	}
	return root
}

// requireHelpTopic accepts the path of a command.
func requireHelpTopic(help *cobra.Command, arguments []string) error {
	topic, rest, err := help.Root().Find(arguments)
	if err != nil || len(rest) > 0 {
		return addUsageHint(topic, fmt.Errorf("unknown help topic %q", strings.Join(arguments, " ")))
	}
	return nil
}
