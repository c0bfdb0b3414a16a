package archive

import (
	"context"
	"slices"

	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

const replacedClustersName = "replaced-clusters"

// PutReplacedClusters records the IDs of the clusters that the writer of history id has replaced. It precedes CreateHistory.
func (a *Archive) PutReplacedClusters(ctx context.Context, id HistoryID, clusterIDs []string) error {
	return a.putStrings(ctx, (&History{ID: id}).joinName(replacedClustersName), clusterIDs)
}

// ListReplacedClusters returns what PutReplacedClusters has stored, or nothing if the object is missing or damaged.
func (h *History) ListReplacedClusters(ctx context.Context) ([]string, error) {
	clusterIDs, _, err := h.archive.readStrings(ctx, h.joinName(replacedClustersName))
	return clusterIDs, err
}

// HasPagesBelow reports whether the oldest checkpoint or the log holds a page of a space below endSpace.
func (h *History) HasPagesBelow(ctx context.Context, endSpace pagestore.Space) (hasPages bool, _ error) {
	names, err := h.ListCheckpoints(ctx)
	if err != nil {
		return false, err
	}
	if len(names) == 0 && h.Head.LastCheckpoint > 0 {
		return false, newDamageError("%s holds no object", h.joinName(checkpointDirectory))
	}
	if len(names) > 0 {
		oldest, err := h.ReadCheckpoint(ctx, names[0])
		if err != nil || slices.Max(oldest.pageCounts[:endSpace]) > 0 {
			return err == nil, err
		}
	}
	segments, err := h.ListSegments(ctx, 0)
	if err != nil {
		return false, err
	}
	for _, segment := range segments {
		entries, err := h.ReadSegment(ctx, segment)
		if err != nil {
			return false, err
		}
		for _, entry := range slices.DeleteFunc(entries, func(entry Entry) bool { return len(entry.Data) == 0 }) {
			_, body, err := changeset.SplitEntry(entry.Data)
			if err == nil {
				err = changeset.VisitOperations(body, func(target changeset.Target, _ []byte) {
					hasPages = hasPages || target.Space < endSpace && !target.IsResize
				})
			}
			if err != nil || hasPages {
				return hasPages, err
			}
		}
	}
	return false, nil
}
