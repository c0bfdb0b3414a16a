package replicator

import (
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
)

// RequestBootstrap lets the process create a cluster within the returned duration.
func (r *Replicator) RequestBootstrap() (validity time.Duration) {
	r.update(func(core *replica.Replica) { validity = core.RequestBootstrap() })
	return validity
}

// TransferImpairedLeadership starts a handover to target, or to another voter if target has no quorum without this process.
func (r *Replicator) TransferImpairedLeadership(target membership.NodeID) (err error) {
	r.update(func(core *replica.Replica) { err = core.TransferImpairedLeadership(target) })
	return err
}
