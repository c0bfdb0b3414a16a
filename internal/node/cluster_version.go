package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/storage/changeset"
)

var errOutdatedPeer = errors.New("a peer runs release 0.2.0 or 0.1.0, which cannot share a cluster with this release; " +
	"nothing was changed: stop every node and then start each with this release, or start this node with the earlier release again")

var errEarlierMember = errors.New("a member runs a release before 0.5.0, which cannot share a cluster with this release; " + upgradePath)

const upgradePath = "upgrade every node to 0.5.0 first, or stop every node and then start each with this release"

// versionGate raises the cluster version, and keeps this release apart from those that cannot share a cluster with it.
type versionGate struct {
	*subsystems
	// diskVersion is the cluster version that the log showed at the start, or 0.
	diskVersion uint64
}

// readLoggedClusterVersion returns the highest cluster version that the stored log shows, or 0. Even an
// uncommitted entry shows that every member has supported its format.
func (v *versionGate) readLoggedClusterVersion() uint64 {
	restored := &v.identity.Restored
	for index := restored.LastIndex; index > restored.Base.Index; index-- {
		entries, err := v.identity.ReadEntries(index, index, 0)
		if err != nil { // Applying the entry reports the damage.
			break
		}
		if entries[0].Kind == raft.EntryCommand {
			header, _, _ := changeset.SplitEntry(entries[0].Data) // An entry of release 0.2.0 shows no version.
			return header.Format
		}
	}
	return 0
}

// checkEarlierRelease implements transport.Options.CheckEarlierRelease. Releases 0.3.0 to 0.5.0 send the same hello,
// so the cluster version tells which of them a peer can run. An empty node cannot tell: see hasEarlierMember.
func (v *versionGate) checkEarlierRelease() error {
	version := max(v.diskVersion, v.machine.GetClusterVersion())
	// The version of a node that started empty passes through those of the entries that it replays.
	isKnown := v.identity.Restored.LastIndex > 0 && (v.diskVersion > 0 || version > changeset.FirstFormat)
	switch {
	case version >= changeset.Format060:
		return fmt.Errorf("a node runs a release before 0.6.0, and the cluster version is %d; run the release that the other members run", version)
	case version == changeset.Format050 || !isKnown:
		return nil
	default:
		return fmt.Errorf("release 0.6.0 shares a cluster with an earlier release only at cluster version 5, and its disk has version %d; %s",
			version, upgradePath)
	}
}

// hasEarlierMember reports whether this node has joined members of a release before 0.5.0.
func (v *versionGate) hasEarlierMember(view *membership.View) bool {
	if v.machine.GetClusterVersion() >= changeset.Format050 {
		return false
	}
	for member := range view.AllRows {
		if report := v.memberReports.getReport(member.Incarnation); report.Version != "" && report.MaxClusterVersion < changeset.Format050 {
			return true
		}
	}
	report := v.leaderReport.Load()
	return report != nil && report.MaxClusterVersion < changeset.Format050
}

// stopAtOutdatedPeer ends the node while an earlier release can still open its data directory.
func (v *versionGate) stopAtOutdatedPeer(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-v.transport.OutdatedPeerSeen():
		if v.machine.IsLegacy() {
			return errOutdatedPeer
		}
	}
	return nil
}

// raiseClusterVersion makes the leader use the newest entry format that every member has reported.
// It ends any node that has joined members of a release before 0.5.0.
func (v *versionGate) raiseClusterVersion(ctx context.Context) error {
	for timeutil.Sleep(ctx, reportInterval) {
		state, commonVersion := v.replicator.State(), uint64(changeset.LatestFormat)
		if v.hasEarlierMember(state.LatestView) {
			return errEarlierMember
		}
		for member := range state.LatestView.AllRows {
			if member.Incarnation != v.self.Incarnation() {
				commonVersion = min(commonVersion, v.memberReports.getReport(member.Incarnation).MaxClusterVersion)
			}
		}
		if !state.CanExecute || commonVersion <= v.machine.GetClusterVersion() {
			continue
		}
		v.machine.PermitClusterVersion(state.Term, commonVersion)
		// Any entry carries the new format. After a failure, the next leader tries again.
		_, _ = v.machine.Writer.UpdateRecords(ctx, slices.Clip[database.Records])
	}
	return nil
}
