package job

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// sampledAnalysisSQL bounds the rows that ANALYZE reads of each index. It lasts for one transaction,
// because the writer closes its session after a change of the statistics.
const sampledAnalysisSQL = "PRAGMA analysis_limit=1000"

// statisticsRow holds the statements that remove and add one row of the statistics.
type statisticsRow struct{ deleteSQL, insertSQL string }

// listStatistics first creates the tables of the statistics. ANALYZE only removes rows from sqlite_stat4.
func listStatistics(connection *session.Session) (rows []statisticsRow, isListed map[statisticsRow]bool, err error) {
	if err := connection.Execute("ANALYZE sqlite_schema"); err != nil {
		return nil, nil, err
	}
	isListed = map[statisticsRow]bool{}
	err = connection.ForEachRow(`SELECT format('DELETE FROM sqlite_stat1 WHERE tbl IS %Q AND idx IS %Q;', tbl, idx),
			format('INSERT INTO sqlite_stat1 VALUES (%Q, %Q, %Q);', tbl, idx, stat) FROM sqlite_stat1
		UNION ALL SELECT DISTINCT format('DELETE FROM sqlite_stat4 WHERE idx IS %Q;', idx), '' FROM sqlite_stat4`, func(values []query.Value) error {
		row := statisticsRow{deleteSQL: getText(values[0]), insertSQL: getText(values[1])}
		rows, isListed[row] = append(rows, row), true
		return nil
	})
	return rows, isListed, err
}

// computeStatistics runs the ANALYZE in sql on a private version, and keeps its effect as SQL.
func (c *schemaChange) computeStatistics(sql string) error {
	c.reportProgress(phaseAnalyzing, 0, 0)
	err := c.inspectHead(session.ModeSpeculative, func(connection *database.Connection) (err error) {
		private := connection.Session
		if c.analyzedCookie, err = private.QueryInteger("PRAGMA schema_version"); err != nil {
			return err
		}
		oldRows, isOld, err := listStatistics(private)
		if err != nil {
			return err
		}
		if err := c.trackAnalysis(connection, sql); err != nil {
			return err
		}
		if err := private.Execute(sql); err != nil {
			return err
		}
		newRows, isNew, err := listStatistics(private)
		if err != nil {
			return err
		}
		var effect strings.Builder
		effect.WriteString("ANALYZE sqlite_schema;")
		for _, row := range oldRows {
			if !isNew[row] {
				effect.WriteString(row.deleteSQL)
			}
		}
		for _, row := range newRows {
			if !isOld[row] {
				effect.WriteString(row.deleteSQL + row.insertSQL)
			}
		}
		c.statisticsBySQL[sql] = effect.String()
		return nil
	})
	if query.GetClass(err) == query.ClassSQL { // The statement may depend on an earlier one of the command.
		return nil
	}
	return err
}

// trackAnalysis reports progress. ANALYZE scans each index, and each table that has none.
func (c *schemaChange) trackAnalysis(connection *database.Connection, sql string) error {
	file, err := fileformat.Open(connection.LivePages())
	if err != nil {
		return err
	}
	name := ""
	tree, _ := syntax.SQLite.Parse(sql)
	if statement, isValid := tree.(*syntax.Maintenance); isValid { // SQLite reports a syntax error.
		name = statement.Name.Unquote()
	}
	roots, err := queryRoots(connection.Session, syntax.QuoteString(name)+` COLLATE NOCASE IN ('', 'main', name, tbl_name)
		AND (type = 'index' OR name NOT IN (SELECT tbl_name FROM sqlite_schema WHERE type = 'index'))`)
	readCount, estimatedCount := 0, estimateLeafCount(file, roots)
	connection.ObserveReads(func() {
		readCount++
		c.reportProgress(phaseAnalyzing, readCount, estimatedCount)
	})
	return err
}

// storeStatistics is the substitute for ANALYZE. If the schema has changed since computeStatistics, or the
// command has changed rows, it lets SQLite analyze a sample instead.
func (c *schemaChange) storeStatistics(connection *session.Session, sql string) (isDone bool, err error) {
	cookie, err := connection.QueryInteger("PRAGMA schema_version")
	if err != nil {
		return false, err
	}
	effect, found := c.statisticsBySQL[sql]
	if !found || cookie != c.analyzedCookie || connection.Counters().TotalChanges > 0 {
		return false, connection.ExecuteTrusted(sampledAnalysisSQL)
	}
	if err := connection.ExecuteTrusted(effect); err != nil {
		return false, err
	}
	c.analyzedCookie, err = connection.QueryInteger("PRAGMA schema_version")
	return true, err
}
