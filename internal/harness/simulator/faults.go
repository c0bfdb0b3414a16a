package simulator

import (
	"slices"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
)

// fault affects target, or does nothing if it does not apply.
type fault func(run *randomRun, target *host)

// drawFaults returns a random multiset of the faults.
func drawFaults(s *simulation) []fault {
	faults := []fault{(*randomRun).recordImages, (*randomRun).destroyClone}
	for _, optional := range []fault{
		(*randomRun).killTarget, (*randomRun).rebootTarget, (*randomRun).killAll, (*randomRun).rebootAll,
		(*randomRun).interruptStart, (*randomRun).pauseTarget, (*randomRun).resetTargetConnections,
		(*randomRun).isolateTarget, (*randomRun).partitionNetwork, (*randomRun).moveTarget,
		(*randomRun).wipeTarget, (*randomRun).restoreInPlace, (*randomRun).restoreElsewhere, (*randomRun).cloneTarget,
		(*randomRun).failWrite, (*randomRun).damageFile, (*randomRun).damageTargetDatabase,
		(*randomRun).transferLeadership, (*randomRun).changeMembership, (*randomRun).injectPartialFault,
		(*randomRun).rescheduleTarget, (*randomRun).rescheduleLastVoter, (*randomRun).rescheduleLastVoter, (*randomRun).damageWitnessRecord,
		(*randomRun).damageOldEntry, (*randomRun).recordTime,
	} {
		for range drawElement(s, 0, 0, 1, 3) {
			faults = append(faults, optional)
		}
	}
	return faults
}

func (r *randomRun) injectFault(target *host) {
	if !r.isRecovering && slices.Contains(r.members, target) {
		r.statistics.FaultCount++
		drawElement(r.simulation, r.faults...)(r, target)
	}
}

func (r *randomRun) drawOutage() time.Duration {
	return r.drawDuration(drawElement(r.simulation, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second))
}

func (r *randomRun) killTarget(target *host) {
	target.killProcess()
	target.scheduleStart(r.drawOutage())
}

func (r *randomRun) rebootTarget(target *host) {
	target.cutPower()
	target.scheduleStart(r.drawOutage())
}

func (r *randomRun) killAll(*host)   { r.stopAll((*host).killProcess) }
func (r *randomRun) rebootAll(*host) { r.stopAll((*host).cutPower) }

func (r *randomRun) stopAll(stopHost func(*host)) {
	outage := r.drawOutage() / 4
	for _, member := range r.members {
		stopHost(member)
		member.scheduleStart(r.drawDuration(outage))
	}
}

// interruptStart stops target, and stops it again in the middle of its next start.
func (r *randomRun) interruptStart(target *host) {
	drawElement(r.simulation, r.killTarget, r.rebootTarget)(target)
	target.injectIOFailure(10)
	target.startProcess()
	drawElement(r.simulation, r.killTarget, r.rebootTarget)(target)
}

// pauseTarget suspends the process. A read is waiting when it resumes.
func (r *randomRun) pauseTarget(target *host) {
	if paused := target.process; paused != nil && !paused.isPaused() {
		paused.pausedUntil = r.now + r.drawOutage()
		r.traceEvent(target, "paused until %s", paused.pausedUntil)
		r.scheduleEvent(paused.pausedUntil-r.now, paused, func() { paused.submitRead() })
	}
}

func (r *randomRun) resetTargetConnections(target *host) {
	if target.process != nil {
		r.traceEvent(target, "connections reset")
		r.resetConnections(target.process)
	}
}

// isolateTarget cuts target off in one direction or both.
func (r *randomRun) isolateTarget(target *host) {
	r.setLinks(target, drawElement(r.simulation, links{}, links{send: 0xff}, links{receive: 0xff}), 2*r.drawOutage())
}

// partitionNetwork splits the hosts into two sides. Some reach both, in one direction or both.
func (r *randomRun) partitionNetwork(*host) {
	left, right, outage := links{1, 1}, links{2, 2}, 2*r.drawOutage()
	for _, member := range r.members {
		r.setLinks(member, drawElement(r.simulation, left, left, left, right, right, right, links{3, 3}, links{1, 3}, links{3, 2}), outage)
	}
}

func (r *randomRun) setLinks(target *host, restricted links, duration time.Duration) {
	target.links = restricted
	r.traceEvent(target, "links %+v until %s", restricted, r.now+duration)
	r.scheduleEvent(duration, nil, func() {
		if target.links == restricted {
			target.links = fullyConnected
		}
	})
}

// canVacateAddress keeps a join list of plain addresses usable: bootstrap needs all of them.
func (r *randomRun) canVacateAddress(target *host) bool {
	return r.fixedHost == nil || target != r.fixedHost && r.checker.lastCommit() > 0
}

// moveTarget gives target another address. A node of the neighbouring cluster takes the old one.
func (r *randomRun) moveTarget(target *host) {
	if !r.canVacateAddress(target) {
		return
	}
	vacated := target.address
	target.changeAddress(r.findFreeAddress())
	if r.neighbour != nil {
		drawElement(r.simulation, r.neighbour.members...).changeAddress(vacated)
	}
}

func (r *randomRun) transferLeadership(target *host) {
	if leader := r.findLeader(); leader != nil && !leader.isPaused() {
		err := leader.replica.TransferLeadership(drawElement(r.simulation, "", target.nodeID))
		r.traceEvent(leader.host, "transfer: %v", err)
		leader.collectOutputs()
	}
}

// changeMembership sends one operator request to every process that believes that it leads.
func (r *randomRun) changeMembership(subject *host) {
	for _, member := range r.members {
		if leader := member.process; leader != nil && leader.state.IsLeader && !leader.isPaused() {
			result := r.requestChange(leader, subject.nodeID)
			r.traceEvent(member, "operator request for %s: %+v", subject.nodeID, result)
			leader.collectOutputs()
		}
	}
}

func (r *randomRun) requestChange(leader *process, nodeID membership.NodeID) autopilot.Result {
	view, otherID := leader.state.LatestView, r.drawHost().nodeID
	canRemove := !view.HasSlot(nodeID) || view.Members.CountSlots() > r.budget.minSlotCount
	switch {
	case r.hasRegions && r.drawChance(0.7):
		return leader.replica.SwitchRegion(drawElement(r.simulation, "", remoteRegion))
	case len(view.Removed) > 0 && r.drawChance(0.5):
		return leader.replica.ReadmitMember(drawElement(r.simulation, view.Removed...))
	case canRemove && r.drawChance(0.3):
		return leader.replica.RemoveMember(nodeID, membership.Incarnation{})
	case !view.HasSlot(otherID) || canRemove && r.drawChance(0.3):
		return leader.replica.ReplaceMember(nodeID, otherID)
	}
	return leader.replica.ResizeCluster(r.budget.minSlotCount + r.random.IntN(3))
}
