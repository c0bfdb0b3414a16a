package job

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/pagestore"
)

const (
	// maxRowMergePageCount leaves room for the reserved pages in a file whose overflow pages can be told from the others.
	maxRowMergePageCount = fileformat.MaxSelfDescribingPageCount / 2
	// finalMergeRowCount is the number of concurrent changes that the final step may apply. Each round that does not
	// reduce the number adds as many.
	finalMergeRowCount = 32
	// After this many such rounds the job no longer pauses, and then it locks the tables.
	urgentMergeStallCount, lockingMergeStallCount = 2, 8
)

var errMergeBehind = errors.New("the workspace lacks too many concurrent changes")

// rowMerge publishes a writeAttempt although other writes have changed its pages. It works in rounds, each of which
// brings the workspace from its base to a newer version:
//
//  1. It checks that the writes in between have changed nothing that the command has searched (searchScope), and
//     neither its rows nor the ends of their foreign keys (rowchange.Footprint).
//  2. It applies their rows to the workspace's copies of the written tables, which also finds duplicate keys.
//  3. Beyond maxDirectPageCount, it gives the changed pages of the copies reserved numbers, and stores them where no
//     b-tree refers to them yet.
//  4. If the command treats each row by itself, it runs the command for the rows that have changed.
//
// The last round is short, and runs in the step that overwrites the roots and the other changed pages.
type rowMerge struct {
	*writeAttempt
	outcome writer.Outcome
	scope   searchScope
	trees   shadowTrees
	// current reads the base of the workspace, and next the version of the round.
	current, next *rowReader
	// ownTable reads the table of scope.statement in the workspace. It is opened on demand.
	ownTable *keyedReader
	// raisedKeys holds the values of rowid.SequenceTable that the command has raised, by the SQL literal of the name.
	raisedKeys map[string]int64
	// rowCountChange is what the repetitions have added to the number of rows that the command has affected.
	rowCountChange int64
}

// mergeRound is the input of one round.
type mergeRound struct {
	version  *pagestore.Version
	written  *bitset.BitSet
	captures map[string]*rowchange.Capture
	keyCount int
}

func (a *writeAttempt) mergeRows(outcome writer.Outcome) (result writer.Result, err error) {
	m := &rowMerge{writeAttempt: a, outcome: outcome, trees: shadowTrees{workspace: a.workspace}, current: a.newRowReader(), next: a.newRowReader()}
	defer m.close()
	a.isMergingRows = true
	a.workspace.unmerged.ClearAll()
	if err = m.start(); err == nil {
		result, err = m.runRounds()
	}
	switch refusal, _ := errors.AsType[*query.Error](err); {
	case err == nil || refusal != nil && refusal.Class == query.ClassOutcomeUnknown:
	case a.checkCanceled() != nil: // The interruption may have caused err.
		err = a.checkCanceled()
	case a.workspace.isOutOfSpace || refusal != nil && diskspace.IsFullError(refusal):
		err = errUnsupported // The writer needs no second copy of the pages.
	case errors.Is(err, errUnsupported) || errors.Is(err, errConflict):
		if err = errConflict; a.conflictCount == 0 { // Any lock also makes schema changes wait.
			a.lockedRows, a.changedSources = a.footprint, m.scope.changedTables
		}
	}
	return result, err
}

func (m *rowMerge) close() {
	m.current.close()
	m.next.close()
	m.pacer.isUrgent = false
}

func (m *rowMerge) start() error {
	w := m.workspace
	m.reportProgress(phaseCatchingUp, 0, 0)
	if err := m.current.attach(w.version); err != nil {
		return err
	}
	if m.raisedKeys = map[string]int64{}; m.sequences != nil {
		m.recordRaisedKeys(m.sequences.baseRows, m.sequences.finalRows)
	}
	if err := m.restoreTrees(m.listWrittenRoots()); err != nil {
		return err
	}
	err := m.followCommand()
	m.trees.initialPageCount = int(m.trees.original.members.Count())
	return err
}

// followCommand follows each run of the command or of a part of it.
func (m *rowMerge) followCommand() error {
	if !m.canMergeRows() {
		return errUnsupported
	}
	if err := m.scope.update(m.writeAttempt, m.current); err != nil {
		return err
	}
	if err := m.searches.addFetchedPages(m.workspace.base, m.scope.watchedRoots, &m.workspace.recentReads); err != nil {
		return err
	}
	for _, root := range m.listWrittenRoots() {
		if err := m.trees.addTree(root); err != nil {
			return err
		}
	}
	return nil
}

