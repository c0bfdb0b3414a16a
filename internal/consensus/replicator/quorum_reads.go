package replicator

import "quorate/internal/consensus/replica"

// EnableQuorumReads lets a follower confirm reads in one round trip. Every member must run 0.4.0 or later.
func (r *Replicator) EnableQuorumReads() { r.update((*replica.Replica).EnableQuorumReads) }
