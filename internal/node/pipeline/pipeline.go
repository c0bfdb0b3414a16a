// Package pipeline holds the rules by which a node executes, publishes, discards and applies changes.
// It has no I/O, clock or goroutine, so the simulator runs the same rules as a real node.
//
//  1. A leader executes only once it has applied every entry of earlier terms.
//  2. Each sealed change names its term and its base version.
//  3. A change becomes visible, and its clients are answered, only after its final entry has committed.
//  4. Execution stops when the node no longer leads. Its sealed changes may still commit, so they stay
//     invisible until they do, or until an entry of a later term commits, which discards them.
//  5. That entry also drops the parts of a change whose final entry is missing.
package pipeline

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
	"quorate/internal/query"
	"quorate/internal/storage/changeset"
)

// AbandonTimeout is how long a former leader waits to learn the outcome of its entries.
const AbandonTimeout = 2 * time.Second

// ErrNotCommitted is the result of a batch that has not taken effect and never will.
var ErrNotCommitted = query.NewError(query.ClassUnavailable, "not executed: the node lost its leadership")

// Batch is a sealed change and the clients that wait for it.
type Batch interface {
	// Finish answers the clients. err is nil if the change was published at index.
	Finish(index uint64, err error)
}

// Database is the local database. A Pipeline calls it on the goroutine that applies entries.
type Database[B Batch] interface {
	// StartExecution makes it execute writes and pass each sealed change to Pipeline.Seal.
	StartExecution(term raft.Term) error
	// StopExecution returns once it makes no further call of Pipeline.Seal.
	StopExecution() error
	// DiscardSealed undoes every sealed change that has not been published.
	DiscardSealed() error
	// AcceptSealed makes the change of batch part of the next publication.
	AcceptSealed(batch B)
	// ApplyPart makes one part of a changeset part of the next publication.
	ApplyPart(body []byte) error
	// DropParts undoes the calls of ApplyPart since the last publication.
	DropParts()
	// RecordEntry makes entry the position of the next publication. header is zero unless entry is
	// part of a changeset, and version counts the changesets up to entry.
	RecordEntry(entry raft.Entry, header changeset.Header, version uint64) error
	// Publish makes everything accepted and applied visible to reads.
	Publish() error
}

type pendingBatch[B Batch] struct {
	batch       B
	term        raft.Term
	baseVersion uint64
	index       raft.Index // The index of its final entry, once that has committed.
	isFinished  bool
}

func (b *pendingBatch[B]) finish(index raft.Index, err error) {
	if !b.isFinished {
		b.isFinished = true
		b.batch.Finish(uint64(index), err)
	}
}

// Pipeline is used by one goroutine, except that another may call Seal and WithdrawLast.
type Pipeline[B Batch] struct {
	database Database[B]
	// version counts the changesets whose final entries have been applied.
	version uint64
	// partCount counts the applied entries of an unfinished changeset of partTerm.
	partCount uint64
	partTerm  raft.Term
	// sealedTerm is the term whose changes the database holds as sealed versions, or 0.
	sealedTerm  raft.Term
	isExecuting bool      // It implies that sealedTerm is not 0.
	stoppedAt   time.Time // When the node was found not to lead sealedTerm.
	committed   []*pendingBatch[B]

	mutex         sync.Mutex // Guards the fields below.
	sealedVersion uint64
	pending       []*pendingBatch[B] // The batches whose final entries may be in the log, in order.
}

// New returns the Pipeline of database, in which version changesets have taken effect.
func New[B Batch](database Database[B], version uint64) *Pipeline[B] {
	return &Pipeline[B]{database: database, version: version}
}

// HasSealedChanges reports whether the database may hold changes that are not published.
func (p *Pipeline[B]) HasSealedChanges() bool { return p.sealedTerm != 0 }

// ObserveLeadership starts or stops execution. leaderTerm is the term that the node leads, or 0.
// hasAppliedEarlierTerms says that the first entry of that term has been applied.
func (p *Pipeline[B]) ObserveLeadership(now time.Time, leaderTerm raft.Term, hasAppliedEarlierTerms bool) error {
	switch {
	case p.isExecuting && p.sealedTerm != leaderTerm:
		p.stoppedAt = now
		return p.StopExecution()
	case p.sealedTerm == 0 && leaderTerm != 0 && (hasAppliedEarlierTerms || mutation.IsEnabled(mutation.ExecuteBeforeEarlierTerms)):
		p.sealedTerm, p.sealedVersion = leaderTerm, p.version
		err := p.database.StartExecution(leaderTerm)
		p.isExecuting = err == nil
		return err
	case p.sealedTerm != 0 && !p.isExecuting && now.Sub(p.stoppedAt) > AbandonTimeout:
		p.Abandon("the node lost its leadership")
	}
	return nil
}

// StopExecution ends the execution of writes, if it is in progress.
func (p *Pipeline[B]) StopExecution() error {
	if !p.isExecuting {
		return nil
	}
	p.isExecuting = false
	err := p.database.StopExecution()
	if mutation.IsEnabled(mutation.RefuseBeforeLaterTerm) && len(p.pending) > 0 {
		p.pending[0].finish(0, ErrNotCommitted)
	}
	return err
}

