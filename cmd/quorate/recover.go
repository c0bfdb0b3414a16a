package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
	"quorate/internal/node"
)

const surveyTimeout = 3 * time.Second

func init() { registerCommand(newRecoverCommand) }

type recoverFlags struct {
	connection                      *connectionFlags
	dataDirectory, runtimeDirectory string
	isForced                        bool
}

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover",
		Short: "Start a new cluster from one survivor after a majority is lost for good",
		Long: "Without --data-dir, compare the running survivors at --url and change nothing. With --data-dir, make\n" +
			"that stopped node the first voter of a new cluster. Writes that only the lost nodes held are lost.",
		Example: "  quorate recover --url db4:4001,db5:4001\n  quorate recover --data-dir /var/lib/quorate --runtime-dir /run/quorate",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.runRecovery(command) },
	}
	flags.connection = addConnectionFlags(command.Flags())
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "data directory of the stopped survivor")
	addRuntimeDirectoryFlag(command.Flags(), &flags.runtimeDirectory)
	command.Flags().BoolVar(&flags.isForced, "force", false, "recover although another survivor is newer or refuses to show its status")
	return addConfirmationFlag(command)
}

func (f *recoverFlags) runRecovery(command *cobra.Command) error {
	options, err := f.connection.getClientOptions()
	if err != nil {
		return err
	}
	if f.dataDirectory == "" {
		statuses, err := f.fetchStatuses(command.Context(), options)
		if err != nil {
			return err
		}
		newest, err := reportSurvivors(command, statuses)
		return printSuccess(command, err, "To continue, stop %s and run `quorate recover` on its host with its --data-dir and --runtime-dir.", newest.NodeID)
	}
	local, err := node.DescribeSurvivor(f.dataDirectory)
	if err != nil {
		return err
	}
	if !command.Flags().Changed("url") {
		options.URLs = nil
		for _, member := range local.Members {
			if member.HTTPAddress != "" { // The row of a recovered node has no address until it has led.
				options.URLs = append(options.URLs, member.HTTPAddress)
			}
		}
	}
	others, err := f.fetchStatuses(command.Context(), options)
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, func(other api.Status) bool {
		return other.NodeID != "" && other.ClusterName != local.ClusterName
	})
	newest, err := reportSurvivors(command, append([]api.Status{local}, others...))
	if err != nil {
		return err
	}
	if compareLogs(newest, local) > 0 && !f.isForced {
		return fmt.Errorf("%s is newer than %s; recover there, or pass --force to lose the difference", newest.NodeID, local.NodeID)
	}
	if err := confirmAction(command, fmt.Sprintf("%s will leave cluster %s for good and start a new one.", local.NodeID, local.ClusterID)); err != nil {
		return err
	}
	clusterID, err := node.Recover(command.Context(), f.dataDirectory, f.runtimeDirectory, slog.Default())
	return printSuccess(command, err, "%s is now the only voter of cluster %s.\nStart it with its usual command line. Then start each other "+
		"node with an empty data directory; move old directories aside rather than delete them.", local.NodeID, clusterID)
}

// fetchStatuses asks each URL once. A node that does not answer yields a status with only a Reason.
// A node that answers without a status is an error, because its cluster may be newer or even healthy.
func (f *recoverFlags) fetchStatuses(ctx context.Context, options client.Options) ([]api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	statuses, refusals := make([]api.Status, len(options.URLs)), make([]error, len(options.URLs))
	var group sync.WaitGroup
	for index, url := range options.URLs {
		group.Go(func() {
			nodeOptions := options
			nodeOptions.URLs, nodeOptions.DisableRetries = []string{url}, true
			connection, err := client.New(nodeOptions)
			if err == nil {
				defer connection.Close()
				statuses[index], err = connection.GetStatus(ctx)
			}
			if err != nil {
				statuses[index] = api.Status{Reason: fmt.Sprintf("No status from %s: %v", url, addConnectionHint(err))}
			}
			if err != nil && !isUnreachable(err) && !f.isForced {
				refusals[index] = fmt.Errorf("cannot read the status of %s: %w; correct that, stop the node, or pass --force", url, addConnectionHint(err))
			}
		})
	}
	group.Wait()
	return statuses, errors.Join(refusals...)
}

func isUnreachable(err error) bool {
	networkError, found := errors.AsType[*net.OpError](err)
	return found && networkError.Op == "dial" || errors.Is(err, context.DeadlineExceeded)
}

func compareLogs(a, b api.Status) int {
	return cmp.Or(cmp.Compare(a.LastLogTerm, b.LastLogTerm), cmp.Compare(a.LastLogIndex, b.LastLogIndex))
}

// reportSurvivors prints the survivors and returns the newest. It fails if the cluster still works.
func reportSurvivors(command *cobra.Command, statuses []api.Status) (api.Status, error) {
	output := command.OutOrStdout()
	var survivors []api.Status
	for _, status := range statuses {
		switch {
		case status.NodeID == "":
			fmt.Fprintln(output, status.Reason)
		case status.Leader != "":
			return status, fmt.Errorf("%s reports that %s leads cluster %s, so no recovery is needed", status.NodeID, status.Leader, status.ClusterID)
		case status.LastLogIndex == 0:
			fmt.Fprintf(output, "%s holds no data.\n", status.NodeID)
		default:
			survivors = append(survivors, status)
		}
	}
	if len(survivors) == 0 {
		return api.Status{}, errors.New("no survivor with data answers; list them in --url")
	}
	printTable(output, "NODE\tCLUSTER ID\tLAST TERM\tLAST INDEX\tCOMMIT INDEX", survivors, func(status api.Status) []any {
		return []any{status.NodeID, status.ClusterID, status.LastLogTerm, status.LastLogIndex, status.CommitIndex}
	})
	newest := slices.MaxFunc(survivors, compareLogs)
	fmt.Fprintf(output, "The newest survivor is %s. Recovery from it keeps its log up to index %d, of which %d entries are not known to have "+
		"committed.\nAny write acknowledged after that index exists only on the missing nodes and will be lost.\n",
		newest.NodeID, newest.LastLogIndex, newest.LastLogIndex-newest.CommitIndex)
	return newest, nil
}
