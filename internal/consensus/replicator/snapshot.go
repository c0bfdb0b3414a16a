package replicator

import (
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// CheckSnapshot is raft.Core.CheckSnapshot.
func (r *Replicator) CheckSnapshot(base raft.Base) error {
	return readReplica(r, func(core *replica.Replica) error { return core.CheckSnapshot(base) })
}
