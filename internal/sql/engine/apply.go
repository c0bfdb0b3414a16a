package engine

import (
	"fmt"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/cpucache"
	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
)

// Entry is one committed command.
type Entry struct {
	// Index appears in error messages.
	Index   uint64
	Command []byte
	// DiscardResults leaves Result.Records empty.
	DiscardResults bool
}

// Result is the result of one Entry.
type Result struct {
	// Records is the input of query.Replay. The caller may keep it.
	Records []byte
	// Error is set if the command as a whole was refused.
	Error *query.Error
}

// Apply runs entries in order and publishes one version of the store with lastIndex and metadata.
// The next call reuses the returned slice.
//
// An error is a failure of this node, never the result of a command. No version was published,
// and Apply fails until Reload succeeds.
func (e *Engine) Apply(entries []Entry, lastIndex uint64, metadata []byte) ([]Result, error) {
	a := e.applier
	if a == nil {
		return nil, e.applyFailure
	}
	e.prefetcher.start(entries)
	err := a.applyEntries(entries, e.prefetcher)
	e.prefetcher.finish(a.writer.pages.takeReadDelay())
	if err == nil {
		err = a.pages.Commit(lastIndex, metadata)
	}
	if err != nil {
		a.pages.Rollback()
		e.closeApplier()
		e.applyFailure = fmt.Errorf("apply up to index %d: %w", lastIndex, err)
		return nil, e.applyFailure
	}
	if e.records.Load() != a.records {
		e.records.Store(a.records)
	}
	return a.results, nil
}

// applier is the state of the apply goroutine.
type applier struct {
	pages *pagestore.Writer
	// storedState is the value of state that pages holds.
	state, storedState systemState
	records            *recordSet
	keys               *idempotency.Table
	writer             sqlWriter

	command sqlCommand
	results []Result
	// recordChunk is the unused rest of the allocation that the latest results share.
	recordChunk []byte
	page        [pagestore.PageSize]byte
}

func openApplier(e *Engine) (*applier, error) {
	a := &applier{pages: e.store.Writer()}
	if err := a.state.read(a.pages, &a.page); err != nil {
		return nil, err
	}
	records, err := readRecords(a.pages, &a.state)
	if err != nil {
		return nil, err
	}
	a.storedState, a.records = a.state, &records
	a.writer.initialize(e, a.pages, &a.state)
	a.keys, err = idempotency.Open(a.pages, e.limits.idempotency, a.state.idempotency)
	return a, err
}

func (a *applier) close() { a.writer.closeResident() }

func (a *applier) applyEntries(entries []Entry, prefetcher *prefetcher) (err error) {
	clear(a.results)
	a.results = a.results[:0]
	for index, entry := range entries {
		prefetcher.reportProgress(index)
		a.prefetchCacheLines(entries[index+1:])
		result, err := a.applyCommand(entry.Command)
		if err != nil {
			return fmt.Errorf("entry %d: %w", entry.Index, err)
		}
		if entry.DiscardResults {
			result.Records = nil
		}
		result.Records = a.cloneRecords(result.Records)
		a.results = append(a.results, result)
	}
	if err := a.writer.commitGroup(); err != nil {
		return err
	}
	if a.state.idempotency, err = a.keys.Flush(); err != nil || a.state == a.storedState {
		return err
	}
	a.storedState = a.state
	return a.state.write(a.pages, &a.page)
}

// cloneRecords is like slices.Clone, but one allocation serves many small results.
func (a *applier) cloneRecords(records []byte) []byte {
	const chunkBytes = 4 << 10
	length := len(records)
	if length == 0 {
		return nil
	}
	if length > len(a.recordChunk) {
		a.recordChunk = make([]byte, max(length, chunkBytes))
	}
	clone := append(a.recordChunk[:0:length], records...)
	if a.recordChunk = a.recordChunk[length:]; len(a.recordChunk) == 0 {
		a.recordChunk = nil // An empty slice would retain a large result.
	}
	return clone
}

// prefetchCacheLines overlaps the processor cache misses of the following entries with the present one.
func (a *applier) prefetchCacheLines(following []Entry) {
	const maxPrefetchedBytes = 512
	if len(following) > 0 {
		if key := peekIdempotencyKey(following[0].Command); key != "" {
			a.keys.Prefetch(idempotency.NewKey(key))
		}
	}
	if len(following) > 1 {
		command := following[1].Command
		cpucache.PrefetchBytes(command[:min(len(command), maxPrefetchedBytes)])
	}
}

// applyCommand returns Records that are valid until its next call.
func (a *applier) applyCommand(command []byte) (Result, error) {
	kind, body, err := splitCommand(command)
	if err != nil {
		return Result{}, err
	}
	if kind == commandSQL {
		return a.applySQLCommand(body)
	}
	return a.applySystemCommand(kind, body)
}

func (a *applier) applySystemCommand(kind commandKind, body codec.Reader) (result Result, err error) {
	switch kind {
	case commandPutRecord, commandDeleteRecord, commandTrimRecords:
		result.Error, err = a.applyRecordCommand(kind, &body)
	case commandBeginRestore, commandRestorePages, commandFinishRestore, commandAbortRestore:
		result.Error, err = a.applyRestoreCommand(kind, &body)
	default:
		err = fmt.Errorf("%w: unknown command kind %d", codec.ErrMalformed, kind)
	}
	if err == nil {
		// A later command of the batch may undo this one. The page must exist in either case.
		a.storedState = a.state
		err = a.state.write(a.pages, &a.page)
	}
	return result, err
}

func (a *applier) applySQLCommand(body codec.Reader) (Result, error) {
	command, encoded := &a.command, body
	if err := command.decode(&body); err != nil {
		return Result{}, err
	}
	if err := a.discardExpiredRestore(command.environment.UnixMilliseconds); err != nil {
		return Result{}, err
	}
	if command.request.IdempotencyKey == "" {
		return a.writer.runCommand(command, encoded)
	}
	key := idempotency.NewKey(command.request.IdempotencyKey)
	if previous, hasResults, err := a.keys.Find(key); err != nil {
		return Result{}, err
	} else if previous != nil {
		return getRepeatedResult(command, previous, hasResults), nil
	}
	result, err := a.writer.runCommand(command, encoded)
	if err != nil || result.Error != nil {
		return result, err
	}
	return result, a.keys.Add(key, idempotency.Record{RequestHash: command.computeHash(), Results: result.Records})
}

func getRepeatedResult(command *sqlCommand, previous *idempotency.Record, hasResults bool) Result {
	key := command.request.IdempotencyKey
	switch {
	case previous.RequestHash != command.computeHash():
		return Result{Error: newKeyReuseError(key)}
	case !hasResults:
		return Result{Error: query.NewError(query.ClassOutcomeUnknown,
			"the request with idempotency key %q has already run, but its results are no longer retained", key)}
	default:
		return Result{Records: previous.Results}
	}
}

// writePages stores content from page number on, padded with zeros to a whole page.
func (a *applier) writePages(space pagestore.Space, number uint32, content []byte) error {
	for chunk := range slices.Chunk(content, pagestore.PageSize) {
		clear(a.page[copy(a.page[:], chunk):])
		if err := a.pages.WritePage(space, number, a.page[:]); err != nil {
			return err
		}
		number++
	}
	return nil
}
