package simulator

import (
	"errors"
	"slices"
	"strings"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
)

// configureSafeguards does what a node does between the creation of its replica and its first input.
func (p *process) configureSafeguards() error {
	p.replica.ConfigureFencing(p.host.cluster.fencing)
	p.replica.SetLogAge(p.host.cluster.logAge)
	if p.host.cluster.usesTimelines {
		p.replica.EnableTimelines()
	}
	if p.host.cluster.exchangesCounters {
		p.replica.Placement.SetConditions(placement.Conditions{})
	}
	fence, err := p.store.ReadFence()
	if fence != nil {
		p.replica.ApplyFence(*fence)
	}
	return err
}

// tickSafeguards stores a fence, and writes the periodic checkpoint for which a damaged log waits.
func (p *process) tickSafeguards() {
	if fence := p.replica.GetFence(); fence != nil && !p.hasStoredFence {
		p.hasStoredFence = p.store.WriteFence(*fence) == nil
	}
	if _, damage := p.replica.GetLogDamage(); damage != nil && damage.Last > p.state.BaseIndex {
		p.writeCheckpoint()
	}
}

func (p *process) writeCheckpoint() {
	p.host.volume.checkpoint = p.database
	p.replica.ReportCheckpoint(p.database.base.Index)
}

// scrubLog returns the first damage in the log, or nil.
func (p *process) scrubLog() *raft.UnreadableError {
	for number, err := p.store.ScrubSegment(0); number > 0; number, err = p.store.ScrubSegment(number) {
		if found, isDamage := errors.AsType[*raft.UnreadableError](err); isDamage {
			return found
		}
	}
	return nil
}

func (h *host) listSegmentPaths() []string {
	return slices.DeleteFunc(h.volume.files.ListPaths(), func(path string) bool {
		return !strings.HasSuffix(path, ".log") || strings.Contains(path, "set-aside")
	})
}

// damageSealedSegment flips the byte at offset of path, and returns the finding of a scrub. It changes nothing and returns nil
// unless that damages an older segment whose entries the disk knows to be committed, and end at or before maxIndex.
func (h *host) damageSealedSegment(path string, offset int64, maxIndex raft.Index) *raft.UnreadableError {
	before, err := identity.Inspect(h.volume.files, dataDirectory)
	if err != nil || before.Damage != "" || h.process.scrubLog() != nil || h.volume.files.FlipByte(path, offset) != nil {
		return nil
	}
	found := h.process.scrubLog()
	if found == nil || found.Last == 0 || found.Last > min(maxIndex, before.Restored.Commit) || found.Last >= before.Restored.LastIndex {
		_ = h.volume.files.FlipByte(path, offset) // The first flip has succeeded.
		return nil
	}
	h.cluster.traceEvent(h, "flipped byte %d of %s: %v", offset, path, found)
	return found
}

// damageOldEntry damages an entry that the checkpoint of target covers. That is no loss, so any number of hosts may have it.
func (r *randomRun) damageOldEntry(target *host) {
	running := target.process
	if running == nil || running.isPaused() {
		return
	}
	path := drawElement(r.simulation, target.listSegmentPaths()...)
	found := target.damageSealedSegment(path, r.random.Int64N(segmentSize), target.volume.checkpoint.base.Index)
	if found != nil && r.drawChance(0.3) {
		running.replica.ReportLogDamage(found)
		running.collectOutputs()
	}
}

func (r *randomRun) recordTime(target *host) {
	if running := target.process; running != nil && !running.isPaused() {
		running.replica.ProposeTimeRecord()
		running.collectOutputs()
	}
}
