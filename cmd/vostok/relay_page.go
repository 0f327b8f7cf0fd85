package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"example.org/vostok/relay"
)

func (c *relayCommands) newPageCommand() *cobra.Command {
	var removes bool
	command := &cobra.Command{
		Use:   "page NAME FILE",
		Short: "Publish a text file as the relay's contact or privacy page",
		Example: `  vostok relay page privacy privacy.txt
  vostok relay page --remove contact`,
		Args: func(command *cobra.Command, arguments []string) error {
			if removes {
				return requireArguments("NAME")(command, arguments)
			}
			return requireArguments("NAME", "FILE")(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			page := relay.Page{Name: arguments[0]}
			if !removes {
				if page.Content, err = os.ReadFile(arguments[1]); err != nil {
					return err
				} else if len(page.Content) == 0 {
					return addHint(fmt.Errorf("%s is empty", arguments[1]), "to remove the page, use --remove")
				}
			}
			url, err := relay.SetPage(command.Context(), c.directory, page)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(map[string]string{"url": url}, func(w io.Writer) {
				fmt.Fprintln(w, map[bool]string{false: "Published", true: "Removed"}[removes], url)
			})
		},
	}
	command.Flags().BoolVar(&removes, "remove", false, "remove the page")
	return command
}
