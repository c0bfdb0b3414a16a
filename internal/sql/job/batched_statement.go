package job

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// batchedStatement is an UPDATE or DELETE to which a condition can be added.
type batchedStatement struct {
	source      query.Statement
	write       syntax.Write
	where       *syntax.Expression
	assignments []syntax.Assignment
	isJoin      bool
}

func newBatchingError(format string, arguments ...any) *query.Error {
	return query.NewError(query.ClassInvalid, "cannot run in batches: "+format, arguments...)
}

func parseBatchedStatement(request *query.Request) (*batchedStatement, error) {
	if len(request.Statements) > 0 && request.Statements[0].IsPostgres() {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "batched statements are not supported in a PostgreSQL database")
	}
	if len(request.Statements) != 1 || len(syntax.Split(request.Statements[0].SQL)) != 1 {
		return nil, newBatchingError("the request must have exactly one statement")
	}
	s := &batchedStatement{source: request.Statements[0]}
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
		s.isJoin = len(parsed.From) > 0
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
func (s *batchedStatement) checkAssignments(connection *session.Session, target *table) (refusal error) {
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
func (s *batchedStatement) addCondition(condition string) query.Statement {
	restricted, sql, source := s.source, s.source.SQL, s.write.Table
	restricted.SQL = sql[:max(source.Name.EndOffset(), s.getQualifier().EndOffset())] + " NOT INDEXED "
	if s.where == nil {
		restricted.SQL += sql[source.End:s.write.End] + " WHERE " + condition
		return restricted
	}
	own := "(" + s.where.GetText(sql) + ")"
	if !s.isJoin { // The unary plus hides it from the planner. A join needs it for the other tables.
		own = "+" + own
	}
	restricted.SQL += sql[source.End:s.where.Start] + own + " AND " + condition
	return restricted
}

func (s *batchedStatement) getQualifier() syntax.Token {
	if alias := s.write.Table.Alias; alias.Kind != syntax.KindEnd {
		return alias
	}
	return s.write.Table.Name
}

// restrictToRowids returns the statement for the rows with rowids. rowidName is the table's name for the rowid.
func (s *batchedStatement) restrictToRowids(rowidName string, rowids [][]query.Value) query.Statement {
	literals := make([]string, len(rowids))
	for index, rowid := range rowids {
		literals[index] = strconv.FormatInt(rowid[0].Integer(), 10)
	}
	name := syntax.QuoteIdentifier(s.getQualifier().Unquote()) + "." + syntax.QuoteIdentifier(rowidName)
	return s.addCondition(name + " IN (" + strings.Join(literals, ",") + ")")
}

// restrictToRange returns the statement for the rows in keys.
func (s *batchedStatement) restrictToRange(keys keyRange) query.Statement {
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
