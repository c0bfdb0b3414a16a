package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quorate/api"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/storage/filesystem"
)

// setAsidePrefix starts the name of a directory with the files of a replica whose cluster was replaced.
const setAsidePrefix = "data-of-cluster-"

// OfflineStep is the error of Run for a node that must change its data directory while it is closed, and then reopen.
type OfflineStep struct {
	description string
	Run         func(ctx context.Context) error
}

func (s *OfflineStep) Error() string { return s.description }

// regionTakeover stops a replica when its region takes over from a lost one: to become the first voter, or to join that voter.
type regionTakeover struct {
	*subsystems
	// promotions has room for one request.
	promotions chan membership.ClusterID
}

// promoteReplica returns before the node closes. incarnation names the process whose status the operator has seen.
func (t *regionTakeover) promoteReplica(incarnation string) error {
	state, refusal := t.replicator.State(), ""
	switch {
	case incarnation != t.self.Incarnation().String():
		refusal = fmt.Sprintf("its incarnation is not %.100q", incarnation)
	case !t.isReplica() || t.replicator.GetFence() != nil:
		refusal = "it is no replica"
	case state.Leader != nil:
		refusal = "it is in contact with the leader; use a switchover, which loses nothing"
	case t.machine.GetDamage() != nil || t.machine.IsRewound() || t.machine.GetSnapshotProgress() != nil || state.Applied < state.BaseIndex:
		refusal = "its database is damaged or incomplete"
	case !t.identity.HasToken:
		refusal = "its --runtime-dir is not on tmpfs"
	case !t.UsesRelease060():
		refusal = "the cluster has members of a release before 0.6.0"
	default:
		select {
		case t.promotions <- state.ClusterID:
		default:
		}
		return nil
	}
	return query.NewError(query.ClassInvalid, "node %s cannot be promoted: %s", t.self.NodeID, refusal)
}

// run ends with an *OfflineStep. A fenced replica has acknowledged nothing, so it needs no operator to leave its cluster.
func (t *regionTakeover) run(ctx context.Context) error {
	for timeutil.Sleep(ctx, fenceCheckInterval) {
		select {
		case clusterID := <-t.promotions:
			return &OfflineStep{"an operator has promoted this replica", func(ctx context.Context) error {
				_, err := recoverSurvivor(ctx, t.config.DataDirectory, t.config.RuntimeDirectory, t.config.Logger, false, clusterID)
				return err
			}}
		default:
		}
		// The fence of a damaged file has no successor.
		if fence := t.replicator.GetFence(); fence != nil && fence.SuccessorID != (membership.ClusterID{}) && t.isReplica() {
			return &OfflineStep{"this replica leaves its replaced cluster", func(context.Context) error { return t.setDataAside(fence.ReplacedID) }}
		}
	}
	return nil
}

// isReplica also holds for a former incarnation's row, as after a reboot.
func (t *regionTakeover) isReplica() bool {
	view := t.replicator.State().LatestView
	row := view.Members.FindMember(t.self.NodeID)
	return row != nil && view.HasSettledReplica(row.Incarnation)
}

// setDataAside keeps the files, which may hold writes that the successor lacks. The fence moves last, so that a crash repeats this.
func (t *regionTakeover) setDataAside(clusterID membership.ClusterID) error {
	directory := t.config.DataDirectory
	entries, err := os.ReadDir(directory)
	destination := filepath.Join(directory, fmt.Sprintf("%s%s-%d", setAsidePrefix, clusterID, time.Now().UnixNano()))
	if err := errors.Join(err, os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	var names []string
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, setAsidePrefix) && !strings.HasPrefix(name, "audit.log") && name != "lost+found" {
			names = append(names, name)
		}
	}
	if index := slices.Index(names, identity.FenceName); index >= 0 {
		names = append(slices.Delete(names, index, index+1), identity.FenceName)
	}
	for _, name := range names {
		if err := errors.Join(os.Rename(filepath.Join(directory, name), filepath.Join(destination, name)), filesystem.OS{}.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	t.config.Logger.Warn("delete the data of the replaced cluster once its successor is at full strength", "directory", destination)
	return filesystem.OS{}.SyncDirectory(destination)
}

// ChangeMembers implements service.Cluster. It carries out the changes that no leader can make.
func (n *Node) ChangeMembers(ctx context.Context, change api.MemberChange) error {
	switch change.Operation {
	case api.OperationResume:
		return n.resumeCluster(ctx)
	case api.OperationPromote:
		return n.takeover.promoteReplica(change.Incarnation)
	}
	return n.memberAdministration.ChangeMembers(ctx, change)
}