func (m *rowMerge) listWrittenRoots() (roots []uint32) {
	for table := range m.writtenTables {
		roots = append(roots, m.schema.rootsByTable[table]...)
	}
	if root := m.schema.sequenceRoot; root != 0 && !slices.Contains(roots, root) {
		roots = append(roots, root)
	}
	return roots
}

func (m *rowMerge) runRounds() (writer.Result, error) {
	// The first round moves all pages of the command, so it is never the last.
	for maxKeyCount, stallCount, previousCount := -1, 0, math.MaxInt; ; maxKeyCount = finalMergeRowCount * (1 + stallCount) {
		var round mergeRound
		result, err := m.runRoundStep(func(head *writer.Head) (writer.Outcome, error) {
			if err := m.startRound(head, &round); err != nil {
				return writer.Outcome{}, err
			}
			if round.keyCount <= maxKeyCount {
				return m.runLastRound(head, &round)
			}
			if stallCount == lockingMergeStallCount {
				m.lockTables(head, m.listFollowedTables(), &m.command.Request)
			}
			return writer.Outcome{}, errMergeBehind
		})
		isRepeated := true
		switch {
		case errors.Is(err, errMergeBehind):
			err = cmp.Or(m.sleep(0), m.runRound(&round))
		case writer.IsRowLocked(err):
			err = m.waitForRows()
		default:
			isRepeated = false
		}
		if round.version != nil {
			round.version.Release()
		}
		if err != nil || !isRepeated {
			return result, err
		}
		if round.keyCount > previousCount-previousCount/4 {
			stallCount++
		}
		if maxKeyCount >= 0 { // The second round has the changes during the first, which is not comparable.
			previousCount = round.keyCount
		}
		m.pacer.isUrgent = stallCount >= urgentMergeStallCount
		if w := m.workspace; int(w.unstored.Count()) > finalMergeRowCount*2 {
			if err := w.storeNewPages(phaseStoringRows, listPages(&w.unstored)); err != nil {
				return result, err
			}
		}
	}
}

// runRoundStep is runFinalStep, but returns errMergeBehind without waiting for the commit. Other writes would continue
// during that wait, so with slow commits no round would be short enough to be the last.
func (m *rowMerge) runRoundStep(apply func(*writer.Head) (writer.Outcome, error)) (writer.Result, error) {
	type stepResult struct {
		result writer.Result
		err    error
	}
	results := make(chan stepResult, 2)
	answer := writer.NewAnswer(m.command)
	go func() {
		result, _, err := m.epoch.runFinalStep(answer, func(head *writer.Head) (writer.Outcome, error) {
			outcome, err := apply(head)
			if errors.Is(err, errMergeBehind) {
				results <- stepResult{err: err}
			}
			return outcome, err
		})
		results <- stepResult{result, err}
	}()
	first := <-results
	return first.result, first.err
}

// isFollowed reports whether a concurrent change of table can matter.
func (m *rowMerge) isFollowed(table string) bool {
	return !isInternalTable(table) && (m.writtenTables[table] || m.scope.frozenTables[table] || m.scope.isTarget(table) ||
		m.readTables[table] && m.footprint.HasReferences())
}

func (m *rowMerge) listFollowedTables() map[string]bool {
	tables := map[string]bool{}
	for table := range m.readTables {
		tables[table] = m.isFollowed(table)
	}
	return tables
}

func (m *rowMerge) startRound(head *writer.Head, round *mergeRound) error {
	if m.checkDefinitions(head) != nil || m.keyWatch.IsInvalid {
		return errUnsupported
	}
	round.captures = m.keyWatch.TakeCaptures()
	for table, capture := range round.captures {
		switch {
		case !m.isFollowed(table):
			delete(round.captures, table)
		case capture.IsIncomplete:
			return errUnsupported
		default:
			round.keyCount += capture.CountKeys()
		}
	}
	round.version, round.written = head.AcquireVersion(), m.pageWatch.TakeWrites()
	return nil
}

