package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"quorate/api"
)

// maxArchiveLagSeconds is also the threshold of the alert on the archive's lag.
const maxArchiveLagSeconds = 30

// contextStatus is one cluster's line of `status --all`. Status is nil if no node answers.
type contextStatus struct {
	Context  string      `json:"context"`
	Status   *api.Status `json:"status,omitempty"`
	Problems []string    `json:"problems,omitempty"`
}

// fetchContextStatus asks every URL of a context, and prefers the leader's account.
func fetchContextStatus(ctx context.Context, connection *connectionFlags) (result contextStatus) {
	options, err := connection.getClientOptions()
	if err != nil {
		return contextStatus{Problems: []string{err.Error()}}
	}
	answers, _ := fetchStatuses(ctx, options, true)
	clusterIDs := map[string]bool{}
	for _, answer := range answers {
		if answer.ClusterID != "" {
			clusterIDs[answer.ClusterID] = true
		}
	}
	rankAnswer := func(answer survivor) int {
		return slices.Index([]bool{answer.State == api.StateLeader, answer.Leader != "", answer.ClusterID != "", answer.State != "", true}, true)
	}
	best := slices.MinFunc(answers, func(a, b survivor) int { return cmp.Or(rankAnswer(a)-rankAnswer(b), cmp.Compare(b.Term, a.Term)) })
	if best.State == "" {
		return contextStatus{Problems: []string{best.Reason}}
	}
	if result.Status, result.Problems = &best.Status, listProblems(best.Status); len(clusterIDs) > 1 {
		result.Problems = append(result.Problems, "the nodes belong to several clusters")
	}
	return result
}

func listProblems(status api.Status) (problems []string) {
	if status.Leader == "" {
		return []string{fmt.Sprintf("no leader: %s is in state %s", status.NodeID, status.State)}
	}
	voterCount := 0
	for _, member := range status.Members {
		switch {
		case !member.Reachable:
			problems = append(problems, member.NodeID+" is missing")
		case member.Stalled:
			problems = append(problems, member.NodeID+" is stalled")
		case member.Disk != nil && member.Disk.HeadroomBytes <= 0:
			problems = append(problems, member.NodeID+" has a full disk")
		}
		if member.IsWorkingVoter() {
			voterCount++
		}
	}
	if voterCount < status.TargetVoterCount {
		problems = append(problems, fmt.Sprintf("%d of %d voters", voterCount, status.TargetVoterCount))
	}
	if status.Archive != nil && status.Archive.Error != "" {
		problems = append(problems, "the archive is failing")
	} else if status.Archive != nil && status.Archive.LagSeconds > maxArchiveLagSeconds {
		problems = append(problems, "the archive is behind")
	}
	return problems
}

func printContextStatuses(output io.Writer, statuses []contextStatus) {
	printTable(output, "CONTEXT\tCLUSTER\tID\tLEADER\tTOLERANCE\tVERSION\tDATABASE\tARCHIVE LAG\tPROBLEMS", statuses, func(row contextStatus) []any {
		problems, status := cmp.Or(strings.Join(row.Problems, "; "), "-"), row.Status
		if status == nil {
			return []any{row.Context, "-", "-", "-", "-", "-", "-", "-", problems}
		}
		versions, archiveLag := []string{status.Version}, "-"
		for _, member := range status.Members {
			versions = append(versions, cmp.Or(member.Version, status.Version))
		}
		if slices.Sort(versions); status.Archive != nil {
			archiveLag = fmt.Sprintf("%.1f s", status.Archive.LagSeconds)
		}
		return []any{
			row.Context, cmp.Or(status.ClusterName, "standalone"), abbreviateID(status.ClusterID), cmp.Or(status.Leader, "none"), status.FailureTolerance,
			strings.Join(slices.Compact(versions), ","), formatBytes(status.DatabaseBytes), archiveLag, problems,
		}
	})
}

func reportAllContexts(command *cobra.Command, connection *connectionFlags, printsJSON bool) error {
	contexts, err := connection.readContexts()
	if err != nil {
		return err
	}
	statuses := make([]contextStatus, len(contexts))
	var group sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(contexts)) {
		group.Go(func() {
			statuses[index] = fetchContextStatus(command.Context(), contexts[name])
			statuses[index].Context = name
		})
	}
	if group.Wait(); printsJSON {
		err = printJSON(command.OutOrStdout(), statuses)
	} else {
		printContextStatuses(command.OutOrStdout(), statuses)
	}
	if failedCount := len(slices.DeleteFunc(statuses, func(status contextStatus) bool { return len(status.Problems) == 0 })); err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d clusters have a problem", failedCount, len(contexts))
	}
	return err
}
