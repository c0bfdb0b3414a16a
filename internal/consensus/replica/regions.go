package replica

import "quorate/internal/consensus/autopilot"

// SwitchRegion makes the members of region the voters.
func (r *Replica) SwitchRegion(region string) autopilot.Result {
	return r.runRequest(func(cluster *autopilot.Cluster) autopilot.Decision { return cluster.DecideSwitchover(region) })
}
