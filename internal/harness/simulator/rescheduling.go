package simulator

import (
	"errors"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem/memoryfs"
)

// stopGracefully models SIGTERM. It calls onStopped unless another fault stops the process first.
func (h *host) stopGracefully(onStopped func()) {
	stopping := h.process
	if stopping == nil || stopping.isPaused() || stopping.isStopping {
		return
	}
	h.cluster.traceEvent(h, "graceful stop")
	stopping.isStopping = true
	stopping.replica.StartDeparture()
	stopping.collectOutputs()
	var pollDeparture func()
	pollDeparture = func() {
		witnesses, isFinished := stopping.replica.DepartureResult()
		if !isFinished || len(stopping.writes) > 0 {
			h.cluster.scheduleEvent(h.cluster.tickInterval, stopping, pollDeparture)
			return
		}
		if witnesses != nil {
			stopping.writeShutdownRecord(witnesses)
		}
		h.killProcess()
		onStopped()
	}
	pollDeparture()
}

func (p *process) writeShutdownRecord(witnesses []raft.WitnessID) {
	cluster := p.host.cluster
	cluster.statistics.ShutdownRecordCount++
	cluster.traceEvent(p.host, "shutdown record with %d witnesses", len(witnesses))
	p.runEscrowWrite(func() error { return p.store.WriteShutdownRecord(witnesses) })
}

// finishRedemption stores the verdict and opens the disk again, as a node does.
func (p *process) finishRedemption(isRedeemed bool) {
	if isRedeemed {
		p.host.cluster.statistics.RedemptionCount++
	}
	p.host.cluster.traceEvent(p.host, "shutdown record redeemed: %t", isRedeemed)
	p.runEscrowWrite(func() error { return p.store.FinishRedemption(isRedeemed) })
	p.host.killProcess()
	p.host.scheduleStart(time.Millisecond)
}

func (p *process) runEscrowWrite(write func() error) {
	cluster := p.host.cluster
	if cluster.beforeEscrowWrite != nil {
		cluster.beforeEscrowWrite(p.host)
	}
	if err := write(); err != nil && !errors.Is(err, errInjected) {
		cluster.reportViolation(ViolationInternalError, "%s: %v", p.host, err)
	}
}

// changeTmpfs moves the volume of a stopped process to a host with tmpfs. The former host keeps its own.
func (h *host) changeTmpfs(tmpfs *memoryfs.FileSystem) {
	h.formerTmpfs = slices.DeleteFunc(append(h.formerTmpfs, h.tmpfs), func(former *memoryfs.FileSystem) bool { return former == tmpfs })
	h.tmpfs = tmpfs
}

// rescheduleTarget stops target gracefully and starts it in place, on a new host or on a former one.
// The stopped disk is often copied, and a further fault often follows at once.
func (r *randomRun) rescheduleTarget(target *host) {
	stopping := target.process
	target.stopGracefully(func() {
		stopped := image{target.takeImage(), stopping.store.Lineage[0]}
		r.images[target.nodeID] = append(r.images[target.nodeID], stopped)
		target.changeTmpfs(drawElement(r.simulation, append([]*memoryfs.FileSystem{target.tmpfs, memoryfs.NewTmpfs()}, target.formerTmpfs...)...))
		target.scheduleStart(r.drawOutage() / 4)
		if !r.isRecovering && target.findClone() == nil && r.drawChance(0.3) && r.budget.admitLoss(target, false) {
			target.isDamaged = true
			target.startClone(stopped.volume)
		}
		r.scheduleEvent(r.drawOutage()/4, nil, func() { r.injectFault(drawElement(r.simulation, target, r.drawHost())) })
	})
}

// rescheduleLastVoter first kills every voter that the quorum can spare, so that target writes a shutdown record.
func (r *randomRun) rescheduleLastVoter(target *host) {
	if target.process == nil {
		return
	}
	members := target.process.state.LatestView.Members
	others := slices.DeleteFunc(slices.Clone(r.members), func(member *host) bool {
		return member == target || member.process == nil || !members.HasVoter(member.process.self.Incarnation())
	})
	r.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	for _, spare := range others[min(members.QuorumSize()-1, len(others)):] {
		spare.killProcess()
		spare.scheduleStart(400*time.Millisecond + r.drawOutage())
	}
	r.rescheduleTarget(target)
}

// damageWitnessRecord deletes the witness record of target or flips one of its bytes.
func (r *randomRun) damageWitnessRecord(target *host) {
	for _, path := range target.tmpfs.ListPaths() {
		switch {
		case !strings.HasSuffix(path, "/witness"):
		case r.drawChance(0.5):
			r.traceEvent(target, "deleted %s: %v", path, target.tmpfs.Remove(path))
		default:
			r.traceEvent(target, "flipped a byte of %s: %v", path, target.tmpfs.FlipByte(path, r.random.Int64N(64)))
		}
	}
}
