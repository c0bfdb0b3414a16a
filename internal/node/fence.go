package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/fencing"
	"quorate/internal/platform/timeutil"
)

const fenceCheckInterval = 50 * time.Millisecond

// fenceKeeper connects the replica's fence to the data directory and the archive.
type fenceKeeper struct {
	*subsystems
	watcher *fencing.Watcher // It is nil without an archive.
}

func newFenceKeeper(s *subsystems) *fenceKeeper {
	keeper := &fenceKeeper{subsystems: s}
	if s.config.Archive.Archive != nil {
		keeper.watcher = fencing.NewWatcher(s.config.Archive.Archive, keeper, s.config.Logger)
	}
	return keeper
}

// parseClusterIDs skips a text that is no ID, such as the value "unknown" of --discard-cluster.
func parseClusterIDs(texts []string) (clusterIDs []membership.ClusterID) {
	for _, text := range texts {
		if clusterID, err := membership.ParseClusterID(text); err == nil {
			clusterIDs = append(clusterIDs, clusterID)
		}
	}
	return clusterIDs
}

// restoreFence precedes the first input of core. It deletes a stored fence that the operator has lifted.
func (f *fenceKeeper) restoreFence(core *replica.Replica) error {
	liftedIDs := parseClusterIDs(f.config.LiftedFenceIDs)
	core.ConfigureFencing(raft.Fencing{DiscardedIDs: parseClusterIDs(f.config.DiscardedClusterIDs), IgnoredSuccessorIDs: liftedIDs})
	stored, err := f.identity.ReadFence()
	switch {
	case err != nil:
		return fmt.Errorf("read the fence: %w", err)
	case stored == nil:
	case slices.Contains(liftedIDs, stored.SuccessorID):
		f.config.Logger.Warn("lifted the fence", "successor", stored.SuccessorID.String())
		return f.identity.RemoveFence()
	default:
		core.ApplyFence(*stored)
	}
	return nil
}

// GetRole implements fencing.Member.
func (f *fenceKeeper) GetRole() (clusterID membership.ClusterID, isLeader bool) {
	state := f.replicator.State()
	return state.ClusterID, state.IsLeader
}

// ApplyFence implements fencing.Member.
func (f *fenceKeeper) ApplyFence(fence membership.Fence) { f.replicator.ApplyFence(fence) }

func (f *fenceKeeper) run(ctx context.Context) error {
	return runTasks(ctx, f.watcher.Run, f.storeFence)
}

// storeFence looks for the last time when ctx ends.
func (f *fenceKeeper) storeFence(ctx context.Context) {
	var fence *membership.Fence
	for isRunning := true; isRunning && fence == nil; fence = f.replicator.GetFence() {
		isRunning = timeutil.Sleep(ctx, fenceCheckInterval)
	}
	if fence == nil {
		return
	}
	f.config.Logger.Error("an operator has replaced this cluster, so this node serves nothing", "successor", fence.SuccessorID.String())
	for err := f.identity.WriteFence(*fence); err != nil; err = f.identity.WriteFence(*fence) {
		if f.config.Logger.Error("storing the fence failed", "error", err); !timeutil.Sleep(ctx, 5*time.Second) {
			return
		}
	}
}

// holdingLog makes a node that has just started or resumed look for a fence before it acknowledges a write. A standalone node
// has no messages to hold.
type holdingLog struct {
	replicator.Log
	watcher *fencing.Watcher
}

// Persist implements replicator.Disk.
func (l holdingLog) Persist(writes []raft.Write) error {
	defer l.watcher.Hold()
	return l.Log.Persist(writes)
}
