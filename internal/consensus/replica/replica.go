// Package replica joins the consensus core, the token escrow, the membership policy and the placement
// policy into the deterministic state machine that both a real node and the simulator drive. It has no
// I/O, clock or goroutine.
package replica

import (
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/escrow"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
)

// Config holds the inputs of a Replica. Zero tuning fields take their defaults.
type Config struct {
	raft.Config
	Policy autopilot.Policy
	Escrow escrow.Config
	// ReadClock returns a precise monotonic time for measurements. Without it they have the resolution of the ticks.
	ReadClock func() time.Duration
}

// Replica is the consensus state of one process. It is not safe for concurrent use.
type Replica struct {
	*raft.Core
	// Placement receives the node's own conditions and has the verdicts.
	Placement *placement.Monitor

	self   *membership.Process
	escrow *escrow.Machine
	// cluster is reused by every observation.
	cluster autopilot.Cluster
}

// New returns the Replica of a process that has just started.
func New(config Config) (*Replica, error) {
	core, err := raft.NewCore(config.Config)
	if err != nil {
		return nil, err
	}
	return &Replica{
		Core: core, self: config.Self, escrow: escrow.NewMachine(config.Escrow, config.Self, core),
		Placement: placement.NewMonitor(config.Self, core, config.ReadClock),
		cluster:   autopilot.Cluster{Policy: config.Policy.WithDefaults()},
	}, nil
}

// Step processes message. It keeps the entries' data, but not message itself.
func (r *Replica) Step(message *raft.Message) {
	if message.Kind.IsHealth() {
		r.Placement.Step(message)
		return
	}
	r.escrow.Step(message)
	if !message.Kind.IsEscrow() {
		r.Core.Step(message)
	}
}

// TakeWrites is raft.Core.TakeWrites. The caller persists one batch at a time.
func (r *Replica) TakeWrites(buffer []raft.Write) ([]raft.Write, uint64) {
	writes, sequence := r.Core.TakeWrites(buffer)
	if len(writes) > len(buffer) {
		r.Placement.BeginSync(writes[len(buffer):])
	}
	return writes, sequence
}

// ReportDurable is raft.Core.ReportDurable.
func (r *Replica) ReportDurable(sequence uint64) {
	r.Placement.EndSync()
	r.Core.ReportDurable(sequence)
}

// StartDeparture is escrow.Machine.StartDeparture.
func (r *Replica) StartDeparture() { r.escrow.StartDeparture() }

// DepartureResult is escrow.Machine.DepartureResult.
func (r *Replica) DepartureResult() (witnesses []raft.WitnessID, isFinished bool) {
	return r.escrow.DepartureResult()
}

// Tick advances the clock to now. On the leader it also starts the next automatic membership change.
func (r *Replica) Tick(now time.Time) {
	r.Core.Tick(now)
	r.escrow.Tick()
	r.Placement.Tick()
	if r.CanProposeView() {
		if next := r.observeCluster().PlanChange(); next != nil {
			r.ProposeView(next)
		}
	}
}

func (r *Replica) observeCluster() *autopilot.Cluster {
	r.cluster.View, r.cluster.Peers = r.State().LatestView, r.AppendPeers(r.cluster.Peers[:0])
	return &r.cluster
}

// SetFormerNodeID sets autopilot.Cluster.FormerNodeID for the following requests.
func (r *Replica) SetFormerNodeID(nodeID membership.NodeID) { r.cluster.FormerNodeID = nodeID }

// RemoveMember removes nodeID until it is readmitted. A nonzero incarnation must be the one in its
// row. Like the other operator requests it is idempotent, and the caller repeats it while it is pending.
func (r *Replica) RemoveMember(nodeID membership.NodeID, incarnation membership.Incarnation) autopilot.Result {
	return r.runRequest(func(cluster *autopilot.Cluster) autopilot.Decision { return cluster.DecideRemove(nodeID, incarnation) })
}

// ReadmitMember lets a removed nodeID join again.
func (r *Replica) ReadmitMember(nodeID membership.NodeID) autopilot.Result {
	return r.runRequest(func(cluster *autopilot.Cluster) autopilot.Decision { return cluster.DecideReadmit(nodeID) })
}

// ReplaceMember swaps oldID for newID once that has caught up.
func (r *Replica) ReplaceMember(oldID, newID membership.NodeID) autopilot.Result {
	return r.runRequest(func(cluster *autopilot.Cluster) autopilot.Decision { return cluster.DecideReplace(oldID, newID) })
}

// ResizeCluster sets the target voter count.
func (r *Replica) ResizeCluster(voterCount int) autopilot.Result {
	return r.runRequest(func(cluster *autopilot.Cluster) autopilot.Decision { return cluster.DecideResize(voterCount) })
}

func (r *Replica) runRequest(decideRequest func(*autopilot.Cluster) autopilot.Decision) autopilot.Result {
	switch state := r.State(); {
	case !state.IsLeader:
		return autopilot.Result{Outcome: autopilot.OutcomeNotLeader, Reason: "this node is not the leader"}
	case state.LatestView.IsStandalone():
		return autopilot.Result{
			Outcome: autopilot.OutcomeRefused, Reason: "a standalone node has no membership to change; use backup and restore",
		}
	case !r.CanProposeView():
		return autopilot.Result{Outcome: autopilot.OutcomePending, Reason: "a membership or leader change is waiting for a quorum"}
	}
	decision := decideRequest(r.observeCluster())
	if decision.Next != nil {
		r.ProposeView(decision.Next)
	}
	return decision.Result
}
