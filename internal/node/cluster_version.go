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

// UsesRelease060 reports whether every member supports the messages and records that release 0.6.0 added.
func (n *Node) UsesRelease060() bool { return n.machine.GetClusterVersion() >= changeset.Format060 }

// readLoggedClusterVersion returns the highest cluster version that the stored log shows, or 0. Even an
// uncommitted entry shows that every member has supported its format.
func (n *Node) readLoggedClusterVersion() uint64 {
	restored := &n.identity.Restored
	for index := restored.LastIndex; index > restored.Base.Index; index-- {
		entries, err := n.identity.ReadEntries(index, index, 0)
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
func (n *Node) checkEarlierRelease() error {
	version := max(n.diskVersion, n.machine.GetClusterVersion())
	// The version of a node that started empty passes through those of the entries that it replays.
	isKnown := n.identity.Restored.LastIndex > 0 && (n.diskVersion > 0 || version > changeset.FirstFormat)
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
func (n *Node) hasEarlierMember(view *membership.View) bool {
	if n.machine.GetClusterVersion() >= changeset.Format050 {
		return false
	}
	for member := range view.AllRows {
		if report := n.memberReports.getReport(member.Incarnation); report.Version != "" && report.MaxClusterVersion < changeset.Format050 {
			return true
		}
	}
	report := n.leaderReport.Load()
	return report != nil && report.MaxClusterVersion < changeset.Format050
}

// stopAtOutdatedPeer ends the node while an earlier release can still open its data directory.
func (n *Node) stopAtOutdatedPeer(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-n.transport.OutdatedPeerSeen():
		if n.machine.IsLegacy() {
			return errOutdatedPeer
		}
	}
	return nil
}

// raiseClusterVersion makes the leader use the newest entry format that every member has reported.
// It ends any node that has joined members of a release before 0.5.0.
func (n *Node) raiseClusterVersion(ctx context.Context) error {
	for timeutil.Sleep(ctx, reportInterval) {
		state, commonVersion := n.replicator.State(), uint64(changeset.LatestFormat)
		if n.hasEarlierMember(state.LatestView) {
			return errEarlierMember
		}
		for member := range state.LatestView.AllRows {
			if member.Incarnation != n.self.Incarnation() {
				commonVersion = min(commonVersion, n.memberReports.getReport(member.Incarnation).MaxClusterVersion)
			}
		}
		if !state.CanExecute || commonVersion <= n.machine.GetClusterVersion() {
			continue
		}
		n.machine.PermitClusterVersion(state.Term, commonVersion)
		// Any entry carries the new format. After a failure, the next leader tries again.
		_, _ = n.machine.Writer.UpdateRecords(ctx, slices.Clip[database.Records])
	}
	return nil
}
