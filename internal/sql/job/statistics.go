package job

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// The leader keeps the planner's statistics for the tables of PostgreSQL databases current. It estimates a table's size
// from a few paths through its b-tree, so nothing counts rows, and the next leader needs no state.
// See journal/decisions/postgres-statistics.md.
const (
	statisticsInterval = 5 * time.Second
	// maxEstimatedTableCount and maxSamplingTime bound the work of one round. Each round with a result empties the
	// statement cache of every connection, so a large schema needs large rounds.
	maxEstimatedTableCount = 256
	maxSamplingTime        = 2 * time.Second
	// A table is analyzed again when its size has changed by staleFactor. The estimates themselves can be off by half.
	staleFactor = 4
	// sampledStatisticsSQL lasts as long as the session.
	sampledStatisticsSQL = "PRAGMA analysis_limit=4000"
)

// trackedTable is a table of a PostgreSQL database.
type trackedTable struct {
	name string
	root uint32 // Zero-based.
	// analyzedRowCount is 0 without statistics.
	analyzedRowCount int
	// hasNewIndex says that an index, which is not partial, has no statistics.
	hasNewIndex bool
	// needsStatistics says that such an index has several columns, or that there are several. Without statistics, SQLite
	// assumes that each first column selects ten rows, which can make a join quadratic or a search choose the worse
	// index. Statistics for other tables have made reports slower.
	needsStatistics bool
}

func (t *trackedTable) isStale(rowCount int) bool {
	if t.analyzedRowCount == 0 {
		return rowCount > 0 && t.needsStatistics
	}
	rowCount = max(rowCount, ddl.MinAnalyzedRowCount)
	return t.hasNewIndex || rowCount > staleFactor*t.analyzedRowCount || t.analyzedRowCount > staleFactor*rowCount
}

// statisticsKeeper is the state of one epoch. Only its goroutine uses it.
type statisticsKeeper struct {
	manager *Manager
	epoch   *epoch
	// tables belongs to schemaVersion.
	schemaVersion uint64
	tables        []trackedTable
	nextIndex     int
	// attemptedRowCounts has the estimate at the last analysis of each table. It ends the repetition for a table whose
	// estimate always differs from SQLite's.
	attemptedRowCounts map[string]int
}

func (m *Manager) startStatisticsKeeper(e *epoch) {
	keeper, interval := &statisticsKeeper{manager: m, epoch: e, attemptedRowCounts: map[string]int{}}, cmp.Or(m.StatisticsInterval, statisticsInterval)
	m.keepers.Go(func() {
		for timeutil.Sleep(e.Context, interval) {
			if !m.hasLongJob() {
				_ = keeper.runRound() // The next round tries again.
			}
		}
	})
}

// hasLongJob postpones new statistics, which would make a running job start again. A loop of short jobs must not prevent them.
func (m *Manager) hasLongJob() bool {
	return len(m.findJobs(func(j *job) bool { return time.Since(j.getStatus().StartedAt) > time.Second })) > 0
}

const (
	listTrackedTablesSQL = "SELECT tbl_name, type = 'index', rootpage - 1, name, (SELECT count(*) > 1 FROM pragma_index_info(s.name)) " +
		"FROM sqlite_schema s WHERE tbl_name GLOB '" + catalog.StoragePrefix + "[0-9]*' AND (type = 'table' OR sql NOT LIKE '% WHERE %') ORDER BY type DESC"
	listRowCountsSQL = "SELECT tbl, coalesce(idx, ''), CAST(stat AS INTEGER) FROM sqlite_stat1"
)

