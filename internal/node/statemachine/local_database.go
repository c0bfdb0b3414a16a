package statemachine

import (
	"sync/atomic"

	"quorate/internal/consensus/raft"
	"quorate/internal/node/clusterclock"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// localDatabase implements pipeline.Database on the page store. It belongs to the apply goroutine.
type localDatabase struct {
	machine *Machine
	applier *changeset.Applier
	// position follows each applied entry, so it can be ahead of the latest version.
	position position
	metadata []byte

	// At most one of the next two fields is set. They are what the next publication includes.
	accepted        *pagestore.Change
	hasAppliedParts bool

	observation observation
	proposer    proposer // It is zero unless the writer runs.

	// Any goroutine may use the next two fields.
	clock          clusterclock.Clock
	hasClockPoller atomic.Bool
}

func (d *localDatabase) DiscardSealed() error { return d.machine.Writer.Discard() }

func (d *localDatabase) AcceptSealed(batch *writer.Batch) { d.accepted = batch.Change }

func (d *localDatabase) ApplyPart(body []byte) error {
	d.hasAppliedParts = d.hasAppliedParts || len(body) > 0
	return d.applier.Add(body)
}

func (d *localDatabase) DropParts() {
	d.hasAppliedParts = false
	d.applier.Rollback()
}

func (d *localDatabase) RecordEntry(entry raft.Entry, header changeset.Header, version uint64) error {
	d.position.Index, d.position.Term, d.position.version = entry.Index, entry.Term, version
	d.raiseClusterVersion(header.Format)
	if header.IsFinal && d.proposer.done == nil { // A proposer has stamped later changesets.
		d.clock.ObserveCommit(header.UnixMilliseconds)
	}
	if header.IsFinal && d.position.clusterVersion >= indexRunsClusterVersion {
		d.position.indexRuns.recordChangeset(version, uint64(entry.Index))
	}
	isObservedEnd, err := d.observation.recordPart(entry, header)
	switch {
	case err != nil:
		return err
	case entry.Kind == raft.EntryView:
		return d.recordView(entry.Data)
	case entry.Kind == raft.EntryNoOp:
		return d.recordAnnotation(entry)
	case entry.Kind == raft.EntryCommand && !header.IsFinal: // The parts of a large change must not accumulate in memory.
		return d.applier.Flush()
	case header.IsVerification:
		if err := d.Publish(); err != nil {
			return err
		}
		d.machine.verifications.add(d.machine.Store.Acquire())
	case isObservedEnd:
		return d.Publish()
	}
	return nil
}

func (d *localDatabase) Publish() error {
	d.observation.publishing.Lock()
	defer d.observation.publishing.Unlock()
	d.metadata = d.position.appendMetadata(d.metadata[:0])
	if err := d.publishVersion(uint64(d.position.Index)); err != nil {
		return err
	}
	d.accepted, d.hasAppliedParts = nil, false
	d.machine.Database.RecordPublication(uint64(d.position.Index))
	defer d.finishObservation()
	return d.machine.Database.RefreshCatalog()
}

func (d *localDatabase) publishVersion(index uint64) error {
	store := d.machine.Store
	switch {
	case d.accepted != nil:
		return store.Publish(d.accepted, index, d.metadata)
	case !d.hasAppliedParts:
		return store.Relabel(index, d.metadata)
	}
	if err := d.applier.Flush(); err != nil {
		return err
	}
	return store.Writer().Commit(index, d.metadata)
}