func (p *Pipeline[B]) discardSealed() error {
	if err := p.StopExecution(); err != nil {
		return err
	}
	if p.partCount == 0 { // Otherwise everything accepted is already published.
		if err := p.publish(); err != nil {
			return err
		}
	}
	p.sealedTerm = 0
	for _, discarded := range p.pending {
		discarded.finish(0, ErrNotCommitted)
	}
	p.pending = nil
	if mutation.IsEnabled(mutation.KeepSealedAfterTerm) {
		return nil
	}
	return p.database.DiscardSealed()
}

// Seal returns the header for the entries of batch, which the caller must propose in the header's term.
func (p *Pipeline[B]) Seal(batch B) changeset.Header {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	header := changeset.Header{Term: uint64(p.sealedTerm), BaseVersion: p.sealedVersion}
	p.pending = append(p.pending, &pendingBatch[B]{batch: batch, term: p.sealedTerm, baseVersion: p.sealedVersion})
	p.sealedVersion++
	if mutation.IsEnabled(mutation.PublishBeforeCommit) {
		p.database.AcceptSealed(batch)
		_ = p.database.Publish()
	}
	if mutation.IsEnabled(mutation.AnswerBeforeCommit) {
		batch.Finish(0, nil)
	}
	return header
}

// WithdrawLast fails the batch of the last Seal, whose final entry was not appended to the log.
func (p *Pipeline[B]) WithdrawLast() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.pending) - 1
	p.pending[last].batch.Finish(0, ErrNotCommitted)
	p.pending = slices.Delete(p.pending, last, last+1)
}

// Abandon answers the batches whose outcome the node will not learn.
func (p *Pipeline[B]) Abandon(reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, abandoned := range slices.Concat(p.committed, p.pending) {
		abandoned.finish(0, query.NewError(query.ClassOutcomeUnknown, "outcome unknown: the write was proposed, then %s", reason))
	}
}

// Restart continues from a snapshot in which version changesets have taken effect. Execution must
// have stopped before the snapshot was installed.
func (p *Pipeline[B]) Restart(version uint64) {
	p.Abandon("a snapshot replaced the entry")
	p.version, p.partCount, p.sealedTerm, p.committed, p.pending = version, 0, 0, nil, nil
}

// ApplyEntries applies the next committed entries, publishes the result and answers the clients.
// After an error the caller must call StopExecution and Abandon, and needs a snapshot to continue.
func (p *Pipeline[B]) ApplyEntries(entries []raft.Entry) error {
	for _, entry := range entries {
		if err := p.endEarlierTerms(entry.Term); err != nil {
			return err
		}
		var header changeset.Header
		var err error
		if entry.Kind == raft.EntryCommand {
			header, err = p.applyPart(entry)
		}
		if err == nil {
			err = p.database.RecordEntry(entry, header, p.version)
		}
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.Index, err)
		}
	}
	if p.partCount > 0 && !mutation.IsEnabled(mutation.PublishUnfinishedChange) {
		return nil
	}
	return p.publish()
}

func (p *Pipeline[B]) publish() error {
	if err := p.database.Publish(); err != nil {
		return err
	}
	for _, published := range p.committed {
		published.finish(published.index, nil)
	}
	p.committed = slices.Delete(p.committed, 0, len(p.committed))
	return nil
}

// endEarlierTerms follows the commit of an entry of term, after which no entry of an earlier term can commit.
func (p *Pipeline[B]) endEarlierTerms(term raft.Term) error {
	if p.sealedTerm != 0 && p.sealedTerm < term {
		if err := p.discardSealed(); err != nil {
			return err
		}
	}
	if p.partCount > 0 && p.partTerm < term {
		p.partCount = 0
		if !mutation.IsEnabled(mutation.KeepUnfinishedChange) {
			p.database.DropParts()
		}
	}
	return nil
}

func (p *Pipeline[B]) applyPart(entry raft.Entry) (changeset.Header, error) {
	header, body, err := changeset.SplitEntry(entry.Data)
	if err != nil {
		return header, err
	}
	if raft.Term(header.Term) != entry.Term || header.BaseVersion != p.version || header.Part != p.partCount {
		return header, fmt.Errorf("it is part %d of a change of version %d in term %d, expected part %d of a change of version %d in term %d",
			header.Part, header.BaseVersion, header.Term, p.partCount, p.version, entry.Term)
	}
	if header.Part == 0 && !header.IsFinal { // The earlier changes need not wait for this one.
		if err := p.publish(); err != nil {
			return header, err
		}
	}
	p.partCount, p.partTerm = p.partCount+1, entry.Term
	if header.IsFinal {
		p.version, p.partCount = p.version+1, 0
	}
	if p.sealedTerm != entry.Term {
		return header, p.database.ApplyPart(body)
	}
	if header.IsFinal {
		p.acceptSealed(entry.Index)
	}
	return header, nil
}

// acceptSealed follows the commit of the oldest pending batch at index.
func (p *Pipeline[B]) acceptSealed(index raft.Index) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	accepted := p.pending[0]
	accepted.index = index
	p.pending, p.committed = slices.Delete(p.pending, 0, 1), append(p.committed, accepted)
	p.database.AcceptSealed(accepted.batch)
}