func (k *statisticsKeeper) listTables(connection *session.Session) (tables []trackedTable, err error) {
	rowCounts, isAnalyzed, indexByName := map[string]int{}, map[string]bool{}, map[string]int{}
	if exists, _ := connection.IsTable("sqlite_stat1"); exists {
		err = connection.ForEachRow(listRowCountsSQL, func(row []query.Value) error {
			table := getText(row[0])
			rowCounts[table], isAnalyzed[getText(row[1])] = max(rowCounts[table], int(row[2].Integer())), true
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	err = connection.ForEachRow(listTrackedTablesSQL, func(row []query.Value) error {
		if name := getText(row[0]); row[1].Integer() == 0 {
			indexByName[name] = len(tables)
			tables = append(tables, trackedTable{name: name, root: uint32(row[2].Integer()), analyzedRowCount: rowCounts[name]})
		} else if !isAnalyzed[getText(row[3])] {
			table := &tables[indexByName[name]]
			table.hasNewIndex, table.needsStatistics = true, table.hasNewIndex || row[4].Integer() != 0
		}
		return nil
	})
	return tables, err
}

// findStaleTables returns the estimated row counts of the next tables that need new statistics.
func (k *statisticsKeeper) findStaleTables() (rowCounts map[string]int, err error) {
	source := k.manager.database
	if source.Catalog().SchemaVersion() == k.schemaVersion && len(k.tables) == 0 {
		return nil, nil
	}
	version, err := source.AcquireLatest()
	if err != nil {
		return nil, err
	}
	defer version.Release()
	_, state, err := source.OpenLivePages(version)
	if err == nil && state.SchemaVersion() != k.schemaVersion {
		connection := source.NewConnection(session.ModeRead, nil, nil)
		defer closeConnection(connection)
		version.Retain()
		if err = connection.Attach(version); err == nil {
			k.tables, err = k.listTables(connection.Session)
		}
	}
	if err != nil {
		k.schemaVersion = 0
		return nil, err
	}
	if k.schemaVersion = state.SchemaVersion(); len(k.tables) == 0 {
		return nil, nil
	}
	return k.estimateTables(source, version)
}

func (k *statisticsKeeper) estimateTables(source *database.Database, version *pagestore.Version) (map[string]int, error) {
	file, err := source.OpenFile(version)
	rowCounts := map[string]int{}
	for count := 0; count < min(len(k.tables), maxEstimatedTableCount) && err == nil; count++ {
		k.nextIndex = (k.nextIndex + 1) % len(k.tables)
		table := k.tables[k.nextIndex]
		var size fileformat.TreeSize
		if size, err = file.EstimateTreeSize(table.root); err != nil || !table.isStale(size.RowCount) {
			continue
		}
		attempted := trackedTable{analyzedRowCount: k.attemptedRowCounts[table.name]}
		if table.analyzedRowCount == 0 || table.hasNewIndex || attempted.analyzedRowCount == 0 || attempted.isStale(size.RowCount) {
			rowCounts[table.name] = size.RowCount
		}
	}
	return rowCounts, err
}

// sampleTables analyzes tables on a private version, so that the writer only stores the result. It returns the statements
// for that, and removes from rowCounts the tables that it has had no time for.
func (k *statisticsKeeper) sampleTables(rowCounts map[string]int) (storeSQL string, err error) {
	source := k.manager.database
	version, err := source.AcquireLatest()
	if err != nil {
		return "", err
	}
	checkCanceled := func() *query.Error { return source.CheckCanceled(k.epoch.Context) }
	connection := source.NewConnection(session.ModeSpeculative, checkCanceled, checkCanceled)
	defer closeConnection(connection)
	if err := connection.Attach(version); err != nil {
		return "", err
	}
	var quotedNames []string
	deadline := time.Now().Add(maxSamplingTime)
	for name := range rowCounts {
		if len(quotedNames) > 0 && time.Now().After(deadline) {
			delete(rowCounts, name)
			continue
		}
		if err := connection.Session.ExecuteTrusted(sampledStatisticsSQL + "; ANALYZE " + name + "; " + ddl.FormatRowCountUpdate(name)); err != nil {
			return "", err
		}
		quotedNames = append(quotedNames, syntax.QuoteString(name))
	}
	return formatStatisticsReplacement(connection.Session, "tbl IN ("+strings.Join(quotedNames, ", ")+")")
}

// formatStatisticsReplacement returns the statements that copy the rows of sqlite_stat1 that match condition from
// connection to a later version. They omit the tables and indexes that have been dropped since.
func formatStatisticsReplacement(connection *session.Session, condition string) (string, error) {
	rows := []string{"(NULL, NULL, NULL)"} // VALUES needs a row, and an empty table has none.
	err := connection.ForEachRow("SELECT format('(%Q, %Q, %Q)', tbl, idx, stat) FROM sqlite_stat1 WHERE "+condition, func(row []query.Value) error {
		rows = append(rows, getText(row[0]))
		return nil
	})
	return fmt.Sprintf("ANALYZE sqlite_schema; DELETE FROM sqlite_stat1 WHERE %[1]s; DELETE FROM sqlite_stat4 WHERE %[1]s; "+
		"INSERT INTO sqlite_stat1 SELECT * FROM (VALUES %[2]s) WHERE coalesce(column2, column1) IN (SELECT name FROM sqlite_schema)",
		condition, strings.Join(rows, ", ")), err
}

func (k *statisticsKeeper) runRound() error {
	rowCounts, err := k.findStaleTables()
	if len(rowCounts) == 0 || err != nil {
		return err
	}
	storeSQL, err := k.sampleTables(rowCounts)
	if err != nil || k.manager.hasLongJob() {
		return err
	}
	_, runError, commitError := k.epoch.RunStep(func(head *writer.Head) error {
		if err := head.RunInternalTransaction(nil, func(connection *session.Session) error { return connection.ExecuteTrusted(storeSQL) }); err != nil {
			return err
		}
		return head.RecordSchemaChange(&writer.Command{}) // Open transactions continue.
	})
	if err = cmp.Or(runError, commitError); err == nil {
		for name, rowCount := range rowCounts {
			k.attemptedRowCounts[name] = max(rowCount, ddl.MinAnalyzedRowCount)
		}
	}
	return err
}
