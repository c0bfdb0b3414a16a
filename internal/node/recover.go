package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"quorate/api"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/node/archiver"
	"quorate/internal/node/changefeed"
	"quorate/internal/node/statemachine"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/filesystem"
)

// minRecoveryFreeBytes leaves space for one batch of the backlog and for the reset of the log.
const minRecoveryFreeBytes = 4 * backlogBatchBytes

// DescribeSurvivor reads the identity, log position and members from the data directory of a
// stopped cluster member, without changing it.
func DescribeSurvivor(dataDirectory string) (api.Status, error) {
	inspection, err := identity.Inspect(filesystem.OS{}, dataDirectory)
	if err != nil {
		return api.Status{}, err
	}
	log := inspection.Restored
	if inspection.NodeID == "" || inspection.IsStandalone || log.LastIndex == 0 {
		return api.Status{}, fmt.Errorf("directory %q holds no data of a cluster member", dataDirectory)
	}
	lastTerm, encodedView := log.Base.Term, log.Base.View
	if count := len(log.Terms); count > 0 {
		lastTerm = log.Terms[count-1].Term
	}
	if count := len(log.Views); count > 0 {
		encodedView = log.Views[count-1].Data
	}
	view, err := membership.DecodeView(encodedView)
	if err != nil {
		return api.Status{}, err
	}
	status := api.Status{
		ClusterName: inspection.ClusterName, ClusterID: view.ClusterID.String(), NodeID: string(inspection.NodeID),
		LastLogTerm: uint64(lastTerm), LastLogIndex: uint64(log.LastIndex), CommitIndex: uint64(log.Commit),
	}
	if count := len(inspection.Lineage); count > 0 {
		status.Incarnation = inspection.Lineage[count-1].String()
	}
	for _, member := range view.Members {
		status.Members = append(status.Members, api.MemberStatus{Member: describeMember(member, view.Members)})
	}
	return status, nil
}

// VerifyStopped returns an error if a node runs in dataDirectory.
func VerifyStopped(dataDirectory string) error {
	if err := identity.VerifyUnlocked(filesystem.OS{}, dataDirectory); err != nil {
		return fmt.Errorf("stop the node before recovery: %w", err)
	}
	return nil
}

// Recover makes the stopped node in dataDirectory the only voter of a new cluster that holds its
// whole log. Members of the old cluster cannot affect the new one, because its ID differs.
// The new cluster fences those with replacedIDs.
func Recover(
	ctx context.Context, dataDirectory, runtimeDirectory string, logger *slog.Logger, replacedIDs ...membership.ClusterID,
) (membership.ClusterID, error) {
	return recoverSurvivor(ctx, dataDirectory, runtimeDirectory, logger, true, replacedIDs...)
}

