package statemachine

import (
	"context"
	"sync"

	"quorate/internal/consensus/raft"
	"quorate/internal/sql/database"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// Publication is the step from one published index to the next.
type Publication struct {
	PreviousIndex, Index uint64
	// Timeline is the ID of the timeline at Index.
	Timeline uint64
	// IsObserved says that the step has at most one changeset, at Index.
	IsObserved bool
	// IsCatchUp says that the step leads to the state at the start of the process or to a snapshot, or replays the log after one.
	IsCatchUp bool
	// The other fields are set if an observed step has a changeset. The observer must release the versions. Records is that of Before.
	Before, After    *pagestore.Version
	Records          database.Records
	Targets          []changeset.Target
	UnixMilliseconds int64
}

// Observer follows the published versions. The apply goroutine calls all methods but Sync, so they must not block.
type Observer interface {
	Observe(step Publication)
	// NeedsChangesets reports whether the next step is to be observed. records are those of the latest version. While isReplaying,
	// a step that is not observed applies thousands of changesets at once.
	NeedsChangesets(records database.Records, isReplaying bool) bool
	// IsBehind postpones the application of further entries.
	IsBehind() bool
	// Sync returns once what the observer has derived from the steps so far is durable. A checkpoint waits for it, because the
	// changesets before a checkpoint are not applied again after a crash.
	Sync(ctx context.Context)
}

// observation is the state of the next Publication.
type observation struct {
	observer Observer
	// publishing is held from the publication of a version until the observer has it.
	publishing sync.Mutex
	// next.Before is pinned while next.IsObserved.
	next         Publication
	hasChangeset bool
}

// SetObserver must precede Run.
func (m *Machine) SetObserver(observer Observer) {
	m.local.observation.observer = observer
	m.local.restartObservation()
}

// restartObservation follows a change of the database that is no changeset.
func (d *localDatabase) restartObservation() {
	if o := &d.observation; o.observer != nil {
		o.releaseVersion()
		o.next.IsCatchUp = true
		d.finishObservation()
	}
}

func (o *observation) releaseVersion() {
	if o.next.IsObserved {
		o.next.Before.Release()
	}
	o.next, o.hasChangeset = Publication{PreviousIndex: o.next.PreviousIndex}, false
}

// recordPart reports whether entry ends an observed changeset, which must then be published by itself.
func (o *observation) recordPart(entry raft.Entry, header changeset.Header) (isComplete bool, _ error) {
	if !o.next.IsObserved || entry.Kind != raft.EntryCommand {
		return false, nil
	}
	_, body, err := changeset.SplitEntry(entry.Data)
	if err != nil {
		return false, err
	}
	if header.Part == 0 { // The parts of an unfinished changeset have been dropped.
		o.next.Targets = nil
	}
	o.next.UnixMilliseconds, o.hasChangeset = header.UnixMilliseconds, header.IsFinal
	return header.IsFinal, changeset.VisitOperations(body, func(target changeset.Target, _ []byte) { o.next.Targets = append(o.next.Targets, target) })
}

// finishObservation follows each publication.
func (d *localDatabase) finishObservation() {
	o, m := &d.observation, d.machine
	if o.observer == nil {
		return
	}
	step := o.next
	if step.Index, step.Timeline = uint64(d.position.Index), d.position.view.GetTimeline().ID; o.hasChangeset {
		step.After, o.next.IsObserved = m.Store.Acquire(), false
	} else {
		step.Before = nil
	}
	o.releaseVersion()
	o.observer.Observe(step)
	if records := m.Database.Catalog().Records; o.observer.NeedsChangesets(records, m.isReplaying) {
		o.next = Publication{IsObserved: true, Before: m.Store.Acquire(), Records: records}
	}
	o.next.PreviousIndex, o.next.IsCatchUp = step.Index, m.isReplaying
}

func (o *observation) isBehind() bool { return o.observer != nil && o.observer.IsBehind() }

// writeCheckpoint passes version to write once the observer no longer depends on the log before it.
func (m *Machine) writeCheckpoint(ctx context.Context, version *pagestore.Version, write func(context.Context, *pagestore.Version) error) error {
	if o := &m.local.observation; o.observer != nil {
		o.publishing.Lock()
		o.publishing.Unlock() //nolint:staticcheck // It only waits for a publication in progress.
		o.observer.Sync(ctx)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return write(ctx, version)
}
