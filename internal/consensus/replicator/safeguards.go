package replicator

import (
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// ApplyFence is raft.Core.ApplyFence.
func (r *Replicator) ApplyFence(fence membership.Fence) {
	r.update(func(core *replica.Replica) { core.ApplyFence(fence) })
}

// GetFence is raft.Core.GetFence.
func (r *Replicator) GetFence() *membership.Fence { return readReplica(r, (*replica.Replica).GetFence) }

// ReportLogDamage is raft.Core.ReportLogDamage.
func (r *Replicator) ReportLogDamage(found *raft.UnreadableError) {
	r.update(func(core *replica.Replica) { core.ReportLogDamage(found) })
}

// GetLogDamage is raft.Core.GetLogDamage.
func (r *Replicator) GetLogDamage() (findingCount uint64, latest *raft.UnreadableError) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.replica.GetLogDamage()
}

// EnableTimelines is raft.Core.EnableTimelines.
func (r *Replicator) EnableTimelines() { r.update((*replica.Replica).EnableTimelines) }

// SetLogAge is raft.Core.SetLogAge.
func (r *Replicator) SetLogAge(age raft.LogAge) {
	r.update(func(core *replica.Replica) { core.SetLogAge(age) })
}

// ProposeTimeRecord is raft.Core.ProposeTimeRecord.
func (r *Replicator) ProposeTimeRecord() { r.update((*replica.Replica).ProposeTimeRecord) }
