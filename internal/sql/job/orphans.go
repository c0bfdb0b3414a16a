package job

import (
	"errors"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// orphansKey is in the job records once a lost page of a dropped b-tree has been freed. The pages below it are
// then orphans: they are neither used nor free.
const orphansKey = "cleanup/orphans"

func hasOrphans(records database.Records) bool {
	_, found := records.FindValue(orphansKey)
	return found
}

// freeOrphans frees the pages that a walk of the whole file does not reach, and removes orphansKey. It does neither while
// the file has other pages that cannot be told from orphans. j must be the only reclaimer.
func (j *job) freeOrphans() error {
	var numbers []uint32
	err := j.inspectHead(session.ModeRead, func(connection *database.Connection) (err error) {
		numbers, err = j.listOrphans(connection)
		return err
	})
	if errors.Is(err, pagestore.ErrPageLost) || errors.Is(err, fileformat.ErrMalformed) || errors.Is(err, database.ErrDetachedTrees) {
		return nil
	}
	if err != nil {
		return err
	}
	err = j.forEachChunk(phaseFreeing, numbers, func(chunk []uint32) error {
		return j.runPacedStep(func(head *writer.Head) error {
			if err := erasePages(head, chunk); err != nil {
				return err
			}
			return head.FreePages(chunk)
		})
	})
	if err != nil {
		return err
	}
	return j.runStep(func(head *writer.Head) error { return head.SetJobRecords(head.JobRecords().WithValue(orphansKey, nil)) })
}

// listOrphans needs no lock, because nothing refers to an orphan in any later version either.
func (j *job) listOrphans(connection *database.Connection) ([]uint32, error) {
	if err := database.RefuseDetachedTrees(connection.Version()); err != nil {
		return nil, err
	}
	file, err := fileformat.Open(connection.LivePages())
	if err != nil {
		return nil, err
	}
	roots, err := queryRoots(connection.Session, "true")
	if err != nil {
		return nil, err
	}
	reached, err := file.CollectFreePages(0)
	if err != nil {
		return nil, err
	}
	pageCount := uint(file.Header.GetPageCount(connection.LivePages().PageCount()))
	roots = append(roots, fileformat.Reference{})
	var children []fileformat.Reference
	buffer := new(fileformat.Page)
	for visitedCount := 0; len(roots) > 0; visitedCount++ {
		parent := roots[len(roots)-1]
		if roots = roots[:len(roots)-1]; reached.Test(uint(parent.Number)) || uint(parent.Number) >= pageCount {
			continue
		}
		if children, err = file.AppendChildren(children[:0], parent, buffer); err != nil {
			return nil, err
		}
		reached.Set(uint(parent.Number))
		if roots = append(roots, children...); visitedCount%progressInterval == 0 {
			j.reportProgress(phase{"finding unused pages", 0, 1}, visitedCount, int(pageCount))
			if err := j.sleep(0); err != nil {
				return nil, err
			}
		}
	}
	var numbers []uint32
	for number := range pageCount {
		if !reached.Test(number) && number != fileformat.LockBytePage {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers, nil
}
