package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

const statusTimeout = 3 * time.Second

// fetchStatuses asks each URL once. A node that does not answer yields a status with only a Reason.
// A node that answers without a status is an error, because its cluster may be newer or even healthy.
func (f *recoverFlags) fetchStatuses(ctx context.Context, options client.Options) ([]api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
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
				refusals[index] = fmt.Errorf("cannot read the status of %s: %w; correct that, stop the node, or pass --force",
					url, addConnectionHint(err))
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
			return status, fmt.Errorf("%s reports that %s leads cluster %s, so no recovery is needed",
				status.NodeID, status.Leader, status.ClusterID)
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
