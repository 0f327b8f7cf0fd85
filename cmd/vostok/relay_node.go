package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/relay"
)

func (c *relayCommands) newNodeCommand() *cobra.Command {
	return newParentCommand("node", "Run the relay as three nodes, so that it survives the loss of one",
		c.newNodeGrowCommand(), c.newNodeJoinCommand(), c.newNodeListCommand(), c.newNodeReplaceCommand(), c.newNodeAddressesCommand(),
		c.newNodeCancelCommand(), c.newNodeShrinkCommand(), c.newNodeContinueCommand(), c.newNodeDetachCommand())
}

func (c *relayCommands) newNodeGrowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "grow ADDRESS1 ADDRESS2 ADDRESS3",
		Short: "Make this one-node relay node 1 of three, and write the join files of the others",
		Long: `Make this one-node relay node 1 of three. Each ADDRESS is the HOST:PORT at which
the nodes reach that node. A running relay keeps serving meanwhile.`,
		Example: "  vostok relay node grow a.example.org:7400 b.example.org:7400 c.example.org:7400",
		Args:    requireArguments("ADDRESS1", "ADDRESS2", "ADDRESS3"),
		RunE: func(command *cobra.Command, arguments []string) error {
			files, err := relay.Grow(command.Context(), c.directory, [relay.NodeCount]string(arguments))
			if err != nil {
				return err
			}
			return c.writeJoinFiles(files...)
		},
	}
}

func (c *relayCommands) newNodeReplaceCommand() *cobra.Command {
	var loss lossFlag
	return loss.addTo(&cobra.Command{
		Use:   "replace NODE ADDRESS",
		Short: "Give a node's number to a new machine, and write its join file",
		Long: `Run this on another node, while the third is running. It first reads the whole
store, and refuses if only the old machine may have some confirmed write intact.
The old machine is refused from then on.`,
		Example: "  vostok relay node replace 2 d.example.org:7400",
		Args:    requireArguments("NODE", "ADDRESS"),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return addUsageHint(command, fmt.Errorf("NODE is %q, expected 1 to %d", arguments[0], relay.NodeCount))
			}
			file, err := relay.ReplaceNode(command.Context(), c.directory, id, arguments[1], loss.listOptions()...)
			if err != nil {
				return c.addStartHint(err)
			}
			return c.writeJoinFiles(file)
		},
	})
}

// lossFlag is --accept-loss.
type lossFlag struct{ isSet bool }

func (f *lossFlag) addTo(command *cobra.Command) *cobra.Command {
	command.Flags().BoolVar(&f.isSet, "accept-loss", false, "proceed although the remaining nodes may lack confirmed writes, or have them only damaged")
	return command
}

func (f *lossFlag) listOptions() []relay.NodeOption {
	if f.isSet {
		return []relay.NodeOption{relay.AcceptLoss}
	}
	return nil
}

func (c *relayCommands) writeJoinFiles(files ...relay.JoinFile) error {
	var paths []string
	for _, file := range files {
		path := filepath.Join(c.directory, fmt.Sprintf("node%d.join", file.Membership.Node))
		if err := file.Write(path); err != nil {
			return addHint(err, "repeat the replacement, or run 'vostok relay node cancel' and grow again")
		}
		paths = append(paths, path)
	}
	return c.app.printResult(map[string][]string{"join_files": paths}, func(w io.Writer) {
		for index, file := range files {
			fmt.Fprintf(w, "Move %s to %s.\n", paths[index], file.Membership.GetSelf().Address)
		}
		fmt.Fprintln(w, "A join file holds the relay's private keys. On its machine, run 'vostok relay node join FILE',")
		fmt.Fprintln(w, "delete the file, and run 'vostok relay run'. Add the machine to the domain's A and AAAA records.")
	})
}

func (c *relayCommands) newNodeJoinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "join FILE",
		Short:   "Create a node's directory from a join file",
		Example: "  vostok relay node join node2.join --dir /var/lib/vostok",
		Args:    requireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			file, err := relay.ReadJoinFile(arguments[0])
			if err != nil {
				return err
			}
			config, err := relay.Join(c.directory, file, nil)
			if err != nil {
				return err
			}
			return c.app.printResult(map[string]any{"domain": config.Domain, "node": file.Membership.Node}, func(w io.Writer) {
				fmt.Fprintf(w, "Created node %d of %s. Run: vostok relay run --dir %s\n", file.Membership.Node, config.Domain, c.directory)
			})
		},
	}
}

func (c *relayCommands) newNodeListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show the state of each node",
		Args:  requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := relay.GetStatus(command.Context(), c.directory)
			if err != nil {
				return c.addStartHint(err)
			}
			if status.Cluster == nil {
				return addHint(errors.New("the relay has one node"), "see 'vostok relay node grow --help'")
			}
			return c.app.printResult(status.Cluster, func(w io.Writer) { printClusterStatus(w, *status.Cluster) })
		},
	}
}

func printClusterStatus(w io.Writer, status relay.ClusterStatus) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tROLE\tSTATE")
	for _, node := range status.Nodes {
		state := node.Problem
		if state == "" {
			state = fmt.Sprintf("term %d, applied entry %d, log %s", node.Term, node.AppliedIndex, bytesize.Format(node.LogBytes))
		}
		for _, condition := range []string{node.Damage, node.LogGap, string(node.Unfit)} {
			if condition != "" {
				state += "; " + condition
			}
		}
		if node.UnreachablePeer != 0 {
			state += fmt.Sprintf("; cannot reach node %d", node.UnreachablePeer)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", node.Node, node.Address, node.Role, state)
	}
	_ = table.Flush() // w is a buffer in memory.
	if status.IsRedundant() {
		fmt.Fprintln(w, "Any one node can be stopped.")
	} else {
		fmt.Fprintln(w, "The relay is not redundant: stop no further node.")
	}
	if status.IsRecovering() {
		fmt.Fprintln(w, "This node waits for its peers. Start them, or see `vostok relay node continue`.")
	}
}