func (m *rowMerge) runRound(round *mergeRound) error {
	w := m.workspace
	if err := m.next.attach(round.version); err != nil {
		return err
	}
	file, err := m.manager.database.OpenFile(round.version)
	if err != nil {
		return err
	}
	if err := m.searches.checkWrites(w.base, file, round.written); err != nil {
		m.scope.changedTables = m.scope.searchedTables
		return err
	}
	repeatedKeys, err := m.replayChanges(round.captures)
	if err == nil {
		err = m.rebase(round.version, round.written)
	}
	m.current.detach()
	m.current, m.next = m.next, m.current
	if err != nil || len(repeatedKeys) == 0 {
		return err
	}
	if err := m.repeatCommand(repeatedKeys); err != nil {
		return err
	}
	return m.rebase(round.version, new(bitset.BitSet))
}

func (m *rowMerge) rebase(version *pagestore.Version, written *bitset.BitSet) error {
	version.Retain()
	defer m.connection.DiscardAllPages()
	return m.trees.rebase(version, written)
}

func (m *rowMerge) runLastRound(head *writer.Head, round *mergeRound) (_ writer.Outcome, err error) {
	w, cached := m.workspace, m.startCachingTrees(head, round.version)
	w.head = head
	defer func() {
		w.head = nil
		m.finishCachingTrees(head, cached, err == nil)
	}()
	if err := m.runRound(round); err != nil {
		return writer.Outcome{}, err
	}
	if err := w.storeNewPages(phase{}, listPages(&w.unstored)); err != nil {
		return writer.Outcome{}, err
	}
	pages, err := m.trees.loadOverwrittenPages()
	if err != nil {
		return writer.Outcome{}, err
	}
	return m.getOutcome(), m.commit(head, nil, func(head *writer.Head) error { return m.trees.publish(head, pages) })
}

// getOutcome returns the result of the command with the rows of its repetitions.
func (m *rowMerge) getOutcome() writer.Outcome {
	if m.rowCountChange == 0 {
		return m.outcome
	}
	outcome := decodeOutcomes(m.outcome)[0].Outcome
	outcome.RowsAffected += m.rowCountChange
	return newOutcome(outcome)
}

func decodeOutcomes(outcome writer.Outcome) []query.Result {
	var collector query.Collector
	_ = query.Replay(outcome.Records, &collector) // The writer has just encoded them.
	return collector.Results
}

// canUndoRows reports whether the whole effect of the command on a row is the change of that row.
func (m *rowMerge) canUndoRows() bool {
	return m.scope.statement != nil && len(m.indirectTables) == 0 && len(m.writtenTables) == 1 && m.writtenTables[m.scope.target.name] &&
		m.directChangeCount == decodeOutcomes(m.outcome)[0].RowsAffected+m.rowCountChange
}

// repeatCommand runs the statement of the command for the rows of its table with keys.
func (m *rowMerge) repeatCommand(keys [][]query.Value) error {
	rowsBefore, err := m.readSequenceRows(m.connection)
	if err != nil {
		return err
	}
	command := *m.command
	command.Request.Statements, command.Request.Atomic = restrictToKeys(m.scope.statement, keys), true
	command.Environment.Seed = session.NewRequestEnvironment(m.getStatus().StartedAt).Seed
	outcome, err := m.runObserved(&command)
	changed := &m.connection.ChangedRows
	if err != nil || outcome.Failure != nil || !m.connection.Moves.IsEmpty() || changed.IsApproximate() {
		return cmp.Or(err, errConflict) // Only a run of the whole command has the right error.
	}
	for _, key := range changed.Keys {
		m.changedRows.AddKey(key)
	}
	for _, request := range changed.Others {
		m.changedRows.AddOther(request)
	}
	m.changedRows.Compact()
	rowCount, _ := countAffectedRows(outcome, nil)
	m.rowCountChange += rowCount
	rowsAfter, err := m.readSequenceRows(m.connection)
	if err != nil {
		return err
	}
	m.recordRaisedKeys(rowsBefore, rowsAfter)
	if err := m.followCommand(); err != nil || m.scope.statement != nil {
		return err
	}
	return errConflict
}

func (a *writeAttempt) newRowReader() *rowReader {
	return &rowReader{connection: a.newConnection(session.ModeRead), tables: map[string]*keyedReader{}}
}
