package archiver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

// A history has a writer if its head changes within livenessIntervals log intervals.
const livenessIntervals = 5

// Veto says why no empty cluster may be created. The zero Veto permits it.
type Veto struct {
	Reason string
	// IsFinal says that the veto lasts as long as the process, so that a pause of a running cluster does not end it.
	IsFinal bool
}

// FindBootstrapVeto checks that an empty cluster would replace only clusters that have stopped and that the
// operator has given up by naming them in discardedIDs.
func FindBootstrapVeto(ctx context.Context, options Options, clusterName string, discardedIDs []string) Veto {
	isDiscarded := func(history *archive.History) bool { return slices.Contains(discardedIDs, history.ID.ClusterID) }
	earlier, err := options.Archive.ListHistories(ctx)
	histories := earlier
	if err == nil && slices.ContainsFunc(findLastWritten(earlier), isDiscarded) {
		timeutil.Sleep(ctx, livenessIntervals*options.LogInterval)
		histories, err = options.Archive.ListHistories(ctx)
	}
	if err := cmp.Or(err, checkOwner(histories, clusterName)); err != nil {
		return Veto{Reason: fmt.Sprintf("It cannot use its archive, so it objects to the bootstrap of an empty cluster: %v.", err)}
	}
	lastWritten, isPermitted := findLastWritten(histories), true
	for _, history := range lastWritten {
		isRunning := history.HasAdvancedSince(earlier)
		if isRunning && isDiscarded(history) {
			return Veto{IsFinal: true, Reason: fmt.Sprintf("Cluster %s is running and writes to the archive, so it cannot be discarded. "+
				"To make a copy of it, start the nodes with an --archive-url of their own; then run `quorate restore --archive-url URL`.",
				history.ID.ClusterID)}
		}
		isPermitted = isPermitted && (isRunning || isDiscarded(history))
	}
	if isPermitted {
		return Veto{}
	}
	return Veto{Reason: describeLostClusters(lastWritten)}
}

// findLastWritten returns the histories after whose end no other began, and those that were written at the same time as one of them.
func findLastWritten(all []*archive.History) []*archive.History {
	last := slices.DeleteFunc(slices.Clone(all), func(history *archive.History) bool {
		return slices.ContainsFunc(all[slices.Index(all, history)+1:], history.HasEndedBefore)
	})
	return slices.DeleteFunc(slices.Clone(all), func(history *archive.History) bool {
		return !slices.Contains(last, history) && !slices.ContainsFunc(last, history.IsConcurrentWith)
	})
}

func describeLostClusters(histories []*archive.History) string {
	var clusterIDs, periods []string
	for _, history := range histories {
		if !slices.Contains(clusterIDs, history.ID.ClusterID) {
			clusterIDs = append(clusterIDs, history.ID.ClusterID)
		}
		periods = append(periods, fmt.Sprintf("history %s (%s to %s)",
			history.ID, archive.FormatTime(history.Head.StartTime), archive.FormatTime(history.Head.EndTime)))
	}
	selection := histories[0].ID.String() + "`"
	if len(histories) > 1 {
		selection = "NAME` with the history of the right cluster"
	}
	return fmt.Sprintf("Its archive holds %s, so it objects to the bootstrap of an empty cluster. If every disk is lost, restart the "+
		"nodes with --discard-cluster %s; then run `quorate init` and `quorate restore --archive-url URL --history %s. "+
		"A copy needs its own --archive-url.",
		strings.Join(periods, " and "), strings.Join(clusterIDs, ","), selection)
}
