// Package command classifies one statement of a PostgreSQL client. Transaction control, SET, SHOW
// and a few server functions are session commands, which the adapter runs. All else goes to SQLite.
package command

import (
	"math"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// Kind identifies what runs a command.
type Kind uint8

// The command kinds.
const (
	// KindSQL is a statement for SQLite.
	KindSQL Kind = iota
	KindEmpty
	KindBegin
	KindCommit
	KindRollback
	KindSavepoint
	KindRelease
	KindRollbackTo
	KindSet
	// KindReset is RESET or SET ... TO DEFAULT.
	KindReset
	// KindCall is SHOW, or a SELECT of server functions only.
	KindCall
	KindShowAll
	KindDeallocate
	KindDiscardAll
	// KindIgnored is a command that has nothing to act on, such as UNLISTEN.
	KindIgnored
)

// Command is one classified statement.
type Command struct {
	Kind Kind
	// SQL is the text for SQLite, for KindSQL and the savepoint commands.
	SQL string
	// Tag is the CommandComplete tag. A row count follows it if HasRowCount is set.
	Tag         string
	HasRowCount bool
	// ParameterCount is the highest placeholder number.
	ParameterCount int

	// IsWrite, ChangesSchema, ReturnsRows and HasExpressions describe a command of KindSQL.
	IsWrite       bool
	ChangesSchema bool
	ReturnsRows   bool
	// HasExpressions is false if every result column is certainly a plain column reference.
	HasExpressions bool

	// Name is the setting, savepoint or prepared statement. It is empty for ALL.
	Name string
	// Value is the new value of the setting. BEGIN has a Name and Value if it has an access mode.
	Value string
	// IsLocal limits a setting to the current transaction.
	IsLocal bool
	// Calls has one element for each result column of KindCall.
	Calls []Call
}

// Parse classifies one statement as syntax.CutStatement returns it.
func Parse(statement string) (Command, error) {
	p := newParser(statement)
	if p.token.Kind == syntax.KindEnd {
		return Command{Kind: KindEmpty}, nil
	}
	verb := p.takeToken()
	if verb.Is("SELECT") {
		if command := p.parseCalls(); p.isComplete() {
			return command, nil
		}
		return classifySQL(statement)
	}
	if verb.IsAny("COPY", "LISTEN", "NOTIFY", "DECLARE", "FETCH", "MOVE", "PREPARE", "EXECUTE", "LOCK", "DO", "CALL") {
		return Command{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "%s is not supported: the SQL dialect is SQLite's",
			strings.ToUpper(verb.Text))
	}
	command := p.parseSessionCommand(verb)
	if command.Kind == KindSQL {
		return classifySQL(statement)
	}
	if !p.isComplete() {
		return Command{}, sqlstate.NewError(sqlstate.SyntaxError, "syntax error or unsupported option in %s at or near %.64q",
			strings.ToUpper(verb.Text), p.token.Text)
	}
	return command, nil
}

func classifySQL(statement string) (Command, error) {
	command := Command{SQL: statement, IsWrite: !syntax.IsReadOnly(statement)}
	command.setTag()
	if command.ChangesSchema { // The schema keeps the quotes of the names that it defines.
		command.SQL = syntax.RequoteNames(statement)
	} else {
		command.SQL = syntax.RequoteAllNames(statement)
	}
	command.ReturnsRows = !command.IsWrite || command.Tag == "PRAGMA"
	scanner := syntax.NewScanner(statement)
	previous := scanner.Next()
	isInResultColumns, hasSubquery := previous.Is("SELECT"), previous.Is("VALUES")
	for token := scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token, scanner.Next() {
		switch {
		case token.Kind == syntax.KindParameter:
			number, err := parseParameterNumber(token)
			if err != nil {
				return Command{}, err
			}
			command.ParameterCount = max(command.ParameterCount, number)
		case token.Is(".") && previous.IsAny("pg_catalog", "information_schema"):
			return Command{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "%s is not supported: the catalog is SQLite's",
				previous.Text).
				WithHint("Use SELECT * FROM sqlite_schema and SELECT * FROM pragma_table_info('name').")
		case token.Is("FROM"):
			isInResultColumns = false
		case token.Is("RETURNING"):
			isInResultColumns, command.ReturnsRows = true, true
		case token.IsAny("SELECT", "VALUES"):
			hasSubquery = true
		}
		command.HasExpressions = command.HasExpressions || isInResultColumns && !isColumnReferencePart(token, previous)
	}
	command.HasExpressions = command.HasExpressions || hasSubquery && !command.IsWrite
	return command, nil
}

func isColumnReferencePart(token, previous syntax.Token) bool {
	if token.IsAny(",", ".", "AS", "RETURNING") {
		return true
	}
	return (token.IsName() || token.Is("*")) && previous.IsAny(",", ".", "AS", "RETURNING", "SELECT") &&
		!token.IsAny("TRUE", "FALSE", "CURRENT_TIMESTAMP", "CURRENT_DATE")
}

func (c *Command) setTag() {
	scanner := syntax.NewScanner(c.SQL)
	switch verb := scanner.NextVerb(); {
	case !c.IsWrite && !verb.Is("EXPLAIN"):
		c.Tag, c.HasRowCount = "SELECT", true
	case verb.IsAny("INSERT", "REPLACE"):
		c.Tag, c.HasRowCount = "INSERT 0", true
	case verb.IsAny("CREATE", "DROP", "ALTER"):
		object := scanner.Next()
		if object.IsAny("UNIQUE", "VIRTUAL", "TEMP", "TEMPORARY") {
			object = scanner.Next()
		}
		c.Tag, c.ChangesSchema = strings.ToUpper(verb.Text+" "+object.Text), true
	default:
		c.Tag, c.HasRowCount = strings.ToUpper(verb.Text), verb.IsAny("UPDATE", "DELETE")
	}
}

func parseParameterNumber(token syntax.Token) (int, error) {
	number, err := strconv.Atoi(token.Text[1:])
	if err != nil || token.Text[0] != '$' && token.Text[0] != '?' {
		return 0, sqlstate.NewError(sqlstate.SyntaxError, "syntax error at or near %.64q", token.Text).
			WithHint("The SQL dialect is SQLite's. Write parameters as $1, $2 and casts as CAST(value AS type).")
	}
	if number < 1 || number > math.MaxUint16 {
		return 0, sqlstate.NewError(sqlstate.UndefinedParameter, "parameter number %d is outside the range 1 to %d", number, math.MaxUint16)
	}
	return number, nil
}
