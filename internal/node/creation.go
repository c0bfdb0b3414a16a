package node

import (
	"context"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
)

func (n *Node) hasCluster() bool { return n.replicator.State().ClusterID != membership.ClusterID{} }

// CreateCluster implements service.Cluster. It waits twice as long as its request to the replica is
// valid, so a failed call starts no election later.
func (n *Node) CreateCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*n.replicator.RequestBootstrap())
	defer cancel()
	for !n.hasCluster() {
		if !timeutil.Sleep(ctx, changePollInterval) {
			return query.NewError(query.ClassUnavailable, "the cluster has not formed. %s", n.GetStatus().Reason)
		}
	}
	return nil
}

func (n *Node) warnAboutAutomaticBootstrap() {
	if n.config.BootstrapExpect > 0 && n.archives.archiver == nil && n.hasCluster() {
		n.config.Logger.Warn("remove --bootstrap-expect: the cluster exists, and the flag would replace it by an empty one if every host were reimaged")
	}
}