// recoverSurvivor reads the whole database first if verifiesPages is set. A node that has just run has been scrubbing it.
func recoverSurvivor(
	ctx context.Context, dataDirectory, runtimeDirectory string, logger *slog.Logger, verifiesPages bool, replacedIDs ...membership.ClusterID,
) (clusterID membership.ClusterID, err error) {
	survivor, err := DescribeSurvivor(dataDirectory)
	if err != nil {
		return clusterID, err
	}
	config := Config{
		DataDirectory: dataDirectory, RuntimeDirectory: runtimeDirectory,
		NodeID: membership.NodeID(survivor.NodeID), ClusterName: survivor.ClusterName,
	}
	identityConfig, err := config.buildIdentityConfig()
	if err != nil {
		return clusterID, err
	}
	identityConfig.IsStandalone = false
	options := statemachine.Options{DataDirectory: dataDirectory, Logger: logger}

	store, err := identity.Open(identityConfig)
	if err != nil {
		return clusterID, fmt.Errorf("stop the node before recovery: %w", err)
	}
	if !store.HasToken {
		err = fmt.Errorf("--runtime-dir %q is not on tmpfs, so the recovered node would change its incarnation and never lead",
			runtimeDirectory)
		return clusterID, errors.Join(err, store.Close())
	}
	if err := errors.Join(statemachine.CheckRecoverable(ctx, options, store.Restored, verifiesPages), store.Close()); err != nil {
		return clusterID, fmt.Errorf("use another survivor or a backup: %w", err)
	}
	// The lineage is erased first, because applying uncommitted entries leaves the old history.
	if store, err = identity.OpenWithNewLineage(identityConfig, "an operator ran `quorate recover`"); err != nil {
		return clusterID, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	clusterID = api.NewRecoveredClusterID(survivor.ClusterID)
	var write raft.Write
	recordChanges := func(machine *statemachine.Machine) (stop func()) {
		usage, _ := diskspace.MeasureUsage(dataDirectory) // Without a result, only small batches are kept.
		return changefeed.RecordOffline(filepath.Join(dataDirectory, feedDirectoryName), machine, usage.HeadroomBytes()/2, logger)
	}
	err = statemachine.Recover(ctx, options, store, store.Restored, recordChanges, func(last raft.Base) ([]byte, error) {
		self := &membership.Process{NodeID: config.NodeID, Lineage: store.Lineage}
		if write, err = replica.BuildRecovery(self, last, store.Restored.HardState.Term, clusterID, time.Now(), replacedIDs...); err != nil {
			return nil, err
		}
		return write.Reset.View, nil
	})
	if err != nil {
		return clusterID, err
	}
	// The checkpoint already belongs to clusterID, so the remaining steps ignore a cancellation.
	if err := copyLogToBacklog(dataDirectory, store, clusterID); err != nil {
		logger.Warn("copying the log failed; if the cluster has an archive, states that it lacks cannot be restored", "error", err)
	}
	if err := store.Persist([]raft.Write{write}); err != nil {
		return clusterID, err
	}
	var backlog archiver.Backlog // Its Open renames the copy.
	backlog.Open(dataDirectory, getLogBase(raft.Restored{HardState: *write.HardState, Base: *write.Reset}))
	defer backlog.Close()
	if usage, err := diskspace.MeasureUsage(dataDirectory); err == nil && backlog.GetFirstIndex() > 0 && usage.HeadroomBytes() < minRecoveryFreeBytes {
		logger.Warn("free space on the data volume before the start: below --disk-reserve-mib, the node deletes the copy of the log; "+
			"if the cluster has an archive, states that it lacks then cannot be restored",
			"free_mib", usage.FreeBytes>>20, "default_reserve_mib", usage.ReserveBytes>>20)
	}
	return clusterID, nil
}

// copyLogToBacklog lets the cluster with clusterID archive the entries that a recovery is about to remove from store.
// A node without an archive deletes the copy when it starts.
func copyLogToBacklog(dataDirectory string, store *identity.Store, clusterID membership.ClusterID) (err error) {
	var previous, next archiver.Backlog
	base := getLogBase(store.Restored)
	previous.Open(dataDirectory, base)
	next.OpenStaged(dataDirectory)
	defer func() {
		if err != nil { // The reset of the log may need the space.
			previous.Clear()
			next.Clear()
		}
		previous.Close()
		next.Close()
	}()
	for index := cmp.Or(previous.GetFirstIndex(), base.Index+1); index <= uint64(store.Restored.LastIndex); {
		entries, err := previous.ReadEntries(index, base.Index)
		if index > base.Index {
			var stored []raft.Entry
			stored, err = store.ReadEntries(raft.Index(index), store.Restored.LastIndex, backlogBatchBytes)
			entries = convertToArchiveEntries(stored)
		}
		usage, usageError := diskspace.MeasureUsage(dataDirectory)
		switch err := cmp.Or(err, usageError); {
		case err != nil:
			return err
		case len(entries) == 0:
			return fmt.Errorf("entry %d is missing", index)
		case usage.FreeBytes < minRecoveryFreeBytes: // The node's --disk-reserve-mib is unknown here.
			return fmt.Errorf("the data volume has less than %d MiB free", minRecoveryFreeBytes>>20)
		}
		if err := next.AppendEntries(clusterID.String(), entries); err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	return nil
}
