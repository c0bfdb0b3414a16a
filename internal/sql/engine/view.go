package engine

import (
	"context"
	"time"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// maxIdleSessionBytes is the memory that a connection may keep between uses.
const maxIdleSessionBytes = 12 << 20

// view is a connection that moves from version to version of the store. It pins a version only
// between attach and detach. In ModeRead it keeps each cached page until a version changes it.
type view struct {
	engine  *Engine
	mode    session.Mode
	poll    func() *query.Error
	session *session.Session // It is opened on demand.
	pages   overlayPages
	journal *sqlite.TemporaryFile

	// The next three fields describe the version that session has cached.
	sequence    uint64
	reloadCount uint64
	state       systemState
	page        [pagestore.PageSize]byte
}

func newView(engine *Engine, mode session.Mode, poll func() *query.Error) *view {
	directory := engine.options.TemporaryDirectory
	return &view{
		engine: engine, mode: mode, poll: poll,
		pages: overlayPages{file: sqlite.NewTemporaryFile(directory)}, journal: sqlite.NewTemporaryFile(directory),
	}
}

// attach takes over the caller's pin of version, and begins a transaction.
// The caller must call detach even after an error.
func (v *view) attach(version *pagestore.Version) error {
	v.pages.version = version
	reloadCount := v.engine.reloadCount.Load()
	if v.session == nil || version.Sequence() != v.sequence || reloadCount != v.reloadCount {
		if err := v.refresh(version, reloadCount); err != nil {
			v.close()
			return err
		}
	}
	v.session.SetLimits(sqlite.NoLimits)
	if v.session.InTransaction() { // A reader keeps its transaction for as long as its version.
		return nil
	}
	v.session.SetCounters(sqlite.Counters{})
	return v.session.Begin()
}

func (v *view) refresh(version *pagestore.Version, reloadCount uint64) (err error) {
	oldState, oldSequence := v.state, v.sequence
	if err := v.state.readVersion(version, &v.page); err != nil {
		return err
	}
	if v.state.schemaEpoch != oldState.schemaEpoch || v.state.liveSpace != oldState.liveSpace || reloadCount != v.reloadCount {
		v.close()
	}
	v.sequence, v.reloadCount = version.Sequence(), reloadCount
	v.pages.space = v.state.getLiveSpace()
	v.pages.pageCount = version.PageCount(v.pages.space)
	if v.session != nil {
		return v.invalidatePages(version, oldSequence)
	}
	v.session, err = session.Open(session.Config{
		Mode: v.mode, Pages: &v.pages, Poll: func() *query.Error { return v.poll() }, Journal: v.journal,
		TemporaryDirectory: v.engine.options.TemporaryDirectory, MemoryBudget: v.engine.sessionMemory,
	})
	return err
}

// invalidatePages removes from the session's cache at least the pages that changed after oldSequence.
func (v *view) invalidatePages(version *pagestore.Version, oldSequence uint64) error {
	if err := v.session.ReportFileChange(); err != nil || v.mode != session.ModeRead {
		return err
	}
	if !version.VisitChangedPages(v.pages.space, oldSequence, v.session.DiscardPage) {
		v.session.DiscardAllPages()
	}
	return nil
}

// detach discards any changes and releases the version.
func (v *view) detach() {
	if s := v.session; s != nil {
		isReusable := !s.IsBroken() && s.MemoryBytes() <= maxIdleSessionBytes
		if v.mode == session.ModeSpeculative {
			isReusable = isReusable && len(v.pages.offsets) == 0 && s.TransactionTraits()&session.TraitStateful == 0 && s.Rollback() == nil
		}
		if !isReusable {
			v.close()
		}
	}
	v.pages.version.Release()
	v.pages.version = nil
}

// close discards the connection. The next attach opens another.
func (v *view) close() {
	if v.session != nil {
		v.session.Close()
		v.session, v.pages.offsets = nil, nil
		v.pages.file.Reset()
		v.journal.Reset()
	}
}

// getReadLimits bounds the temporary files of a read. Only cancellation bounds its work.
func (v *view) getReadLimits() sqlite.Limits {
	return sqlite.Limits{Work: sqlite.NoLimits.Work, GrowthBytes: v.engine.limits.getGrowthLimit(v.pages.pageCount)}
}

// checkCanceled returns the reason to stop work on behalf of ctx, if there is one.
func (e *Engine) checkCanceled(ctx context.Context) *query.Error {
	if e.isClosed.Load() {
		return errClosed
	}
	if err := ctx.Err(); err != nil {
		return newCanceledError(err)
	}
	return nil
}

func newCanceledError(cause error) *query.Error {
	return query.NewError(query.ClassCanceled, "statement canceled: %v", cause)
}

var clockOrigin = time.Now()

// readMonotonicClock costs half as much as time.Now.
func readMonotonicClock() time.Duration { return time.Since(clockOrigin) }

// overlayPages is the database of a version plus private changes. SQLite writes to it only when the
// changes of a transaction exceed its page cache.
type overlayPages struct {
	version   *pagestore.Version
	space     pagestore.Space
	pageCount uint32
	offsets   map[uint32]int64 // The position of each changed page in file.
	file      *sqlite.TemporaryFile
}

func (p *overlayPages) PageCount() uint32 { return p.pageCount }

func (p *overlayPages) ReadPage(number uint32, destination []byte) error {
	if offset, found := p.offsets[number]; found {
		_, err := p.file.ReadAt(destination, offset)
		return err
	}
	return p.version.ReadPage(p.space, number, destination)
}

func (p *overlayPages) WritePage(number uint32, source []byte) error {
	if p.offsets == nil {
		p.offsets = map[uint32]int64{}
	}
	if _, found := p.offsets[number]; !found {
		p.offsets[number] = p.file.Size()
	}
	p.pageCount = max(p.pageCount, number+1)
	_, err := p.file.WriteAt(source, p.offsets[number])
	return err
}

func (p *overlayPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}
