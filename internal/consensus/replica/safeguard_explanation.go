package replica

import "fmt"

// PhaseFenced is the Status.Phase of a member of a cluster that an operator has replaced.
const PhaseFenced = "fenced"

// explainSafeguards completes status with the rule against forks or damage that holds the process back, if any.
func (r *Replica) explainSafeguards(status *Status) {
	if fence := r.GetFence(); fence != nil {
		status.Phase = PhaseFenced
		status.Explanation = fmt.Sprintf("An operator replaced this cluster, %s, by cluster %[2]s, so this node serves nothing. Its disk may hold "+
			"writes that the successor lacks. To join the successor, start the node with an empty data directory. To put this cluster back "+
			"into service, stop the successor and restart every node with --lift-fence %[2]s.", fence.ReplacedID, fence.SuccessorID)
	} else if _, damage := r.GetLogDamage(); damage != nil && status.Phase == PhaseRepairing && damage.Last > status.Applied {
		status.Explanation += fmt.Sprintf(" Its log is damaged: %v.", damage)
	}
}
