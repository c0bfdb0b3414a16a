package job

import (
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// checkFunctions lists the table functions that can read every table.
var checkFunctions = []string{"pragma_foreign_key_check", "pragma_integrity_check", "pragma_quick_check"}

// checkSources refuses a statement that reads a table that it changes, other than as its target. Each batch
// would see the changes of the earlier ones, so "WHERE id IN (SELECT id FROM t LIMIT 100)" could match every row.
func (s *sqliteStatement) checkSources(connection *session.Session) error {
	changedNames, err := s.listChangedTables(connection)
	if err != nil {
		return err
	}
	names, err := syntax.SQLite.ListSources(s.source.SQL)
	if err != nil {
		return newBatchingError("%v", err)
	}
	visitedNames := map[string]bool{}
	for ; len(names) > 0; names = names[1:] {
		switch name := names[0]; {
		case containsName(changedNames, name):
			return newBatchingError("a subquery, join or view reads table %q, which earlier batches change; "+
				"store its result in another table first", name)
		case containsName(checkFunctions, name):
			names = append(names, changedNames...)
		case !visitedNames[name]:
			visitedNames[name] = true
			underlyingNames, err := listUnderlyingSources(connection, name)
			if err != nil {
				return err
			}
			names = append(names, underlyingNames...)
		}
	}
	return nil
}

// listUnderlyingSources returns what the view or virtual table name reads. FTS5 accepts any abbreviation of
// its option "content", so the value of every option counts as a name.
func listUnderlyingSources(connection *session.Session, name string) (names []string, err error) {
	sql := "SELECT type, sql FROM sqlite_schema WHERE type <> 'trigger' AND rootpage = 0 AND name COLLATE NOCASE = " + syntax.QuoteString(name)
	err = connection.ForEachRow(sql, func(row []query.Value) (err error) {
		if getText(row[0]) == "view" {
			if names, err = syntax.SQLite.ListSources(getText(row[1])); err != nil {
				return newBatchingError("%v", err)
			}
			return nil
		}
		tree, err := syntax.SQLite.Parse(getText(row[1]))
		if err != nil {
			return newBatchingError("%v", err)
		}
		if table, isVirtual := tree.(*syntax.CreateVirtualTable); isVirtual {
			for _, option := range table.Options {
				names = append(names, option.Value.Unquote())
			}
		}
		return nil
	})
	return names, err
}

// listChangedTables includes the tables of triggers and foreign key actions, whose programs EXPLAIN also lists.
// If the statement changes one virtual table, the result has all of them and their shadow tables.
func (s *sqliteStatement) listChangedTables(connection *session.Session) (names []string, err error) {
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
	sql := "SELECT tbl_name, iif(rootpage = 0, sql, '') FROM sqlite_schema WHERE type IN ('table', 'index') AND rootpage IN (" + strings.Join(rootPages, ", ") + ")"
	err = connection.ForEachRow(sql, func(row []query.Value) error {
		name := getText(row[0])
		names = append(append(names, name), syntax.ListShadowTables(name, getText(row[1]))...)
		return nil
	})
	return names, err
}
