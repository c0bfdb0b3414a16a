package replicator

import (
	"time"

	"quorate/internal/consensus/replica"
)

// RequestBootstrap lets the process create a cluster within the returned duration.
func (r *Replicator) RequestBootstrap() (validity time.Duration) {
	r.update(func(core *replica.Replica) { validity = core.RequestBootstrap() })
	return validity
}
