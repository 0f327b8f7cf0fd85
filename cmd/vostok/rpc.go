package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/rpc"
)

func newRPCCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "rpc",
		Short: "Serve the client to another program, as JSON-RPC on standard input and output",
		Long: `Answer JSON-RPC 2.0 requests, one per line, until standard input ends. The method
rpc.discover describes all methods, events and error codes in OpenRPC format.
Other commands work on the profile meanwhile.`,
		Example: `  echo '{"jsonrpc":"2.0","id":1,"method":"list_contacts"}' | vostok rpc`,
		Args:    requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			directory, options, err := app.getProfileSettings()
			if err != nil {
				return err
			}
			// A program that does not read standard error must not block the client.
			warnings := &outputQueue{output: app.stderr, fail: func(error) {}}
			defer warnings.writer.Wait()
			logger := slog.New(warningHandler{app: &application{stderr: warnings}})
			return rpc.Serve(command.Context(), app.stdin, app.stdout, rpc.Config{Directory: directory, Network: options.Network, Logger: logger})
		},
	}
}
