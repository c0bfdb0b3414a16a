package job

import (
	"slices"
	"sort"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sorter"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// runBlockBytes is the size of a block of a stored run. A merge holds one for each run.
const runBlockBytes = 32 << 10

// treeBuild fills a hidden b-tree with the entries of an index, and continues where an earlier leader has stopped.
//
// Workers scan the table in ranges, each on the latest version, and sort the entries in memory. If they do not all
// fit, the scan takes long or a leader has changed, each round's entries are stored as a run. The runs are then merged, and appended to
// the b-tree. If the table changes meanwhile, the result lacks or has entries only for rows that are in the log of set.
type treeBuild struct {
	*job
	pipeline *stepPipeline
	set      *stagedSet
	position int
	index    *indexDefinition
	table    *scratchTable
	// progress is a copy of set.record.Builds[position].
	progress buildProgress
	// isLogged is false if the table cannot change.
	isLogged bool
	// earlierCount of the buildCount builds of the statement precede this one.
	earlierCount, buildCount int
}

// reportBuildProgress gives each build of a statement an equal part of its progress, and only the last one phaseStoring.
func (b *treeBuild) reportBuildProgress(current phase, doneCount, totalCount int) {
	scale := func(progress float64) float64 {
		return (float64(b.earlierCount)*phaseStoring.end + progress) / float64(b.buildCount)
	}
	if current.start, current.end = scale(current.start), scale(current.end); b.earlierCount < b.buildCount-1 {
		current.name = phaseBuilding.name
	}
	b.reportProgress(current, doneCount, totalCount)
}

func (b *treeBuild) getStepBytes() int { return b.pacer.getBuildStepPageCount() * pagestore.PageSize }

// runProgressStep runs write, and stores b.progress as write leaves it.
func (b *treeBuild) runProgressStep(growthBytes int, write func(*writer.Head, *stagedSets) error) error {
	return b.pipeline.runStep(growthBytes, func(head *writer.Head) error {
		sets := b.epoch.getStagedSets()
		if b.isLogged && b.set.capture == nil {
			return errConflict
		}
		if err := write(head, sets); err != nil {
			return err
		}
		b.set.record.Builds[b.position] = b.progress
		return sets.storeRecord(head, b.set)
	})
}

// run returns an entryError if the table has had a state in which the index cannot exist.
func (b *treeBuild) run() error {
	if b.progress.IsMerged {
		return nil
	}
	reader := &versionReader{database: b.manager.database}
	defer reader.detach()
	if err := reader.attachLatest(); err != nil {
		return err
	}
	size, _ := reader.file.EstimateTreeSize(b.table.source.Root) // The scan reports a damaged page.
	reader.detach()
	scan := &tableScan{job: b.job, index: b.index, table: b.table, hasEnded: b.progress.IsScanned}
	scan.onRange = func(entryCount int) { b.reportBuildProgress(phaseBuilding, entryCount, size.RowCount) }
	scan.lastKey = btree.AppendValues(nil, b.progress.ScannedKey)
	scan.entryCount.Store(b.progress.EntryCount)
	if err := scan.acquireMemory(); err != nil {
		return err
	}
	defer scan.releaseMemory()
	var runs []sorter.Run
	isResumed, roundTime := slices.Contains(b.epoch.getStagedSets().inherited, b.set), maxRoundTime
	if isResumed {
		roundTime = minRoundTime
	}
	for ; !scan.hasEnded; roundTime = min(2*roundTime, maxRoundTime) {
		scan.onRange(int(scan.entryCount.Load()))
		var err error
		if runs, err = scan.scanRound(roundTime); err != nil {
			return err
		}
		if !scan.hasEnded || isResumed {
			if err := b.storeRun(runs, scan); err != nil {
				return err
			}
			runs = nil
		}
	}
	return b.mergeRuns(reader, runs, int(scan.entryCount.Load()))
}

// storeRun merges the runs of a round into one stored run. Only its last step changes b.progress.
func (b *treeBuild) storeRun(runs []sorter.Run, scan *tableScan) error {
	merger, err := sorter.NewMerger(b.index.order, runs)
	if err != nil {
		return err
	}
	var extent [2]int64
	for hasEnded := false; !hasEnded; {
		var blocks [][]byte
		for sizeBytes := 0; sizeBytes < b.getStepBytes() && !hasEnded; sizeBytes += runBlockBytes {
			block := make([]byte, 0, runBlockBytes+runBlockBytes/8)
			for len(block) < runBlockBytes && !hasEnded {
				entry, err := merger.Next()
				if err != nil {
					return err
				} else if hasEnded = entry == nil; !hasEnded {
					block = codec.AppendBytes(block, entry)
				}
			}
			if len(block) > 0 {
				blocks = append(blocks, btree.AppendRecord(nil, []query.Value{query.NewBlob(block)}))
			}
		}
		err := b.runProgressStep(measureRecords(blocks), func(head *writer.Head, sets *stagedSets) error {
			err := sets.appendRecords(head, b.set, staged.RoleRuns, func(appender *btree.Appender) (err error) {
				for index := 0; index < len(blocks) && err == nil; index++ {
					if extent[1] = appender.LastRowid() + 1; extent[0] == 0 {
						extent[0] = extent[1]
					}
					err = appender.Append(extent[1], blocks[index])
				}
				return err
			})
			if hasEnded && err == nil {
				b.progress.ScannedKey, b.progress.IsScanned, b.progress.EntryCount = btree.AppendRecord(nil, scan.lastKey), scan.hasEnded, scan.entryCount.Load()
				if extent[0] != 0 {
					b.progress.Runs = append(slices.Clip(b.progress.Runs), extent)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func measureRecords(records [][]byte) (sizeBytes int) {
	for _, record := range records {
		sizeBytes += len(record)
	}
	return sizeBytes
}

// readBlock pins no version between calls, because a merge can take long.
func (b *treeBuild) readBlock(reader *versionReader, rowid int64) (block []byte, _ error) {
	defer reader.detach()
	if err := reader.attachLatest(); err != nil {
		return nil, err
	}
	tree, err := reader.schema.findTree(reader.file, b.set.id, staged.RoleRuns)
	if err != nil {
		return nil, err
	}
	err = tree.ScanRows(rowid, func(_ int64, record []byte) bool {
		block = getBlob(record)
		return false
	})
	return block, err
}

// openStoredRun skips the blocks that have no entry after lastEntry, unless that is nil.
func (b *treeBuild) openStoredRun(reader *versionReader, extent [2]int64, lastEntry []byte) (_ sorter.Run, err error) {
	rowid := extent[0]
	if lastEntry != nil {
		rowid += int64(sort.Search(int(extent[1]-extent[0]), func(index int) bool {
			var block []byte
			if err == nil {
				block, err = b.readBlock(reader, extent[0]+1+int64(index))
			}
			entries := codec.NewReader(block)
			return b.index.order.Compare(entries.ReadBytes(), lastEntry) > 0
		}))
	}
	return func() ([]byte, error) {
		if rowid++; rowid-1 > extent[1] {
			return nil, nil
		}
		return b.readBlock(reader, rowid-1)
	}, err
}

// readLastEntry returns nil if the b-tree is empty.
func (b *treeBuild) readLastEntry(reader *versionReader) ([]byte, error) {
	defer reader.detach()
	if err := reader.attachLatest(); err != nil {
		return nil, err
	}
	tree, err := reader.schema.findTree(reader.file, b.set.id, b.getTreeRole())
	if err != nil {
		return nil, err
	}
	rowid, entry, err := tree.ReadLast()
	if b.index.isRewrite && entry != nil {
		entry = btree.AppendRecord(nil, []query.Value{query.NewInteger(rowid)})
	}
	return entry, err
}

// mergeRuns appends to the b-tree the entries of runs and of the stored runs that follow its last one.
func (b *treeBuild) mergeRuns(reader *versionReader, runs []sorter.Run, entryCount int) error {
	if err := b.pipeline.waitForSteps(0); err != nil {
		return err
	}
	lastEntry, err := b.readLastEntry(reader)
	for index := 0; index < len(b.progress.Runs) && err == nil; index++ {
		var run sorter.Run
		run, err = b.openStoredRun(reader, b.progress.Runs[index], lastEntry)
		runs = append(runs, run)
	}
	if err != nil {
		return err
	}
	batch := entryBatch{index: b.index, lastEntry: lastEntry, isSkipping: lastEntry != nil}
	if batch.merger, err = sorter.NewMerger(b.index.order, runs); err != nil {
		return err
	}
	for !b.progress.IsMerged {
		b.reportBuildProgress(phaseStoring, int(b.progress.MergedCount), entryCount)
		if err := batch.fill(b.getStepBytes()); err != nil {
			return err
		}
		if b.index.isRewrite {
			// A resumed merge also skips a duplicate of the last appended key.
			if batch.hasEnded && int(b.progress.MergedCount)+len(batch.entries) != entryCount {
				return errUnsupported
			}
			if err := batch.rows.splitEntries(batch.entries); err != nil {
				return err
			}
		}
		if err := b.checkDuplicate(batch.firstDuplicate); err != nil {
			return err
		}
		if err := b.runProgressStep(measureRecords(batch.entries), func(head *writer.Head, sets *stagedSets) error { return b.appendBatch(head, sets, &batch) }); err != nil {
			return err
		}
	}
	return b.pipeline.waitForSteps(0)
}

func (b *treeBuild) appendBatch(head *writer.Head, sets *stagedSets, batch *entryBatch) error {
	err := sets.appendRecords(head, b.set, b.getTreeRole(), func(appender *btree.Appender) (err error) {
		for index := 0; index < len(batch.entries) && err == nil; index++ {
			var rowid int64
			if b.index.isRewrite {
				rowid = batch.rows.rowids[index]
			}
			err = appender.Append(rowid, batch.entries[index])
		}
		return err
	})
	if err == nil && batch.omittedCount > 0 {
		_, err = sets.appendBlob(head, b.set, staged.RoleLog, batch.omittedCount, batch.omittedKeys)
	}
	if err == nil {
		b.progress.MergedCount, b.progress.IsMerged = b.progress.MergedCount+int64(len(batch.entries)), batch.hasEnded
	}
	return err
}

// checkDuplicate takes two entries with the same unique key, or none. They may stem from different versions.
func (b *treeBuild) checkDuplicate(pair [][]byte) error {
	if pair == nil {
		return nil
	}
	if !b.isLogged {
		return b.index.newDuplicateError()
	}
	finder, err := b.newEntryFinder(b.table, b.index)
	if err != nil {
		return err
	}
	defer finder.close()
	if err := finder.selectVersion(nil); err != nil {
		return err
	}
	return finder.checkDuplicates(b.index, pair[0], pair[1])
}

// entryBatch is the part of a merge that one step appends.
type entryBatch struct {
	index  *indexDefinition
	merger *sorter.Merger
	// isSkipping is set until the merge has passed the entries that an earlier leader has appended.
	lastEntry            []byte
	isSkipping, hasEnded bool

	entries [][]byte
	rows    rowSplitter
	// An entry that duplicates the one before is omitted, and its row is logged as changed.
	firstDuplicate [][]byte
	omittedKeys    []byte
	omittedCount   int
}

func (b *entryBatch) fill(maxBytes int) error {
	const cellOverheadBytes = 4
	b.entries, b.firstDuplicate, b.omittedKeys, b.omittedCount = b.entries[:0], nil, nil, 0
	for sizeBytes := 0; sizeBytes < maxBytes; {
		entry, err := b.merger.Next()
		if b.hasEnded = entry == nil; b.hasEnded || err != nil {
			return err
		}
		if b.isSkipping = b.isSkipping && b.index.order.Compare(entry, b.lastEntry) <= 0; b.isSkipping {
			continue
		}
		sizeBytes += len(entry) + cellOverheadBytes
		if b.lastEntry == nil || !b.index.areDuplicates(entry, b.lastEntry) {
			b.entries, b.lastEntry = append(b.entries, entry), entry
			continue
		}
		if b.index.isRewrite { // A long write reports the duplicate.
			return errUnsupported
		}
		if b.omittedCount++; b.firstDuplicate == nil {
			b.firstDuplicate = [][]byte{b.lastEntry, entry}
		}
		b.omittedKeys = query.AppendRow(codec.AppendBool(b.omittedKeys, false), b.index.getRowKey(entry))
	}
	return nil
}
