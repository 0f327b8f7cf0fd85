package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.org/vostok/relay"
)

func (c *relayCommands) newNodeAddressesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "addresses ADDRESS1 ADDRESS2 ADDRESS3",
		Short: "Change the addresses that this stopped node has for itself and its peers",
		Long: `Run this on each machine whose address changes, while its node is stopped. The
others learn the new address when that node starts.`,
		Example: "  vostok relay node addresses a.example.org:7400 new-b.example.org:7400 c.example.org:7400",
		Args:    requireArguments("ADDRESS1", "ADDRESS2", "ADDRESS3"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := relay.SetNodeAddresses(command.Context(), c.directory, [relay.NodeCount]string(arguments)); err != nil {
				return err
			}
			return c.app.printResult(map[string][]string{"addresses": arguments}, func(w io.Writer) {
				fmt.Fprintf(w, "Changed the addresses. Run: vostok relay run --dir %s\n", c.directory)
			})
		},
	}
}

func (c *relayCommands) newNodeCancelCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "cancel",
		Short: "Cancel a growth that has not finished, and stay a one-node relay",
		Args:  requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			return c.shrinkRelay(command, relay.ShrinkOptions{OnlyIfGrowing: true})
		},
	}
}

func (c *relayCommands) newNodeShrinkCommand() *cobra.Command {
	var stopsOthers bool
	command := &cobra.Command{
		Use:   "shrink --stop-others",
		Short: "Make this running leader a one-node relay, and stop the other nodes",
		Long: `Make this running leader a one-node relay, with everything that the relay has
confirmed. The other nodes stop, and refuse to start again.`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if !stopsOthers {
				return addUsageHint(command, errors.New("missing flag --stop-others"))
			}
			return c.shrinkRelay(command, relay.ShrinkOptions{})
		},
	}
	command.Flags().BoolVar(&stopsOthers, "stop-others", false, "confirm that the other two nodes stop permanently")
	return command
}

func (c *relayCommands) shrinkRelay(command *cobra.Command, options relay.ShrinkOptions) error {
	result, err := relay.Shrink(command.Context(), c.directory, options)
	if err != nil {
		return c.addStartHint(err)
	}
	return c.app.printResult(result, func(w io.Writer) {
		fmt.Fprintln(w, "The relay has one node now. Remove the other machines from the domain's A and AAAA records.")
		for _, node := range result.UnreachableNodes {
			fmt.Fprintf(w, "Node %d was unreachable. It cannot serve; delete its directory or join file.\n", node)
		}
	})
}

func (c *relayCommands) newNodeContinueCommand() *cobra.Command {
	var acceptsRisk bool
	var loss lossFlag
	command := &cobra.Command{
		Use:   "continue --disks-are-current",
		Short: "Serve with the two running nodes, although the third has not started",
		Long: `A node that starts waits for both peers, because it cannot tell whether its own
disk was restored from an older image. If neither running node's was, this loses
nothing. Otherwise it loses the writes that only that node and the third had.
Node 1 of a relay that has not finished growing can also continue alone.`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if !acceptsRisk {
				return addUsageHint(command, errors.New("missing flag --disks-are-current"))
			}
			missing, err := relay.ContinueWithTwoNodes(command.Context(), c.directory, loss.listOptions()...)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.app.printResult(map[string]uint64{"missing_node": missing}, func(w io.Writer) {
				if missing == 0 {
					fmt.Fprintln(w, "Node 1 continues alone. Start the other nodes, or run `vostok relay node cancel`.")
					return
				}
				fmt.Fprintf(w, "The relay continues without node %d. Start or replace that node soon: the loss of another stops the relay.\n", missing)
			})
		},
	}
	command.Flags().BoolVar(&acceptsRisk, "disks-are-current", false, "confirm that neither running node was restored from an older image")
	return loss.addTo(command)
}

func (c *relayCommands) newNodeDetachCommand() *cobra.Command {
	var othersAreGone bool
	var loss lossFlag
	command := &cobra.Command{
		Use:   "detach --others-are-gone --accept-loss",
		Short: "Turn this stopped node into a one-node relay",
		Long: `Turn this stopped node into a one-node relay, when the others are lost. They must
never start again, and whatever only they had is gone. If two nodes are left,
replace the third instead. Without --accept-loss it only reads the whole store,
and reports its damage and its last entry.`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if !othersAreGone {
				return addUsageHint(command, errors.New("missing flag --others-are-gone"))
			}
			options, err := c.loadOptions()
			if err != nil {
				return err
			}
			if err := relay.DetachWithOptions(command.Context(), c.directory, options, loss.listOptions()...); err != nil {
				return err
			}
			return c.app.printResult(map[string]int{"nodes": 1}, func(w io.Writer) { fmt.Fprintln(w, "The relay has one node now.") })
		},
	}
	command.Flags().BoolVar(&othersAreGone, "others-are-gone", false, "confirm that the other two nodes will never start again")
	return loss.addTo(command)
}
