package node

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/peer/forward"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/storage/changeset"
)

var errOutdatedPeer = errors.New("a peer runs release 0.2.0 or 0.1.0, which cannot share a cluster with this release; " +
	"nothing was changed: stop every node and then start each with this release, or start this node with the earlier release again")

// clusterVersion040 is the cluster version of release 0.4.0.
const clusterVersion040 = 3

// UsesRelease040 reports whether every member supports the messages and records that release 0.4.0 added.
func (n *Node) UsesRelease040() bool { return n.machine.GetClusterVersion() >= clusterVersion040 }

// clusterVersionPrerelease050 is the cluster version of commit 046bd49, the published prerelease of 0.5.0.
const clusterVersionPrerelease050 = 4

// usesPrerelease050 reports whether every member supports the messages and records that this prerelease added.
func (n *Node) usesPrerelease050() bool {
	return n.machine.GetClusterVersion() >= clusterVersionPrerelease050
}

// clusterVersion050 is the cluster version of release 0.5.0.
const clusterVersion050 = changeset.Format050

// UsesRelease050 reports whether every member supports the messages and records that release 0.5.0 added.
func (n *Node) UsesRelease050() bool { return n.machine.GetClusterVersion() >= clusterVersion050 }

// UsesRelease060 reports whether every member supports the messages and records that release 0.6.0 added.
func (n *Node) UsesRelease060() bool { return n.machine.GetClusterVersion() >= changeset.Format060 }

// supportsStatementOptions reports whether leader runs release 0.4.0 or later. The cluster version alone
// would leave column types unenforced in the first second of a new cluster.
func (n *Node) supportsStatementOptions(ctx context.Context, leader *forward.Client) (bool, error) {
	if n.UsesRelease040() {
		return true, nil
	}
	report, err := n.sendReport(ctx, leader)
	return report.MaxClusterVersion >= clusterVersion040, err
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
// On every node, it enables the peer messages of the cluster version.
func (n *Node) raiseClusterVersion(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		if n.UsesRelease040() {
			n.replicator.EnableQuorumReads()
		}
		state, commonVersion := n.replicator.State(), uint64(changeset.LatestFormat)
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
}
