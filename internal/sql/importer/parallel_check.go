package importer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

const (
	maxCheckerCount = 4
	// A smaller file is checked faster than further connections open.
	minParallelCheckBytes = 4 << 20
	// Each check of one table walks the whole schema, so more tables would take quadratic time.
	maxSeparateTableCount = 1000
)

// indexedTablesSQL lists the tables for which integrity_check does more than quick_check: those with an index or
// without a rowid, and virtual ones.
const indexedTablesSQL = `SELECT name FROM sqlite_schema
	WHERE type = 'table' AND (rootpage = 0 OR EXISTS (SELECT 1 FROM pragma_index_list(sqlite_schema.name)))`

var (
	errSerialCheck  = errors.New("the file needs a check on one connection")
	errReadOnlyFile = errors.New("a parallel check tried to change the file")
)

// readOnlyFile lets several connections read a file at once.
type readOnlyFile struct{ sqlite.File }

func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, errReadOnlyFile }
func (readOnlyFile) Truncate(int64) error               { return errReadOnlyFile }

func (j *importJob) openReadOnlyFile() sqlite.File {
	if j.openStaged != nil {
		return readOnlyFile{j.openStaged()}
	}
	return readOnlyFile{j.file}
}

// checkInParallel does the work of checkAndRepair for a file that needs no repair, and returns an error for any other.
// It divides integrity_check into a quick_check, which accounts for every page, and a check of each table's indexes.
func (j *importJob) checkInParallel(conn *sqlite.Conn) (mismatches []string, err error) {
	if j.openReadOnlyFile().Size() < minParallelCheckBytes {
		return nil, errSerialCheck
	}
	indexedTables, err := queryNames(conn, indexedTablesSQL)
	if err != nil || len(indexedTables) > maxSeparateTableCount {
		return nil, errSerialCheck
	}
	storedTables, err := queryNames(conn, storedTablesSQL)
	if err != nil {
		return nil, err
	}
	checks := []func(*sqlite.Conn) error{checkStructure}
	for _, table := range indexedTables {
		checks = append(checks, func(conn *sqlite.Conn) error {
			return runCheck(conn, "PRAGMA main.integrity_check("+syntax.QuoteString(table)+")")
		})
	}
	linesByTable := make([][]string, len(storedTables))
	for index, table := range storedTables {
		checks = append(checks, func(conn *sqlite.Conn) (err error) {
			linesByTable[index], err = listTypeMismatches(conn, table)
			return err
		})
	}
	err = j.runChecks(checks)
	return slices.Concat(linesByTable...), err
}

// runChecks gives each of checks one of several connections. The first error stops the others.
func (j *importJob) runChecks(checks []func(*sqlite.Conn) error) error {
	checkerCount := min(max(scheduler.GetProcessorCount()/2, 2), maxCheckerCount)
	checkers, ctx := errgroup.WithContext(context.Background())
	var startedCount atomic.Int64
	for range checkerCount {
		checker := &importJob{directory: j.directory, connectionCount: checkerCount, poll: func() *query.Error {
			if ctx.Err() != nil {
				return query.NewError(query.ClassInvalid, "another check has failed")
			}
			return j.poll()
		}}
		checkers.Go(func() error {
			return checker.useDatabase(j.openReadOnlyFile(), func(conn *sqlite.Conn) (err error) {
				for index := startedCount.Add(1) - 1; index < int64(len(checks)) && err == nil; index = startedCount.Add(1) - 1 {
					err = checks[index](conn)
				}
				return err
			})
		})
	}
	return checkers.Wait()
}
