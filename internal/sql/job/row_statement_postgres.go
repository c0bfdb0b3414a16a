package job

import (
	"fmt"
	"slices"
	"strconv"

	"quorate/internal/postgres/engine"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/session"
)

// postgresStatement is the rowStatement of a PostgreSQL database, in which the column ctid is the rowid.
type postgresStatement struct {
	source query.Statement
	write  *engine.RowWrite
	target *table
	// The parts of the text omit their keywords. head is all of it before WHERE.
	head, with, table, from, where string
}

func preparePostgresStatement(connection *session.Session, source query.Statement) (rowStatement, error) {
	write, err := connection.DescribePostgresRowWrite(&source)
	if err != nil {
		return nil, err
	}
	s := &postgresStatement{source: source, write: write}
	s.source.ParameterTypes, s.source.ColumnSignature = write.ParameterTypes, 0 // The query of the keys does not use every parameter.
	s.splitText()
	if s.target, err = describeTarget(connection, write.StorageName); err != nil {
		return nil, err
	}
	s.target.visibleName = write.Name
	return s, nil
}

// splitText finds the clauses by their keywords outside parentheses.
func (s *postgresStatement) splitText() {
	sql, scanner := s.source.SQL, scan.NewScanner(s.source.SQL)
	var previous scan.Token
	var assignments string
	part, partStart, depth, end := &s.with, 0, 0, 0
	for token := scanner.Next(); token.Kind != scan.End && !token.IsPunctuation(';'); previous, token = token, scanner.Next() {
		next := part
		switch {
		case token.IsPunctuation('('):
			depth++
		case token.IsPunctuation(')'):
			depth--
		case depth > 0 || previous.IsPunctuation('.'):
		case part == &s.with && (previous.Kind == scan.End || previous.IsPunctuation(')')) && (token.IsWord("update") || token.IsWord("delete")):
			next = &s.table
		case part == &s.table && s.write.IsDeletion && token.IsWord("from"):
			partStart = token.Offset + len(token.Text)
		case part == &s.table && !s.write.IsDeletion && token.IsWord("set") && !previous.IsWord("update") && !previous.IsWord("as"):
			next = &assignments
		case part == &s.table && token.IsWord("using"), part == &assignments && token.IsWord("from") && !previous.IsWord("distinct"):
			next = &s.from
		case part != &s.with && token.IsWord("where"):
			next, s.head = &s.where, sql[:end]
		}
		if next != part {
			*part, part, partStart = sql[partStart:max(end, partStart)], next, token.Offset+len(token.Text)
		}
		end = token.Offset + len(token.Text)
	}
	if *part = sql[partStart:end]; s.head == "" {
		s.head = sql[:end]
	}
}

func (s *postgresStatement) getTarget() *table { return s.target }

func (s *postgresStatement) isDeletion() bool { return s.write.IsDeletion }

func (s *postgresStatement) getRowidColumn() string {
	return types.QuoteIdentifier(s.write.Qualifier) + ".ctid"
}

func (s *postgresStatement) restrictToNothing() query.Statement {
	return s.addCondition(s.head, "false", s.source)
}

func (s *postgresStatement) restrictToRange(keys keyRange) query.Statement {
	return s.addBounds(s.head, keys)
}

// addCondition returns statement with the text of head, the own condition and condition.
func (s *postgresStatement) addCondition(head, condition string, statement query.Statement) query.Statement {
	switch statement.SQL = head + " WHERE " + condition; {
	case s.where == "":
	case s.from == "": // The test hides the own condition from the planner. A join needs it for the other tables.
		statement.SQL += " AND (" + s.where + ") IS NOT DISTINCT FROM true"
	default:
		statement.SQL += " AND (" + s.where + ")"
	}
	return statement
}

func appendTID(text []byte, rowid int64) []byte {
	text = strconv.AppendInt(append(text, '('), rowid>>16, 10)
	return append(strconv.AppendInt(append(text, ','), rowid&0xffff, 10), ')')
}

func (s *postgresStatement) addBounds(head string, keys keyRange) query.Statement {
	statement, condition := s.source, "true"
	statement.Parameters = slices.Clone(statement.Parameters)
	for _, bound := range keys {
		text, format := appendTID(nil, bound.values[0].Integer()), " AND %s "+bound.operator+" $%d::pg_catalog.tid"
		if bound.operator == operatorIn {
			text, format = []byte{'{'}, " AND %s = ANY ($%d::pg_catalog.tid[])"
			for _, rowid := range bound.values {
				text = append(appendTID(append(text, '"'), rowid.Integer()), '"', ',')
			}
			text[len(text)-1] = '}'
		}
		statement.Parameters = append(statement.Parameters, query.NewTextBytes(text))
		condition += fmt.Sprintf(format, s.getRowidColumn(), len(statement.Parameters))
	}
	return s.addCondition(head, condition, statement)
}

func (s *postgresStatement) selectKeys(keys keyRange) (query.Statement, bool) {
	head := s.with + " SELECT " + s.getRowidColumn() + " FROM " + s.table
	if s.from != "" {
		head += ", " + s.from
	}
	keyQuery := s.source
	if keyQuery.SQL = head + " WHERE " + s.where; keys != nil {
		keyQuery = s.addBounds(head, keys)
	}
	keyQuery.Analysis = scan.Classify(keyQuery.SQL).Analysis
	return keyQuery, s.where != "" && !s.write.HasVolatileCondition
}
