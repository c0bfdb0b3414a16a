package replicator

import (
	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// The methods of this file are the only access to the replica from other packages. Unless stated,
// each calls the method of the same name on replica.Replica.

func readReplica[Result any](r *Replicator, read func(*replica.Replica) Result) Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return read(r.replica)
}

// GetLogState is like State, but includes the log indexes and takes the lock.
func (r *Replicator) GetLogState() raft.State { return readReplica(r, (*replica.Replica).State) }

// GetStatus returns a copy of the replica's status.
func (r *Replicator) GetStatus() replica.Status { return readReplica(r, (*replica.Replica).Status) }

// GetStatistics returns the replica's counters.
func (r *Replicator) GetStatistics() raft.Statistics {
	return readReplica(r, (*replica.Replica).Statistics)
}

// Step handles a message from a peer. The caller flushes the network.
func (r *Replicator) Step(message raft.Message) {
	r.updateWithoutFlush(func(core *replica.Replica) { core.Step(&message) })
}

// ReportDisconnect states that process has closed or reset a connection.
func (r *Replicator) ReportDisconnect(process *membership.Process) {
	r.update(func(core *replica.Replica) { core.ReportDisconnect(process) })
}

// TakeCommitted returns the next committed entries.
func (r *Replicator) TakeCommitted(maxBytes int) (entries []raft.Entry) {
	return readReplica(r, func(core *replica.Replica) []raft.Entry { return core.TakeCommitted(maxBytes) })
}

// ReportApplied states that the database has applied index, and reports whether a later entry has committed.
func (r *Replicator) ReportApplied(index raft.Index) (hasMore bool) {
	r.update(func(core *replica.Replica) {
		core.ReportApplied(index)
		hasMore = core.State().Commit > index
	})
	return hasMore
}

// CompactLog reports a checkpoint. It then compacts the log up to forcedIndex, and up to desiredIndex
// as far as no member needs the entries.
func (r *Replicator) CompactLog(checkpointIndex, forcedIndex, desiredIndex raft.Index) {
	r.update(func(core *replica.Replica) {
		core.ReportCheckpoint(checkpointIndex)
		core.Compact(forcedIndex, true)
		core.Compact(desiredIndex, false)
	})
}

// SetDatabaseUsable suspends or resumes serving and campaigning.
func (r *Replicator) SetDatabaseUsable(isUsable bool) {
	r.update(func(core *replica.Replica) { core.SetDatabaseUsable(isUsable) })
}

// SetDatabaseBlocked states whether the writer of the database waits for a disk that makes no progress.
func (r *Replicator) SetDatabaseBlocked(isBlocked bool) {
	r.update(func(core *replica.Replica) { core.SetDatabaseBlocked(isBlocked) })
}

// StartDeparture withdraws the process from consensus before a graceful stop.
func (r *Replicator) StartDeparture() { r.update((*replica.Replica).StartDeparture) }

// GetDepartureResult reports whether the departure has finished, and the witnesses of any shutdown record.
func (r *Replicator) GetDepartureResult() (witnesses []raft.WitnessID, isFinished bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.replica.DepartureResult()
}

// GetSnapshotNeed reports whether the database needs a snapshot, and from where.
func (r *Replicator) GetSnapshotNeed() (need raft.SnapshotNeed, isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.replica.SnapshotNeed()
}

// BeginSnapshot states that a snapshot at base is being received.
func (r *Replicator) BeginSnapshot(base raft.Base) (err error) {
	r.update(func(core *replica.Replica) { err = core.BeginSnapshot(base) })
	return err
}

// InstallSnapshot states that the database holds base. It is usable unless that fails.
func (r *Replicator) InstallSnapshot(base raft.Base) (err error) {
	r.update(func(core *replica.Replica) {
		err = core.InstallSnapshot(base)
		core.SetDatabaseUsable(err == nil)
	})
	return err
}

// RequireCommit is raft.Core.RequireCommit.
func (r *Replicator) RequireCommit(position raft.Position) {
	r.update(func(core *replica.Replica) { core.RequireCommit(position) })
}

// SuspendBootstrap keeps the process from creating a cluster, or lets it again.
func (r *Replicator) SuspendBootstrap(isSuspended bool) {
	r.update(func(core *replica.Replica) { core.SuspendBootstrap(isSuspended) })
}

// TransferLeadership starts a handover to target, or to any voter if that is empty.
func (r *Replicator) TransferLeadership(target membership.NodeID) (err error) {
	r.update(func(core *replica.Replica) { err = core.TransferLeadership(target) })
	return err
}

// ChangeMembers makes one attempt at an operator's request, such as Replica.RemoveMember.
func (r *Replicator) ChangeMembers(request func(*replica.Replica) autopilot.Result) (result autopilot.Result) {
	r.update(func(core *replica.Replica) { result = request(core) })
	return result
}
