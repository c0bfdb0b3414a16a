package job

import (
	"fmt"
	"maps"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// maxDetachedRootCount limits the b-trees that one command detaches. With hasRoomForDetachedTrees it
// keeps their record within the quarter of database.MaxJobRecordBytes that batched statements leave.
const maxDetachedRootCount = 4096

func hasRoomForDetachedTrees(records database.Records) bool {
	roots, err := records.GetDetachedTrees()
	return err == nil && len(roots) <= 2*maxDetachedRootCount
}

// dropObject is the substitute for DROP TABLE and DROP INDEX. It removes the object from the schema, and
// leaves its b-trees to be freed later.
func (c *schemaChange) dropObject(connection *session.Session, drop *syntax.Drop) (isDone bool, err error) {
	if !drop.Object.IsAny("TABLE", "INDEX") {
		return false, nil
	}
	schemaFilter, statisticsColumn := "tbl_name", "tbl"
	if drop.Object.Is("INDEX") {
		schemaFilter, statisticsColumn = "type = 'index' AND name", "idx" // A trigger can have the same name.
	}
	comparison := " = " + syntax.QuoteString(drop.Name.Unquote()) + " COLLATE NOCASE"
	roots, err := queryRoots(connection, "tbl_name NOT GLOB 'sqlite_*' AND "+schemaFilter+comparison)
	if len(roots) == 0 || len(roots) > maxDetachedRootCount {
		return false, err
	}
	edit := "DELETE FROM sqlite_schema WHERE " + schemaFilter + comparison
	err = connection.ForEachRow("SELECT name FROM sqlite_schema WHERE name IN ('sqlite_stat1', 'sqlite_stat4', 'sqlite_sequence')", func(row []query.Value) error {
		if name := getText(row[0]); name != "sqlite_sequence" {
			edit += fmt.Sprintf("; DELETE FROM %s WHERE %s%s", name, statisticsColumn, comparison)
		} else if drop.Object.Is("TABLE") {
			edit += "; DELETE FROM sqlite_sequence WHERE name" + comparison
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	c.detachedRoots = append(c.detachedRoots, roots...)
	return true, connection.EditSchema(edit)
}

// detachTrees records b-trees to which the schema no longer refers, and frees them in the background.
// They go before the recorded ones, because the job that frees those works from the end.
func (m *Manager) detachTrees(e *epoch, head *writer.Head, roots []fileformat.Reference) error {
	if len(roots) == 0 {
		return nil
	}
	recorded, _ := head.JobRecords().GetDetachedTrees() // hasRoomForDetachedTrees has decoded them.
	if err := head.SetJobRecords(head.JobRecords().WithDetachedTrees(slices.Concat(roots, recorded))); err != nil {
		return err
	}
	if !e.isReclaiming {
		e.isReclaiming = true
		m.startCleanup(e, freeDetachedTrees)
	}
	return nil
}

// reclaimer frees the detached trees. Each step frees some pages and replaces them, in the record, by the
// children that it has not freed, so another leader can continue at any point.
type reclaimer struct {
	*job
	version *pagestore.Version
	// roots is the record as of version. walkTrees divides its trees into numbers and remaining.
	roots, remaining           []fileformat.Reference
	numbers                    []uint32
	freedCount, estimatedCount int
	// hasLostPage says that numbers includes one. hasSoughtOrphans says that freeOrphans has run since the last walkTrees.
	hasLostPage, hasSoughtOrphans, isDone bool
}

func freeDetachedTrees(j *job) error {
	r := &reclaimer{job: j}
	defer r.releaseVersion()
	for {
		err := r.runPacedStep(r.freePages)
		if err == nil && len(r.roots) > 0 {
			err = r.walkTrees()
		}
		r.releaseVersion()
		if err == nil && len(r.roots) == 0 && !r.isDone {
			r.numbers, r.hasLostPage, r.hasSoughtOrphans, err = nil, false, true, r.freeOrphans()
		}
		if err != nil || r.isDone {
			return err
		}
		r.reportProgress(phaseFreeing, r.freedCount, r.estimatedCount)
	}
}

func (r *reclaimer) releaseVersion() {
	if r.version != nil {
		r.version.Release()
		r.version = nil
	}
}

func (r *reclaimer) freePages(head *writer.Head) error {
	recorded, err := head.JobRecords().GetDetachedTrees()
	if err != nil {
		return err
	}
	r.roots = slices.Concat(recorded[:len(recorded)-len(r.roots)], r.remaining)
	r.freedCount += len(r.numbers)
	if err := erasePages(head, r.numbers); err != nil {
		return err
	}
	if err := head.FreePages(r.numbers); err != nil {
		return err
	}
	if len(r.numbers) > 0 || len(r.roots) == 0 { // No later epoch repeats these pages.
		if err := writeCleanupRecord(head, reclaimingKey, cleanupRecord{}); err != nil {
			return err
		}
	}
	records := head.JobRecords().WithDetachedTrees(r.roots)
	if r.hasLostPage {
		records = records.WithValue(orphansKey, []byte{cleanupFormatVersion})
	}
	r.isDone = len(r.roots) == 0 && (r.hasSoughtOrphans || !hasOrphans(records))
	r.version, r.epoch.isReclaiming = head.AcquireVersion(), !r.isDone
	return head.SetJobRecords(records)
}

func (r *reclaimer) walkTrees() error {
	file, err := r.manager.database.OpenFile(r.version)
	if err != nil {
		return err
	}
	if r.estimatedCount <= r.freedCount {
		r.estimatedCount = r.freedCount + r.freedCount/8 + estimateLeafCount(file, r.roots)
	}
	isVisited := map[uint32]bool{}
	file, pages := database.OpenDiscardedPages(file)
	r.remaining, err = file.WalkTrees(slices.Clone(r.roots), r.pacer.getStepPageCount(), func(number uint32) (wasVisited bool) {
		wasVisited, isVisited[number] = isVisited[number], true
		return wasVisited
	})
	for _, number := range pages.LostNumbers {
		isVisited[number] = true
	}
	r.hasLostPage, r.hasSoughtOrphans = len(pages.LostNumbers) > 0, false
	r.numbers = slices.Sorted(maps.Keys(isVisited))
	r.remaining = slices.DeleteFunc(r.remaining, func(root fileformat.Reference) bool { return isVisited[root.Number] })
	return err
}

// estimateLeafCount ignores a damaged page, which the caller reads again.
func estimateLeafCount(file *fileformat.File, roots []fileformat.Reference) (leafCount int) {
	for _, root := range roots {
		if !root.IsOverflow {
			size, _ := file.EstimateTreeSize(root.Number)
			leafCount += size.LeafCount
		}
	}
	return leafCount
}
