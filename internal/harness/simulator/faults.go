package simulator

import (
	"slices"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
)

// fault strikes victim, or does nothing if it does not apply.
type fault func(run *randomRun, victim *host)

// drawFaults returns a random multiset of the faults.
func drawFaults(s *simulation) []fault {
	faults := []fault{(*randomRun).recordImages, (*randomRun).destroyClone}
	for _, optional := range []fault{
		(*randomRun).killVictim, (*randomRun).rebootVictim, (*randomRun).killAll, (*randomRun).rebootAll,
		(*randomRun).interruptStart, (*randomRun).pauseVictim, (*randomRun).resetVictimConnections,
		(*randomRun).isolateVictim, (*randomRun).partitionNetwork, (*randomRun).moveVictim,
		(*randomRun).wipeVictim, (*randomRun).restoreInPlace, (*randomRun).restoreElsewhere, (*randomRun).cloneVictim,
		(*randomRun).failWrite, (*randomRun).damageFile, (*randomRun).damageVictimDatabase,
		(*randomRun).transferLeadership, (*randomRun).changeMembership, (*randomRun).injectPartialFault,
		(*randomRun).rescheduleTarget, (*randomRun).rescheduleLastVoter, (*randomRun).rescheduleLastVoter, (*randomRun).damageWitnessRecord,
	} {
		for range drawElement(s, 0, 0, 1, 3) {
			faults = append(faults, optional)
		}
	}
	return faults
}

func (r *randomRun) injectFault(victim *host) {
	if !r.isRecovering && slices.Contains(r.members, victim) {
		r.statistics.FaultCount++
		drawElement(r.simulation, r.faults...)(r, victim)
	}
}

func (r *randomRun) drawOutage() time.Duration {
	return r.drawDuration(drawElement(r.simulation, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second))
}

func (r *randomRun) killVictim(victim *host) {
	victim.killProcess()
	victim.scheduleStart(r.drawOutage())
}

func (r *randomRun) rebootVictim(victim *host) {
	victim.cutPower()
	victim.scheduleStart(r.drawOutage())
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

// interruptStart stops victim, and stops it again in the middle of its next start.
func (r *randomRun) interruptStart(victim *host) {
	drawElement(r.simulation, r.killVictim, r.rebootVictim)(victim)
	victim.injectIOFailure(10)
	victim.startProcess()
	drawElement(r.simulation, r.killVictim, r.rebootVictim)(victim)
}

// pauseVictim suspends the process. A read is waiting when it resumes.
func (r *randomRun) pauseVictim(victim *host) {
	if paused := victim.process; paused != nil && !paused.isPaused() {
		paused.pausedUntil = r.now + r.drawOutage()
		r.traceEvent(victim, "paused until %s", paused.pausedUntil)
		r.scheduleEvent(paused.pausedUntil-r.now, paused, func() { paused.submitRead() })
	}
}

func (r *randomRun) resetVictimConnections(victim *host) {
	if victim.process != nil {
		r.traceEvent(victim, "connections reset")
		r.resetConnections(victim.process)
	}
}

// isolateVictim cuts victim off in one direction or both.
func (r *randomRun) isolateVictim(victim *host) {
	r.setLinks(victim, drawElement(r.simulation, links{}, links{send: 0xff}, links{receive: 0xff}), 2*r.drawOutage())
}

// partitionNetwork splits the hosts into two sides. Some reach both, in one direction or both.
func (r *randomRun) partitionNetwork(*host) {
	left, right, outage := links{1, 1}, links{2, 2}, 2*r.drawOutage()
	for _, member := range r.members {
		r.setLinks(member, drawElement(r.simulation, left, left, left, right, right, right, links{3, 3}, links{1, 3}, links{3, 2}), outage)
	}
}

func (r *randomRun) setLinks(victim *host, restricted links, duration time.Duration) {
	victim.links = restricted
	r.traceEvent(victim, "links %+v until %s", restricted, r.now+duration)
	r.scheduleEvent(duration, nil, func() {
		if victim.links == restricted {
			victim.links = fullyConnected
		}
	})
}

// canVacateAddress keeps a join list of plain addresses usable: bootstrap needs all of them.
func (r *randomRun) canVacateAddress(victim *host) bool {
	return r.fixedHost == nil || victim != r.fixedHost && r.checker.lastCommit() > 0
}

// moveVictim gives victim another address. A node of the neighbouring cluster takes the old one.
func (r *randomRun) moveVictim(victim *host) {
	if !r.canVacateAddress(victim) {
		return
	}
	vacated := victim.address
	victim.changeAddress(r.findFreeAddress())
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
	case len(view.Removed) > 0 && r.drawChance(0.5):
		return leader.replica.ReadmitMember(drawElement(r.simulation, view.Removed...))
	case canRemove && r.drawChance(0.3):
		return leader.replica.RemoveMember(nodeID, membership.Incarnation{})
	case !view.HasSlot(otherID) || canRemove && r.drawChance(0.3):
		return leader.replica.ReplaceMember(nodeID, otherID)
	}
	return leader.replica.ResizeCluster(r.budget.minSlotCount + r.random.IntN(3))
}
