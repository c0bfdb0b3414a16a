package job

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// For each logged change, catching up deletes the entry of the row's former values, and then inserts the entry that the row
// has in a later version. Both do nothing if the b-tree already agrees. A row that changes again is logged again, so the
// b-tree is exact once the log is applied, whichever versions the scan has seen and however often a change is applied.

// logBatchStepCount is about the number of steps that apply changes from one version. The last records the position.
const logBatchStepCount = 8

// Applying a change takes as long as building entriesPerChange entries. The build therefore starts again, once, after a
// transaction that has changed that share of the rows.
const entriesPerChange, minRestartChangeCount = 32, 20_000

// entryEdit is a change of the b-tree.
type entryEdit struct {
	entry     []byte
	isDeleted bool
}

// countPendingChanges flushes the log, and returns the size of its part that is not applied.
func (b *indexBuild) countPendingChanges(head *writer.Head) (changeCount int, _ error) {
	sets := b.epoch.getStagedSets()
	if err := sets.flushLog(head, b.set); err != nil {
		return 0, err
	}
	if b.set.capture == nil {
		return 0, errConflict
	}
	if b.failure != nil {
		return 0, nil
	}
	err := sets.editTree(head, b.set, staged.RoleLog, func(log btree.Tree) (err error) {
		b.logEnd, _, err = log.ReadLast()
		return err
	})
	if b.index.isRewrite && b.logEnd > 0 {
		return 0, errUnsupported
	}
	return int(b.logEnd - b.logPosition), err
}

// catchUp applies the log up to b.logEnd. It runs inside the step of head, or in steps of its own if that is nil.
func (b *indexBuild) catchUp(head *writer.Head) error {
	if b.logPosition == b.logEnd {
		return nil
	}
	defer b.finder.detach()
	startPosition := b.logPosition
	for b.failure == nil && b.logPosition < b.logEnd {
		var version *pagestore.Version
		if head != nil {
			version = head.AcquireVersion()
		} else {
			b.reportProgress(phaseCatchingUp, int(b.logPosition-startPosition), int(b.logEnd-startPosition))
		}
		if err := b.finder.selectVersion(version); err != nil {
			return err
		}
		if err := b.recordFailure(b.applyLogBatch(head)); err != nil {
			return err
		}
	}
	return nil
}

// adjustUrgency takes the end of the log. It makes the steps of the round larger once the log grows at over half the rate at which it is applied.
func (b *indexBuild) adjustUrgency(logEnd int64) {
	const intervalChangeCount = 4096
	if appliedCount := b.logPosition - b.measuredPosition; b.measuredEnd == 0 || appliedCount >= intervalChangeCount {
		b.pacer.isUrgent = b.pacer.isUrgent || b.measuredEnd != 0 && 2*(logEnd-b.measuredEnd) > appliedCount
		b.measuredPosition, b.measuredEnd = b.logPosition, logEnd
	}
}

func (b *indexBuild) applyLogBatch(head *writer.Head) error {
	edits, position, err := b.readLogBatch()
	if err != nil {
		return err
	}
	if head != nil {
		return b.applyEdits(head, edits, position)
	}
	tree, err := b.finder.schema.findTree(b.finder.file, b.set.id, staged.GetIndexRole(0))
	stored := btree.NewIndex(tree, b.index.order)
	for isFirst := true; (isFirst || len(edits) > 0) && err == nil; isFirst = false {
		chunk, reachedPosition := edits[:min(len(edits), b.pacer.getStepPageCount())], b.logPosition
		if edits = edits[len(chunk):]; len(edits) == 0 {
			reachedPosition = position
		}
		for _, edit := range chunk { // The writer must not wait for the disk.
			if _, err := stored.Find(edit.entry, len(b.index.order)); err != nil {
				return err
			}
		}
		if err = b.sleep(0); err == nil { // Clients' writes run while the step commits. A pause as well would let the log win.
			err = b.runStep(func(head *writer.Head) error { return b.applyEdits(head, chunk, reachedPosition) })
		}
	}
	return err
}

// readLogBatch returns the edits for the log after b.logPosition up to position, by the selected version.
func (b *indexBuild) readLogBatch() (edits []entryEdit, position int64, _ error) {
	log, err := b.finder.schema.findTree(b.finder.file, b.set.id, staged.RoleLog)
	if err != nil {
		return nil, 0, err
	}
	logEnd, _, err := log.ReadLast()
	if err != nil {
		return nil, 0, err
	}
	b.adjustUrgency(logEnd)
	var changes []byte
	err = log.ScanRows(b.logPosition+1, func(rowid int64, record []byte) bool {
		changes, position = append(changes, getBlob(record)...), rowid
		return position-b.logPosition < int64(logBatchStepCount*b.pacer.getStepPageCount())
	})
	if err != nil {
		return nil, 0, err
	} else if position == 0 || b.mayRestart && position-b.logPosition > max(minRestartChangeCount, b.progress.MergedCount/entriesPerChange) {
		return nil, 0, errConflict
	}
	var deleted, inserted [][]byte
	var values []query.Value
	keyLength, imageLength := len(b.index.table.key), len(b.index.listCapturedColumns())
	for reader := codec.NewReader(changes); reader.Len() > 0; {
		valueCount := keyLength
		if reader.ReadBool() {
			valueCount += imageLength
		}
		for values = values[:0]; len(values) < valueCount; {
			values = append(values, query.ReadValue(&reader))
		}
		newEntry, err := b.finder.findEntry(values[:keyLength])
		var oldEntry []byte
		if err == nil && valueCount > keyLength {
			oldEntry, err = b.computeFormerEntry(values[keyLength:])
		}
		if err = errors.Join(err, reader.Err()); err != nil {
			return nil, 0, err
		}
		deleted, inserted = append(deleted, oldEntry), append(inserted, newEntry)
	}
	return b.appendEdits(b.appendEdits(nil, deleted, true), inserted, false), position, nil
}

