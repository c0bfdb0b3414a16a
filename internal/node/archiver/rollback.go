package archiver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"quorate/internal/storage/archive"
)

// rollbackCheckTimeout bounds the time for which a cold start waits for the archive.
const rollbackCheckTimeout = 5 * time.Second

// ArchivedEnd is an entry that the archive proves committed. The zero ArchivedEnd proves nothing.
type ArchivedEnd struct {
	History string
	// Term is 0 if the entry's segment is missing or damaged.
	Index, Term uint64
	// IsSuccessor says that History belongs to a cluster that replaced this one, so no log holds its entries.
	IsSuccessor bool
}

// RollbackCheck finds the entry that a cluster must hold unless its disks were rolled back.
type RollbackCheck struct {
	Options   Options
	ClusterID string
	// previous is the listing of the last successful call of ReadEnd.
	previous []*archive.History
}

// GetInterval returns the time between calls of ReadEnd within which a running cluster changes its history.
func (c *RollbackCheck) GetInterval() time.Duration { return livenessIntervals * c.Options.LogInterval }

// ReadEnd returns the end of the history that the cluster wrote last. If a clone wrote another at the same time,
// either may be the cluster's own, so it returns the lower index and term. The end is zero if a history has advanced
// since the previous call: its cluster is running, so the caller either joins it or belongs to a clone.
func (c *RollbackCheck) ReadEnd(ctx context.Context) (end ArchivedEnd, _ error) {
	ctx, cancel := context.WithTimeout(ctx, rollbackCheckTimeout)
	defer cancel()
	all, err := c.Options.Archive.ListHistories(ctx)
	if err != nil {
		return end, err
	}
	histories := selectCluster(all, c.ClusterID)
	previous := c.previous
	c.previous = histories
	for position, history := range findLastWritten(histories) {
		if history.HasAdvancedSince(previous) {
			return ArchivedEnd{}, nil
		}
		last, err := readLastEntry(ctx, history)
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return ArchivedEnd{}, err
		}
		if position == 0 {
			end = ArchivedEnd{History: history.ID.String(), Index: last.Index, Term: last.Term}
		}
		end.Index, end.Term = min(end.Index, last.Index), min(end.Term, last.Term)
	}
	all = slices.DeleteFunc(all, func(history *archive.History) bool {
		return history.ID.ClusterID != c.ClusterID && slices.Contains(c.Options.LiftedFenceIDs, history.ID.ClusterID)
	})
	successor, err := findSuccessor(ctx, all, c.ClusterID)
	if successor != nil {
		end = ArchivedEnd{History: successor.ID.String(), Index: math.MaxUint64, Term: math.MaxUint64, IsSuccessor: true}
	}
	return end, err
}
