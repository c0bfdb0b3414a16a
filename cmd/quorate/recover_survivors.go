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

// isIncarnationOf reports whether s is the process that the row member names.
func (s survivor) isIncarnationOf(member api.MemberStatus) bool {
	return s.NodeID == member.NodeID && s.Incarnation == member.Incarnation
}

// isSuccessorOf reports whether s has both the node ID and the address of the row member.
func (s survivor) isSuccessorOf(member api.MemberStatus) bool {
	return s.NodeID == member.NodeID && isMemberURL(s.url, member)
}

// verifyQuorumIsLost returns an error if the cluster of local may be serving, or could serve again
// without a recovery. A recovery would then create a second writable history.
//
// Only the answer of a recorded incarnation shows that it does not serve elsewhere: a member may have left
// an address that refuses connections, and any process can have its node ID. A majority without such
// answers counts as lost only if each of its members has a successor at its own address.
func verifyQuorumIsLost(local api.Status, others []survivor) error {
	var uncheckedIDs []string
	slotCount, intactCount, successorCount, hasAnswer := 0, 0, 0, false
	for _, member := range local.Members {
		isLocal := member.NodeID == local.NodeID
		isChecked, hasSuccessor, hasData := isLocal && local.Incarnation == member.Incarnation, isLocal, isLocal
		for _, other := range others {
			if other.NodeID == member.NodeID && other.ClusterName == local.ClusterName && other.LastLogIndex > 0 &&
				other.ClusterID != local.ClusterID && other.ClusterID != "" {
				return fmt.Errorf("%s holds data of cluster %s, which has the same name and may have succeeded cluster %s of this disk; "+
					"wipe the nodes of the outdated cluster, or pass --force", other.NodeID, other.ClusterID, local.ClusterID)
			}
			isChecked = isChecked || other.isIncarnationOf(member)
			hasSuccessor = hasSuccessor || other.isSuccessorOf(member)
			hasData = hasData || other.NodeID == member.NodeID && other.ClusterID == local.ClusterID && other.LastLogIndex > 0
		}
		hasAnswer = hasAnswer || !isLocal && (isChecked || hasSuccessor || hasData)
		if !member.HasSlot {
			continue
		}
		slotCount++
		if hasData {
			intactCount++
		}
		if !isChecked {
			uncheckedIDs = append(uncheckedIDs, member.NodeID)
		}
		if !isChecked && hasSuccessor {
			successorCount++
		}
	}
	switch {
	case !hasAnswer:
		return errors.New("no other member answers, so the cluster may still serve; list the running nodes in --url, " +
			"or make sure that all stay off and pass --force")
	case slotCount > 1 && intactCount > slotCount/2:
		return fmt.Errorf("a majority still has its data, so start %s and read its status; if that asks for a recovery, pass --force", local.NodeID)
	case len(uncheckedIDs) > slotCount/2 && successorCount < len(uncheckedIDs):
		return fmt.Errorf("the majority %s cannot be reached and may still serve, also at other addresses; "+
			"make sure that it stays off and pass --force", strings.Join(uncheckedIDs, ", "))
	}
	return nil
}

// fetchStatuses asks each URL once. A node that does not answer yields a status with only a Reason.
// A node that answers without a status is an error, because its cluster may be newer or even healthy.
func fetchStatuses(ctx context.Context, options client.Options, ignoresRefusals bool) ([]survivor, error) {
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
			statuses[index].url = url
			if err != nil {
				statuses[index].Status = api.Status{Reason: fmt.Sprintf("No status from %s: %v", url, addConnectionHint(err))}
			}
			if err != nil && !isUnreachable(err) && !ignoresRefusals {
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

// compareLogs orders logs as an election does, except that one that ends before the other's commit index is older.
// Such a log can have the higher term if it belongs to a diverged copy of the cluster.
func compareLogs(a, b api.Status) int {
	if a.LastLogIndex < b.CommitIndex || b.LastLogIndex < a.CommitIndex {
		return cmp.Compare(a.LastLogIndex, b.LastLogIndex)
	}
	return cmp.Or(cmp.Compare(a.LastLogTerm, b.LastLogTerm), cmp.Compare(a.LastLogIndex, b.LastLogIndex))
}

// reportSurvivors prints the survivors and returns the newest. It fails if the cluster still works.
// Logs are comparable only within one cluster: that of clusterID or, if it is empty, the only one that answers.
func reportSurvivors(command *cobra.Command, statuses []survivor, clusterID string) (api.Status, error) {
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
		case clusterID != "" && status.ClusterID != clusterID, status.ClusterID == "":
			fmt.Fprintf(output, "%s holds no data of this cluster: its cluster ID is %q.\n", status.NodeID, status.ClusterID)
		case len(survivors) > 0 && status.ClusterID != survivors[0].ClusterID:
			return api.Status{}, fmt.Errorf("%s belongs to cluster %s and %s to cluster %s; list the nodes of only one cluster in --url",
				survivors[0].NodeID, survivors[0].ClusterID, status.NodeID, status.ClusterID)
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
		"committed.\nAny write acknowledged after that index will be missing; only the lost nodes or an archive can have it.\n",
		newest.NodeID, newest.LastLogIndex, newest.LastLogIndex-newest.CommitIndex)
	return newest, nil
}
