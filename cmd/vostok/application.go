package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/terminal"
)

// bulkGCPercent lets the heap reach about 32 MiB between collections, in commands
// that read every message or contact. See journal/client-speed.md.
const bulkGCPercent = 800

// application holds the global flags and the standard streams.
type application struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	jsonOutput       bool
	networkFile      string
	profileDirectory string
	// printsEvents is true for a command whose output is the profile's events.
	printsEvents bool
	// showsNotices is true for a command that keeps the shutdown notices on the screen.
	showsNotices bool
}

// loadNetwork returns the network of --network, or else the internet.
func (app *application) loadNetwork() (*network.Network, error) {
	if app.networkFile == "" {
		return network.Public(network.PublicOptions{}), nil
	}
	return network.Load(app.networkFile)
}

// printResult writes value as JSON under --json, and calls printText otherwise.
// Control characters in the text are escaped, whoever supplied them.
func (app *application) printResult(value any, printText func(w io.Writer)) error {
	if app.jsonOutput {
		return encodeJSON(app.stdout, value)
	}
	var text strings.Builder
	printText(&text)
	_, err := io.WriteString(app.stdout, terminal.EscapeText(text.String()))
	return err
}

func (app *application) printWarning(text string) {
	fmt.Fprintln(app.stderr, "warning:", terminal.EscapeText(text))
}

func encodeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (app *application) printError(err error) {
	fmt.Fprintln(app.stderr, "vostok:", terminal.EscapeText(err.Error()))
	if hinted, found := errors.AsType[hintedError](err); found {
		fmt.Fprintln(app.stderr, "hint:", terminal.EscapeText(hinted.hint))
	}
}

// hintedError is an error with the user's next step.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

// addHint attaches the user's next step to err.
func addHint(err error, format string, arguments ...any) error {
	return hintedError{err, fmt.Sprintf(format, arguments...)}
}

func addUsageHint(command *cobra.Command, err error) error {
	return addHint(err, "run '%s --help'", command.CommandPath())
}

// requireArguments accepts exactly the named positional arguments.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < len(names):
			return addUsageHint(command, fmt.Errorf("missing argument %s", names[len(arguments)]))
		case len(arguments) > len(names):
			return addUsageHint(command, fmt.Errorf("unexpected argument %q", arguments[len(names)]))
		}
		return nil
	}
}

// requireOutputFile accepts one argument FILE. It refuses "-", with which a
// pipeline would receive the command's summary instead of the file.
func requireOutputFile(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 && arguments[0] == "-" {
		return addUsageHint(command, errors.New(`FILE is "-", but this command cannot write to standard output`))
	}
	return requireArguments("FILE")(command, arguments)
}

// newParentCommand returns a command that only holds subcommands, and fails
// when the subcommand is missing or unknown.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{Use: name, Short: summary, RunE: requireSubcommand}
	parent.AddCommand(subcommands...)
	return parent
}

// requireSubcommand is the body of a command that only holds subcommands.
func requireSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return addUsageHint(command, errors.New("missing subcommand"))
	}
	return addUsageHint(command, fmt.Errorf("unknown subcommand %q", arguments[0]))
}
