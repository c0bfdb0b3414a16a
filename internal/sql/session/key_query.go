package session

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// lockingState is what a prepared query needs to lock its rows. Only clause is set at compilation.
type lockingState struct {
	clause      lockingClause
	fingerprint uint64
	isAnalyzed  bool
	// keyQuery is the query with the key columns of each of sources appended to its own. It is nil if the query
	// selects from no table. Under SKIP LOCKED it omits the rows for which sqlite.LockFunctionName is true.
	keyQuery *preparedStatement
	sources  []lockedSource
}

// lockedSource is a table whose rows a query locks. Its key columns are those of uniqueKeys, in their order.
type lockedSource struct {
	table *rowchange.Table
	// uniqueKeys starts with the key of the row.
	uniqueKeys  []*rowchange.UniqueKey
	columnCount int
	// columnList has a comma before each key column.
	columnList string
}

func (source *lockedSource) getRowKey(values []query.Value) rowlock.Key {
	key := rowlock.Key(source.table.NameHash)
	for _, value := range values[:len(source.uniqueKeys[0].Columns)] {
		key = rowchange.ExtendRowKey(key, value)
	}
	return key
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
	locking.sources = nil
	core := tree.Cores[0]
	if err := s.addLockedSources(locking, tree, core.From); err != nil || len(locking.sources) == 0 {
		return err
	}
	if locking.clause.isPresent {
		sql = sql[:tree.Lock.Start] + sql[tree.Lock.End:]
		if s.isAggregateQuery(tree, sql) {
			return query.NewError(query.ClassInvalid, "FOR UPDATE is not allowed with aggregate functions: lock the rows with a separate query")
		}
	}
	var keyColumns, filter string
	for index, source := range locking.sources {
		keyColumns += source.columnList
		filter += fmt.Sprintf(" AND NOT %s(%d%s)", sqlite.LockFunctionName, index, source.columnList)
	}
	switch {
	case locking.clause.policy != PolicySkipLocked:
	case core.Where != nil:
		sql = sql[:core.Where.Start] + "(" + core.Where.GetText(sql) + ")" + filter + " " + sql[core.Where.End:]
	default:
		end := findCoreEnd(core, sql)
		sql = sql[:end] + "\nWHERE 1" + filter + " " + sql[end:]
	}
	sql = sql[:core.ColumnsEnd] + keyColumns + " " + sql[core.ColumnsEnd:]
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
	end := findCoreEnd(core, sql)
	_, err := s.describeColumns(sql[:end] + "\nHAVING 1 " + sql[end:])
	return err == nil
}

// findCoreEnd returns the offset in sql of the first clause of core that follows HAVING, or else its end.
func findCoreEnd(core *syntax.Core, sql string) int {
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
	return end
}

// addLockedSources adds the tables in sources to locking.
func (s *Session) addLockedSources(locking *lockingState, tree *syntax.Select, sources []*syntax.Source) error {
	for _, source := range sources {
		if err := s.addLockedSources(locking, tree, source.Nested); err != nil {
			return err
		}
		alias := source.Name
		if source.Alias.Kind != syntax.KindEnd {
			alias = source.Alias
		}
		if tables := locking.clause.tables; tables != nil && !slices.Contains(tables, strings.ToLower(alias.Unquote())) {
			continue
		}
		table, err := s.findSourceTable(tree, source)
		if table != nil {
			err = s.addLockedSource(locking, table, alias.Unquote())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) addLockedSource(locking *lockingState, table *rowchange.Table, alias string) error {
	layout, err := s.Changes.GetLayout(table)
	if err != nil {
		return err
	}
	added := lockedSource{table: table}
	for index := range layout.UniqueKeys {
		key := &layout.UniqueKeys[index]
		if key.IsComputed() || index > 0 && !locking.clause.isPresent { // No foreign key can refer to a computed key.
			continue
		}
		added.uniqueKeys, added.columnCount = append(added.uniqueKeys, key), added.columnCount+len(key.Columns)
		for _, column := range key.Columns {
			added.columnList += ", " + syntax.QuoteWithBackticks(alias) + "." + syntax.QuoteWithBackticks(layout.Columns[column].Name)
		}
	}
	locking.sources = append(locking.sources, added)
	return nil
}

// findSourceTable returns nil if source is not a table.
func (s *Session) findSourceTable(tree *syntax.Select, source *syntax.Source) (*rowchange.Table, error) {
	if source.Name.Kind == syntax.KindEnd || source.IsCall {
		return nil, nil
	}
	name := source.Name.Unquote()
	if slices.ContainsFunc(tree.With.Tables, func(table syntax.CommonTable) bool { return strings.EqualFold(table.Name.Unquote(), name) }) {
		return nil, nil
	}
	return s.Changes.FindTable(name)
}

// analyzeLocking prepares the key query on first use. A statement with a locking clause must not succeed without one.
func (r *scriptRun) analyzeLocking(locking *lockingState, sql string) (err error) {
	if !locking.isAnalyzed {
		err = r.session.prepareKeyQuery(locking, sql)
		locking.isAnalyzed = err == nil
	}
	if err == nil && locking.keyQuery == nil && locking.clause.isPresent {
		return query.NewError(query.ClassInvalid, "FOR UPDATE needs a table in the FROM clause: it cannot lock through a view or subquery")
	}
	return err
}

// selectKeys puts the keys of the rows that sql will return in Session.statementRows. It stops once
// there are more than maxKeyCount.
func (r *scriptRun) selectKeys(locking *lockingState, sql string, maxKeyCount int) error {
	s := r.session
	if err := r.analyzeLocking(locking, sql); err != nil || locking.keyQuery == nil {
		if locking.clause.isPresent {
			r.deliveryError = err
		}
		return err
	}
	// The statement itself must receive the same parameters and random values.
	keyQuery, parameters, environment := locking.keyQuery, r.binder, s.host.environmentSource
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
		for _, source := range slices.Backward(locking.sources) {
			values := row[len(row)-source.columnCount:]
			if row = row[:len(row)-source.columnCount]; values[0].Kind() != query.KindNull { // An outer join may have found no row.
				s.statementRows = append(s.statementRows, source.getRowKey(values))
			}
		}
	}
	return nil
}
