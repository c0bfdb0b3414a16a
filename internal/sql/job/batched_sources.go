package job

import (
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// checkSources refuses a statement that reads, through a subquery, a join or a view, a table that it changes. Each
// batch would see the changes of the earlier ones, so "WHERE id IN (SELECT id FROM t LIMIT 100)" could match every row.
func (s *batchedStatement) checkSources(connection *session.Session) error {
	changedNames, err := s.listChangedTables(connection)
	if err != nil {
		return err
	}
	visitedNames := map[string]bool{}
	for pendingSQL := []string{s.source.SQL}; len(pendingSQL) > 0; pendingSQL = pendingSQL[1:] {
		names, err := syntax.ListSources(pendingSQL[0])
		if err != nil {
			return newBatchingError("%v", err)
		}
		for _, name := range names {
			if containsName(changedNames, name) {
				return newBatchingError("a subquery, join or view reads table %q, which earlier batches change; "+
					"store its result in another table first", name)
			}
			if visitedNames[name] {
				continue
			}
			visitedNames[name] = true
			sql := "SELECT sql FROM sqlite_schema WHERE type = 'view' AND name COLLATE NOCASE = " + syntax.QuoteString(name)
			err := connection.ForEachRow(sql, func(row []query.Value) error {
				pendingSQL = append(pendingSQL, getText(row[0]))
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listChangedTables includes the tables of triggers and foreign key actions, whose programs EXPLAIN also lists.
// If the statement changes one virtual table, the result has all of them.
func (s *batchedStatement) listChangedTables(connection *session.Session) (names []string, err error) {
	const opcodeIndex, p1Index, p2Index, virtualRootPage = 1, 2, 3, "0"
	instructions, err := runStatement(connection, query.Statement{SQL: "EXPLAIN " + s.source.SQL, Parameters: s.source.Parameters, Names: s.source.Names})
	if err != nil {
		return nil, err
	}
	var rootPages []string
	for _, instruction := range instructions {
		switch getText(instruction[opcodeIndex]) {
		case "Clear":
			rootPages = append(rootPages, strconv.FormatInt(instruction[p1Index].Integer(), 10))
		case "OpenWrite":
			rootPages = append(rootPages, strconv.FormatInt(instruction[p2Index].Integer(), 10))
		case "VUpdate":
			rootPages = append(rootPages, virtualRootPage)
		}
	}
	sql := "SELECT tbl_name FROM sqlite_schema WHERE type IN ('table', 'index') AND rootpage IN (" + strings.Join(rootPages, ", ") + ")"
	err = connection.ForEachRow(sql, func(row []query.Value) error {
		names = append(names, getText(row[0]))
		return nil
	})
	return names, err
}