// appendEdits sorts entries, so that a step changes few pages, and omits those that are nil or repeated.
func (b *indexBuild) appendEdits(edits []entryEdit, entries [][]byte, isDeleted bool) []entryEdit {
	entries = slices.DeleteFunc(entries, func(entry []byte) bool { return entry == nil })
	slices.SortFunc(entries, b.index.order.Compare)
	for _, entry := range slices.CompactFunc(entries, bytes.Equal) {
		edits = append(edits, entryEdit{entry, isDeleted})
	}
	return edits
}

// applyEdits records position as that of the log, unless it finds a duplicate.
func (b *indexBuild) applyEdits(head *writer.Head, edits []entryEdit, position int64) error {
	sets := b.epoch.getStagedSets()
	var failure error // It leaves the b-tree valid.
	err := sets.editTree(head, b.set, staged.GetIndexRole(0), func(tree btree.Tree) (err error) {
		target := btree.NewIndex(tree, b.index.order)
		for index := 0; index < len(edits) && err == nil && failure == nil; index++ {
			if edits[index].isDeleted {
				err = target.Delete(edits[index].entry)
				continue
			}
			var outdated []byte
			if outdated, failure = b.findOutdatedDuplicate(target, edits[index].entry); outdated != nil {
				err = target.Delete(outdated)
			}
			if err == nil && failure == nil {
				err = target.Insert(edits[index].entry)
			}
		}
		return err
	})
	if err != nil || failure != nil {
		return errors.Join(err, failure)
	}
	b.logPosition, b.set.record.LogPosition = position, position
	return sets.storeRecord(head, b.set)
}

// findOutdatedDuplicate returns the entry of another row with the unique key of entry. That row has another key in
// the selected version, so it is in the log.
func (b *indexBuild) findOutdatedDuplicate(target btree.Index, entry []byte) ([]byte, error) {
	if !b.index.areDuplicates(entry, entry) {
		return nil, nil
	}
	other, err := target.Find(entry, len(b.index.uniqueOrder))
	if other == nil || err != nil || b.index.order.Compare(other, entry) == 0 {
		return nil, err
	}
	if err := b.finder.checkDuplicates(b.index, entry, other); err != nil {
		return nil, err
	}
	return other, nil
}

// computeFormerEntry takes the values of listCapturedColumns. It returns nil if that row has no entry.
func (b *indexBuild) computeFormerEntry(image []query.Value) (entry []byte, err error) {
	if b.index.isPlain {
		return btree.AppendRecord(nil, image), nil
	}
	if b.evaluator == nil {
		if b.evaluator, err = b.newEntryEvaluator(&b.finder.file.Header, b.index); err != nil {
			return nil, err
		}
	}
	entry, err = b.evaluator.computeEntry(image)
	if _, isInvalid := errors.AsType[entryError](err); isInvalid { // No scan can have added an entry for such a row.
		return nil, nil
	}
	return entry, err
}

// entryEvaluator passes rows through an empty table, so that its affinities, collations and generated columns apply.
type entryEvaluator struct {
	session                         *session.Session
	insertRow, selectRow, deleteRow *sqlite.Statement
}

func (j *job) newEntryEvaluator(header *fileformat.Page, index *indexDefinition) (*entryEvaluator, error) {
	connection, err := j.openScratch(session.ModeWrite, newScratchPages(*header))
	if err != nil {
		return nil, err
	}
	var names []string
	for _, column := range index.listCapturedColumns() {
		if column == rowchange.RowidIndex {
			names = append(names, index.table.key[0].name)
		} else {
			names = append(names, syntax.QuoteIdentifier(index.table.columns[column].name))
		}
	}
	e, tableName := &entryEvaluator{session: connection}, index.table.quoteName()
	err = errors.Join(connection.Execute(index.table.sql), connection.Begin())
	for sql, statement := range map[string]**sqlite.Statement{
		fmt.Sprintf("INSERT OR FAIL INTO %s (%s) VALUES (?%s)", tableName, strings.Join(names, ", "), strings.Repeat(", ?", len(names)-1)): &e.insertRow,
		index.formatQuery("true"): &e.selectRow, "DELETE FROM " + tableName: &e.deleteRow,
	} {
		if err == nil {
			*statement, err = connection.Prepare(sql)
		}
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return e, nil
}

func (e *entryEvaluator) computeEntry(image []query.Value) (record []byte, _ error) {
	err := bindValues(e.insertRow, image)
	if err == nil {
		err = e.insertRow.Execute()
	}
	if query.GetClass(err) == query.ClassSQL { // The scratch table does not behave like the real one.
		return nil, errUnsupported
	} else if err != nil {
		return nil, err
	}
	err = forEachEntry(e.session, e.selectRow, nil, func(entry []query.Value) { record = btree.AppendRecord(nil, entry) })
	if deleteError := e.deleteRow.Execute(); deleteError != nil {
		return nil, deleteError
	}
	return record, err
}
