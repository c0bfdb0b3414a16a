package session

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// lockingState is what a prepared query needs to lock its rows. Only clause is set at compilation.
type lockingState struct {
	clause      lockingClause
	fingerprint uint64
	isAnalyzed  bool
	// keyQuery is the query with the key of each of its tables appended to the columns. It is nil if the
	// query selects from no table.
	keyQuery *preparedStatement
	// keyLengths holds the number of columns in each of those keys.
	keyLengths     []int
	keyColumnCount int
}

// Close frees the statement, its translations and its key query.
func (p *preparedStatement) Close() {
	p.Statement.Close()
	p.typing.closeVariants()
	if p.locking.keyQuery != nil {
		p.locking.keyQuery.Close()
	}
}

func (s *Session) prepareKeyQuery(locking *lockingState, text string) error {
	tree, summary, err := parseQuery(text)
	if tree == nil || !selectsTableRows(tree) {
		return err
	}
	sql := summary.Text
	locking.keyLengths, locking.keyColumnCount = nil, 0
	sources := tree.Cores[0].From
	keyColumns, err := s.formatKeyColumns(locking, tree, sources)
	if keyColumns == "" || err != nil {
		return err
	}
	if locking.clause.isPresent {
		sql = sql[:tree.Lock.Start] + sql[tree.Lock.End:]
	}
	columnsEnd := tree.Cores[0].ColumnsEnd
	if locking.clause.isPresent && s.isAggregateQuery(tree, sql) {
		return query.NewError(query.ClassInvalid, "FOR UPDATE is not allowed with aggregate functions: lock the rows with a separate query")
	}
	sql = sql[:columnsEnd] + keyColumns + " " + sql[columnsEnd:]
	script := s.NewScript(sql)
	defer script.Close()
	replacement, names, _ := anonymizeParameters(sql, syntax.SQLite.Summarize(sql).HasManyPlaceholders) // The statement itself has passed the limit.
	compiled, _, err := script.Prepare(0, replacement, true)
	if err != nil {
		return err
	}
	if names == nil {
		names = compiled.GetParameterNames()
	}
	locking.keyQuery = &preparedStatement{Statement: compiled, columns: compiled.GetColumns(), parameters: newParameterList(names)}
	return nil
}

// isAggregateQuery relies on SQLite accepting HAVING only in an aggregate query. sql is the text of tree,
// which has one core and no GROUP BY, without its locking clause.
func (s *Session) isAggregateQuery(tree *syntax.Select, sql string) bool {
	core := tree.Cores[0]
	if core.Having != nil {
		return true
	}
	end, depth := len(sql), 0
	scanner := syntax.NewScanner(sql)
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		switch {
		case token.Is("("):
			depth++
		case token.Is(")"):
			depth--
		case depth == 0 && (token.IsAny("ORDER", "LIMIT", ";") || token.Is("WINDOW") && len(core.Windows) > 0):
			end = min(end, token.Offset)
		}
	}
	_, err := s.describeColumns(sql[:end] + "\nHAVING 1 " + sql[end:])
	return err == nil
}

// formatKeyColumns returns the key columns of the tables in sources, each after a comma, and counts them in locking.
func (s *Session) formatKeyColumns(locking *lockingState, tree *syntax.Select, sources []*syntax.Source) (string, error) {
	var list strings.Builder
	for _, source := range sources {
		nested, err := s.formatKeyColumns(locking, tree, source.Nested)
		if err != nil {
			return "", err
		}
		list.WriteString(nested)
		alias := source.Name
		if source.Alias.Kind != syntax.KindEnd {
			alias = source.Alias
		}
		columns, err := s.findSourceKey(tree, source)
		if err != nil {
			return "", err
		}
		if tables := locking.clause.tables; columns == nil || tables != nil && !slices.Contains(tables, strings.ToLower(alias.Unquote())) {
			continue
		}
		for _, column := range columns {
			list.WriteString(", " + syntax.QuoteWithBackticks(alias.Unquote()) + "." + syntax.QuoteWithBackticks(column.Name))
		}
		locking.keyLengths = append(locking.keyLengths, len(columns))
		locking.keyColumnCount += len(columns)
	}
	return list.String(), nil
}

// findSourceKey returns the columns that identify a row of source, or nil if it is not a table.
func (s *Session) findSourceKey(tree *syntax.Select, source *syntax.Source) ([]sqlite.KeyColumn, error) {
	if source.Name.Kind == syntax.KindEnd || source.IsCall {
		return nil, nil
	}
	name := source.Name.Unquote()
	if slices.ContainsFunc(tree.With.Tables, func(table syntax.CommonTable) bool { return strings.EqualFold(table.Name.Unquote(), name) }) {
		return nil, nil
	}
	if isTable, err := s.IsTable(name); !isTable {
		return nil, err
	}
	if columns, err := s.GetKeyColumns(name); columns != nil || err != nil {
		return columns, err
	}
	return []sqlite.KeyColumn{{Name: "_rowid_"}}, nil
}

// selectKeys puts the keys of the rows that sql will return in Session.statementRows. It stops once
// there are more than maxKeyCount.
func (r *scriptRun) selectKeys(locking *lockingState, sql string, maxKeyCount int) error {
	s := r.session
	if !locking.isAnalyzed {
		if err := s.prepareKeyQuery(locking, sql); err != nil {
			if locking.clause.isPresent { // The statement would succeed without its locks.
				r.deliveryError = err
			}
			return err
		}
		locking.isAnalyzed = true
	}
	keyQuery := locking.keyQuery
	if keyQuery == nil {
		if locking.clause.isPresent {
			r.deliveryError = query.NewError(query.ClassInvalid, "FOR UPDATE needs a table in the FROM clause: it cannot lock through a view or subquery")
		}
		return nil
	}
	// The statement itself must receive the same parameters and random values.
	parameters, environment := r.binder, s.host.environmentSource
	defer func() { s.host.environmentSource = environment }()
	defer keyQuery.Reset()
	if err := parameters.bind(keyQuery); err != nil {
		return err
	}
	for len(s.statementRows) <= maxKeyCount {
		row, err := keyQuery.Step()
		if row == nil {
			return err
		}
		start := len(row) - locking.keyColumnCount
		for _, length := range locking.keyLengths {
			key := hashTableName(keyQuery.columns[start].Table)
			for _, value := range row[start : start+length] {
				key = hashKeyValue(key, value)
			}
			if row[start].Kind() != query.KindNull { // An outer join may have found no row.
				s.statementRows = append(s.statementRows, key)
			}
			start += length
		}
	}
	return nil
}
