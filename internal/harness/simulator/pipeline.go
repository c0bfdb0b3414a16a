package simulator

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/raft"
	"quorate/internal/node/pipeline"
	"quorate/internal/query"
	"quorate/internal/storage/changeset"
)

// versionStore stands in for the page store and the writer under the production pipeline. The content
// of a version is a hash of the patches that led to it. A patch holds the content that it was computed
// from, and a number that is unique in the run.
type versionStore struct {
	owner    *process
	pipeline *pipeline.Pipeline[*sealedBatch]
	// next is the state that the next publication makes visible.
	next database
	// sealedContent is the content of the newest sealed version, if hasSealed.
	sealedContent          uint64
	hasSealed, isExecuting bool

	// unproposed holds the remaining entries of the last sealed batch, for sealedTerm.
	unproposed [][]byte
	sealedTerm raft.Term
}

// sealedBatch is one write of a client.
type sealedBatch struct {
	owner   *process
	content uint64
}

func applyPatch(content uint64, patch []byte) uint64 { return xxh3.HashSeed(patch, content) }

// resetVersions continues from p.database.
func (p *process) resetVersions() {
	store := &p.versions
	if store.pipeline == nil {
		store.owner, store.pipeline = p, pipeline.New(store, 0)
	}
	p.checkPipelineError(store.pipeline.StopExecution())
	store.pipeline.Restart(p.database.version)
	store.next, store.hasSealed = p.database, false
}

func (p *process) checkPipelineError(err error) {
	if err != nil {
		p.host.cluster.reportViolation(ViolationDivergence, "%s: %v", p.host, err)
	}
}

// observeLeadership runs later than the change of state, as on a real node's apply goroutine.
func (p *process) observeLeadership() {
	state := p.replica.State()
	var leaderTerm raft.Term
	if state.IsLeader {
		leaderTerm = state.Term
	}
	p.checkPipelineError(p.versions.pipeline.ObserveLeadership(epoch.Add(p.host.cluster.now), leaderTerm, state.HasAppliedEarlierTerms()))
}

func (s *versionStore) StartExecution(raft.Term) error {
	s.isExecuting = true
	return nil
}

func (s *versionStore) StopExecution() error {
	s.isExecuting = false
	if len(s.unproposed) > 0 {
		s.unproposed = nil
		s.pipeline.WithdrawLast()
	}
	return nil
}

func (s *versionStore) DiscardSealed() error {
	s.hasSealed = false
	return nil
}

func (s *versionStore) AcceptSealed(batch *sealedBatch) { s.next.content = batch.content }

// getHeadContent returns the content on which the page store's writer continues.
func (s *versionStore) getHeadContent() uint64 {
	if s.hasSealed {
		return s.sealedContent
	}
	return s.next.content
}

func (s *versionStore) ApplyPart(patch []byte) error {
	if binary.BigEndian.Uint64(patch) != s.getHeadContent() {
		s.owner.host.cluster.reportViolation(ViolationDivergence, "%s applied a patch to another version than its base", s.owner.host)
	}
	s.next.content = applyPatch(s.next.content, patch)
	return nil
}

func (s *versionStore) DropParts() { s.next.content = s.owner.database.content }

func (s *versionStore) RecordEntry(entry raft.Entry, _ changeset.Header, version uint64) error {
	s.next.applyEntry(entry)
	s.next.version = version
	return nil
}

func (s *versionStore) Publish() error {
	s.owner.database = s.next
	s.owner.host.cluster.checker.checkDatabase(s.owner)
	return nil
}

// sealWrite executes a write whose change needs partCount entries, and reports whether it could.
func (s *versionStore) sealWrite(partCount int) bool {
	s.proposeEntries(len(s.unproposed))
	if !s.isExecuting {
		return false
	}
	batch, cluster, patches := &sealedBatch{s.owner, s.getHeadContent()}, s.owner.host.cluster, make([][]byte, partCount)
	for part := range patches {
		cluster.commandCount++
		patches[part] = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, batch.content), cluster.commandCount)
		batch.content = applyPatch(batch.content, patches[part])
	}
	s.sealedContent, s.hasSealed = batch.content, true
	header := s.pipeline.Seal(batch)
	s.sealedTerm = raft.Term(header.Term)
	for part, patch := range patches {
		header.Format, header.Part, header.IsFinal = changeset.FirstFormat, uint64(part), part == partCount-1
		s.unproposed = append(s.unproposed, append(changeset.AppendHeader(nil, header), patch...))
	}
	return true
}

// proposeEntries appends the next entryCount unproposed entries and returns the index of the last, or 0.
func (s *versionStore) proposeEntries(entryCount int) raft.Index {
	if entryCount == 0 {
		return 0
	}
	if state := s.owner.replica.State(); !state.IsLeader || state.Term != s.sealedTerm {
		s.owner.observeLeadership()
		return 0
	}
	first, err := s.owner.replica.Propose(s.unproposed[:entryCount])
	if err != nil {
		return 0
	}
	s.unproposed = s.unproposed[entryCount:]
	return first.Index + raft.Index(entryCount) - 1
}

// submitWrites executes a write of entryCount entries and returns the index of the last, or 0.
func (p *process) submitWrites(entryCount int) raft.Index {
	return p.submitPartialWrite(entryCount, entryCount)
}

// submitPartialWrite is submitWrites, but leaves all except proposedCount entries to later ticks.
func (p *process) submitPartialWrite(entryCount, proposedCount int) raft.Index {
	p.observeLeadership()
	if !p.replica.State().IsServing || !p.versions.sealWrite(entryCount) {
		return 0
	}
	defer p.collectOutputs()
	return p.versions.proposeEntries(proposedCount)
}

func (p *process) tickPipeline() {
	p.versions.proposeEntries(min(len(p.versions.unproposed), 1))
	p.observeLeadership()
}

func (b *sealedBatch) Finish(index uint64, err error) {
	checker := &b.owner.host.cluster.checker
	if err == nil {
		checker.checkAcknowledgement(b, raft.Index(index))
	} else if query.GetClass(err) != query.ClassOutcomeUnknown {
		checker.checkRefusal(b)
	}
}
