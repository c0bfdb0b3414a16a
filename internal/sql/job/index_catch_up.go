package job

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// For each logged change, catching up deletes the entry of the row's former values, and then inserts the entry that the row
// has in a later version. Both do nothing if the b-tree already agrees. A row that changes again is logged again, so the
// b-tree is exact once the log is applied, whichever versions the scan has seen and however often a change is applied.

const (
	// A batch has the changes that are applied from one version. Its last step records the position, so the first batch of an
	// epoch has only about logBatchStepCount steps. The later ones double, because each visits a busy row only once.
	logBatchStepCount, maxBatchChangeCount, maxBatchChangeBytes = 8, 1 << 16, 8 << 20
)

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

// adjustShare takes the end of the log, and compares its growth with the progress since the last measurement.
func (b *indexBuild) adjustShare(logEnd int64) {
	const intervalChangeCount = 2048
	if b.measuredEnd != 0 {
		appliedCount := b.logPosition - b.measuredPosition
		if appliedCount < intervalChangeCount {
			return
		}
		b.share.reserved.adjust(float64(appliedCount), float64(logEnd-b.measuredEnd))
	}
	b.measuredPosition, b.measuredEnd = b.logPosition, logEnd
}

func (b *indexBuild) applyLogBatch(head *writer.Head) error {
	edits, position, err := b.readLogBatch(head == nil)
	if err != nil {
		return err
	}
	if head != nil {
		return b.applyEdits(head, edits, position)
	}
	if edits, err = b.omitAppliedEdits(edits); err != nil {
		return err
	}
	b.share.lastEndTime = time.Time{}
	for isFirst := true; (isFirst || len(edits) > 0) && err == nil; isFirst = false {
		editCount := max(b.pacer.getBuildStepPageCount(), int(b.share.getMinStepTime()/pageTime))
		chunk, reachedPosition := edits[:min(len(edits), editCount)], b.logPosition
		if edits = edits[len(chunk):]; len(edits) == 0 {
			reachedPosition = position
		}
		err = b.runSharedStep(len(chunk), func(head *writer.Head) error { return b.applyEdits(head, chunk, reachedPosition) })
	}
	return cmp.Or(b.waitForSharedSteps(0), err) // The next batch must find these edits in its version.
}

// omitAppliedEdits removes the edits with which the b-tree in the selected version agrees. Those are most, because the scan
// or an earlier batch has seen a later state of their rows. It also reads the pages of the others, which the writer then need not.
func (b *indexBuild) omitAppliedEdits(edits []entryEdit) ([]entryEdit, error) {
	isApplied := make([]bool, len(edits))
	err := b.runLookups(len(edits), true, func(finder *entryFinder, start, end int) error {
		tree, err := finder.schema.findTree(finder.file, b.set.id, staged.GetIndexRole(0))
		stored := btree.NewIndex(tree, b.index.order)
		for index := start; index < end && err == nil; index++ {
			var found []byte
			found, err = stored.Find(edits[index].entry, len(b.index.order))
			// An entry that is only equal in the order of the index may have another content.
			isApplied[index] = edits[index].isDeleted && found == nil || !edits[index].isDeleted && bytes.Equal(found, edits[index].entry)
		}
		return err
	})
	var remaining []entryEdit
	var deleted [][]byte
	for index, edit := range edits { // The deletions come first, in order.
		if edit.isDeleted && !isApplied[index] {
			deleted = append(deleted, edit.entry)
		} else if isApplied[index] && !edit.isDeleted {
			_, isDeleted := slices.BinarySearchFunc(deleted, edit.entry, b.index.order.Compare)
			isApplied[index] = !isDeleted
		}
		if !isApplied[index] {
			remaining = append(remaining, edit)
		}
	}
	return remaining, err
}

// runLookups divides count lookups in the selected version among several finders, so that their page misses overlap.
func (b *indexBuild) runLookups(count int, mayUseWorkers bool, run func(finder *entryFinder, start, end int) error) error {
	const maxWorkerCount, maxWaitingWorkerCount, lookupsPerWorker = 3, 12, 1024
	workerCount := min(count/lookupsPerWorker, maxWorkerCount)
	if b.manager.database.Store.AreMissesSlow() {
		workerCount = min(count/lookupsPerWorker, maxWaitingWorkerCount)
	}
	if workerCount < 2 || !mayUseWorkers {
		return run(b.finder, 0, count)
	}
	var workers errgroup.Group
	for index := range workerCount {
		version := b.finder.version
		version.Retain()
		workers.Go(func() error {
			defer version.Release()
			return b.runRecovering(func() error {
				finder, err := b.newEntryFinder(b.table, b.index)
				if err != nil {
					return err
				}
				defer finder.close()
				version.Retain()
				if err := finder.selectVersion(version); err != nil {
					return err
				}
				return run(finder, count*index/workerCount, count*(index+1)/workerCount)
			})
		})
	}
	return workers.Wait()
}

// readLogBlocks returns the changes after b.logPosition up to position, by the selected version.
func (b *indexBuild) readLogBlocks() (changes []byte, position int64, _ error) {
	log, err := b.finder.schema.findTree(b.finder.file, b.set.id, staged.RoleLog)
	if err != nil {
		return nil, 0, err
	}
	logEnd, _, err := log.ReadLast()
	if err != nil {
		return nil, 0, err
	}
	b.adjustShare(logEnd)
	b.batchChangeCount = min(max(2*b.batchChangeCount, logBatchStepCount*b.pacer.getStepPageCount()), maxBatchChangeCount)
	var largestCount int64
	position = b.logPosition
	err = log.ScanRows(b.logPosition+1, func(rowid int64, record []byte) bool {
		changes, position, largestCount = append(changes, getBlob(record)...), rowid, max(largestCount, rowid-position)
		return position-b.logPosition < int64(b.batchChangeCount) && len(changes) < maxBatchChangeBytes
	})
	if err == nil && (position == b.logPosition || b.mayRestart && largestCount > max(minRestartChangeCount, b.progress.MergedCount/entriesPerChange)) {
		err = errConflict
	}
	return changes, position, err
}

// readLogBatch returns the edits for the result of readLogBlocks.
func (b *indexBuild) readLogBatch(mayUseWorkers bool) (edits []entryEdit, position int64, _ error) {
	changes, position, err := b.readLogBlocks()
	if err != nil {
		return nil, 0, err
	}
	var deleted [][]byte
	var keys [][]query.Value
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
		var oldEntry []byte
		if err = reader.Err(); err == nil && valueCount > keyLength {
			oldEntry, err = b.computeFormerEntry(values[keyLength:])
		}
		if err != nil {
			return nil, 0, err
		}
		deleted, keys = append(deleted, oldEntry), append(keys, slices.Clone(values[:keyLength]))
	}
	order := b.index.table.key.newOrder()
	slices.SortFunc(keys, order)
	keys = slices.CompactFunc(keys, func(left, right []query.Value) bool { return order(left, right) == 0 })
	inserted := make([][]byte, len(keys))
	err = b.runLookups(len(keys), mayUseWorkers, func(finder *entryFinder, start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			inserted[index], err = finder.findEntry(keys[index])
		}
		return err
	})
	return b.appendEdits(b.appendEdits(nil, deleted, true), inserted, false), position, err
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
