package engine

import (
	"fmt"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// sqlWriter runs SQL commands. The result of a transaction is defined as what a new, isolated
// instance of SQLite computes. Two faster tiers are used while they must give that same result:
//
//  1. Grouped: many commands share one transaction of the resident connection, without a journal.
//     Any failure discards the group, whose commands then run again in the second tier.
//  2. Individual: each transaction commits alone on the resident connection. One that changes the
//     schema or comes near a limit is rolled back and runs again in the third tier.
//  3. Isolated: its work and memory use are reproducible, so it alone may report an exceeded limit.
type sqlWriter struct {
	engine         *Engine
	state          *systemState
	pages          writerPages
	resident       *session.Session // It is opened on demand.
	residentLimits sqlite.Limits
	group          commandGroup
	recorder       limitedRecorder
	digester       resultDigester
}

func (w *sqlWriter) initialize(engine *Engine, pages *pagestore.Writer, state *systemState) {
	w.engine, w.state, w.pages = engine, state, writerPages{writer: pages, state: state}
	w.residentLimits = engine.limits.getResidentLimits()
}

func (w *sqlWriter) openSession(mode session.Mode, journal sqlite.File) (*session.Session, error) {
	return session.Open(session.Config{
		Mode: mode, Pages: &w.pages, Journal: journal, TemporaryDirectory: w.engine.options.TemporaryDirectory,
	})
}

func (w *sqlWriter) openResident() (err error) {
	if w.resident != nil {
		return nil
	}
	if w.resident, err = w.openSession(session.ModeResident, nil); err != nil {
		return err
	}
	objectCount, err := w.resident.QueryInteger(countUngroupableObjectsSQL)
	w.group.isPermitted = objectCount == 0
	return err
}

// closeResident discards any open transaction, none of whose pages has reached the store.
func (w *sqlWriter) closeResident() {
	if w.resident != nil {
		w.resident.Close()
		w.resident = nil
	}
}

// runCommand runs command, the decoded form of encoded. Result.Records is valid until the next call.
func (w *sqlWriter) runCommand(command *sqlCommand, encoded codec.Reader) (Result, error) {
	var failure *query.Error
	succeeded, err := w.runGrouped(command, encoded)
	if !succeeded && err == nil {
		failure, err = w.runIndividually(command)
		w.group.recordIndividualRun(failure != nil)
	}
	if command.isTransaction() {
		return Result{Error: failure}, err
	}
	return Result{Records: w.recorder.Buffer}, err
}

// runIndividually runs command in its own transactions and returns the last one's failure, if any.
func (w *sqlWriter) runIndividually(command *sqlCommand) (failure *query.Error, err error) {
	w.recorder.reset()
	unit := writeUnit{command: command}
	for unit.advance() {
		// Otherwise one request could exhaust the limits once for each of its statements.
		if !unit.hasExceededLimit {
			if err := w.runUnit(&unit); err != nil {
				return nil, err
			}
		}
		if unit.outcome.Error != nil {
			failure = unit.outcome.Error
		}
		w.recorder.recordOutcome(unit.outcome)
	}
	return failure, nil
}

func (w *sqlWriter) runUnit(unit *writeUnit) error {
	if err := w.openResident(); err != nil {
		return err
	}
	if err := w.resident.SetJournal(true); err != nil {
		return err
	}
	resultBytes := len(w.recorder.Buffer)
	if err := w.attemptUnit(w.resident, unit, w.residentLimits); err != nil || unit.outcome.Error == nil {
		return err
	}
	if !w.resident.WasInterrupted() && unit.outcome.Error != session.ErrNeedsIsolation {
		return w.resident.Rollback()
	}
	w.closeResident()
	w.recorder.truncate(resultBytes)
	return w.runIsolated(unit)
}

func (w *sqlWriter) runIsolated(unit *writeUnit) error {
	journal := sqlite.NewTemporaryFile(w.engine.options.TemporaryDirectory)
	defer journal.Reset()
	if err := w.attemptIsolated(unit, journal); err != nil || journal.Size() == 0 {
		return err
	}
	// The next connection rolls back the journal. Unlike ROLLBACK, that also works after a trap.
	recovery, err := w.openSession(session.ModeIsolated, journal)
	if err != nil {
		return fmt.Errorf("roll back a failed transaction: %w", err)
	}
	defer recovery.Close()
	_, err = recovery.QueryInteger(schemaCookieSQL)
	return err
}

const schemaCookieSQL = "PRAGMA schema_version"

// attemptIsolated empties journal if the transaction commits.
func (w *sqlWriter) attemptIsolated(unit *writeUnit, journal *sqlite.TemporaryFile) error {
	isolated, err := w.openSession(session.ModeIsolated, journal)
	if err != nil {
		return err
	}
	defer isolated.Close()
	oldCookie, err := isolated.QueryInteger(schemaCookieSQL)
	if err != nil {
		return err
	}
	limits := w.engine.limits.getWriteLimits(unit.command.request.Statements[unit.start:unit.end], w.pages.PageCount())
	if err := w.attemptUnit(isolated, unit, limits); err != nil || unit.outcome.Error != nil {
		unit.hasExceededLimit = isolated.WasInterrupted()
		return err
	}
	journal.Reset()
	newCookie, err := isolated.QueryInteger(schemaCookieSQL)
	if newCookie != oldCookie || isolated.TransactionTraits()&session.TraitChangesStatistics != 0 {
		w.state.schemaEpoch++
	}
	return err
}

// slowReadDuration separates a read from the store's cache from one that decodes a stored page.
const slowReadDuration = 5 * time.Microsecond

// writerPages is the live database as the store's writer sees it.
type writerPages struct {
	writer    *pagestore.Writer
	state     *systemState
	readDelay time.Duration
}

func (p *writerPages) PageCount() uint32 { return p.writer.PageCount(p.state.getLiveSpace()) }

func (p *writerPages) ReadPage(number uint32, destination []byte) error {
	start := readMonotonicClock()
	err := p.writer.ReadPage(p.state.getLiveSpace(), number, destination)
	if elapsed := readMonotonicClock() - start; elapsed > slowReadDuration {
		p.readDelay += elapsed
	}
	return err
}

func (p *writerPages) WritePage(number uint32, source []byte) error {
	return p.writer.WritePage(p.state.getLiveSpace(), number, source)
}

func (p *writerPages) Truncate(pageCount uint32) error {
	return p.writer.Truncate(p.state.getLiveSpace(), pageCount)
}

// takeReadDelay returns the time spent in slow reads since its last call.
func (p *writerPages) takeReadDelay() time.Duration {
	delay := p.readDelay
	p.readDelay = 0
	return delay
}
