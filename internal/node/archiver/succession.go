package archiver

import (
	"context"
	"maps"
	"slices"

	"quorate/api"
	"quorate/internal/sql/database"
	"quorate/internal/storage/archive"
)

// putReplacedClusters lets history id name the replaced clusters even after their own histories have left the archive.
func (s *session) putReplacedClusters(ctx context.Context, id archive.HistoryID) error {
	clusterIDs := slices.AppendSeq(slices.Clone(s.leadership.DiscardedClusterIDs), maps.Keys(s.leadership.Recoveries))
	for _, history := range selectCluster(s.listedHistories, id.ClusterID) { // The flag and the membership events do not last.
		inherited, err := history.ListReplacedClusters(ctx)
		if err != nil {
			return err
		}
		clusterIDs = append(clusterIDs, inherited...)
	}
	if len(clusterIDs) == 0 {
		return nil
	}
	slices.Sort(clusterIDs)
	return s.options.Archive.PutReplacedClusters(ctx, id, slices.Compact(clusterIDs))
}

// findRecoveredPredecessor returns the name of the newest history of the clusters that `quorate recover` replaced,
// or "" unless the log holds that history's last entry.
func (s *session) findRecoveredPredecessor(ctx context.Context) (string, error) {
	for _, history := range slices.Backward(s.listedHistories) {
		if _, isRecovered := s.leadership.Recoveries[history.ID.ClusterID]; !isRecovered {
			continue
		}
		last, err := s.verifyPrefix(ctx, history)
		// Beyond the survivor's log, two clusters can have equal entries that follow different ones.
		if isDiscontinuity(err) || err == nil && (last.Term == 0 || last.Index > s.leadership.Recoveries[history.ID.ClusterID].Index) {
			break
		}
		return history.ID.String(), err
	}
	return "", nil
}

func selectCluster(histories []*archive.History, clusterID string) []*archive.History {
	return slices.DeleteFunc(slices.Clone(histories), func(history *archive.History) bool { return history.ID.ClusterID != clusterID })
}

// findSuccessor returns the newest of histories that holds SQL data of a cluster that replaced clusterID, or nil.
func findSuccessor(ctx context.Context, histories []*archive.History, clusterID string) (*archive.History, error) {
	for _, candidate := range slices.Backward(histories) {
		isReplacement, err := replacesCluster(ctx, candidate, histories, clusterID)
		if err != nil {
			return nil, err
		}
		if !isReplacement {
			continue
		}
		// Only a history that is proven empty is harmless.
		if hasData, err := candidate.HasPagesBelow(ctx, database.SystemSpace); hasData || err != nil {
			return candidate, nil
		}
	}
	return nil, nil
}

// replacesCluster reports whether candidate, one of histories, follows the end of the cluster with clusterID.
func replacesCluster(ctx context.Context, candidate *archive.History, histories []*archive.History, clusterID string) (bool, error) {
	if candidate.ID.ClusterID == clusterID {
		return false, nil
	}
	own := selectCluster(histories, clusterID)
	if len(own) == 0 {
		replacedIDs, err := candidate.ListReplacedClusters(ctx)
		return api.IsRecoveredFrom(candidate.ID.ClusterID, clusterID) || slices.Contains(replacedIDs, clusterID), err
	}
	related := selectCluster(histories, candidate.ID.ClusterID)
	return !slices.ContainsFunc(own, func(history *archive.History) bool {
		// A cluster that has ever run beside this one is a copy.
		return history.HeadError != nil || !history.HasEndedBefore(candidate) ||
			slices.ContainsFunc(related, history.IsConcurrentWith)
	}), nil
}
