package simulator

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/raft"
)

// database is one published version.
type database struct {
	base raft.Base
	hash uint64 // A hash of every entry up to base.
	// version counts the changesets up to base. See versionStore for content.
	version, content uint64
}

func (d *database) applyEntry(entry raft.Entry) {
	d.base.Index, d.base.Term = entry.Index, entry.Term
	d.hash = xxh3.HashSeed(entry.Data, d.hash+uint64(entry.Term))
	if entry.Kind == raft.EntryView {
		d.base.View = entry.Data
	}
}

// openDatabase loads the checkpoint and reconciles it with the log.
func (p *process) openDatabase() {
	p.database = p.host.volume.checkpoint
	p.resetVersions()
	if !p.hasDatabase(p.store.Restored.Base.Index) {
		p.damageDatabase()
	} else if p.database.base.Index > 0 {
		p.installSnapshot(p.database)
	}
}

// hasDatabase reports whether the database covers the entries up to logBaseIndex, which the log lacks.
func (p *process) hasDatabase(logBaseIndex raft.Index) bool {
	return p.database.base.Index >= logBaseIndex
}

func (p *process) damageDatabase() {
	p.host.cluster.traceEvent(p.host, "database damaged")
	p.database, p.host.volume.checkpoint, p.unapplied = database{}, database{}, nil
	p.resetVersions()
	p.replica.SetDatabaseUsable(false)
}

func (p *process) takeCommitted() {
	const maxBatchBytes = 1024
	if p.host.isApplySuspended {
		return
	}
	cluster := p.host.cluster
	for entries := p.replica.TakeCommitted(maxBatchBytes); entries != nil; entries = p.replica.TakeCommitted(maxBatchBytes) {
		for _, entry := range entries {
			cluster.checker.checkCommittedEntry(p, entry)
		}
		if len(p.unapplied) == 0 {
			cluster.scheduleEvent(p.host.entryApplyDelay+cluster.drawDuration(cluster.applyDelay), p, p.applyEntries)
		}
		p.unapplied = append(p.unapplied, entries...)
	}
}

func (p *process) applyEntries() {
	if len(p.unapplied) == 0 {
		return
	}
	cluster, entryCount := p.host.cluster, len(p.unapplied)
	if p.host.entryApplyDelay > 0 && entryCount > 1 {
		entryCount = 1
		cluster.scheduleEvent(p.host.entryApplyDelay, p, p.applyEntries)
	}
	p.checkPipelineError(p.versions.pipeline.ApplyEntries(p.unapplied[:entryCount]))
	p.unapplied = slices.Delete(p.unapplied, 0, entryCount)
	p.replica.ReportApplied(p.versions.next.base.Index)
	p.observeLeadership()
	if !cluster.drawChance(cluster.checkpointRate) {
		return
	}
	p.writeCheckpoint()
	p.replica.Compact(p.database.base.Index, cluster.drawChance(cluster.forcedCompactionRate))
	if _, err := p.store.Maintain(); err != nil && !errors.Is(err, errInjected) {
		cluster.reportViolation(ViolationInternalError, "maintain the log of %s: %v", p.host, err)
	}
}

// fetchSnapshot starts a transfer if the replica needs one and a source can provide it.
func (p *process) fetchSnapshot() {
	if p.isFetchingSnapshot {
		return
	}
	cluster := p.host.cluster
	need, _ := p.replica.SnapshotNeed()
	for _, address := range need.Sources {
		source := cluster.findProcess(p.host, address)
		if source == nil || source.host.cluster != cluster || source.database.base.Index < need.MinIndex {
			continue
		}
		snapshot := source.database
		if err := p.replica.CheckSnapshot(snapshot.base); errors.Is(err, raft.ErrForeignSnapshot) {
			cluster.reportViolation(ViolationLostCommit, "%s: %v", p.host, err)
		}
		p.isFetchingSnapshot = true
		_ = p.replica.BeginSnapshot(snapshot.base) // installSnapshot meets the same error.
		cluster.scheduleEvent(cluster.snapshotDelay/2+cluster.drawDuration(cluster.snapshotDelay/2), p, func() {
			p.isFetchingSnapshot = false
			cluster.statistics.SnapshotCount++
			cluster.traceEvent(p.host, "snapshot at index %d", snapshot.base.Index)
			p.installSnapshot(snapshot)
			if cluster.onTransition != nil {
				cluster.onTransition(p.host)
			}
		})
		return
	}
}

func (p *process) installSnapshot(snapshot database) {
	if err := p.replica.InstallSnapshot(snapshot.base); err != nil {
		if !errors.Is(err, raft.ErrSnapshotTooOld) {
			p.host.cluster.reportViolation(ViolationLostCommit, "%s: %v", p.host, err)
		}
		return
	}
	p.database, p.host.volume.checkpoint, p.unapplied = snapshot, snapshot, nil
	p.resetVersions()
	p.replica.SetDatabaseUsable(true)
}
