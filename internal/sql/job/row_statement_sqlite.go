package job

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// sqliteStatement is the rowStatement of the database quorate.
type sqliteStatement struct {
	source      query.Statement
	write       syntax.Write
	where       *syntax.Expression
	assignments []syntax.Assignment
	from        []*syntax.Source
	target      *table
}

func prepareSQLiteStatement(connection *session.Session, source query.Statement) (rowStatement, error) {
	s, err := parseSQLiteStatement(source)
	if err != nil {
		return nil, err
	}
	target, err := describeTarget(connection, s.write.Table.Name.Unquote())
	if err != nil {
		return nil, err
	}
	// The bounds of a batch are stored keys, which the translation of a typed statement would convert or refuse.
	if source, err = connection.Translate(&source); err != nil {
		return nil, err
	}
	if s, err = parseSQLiteStatement(source); err != nil {
		return nil, err
	}
	s.target = target
	if err := s.checkSources(connection); err != nil {
		return nil, err
	}
	return s, s.checkAssignments(connection, target)
}

// parseSQLiteStatement does not set the target.
func parseSQLiteStatement(source query.Statement) (*sqliteStatement, error) {
	if len(syntax.Split(source.SQL)) != 1 {
		return nil, newBatchingError("the request must have exactly one statement")
	}
	s := &sqliteStatement{source: source}
	// The leading comments stay, because the markers of a translation are among them.
	sql, _ := syntax.CutStatement(s.source.SQL)
	if prefix := s.source.SQL[:syntax.FindStatementStart(s.source.SQL)]; !hasToken(prefix) {
		sql = prefix + sql
	}
	s.source.SQL = sql
	parsed, err := syntax.SQLite.Parse(s.source.SQL)
	if err != nil {
		return nil, newBatchingError("%v", err)
	}
	var ordering syntax.Ordering
	switch parsed := parsed.(type) {
	case *syntax.Update:
		s.write, s.where, s.assignments, ordering = parsed.Write, parsed.Where, parsed.Assignments, parsed.Ordering
		s.from = parsed.From
	case *syntax.Delete:
		s.write, s.where, ordering = parsed.Write, parsed.Where, parsed.Ordering
	default:
		return nil, newBatchingError("the statement must be UPDATE or DELETE")
	}
	if len(s.write.Returning) > 0 || len(ordering.OrderBy) > 0 || ordering.Limit != nil {
		return nil, newBatchingError("the statement may not have RETURNING, ORDER BY or LIMIT")
	}
	return s, nil
}

func hasToken(text string) bool {
	scanner := syntax.NewScanner(text)
	return scanner.Next().Kind != syntax.KindEnd
}

// checkAssignments refuses a statement that could move a row into another batch, also through a trigger or foreign key.
func (s *sqliteStatement) checkAssignments(connection *session.Session, target *table) (refusal error) {
	checkColumn := func(name string) {
		if refusal == nil && containsName(target.keyNames, name) {
			refusal = newBatchingError("the statement or one of its triggers changes column %q, by which the rows are divided into batches", name)
		}
	}
	for _, assignment := range s.assignments {
		for _, name := range assignment.Columns {
			checkColumn(name.Unquote())
		}
	}
	connection.SetActionObserver(func(action sqlite.Action, table, column string) {
		if action == sqlite.ActionUpdate && table == target.name {
			checkColumn(column)
		}
	})
	defer connection.SetActionObserver(nil)
	_, _, err := connection.Describe(s.source.SQL)
	return cmp.Or(refusal, err)
}

// addCondition returns the statement for only the rows that satisfy condition. SQLite must find the
// rows by condition: through an index or the statement's own WHERE, each batch would visit the rows of all.
func (s *sqliteStatement) addCondition(condition string) query.Statement {
	restricted, sql, source := s.source, s.source.SQL, s.write.Table
	restricted.SQL = sql[:max(source.Name.EndOffset(), s.getQualifier().EndOffset())] + " NOT INDEXED "
	if s.where == nil {
		restricted.SQL += sql[source.End:s.write.End] + " WHERE " + condition
		return restricted
	}
	own := "(" + s.where.GetText(sql) + ")"
	if len(s.from) == 0 { // The unary plus hides it from the planner. A join needs it for the other tables.
		own = "+" + own
	}
	restricted.SQL += sql[source.End:s.where.Start] + own + " AND " + condition
	return restricted
}

func (s *sqliteStatement) getQualifier() syntax.Token {
	if alias := s.write.Table.Alias; alias.Kind != syntax.KindEnd {
		return alias
	}
	return s.write.Table.Name
}

func (s *sqliteStatement) getTarget() *table { return s.target }

func (s *sqliteStatement) isDeletion() bool { return len(s.assignments) == 0 }

func (s *sqliteStatement) restrictToNothing() query.Statement { return s.addCondition("0") }

func (s *sqliteStatement) selectKeys(keys keyRange) (query.Statement, bool) {
	if s.where == nil || strings.Contains(strings.ToLower(s.where.GetText(s.source.SQL)), "random") {
		return query.Statement{}, false
	}
	restricted := s
	if keys != nil {
		var err error
		if restricted, err = parseSQLiteStatement(s.restrictToRange(keys)); err != nil {
			return query.Statement{}, false
		}
	}
	keyQuery, sql, write := restricted.source, restricted.source.SQL, &restricted.write
	keyQuery.SQL, keyQuery.Analysis = sql[:write.Verb.Start]+"SELECT "+formatKeyColumns(s.target, s.getQualifier().Unquote()), query.Analysis{}
	for _, assignment := range restricted.assignments { // They keep the numbers of the parameters.
		nulls := "NULL" + strings.Repeat(", NULL", len(assignment.Columns)-1)
		keyQuery.SQL += ", CASE WHEN 0 THEN (" + assignment.Value.GetText(sql) + ") IS (" + nulls + ") END"
	}
	if keyQuery.SQL += " FROM " + write.Table.GetText(sql); len(restricted.from) > 0 {
		keyQuery.SQL += ", " + sql[restricted.from[0].Start:restricted.where.Start] + restricted.where.GetText(sql)
	} else {
		keyQuery.SQL += " WHERE " + restricted.where.GetText(sql)
	}
	return keyQuery, true
}

func (s *sqliteStatement) restrictToRange(keys keyRange) query.Statement {
	values, names := s.source.Parameters, slices.Clone(s.source.Names)
	for {
		condition, parameters := keys.formatCondition(s.getQualifier().Unquote(), values)
		var boundNames []string
		for index := len(values); index < len(parameters) && len(names) > 0; index++ {
			boundNames = append(boundNames, strconv.Itoa(index+1))
		}
		if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(boundNames, strings.TrimLeft(name, ":@$?")) }) {
			restricted := s.addCondition(condition)
			restricted.Parameters, restricted.Names = parameters, append(names, boundNames...)
			return restricted
		}
		// A client's parameter is named like a bound. Repeating the first one shifts the numbers of the bounds.
		values, names = slices.Concat(values, values[:1]), append(names, names[0])
	}
}
