package node

import (
	"context"
	"net"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/peer/transport"
	"quorate/internal/security"
)

func (n *Node) buildTransportOptions() transport.Options {
	return transport.Options{
		ClusterName: n.config.ClusterName, Process: n.self, TLS: n.config.PeerTLS, Logger: n.config.Logger,
		VerifyPeer: n.verifyPeerAccount, CheckEarlierRelease: n.versions.checkEarlierRelease,
		OnMessage: func(message raft.Message) {
			n.fences.watcher.Hold()
			n.replicator.Step(message)
		},
		OnDisconnect: func(process *membership.Process) {
			n.router.ReportDisconnect(process)
			n.replicator.ReportDisconnect(process)
		},
		Handlers: map[transport.StreamKind]transport.StreamHandler{
			transport.StreamForward:  n.serveForwardStream,
			transport.StreamSnapshot: n.serveSnapshotStream,
		},
	}
}

// verifyPeerAccount keeps other accounts of the host from the peer port of a cluster without peer TLS.
func (n *Node) verifyPeerAccount(connection net.Conn) error {
	if n.config.PeerTLS != nil || n.config.IsInsecure {
		return nil
	}
	return security.VerifyLocalPeer(connection)
}

func (n *Node) serveForwardStream(ctx context.Context, connection net.Conn, remote *membership.Process) {
	peerRouter := n.router.ForPeer(remote)
	if err := forward.Serve(ctx, connection, peerRouter, peerRouter.HandleCall); err != nil {
		n.config.Logger.Debug("forward stream ended", "peer", remote.NodeID, "error", err)
	}
}

func (n *Node) serveSnapshotStream(ctx context.Context, connection net.Conn, remote *membership.Process) {
	if err := n.machine.ServeSnapshot(ctx, connection); err != nil {
		n.config.Logger.Warn("sending a snapshot failed", "peer", remote.NodeID, "error", err)
	}
}

func (n *Node) dialSnapshotSource(ctx context.Context, address string) (net.Conn, error) {
	connection, remote, err := n.transport.Dial(ctx, address, transport.StreamSnapshot)
	if err != nil {
		return nil, err
	}
	if err := transport.VerifyAddress(remote, address); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// followState logs each change of leader or view and keeps the leader link current.
func (n *Node) followState(ctx context.Context) {
	defer n.router.SetLeader(nil, nil)
	spares, dialTicks := &spareClients{subsystems: n.subsystems}, time.Tick(spareDialInterval)
	defer spares.closeClients()
	for previous := (&replicator.State{}); ; {
		state := n.replicator.State()
		if target := state.ForwardingTarget; target == nil || state.IsLeader {
			n.router.SetLeader(nil, nil)
		} else if !n.router.ForwardsTo(target) {
			n.router.SetLeader(target, spares.takeClient(target))
		}
		n.locks.recordSuspicion(state)
		n.router.RetryHeldRequests()
		n.logElectionSteps(previous, state)
		n.logStallChange(&previous.State, &state.State)
		if state.LatestView != previous.LatestView {
			n.transport.SetMembers(n.listPeerAddresses(state.LatestView))
		}
		if view := state.CommittedView; view != previous.CommittedView && view.Index > 0 && !view.IsJoint() {
			n.config.Logger.Info("membership committed", "index", view.Index, "reason", view.Reason)
		}
		select {
		case <-ctx.Done():
			return
		case <-state.Changed:
		case <-dialTicks:
			spares.connectVoters(state)
		}
		previous = state
	}
}

func (n *Node) logElectionSteps(previous, state *replicator.State) {
	logger := n.config.Logger
	if state.IsLeaderSuspected && !previous.IsLeaderSuspected {
		logger.Debug("leader suspected", "timeout", n.replicator.GetStatistics().SuspicionTimeout)
	}
	if state.Term != previous.Term {
		logger.Debug("term started", "term", state.Term)
	}
	if leaderID := getLeaderID(&state.State); leaderID != getLeaderID(&previous.State) {
		logger.Info("leader changed", "leader", leaderID, "term", state.Term, "previous_leader_suspected", previous.IsLeaderSuspected)
	}
	if state.TermCommitIndex > previous.TermCommitIndex {
		logger.Debug("first entry of the term committed")
	}
}

func getLeaderID(state *raft.State) string {
	if state.Leader == nil {
		return ""
	}
	return string(state.Leader.NodeID)
}

func (n *Node) logStallChange(previous, current *raft.State) {
	switch explanation := replica.ExplainStall(current); explanation {
	case replica.ExplainStall(previous):
	case "":
		n.config.Logger.Info("the node is no longer stalled")
	default:
		n.config.Logger.Warn("the node is stalled", "reason", explanation)
	}
}
