package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

const statusTimeout = 3 * time.Second

// survivor is the outcome of a status request to one URL.
type survivor struct {
	api.Status
	url string
	// isStopped says that the host refused the connection, which shows that no node runs at url.
	isStopped bool
}

// addMemberURLs appends the address of each other member that local knows and urls lacks.
func addMemberURLs(urls []string, local api.Status) []string {
	scheme := selectText(len(urls) > 0 && strings.HasPrefix(urls[0], "https://"), "https://", "")
	for _, member := range local.Members {
		if member.NodeID != local.NodeID && !slices.ContainsFunc(urls, func(url string) bool { return isMemberURL(url, member) }) {
			urls = append(urls, scheme+member.HTTPAddress)
		}
	}
	return urls
}

func isMemberURL(url string, member api.MemberStatus) bool {
	return url == member.HTTPAddress || strings.HasSuffix(url, "://"+member.HTTPAddress)
}

// verifyQuorumIsLost returns an error if the cluster of local may be serving, or could serve again
// without a recovery. A recovery would then create a second writable history.
func verifyQuorumIsLost(local api.Status, others []survivor) error {
	if !slices.ContainsFunc(others, func(other survivor) bool { return other.NodeID != "" && other.NodeID != local.NodeID }) {
		return errors.New("no other member answers, so the cluster may still serve; list the running nodes in --url, " +
			"or make sure that all stay off and pass --force")
	}
	var uncheckedIDs []string
	slotCount, intactCount := 0, 0
	for _, member := range local.Members {
		if !member.HasSlot {
			continue
		}
		slotCount++
		switch index := slices.IndexFunc(others, func(other survivor) bool { return other.NodeID == member.NodeID }); {
		case member.NodeID == local.NodeID || index >= 0 && others[index].ClusterID == local.ClusterID && others[index].LastLogIndex > 0:
			intactCount++
		case index < 0 && !slices.ContainsFunc(others, func(other survivor) bool { return other.isStopped && isMemberURL(other.url, member) }):
			uncheckedIDs = append(uncheckedIDs, member.NodeID)
		}
	}
	switch {
	case len(uncheckedIDs) > slotCount/2:
		return fmt.Errorf("the majority %s cannot be reached and may still serve; make sure that it stays off and pass --force",
			strings.Join(uncheckedIDs, ", "))
	case slotCount > 1 && intactCount > slotCount/2:
		return fmt.Errorf("a majority still has its data, so start %s and read its status; if that asks for a recovery, pass --force", local.NodeID)
	}
	return nil
}

// fetchStatuses asks each URL once. A node that does not answer yields a status with only a Reason.
// A node that answers without a status is an error, because its cluster may be newer or even healthy.
func (f *recoverFlags) fetchStatuses(ctx context.Context, options client.Options) ([]survivor, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses, refusals := make([]survivor, len(options.URLs)), make([]error, len(options.URLs))
	var group sync.WaitGroup
	for index, url := range options.URLs {
		group.Go(func() {
			nodeOptions := options
			nodeOptions.URLs, nodeOptions.DisableRetries = []string{url}, true
			connection, err := client.New(nodeOptions)
			if err == nil {
				defer connection.Close()
				statuses[index].Status, err = connection.GetStatus(ctx)
			}
			if err != nil {
				statuses[index] = survivor{
					Status: api.Status{Reason: fmt.Sprintf("No status from %s: %v", url, addConnectionHint(err))},
					url:    url, isStopped: errors.Is(err, syscall.ECONNREFUSED),
				}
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
func reportSurvivors(command *cobra.Command, statuses []survivor) (api.Status, error) {
	output := command.OutOrStdout()
	var survivors []api.Status
	for _, status := range statuses {
		switch {
		case status.NodeID == "":
			fmt.Fprintln(output, status.Reason)
		case status.Leader != "":
			return status.Status, fmt.Errorf("%s reports that %s leads cluster %s, so no recovery is needed",
				status.NodeID, status.Leader, status.ClusterID)
		case status.LastLogIndex == 0:
			fmt.Fprintf(output, "%s holds no data.\n", status.NodeID)
		default:
			survivors = append(survivors, status.Status)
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
