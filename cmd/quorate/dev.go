package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/internal/harness/bench"
	"quorate/internal/harness/localcluster"
)

const (
	devStartTimeout = 2 * time.Minute
	// devRestartDelay lets a user delete a killed node's data before it restarts.
	devRestartDelay = 2 * time.Second
)

func init() { registerCommand(newDevCommand) }

func newDevCommand() *cobra.Command {
	options := localcluster.Options{ClusterName: "dev"}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node, until Ctrl-C",
		Long: `Run a local cluster, one process per node, until Ctrl-C.

A node that exits is restarted with the same command line, so you can kill and wipe nodes and watch
the cluster repair itself. The data is deleted at the end unless --data-dir is set.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.BinaryPath, err = os.Executable(); err != nil {
				return err
			}
			options.Persistent = options.Directory != ""
			cluster, err := localcluster.New(options)
			if err != nil {
				return err
			}
			if err = runDevCluster(command.Context(), cluster, command.OutOrStdout()); command.Context().Err() != nil {
				err = nil
			}
			return errors.Join(err, cluster.Close())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", defaultVoterCount, "number of nodes")
	flags.StringVar(&options.Directory, "data-dir", "", "directory that keeps the data between runs (default: a temporary one)")
	flags.StringVar(&options.Subnet, "subnet", "127.0.0", "first three octets of the nodes' addresses; change it to run a second cluster")
	return command
}

func runDevCluster(ctx context.Context, cluster *localcluster.Cluster, output io.Writer) error {
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := cluster.StartNodes(); err != nil {
		return err
	}
	leader, _, err := cluster.FindVoters(startContext)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	printEvent := func(message string) { fmt.Fprintln(output, time.Now().Format(time.TimeOnly), message) }
	stopHistory, err := cluster.FollowHistory(ctx, func(event api.MembershipEvent) { printEvent(bench.DescribeEvent(event)) })
	if err != nil {
		return err
	}
	defer stopHistory()
	printDevInstructions(output, cluster, leader)
	return superviseNodes(ctx, cluster, printEvent)
}

func printDevInstructions(output io.Writer, cluster *localcluster.Cluster, leader *localcluster.Node) {
	fmt.Fprintf(output, "The cluster is ready and %s leads. Data and logs are in %s\n\n", leader.ID, cluster.Directory())
	printTable(output, "NODE\tPID\tHTTP API AND CONSOLE\tPOSTGRESQL PROTOCOL", cluster.Nodes(), func(node *localcluster.Node) []any {
		return []any{node.ID, node.ProcessID(), node.URL(), node.PostgresAddress()}
	})
	first := cluster.Nodes()[0]
	fmt.Fprintf(output, "\nIn another terminal:\n  %[1]s sql --url %[2]s\n  %[1]s status --url %[2]s\n  psql %[3]s\n",
		os.Args[0], first.URL(), quoteShellWord(first.PostgresURL()))
	if len(cluster.Nodes()) >= 3 {
		fmt.Fprintf(output, "  kill -9 %d && rm -r %s  # wipe the leader\n", leader.ProcessID(), quoteShellWord(leader.DataDirectory))
	}
	fmt.Fprintln(output, "\nMembership changes appear below. Press Ctrl-C to stop.")
}

func quoteShellWord(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

// superviseNodes restarts each node that has been stopped for devRestartDelay, until ctx ends.
func superviseNodes(ctx context.Context, cluster *localcluster.Cluster, printEvent func(string)) error {
	exitTimes := map[*localcluster.Node]time.Time{}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, node := range cluster.Nodes() {
			if exitTime, hasExited := exitTimes[node]; !hasExited && !node.IsRunning() {
				exitTimes[node] = time.Now()
				printEvent(fmt.Sprintf("%s exited and restarts in %s; its log is %s", node.ID, devRestartDelay, node.LogPath))
			} else if hasExited && time.Since(exitTime) >= devRestartDelay {
				if err := node.Start(); err != nil {
					return err
				}
				delete(exitTimes, node)
				printEvent(fmt.Sprintf("%s restarted with PID %d", node.ID, node.ProcessID()))
			}
		}
	}
	return nil
}
