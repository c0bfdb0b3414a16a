package replicator

import (
	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/inflight"
)

// GetAssessment returns the latest comparison of the members with one atomic load. It is never nil.
func (r *Replicator) GetAssessment() *placement.Assessment { return r.assessment.Load() }

// SetConditions is placement.Monitor.SetConditions. Every member must support cluster version 6.
func (r *Replicator) SetConditions(conditions placement.Conditions) {
	r.update(func(core *replica.Replica) { core.Placement.SetConditions(conditions) })
}

// GetBatchWindow returns the limit on the leader's uncommitted batches.
func (r *Replicator) GetBatchWindow() inflight.Window {
	return inflight.NewWindow(r.GetAssessment().PathRoundTrip)
}
