package command

import (
	"fmt"
	"strings"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/query"
)

const voidOID datatype.OID = 2278

// LockCall is a call of an advisory lock function.
type LockCall struct {
	// IsUnlock without arguments stands for pg_advisory_unlock_all.
	IsUnlock, IsTry, IsShared, EndsWithTransaction bool
	ArgumentCount                                  int
	Column                                         query.Column
}

var lockFunctions = defineLockFunctions()

func defineLockFunctions() map[string]LockCall {
	functions := map[string]LockCall{"pg_advisory_unlock_all": {IsUnlock: true}}
	for name, call := range map[string]LockCall{
		"pg_advisory_lock": {}, "pg_advisory_xact_lock": {EndsWithTransaction: true}, "pg_advisory_unlock": {IsUnlock: true},
		"pg_try_advisory_lock": {IsTry: true}, "pg_try_advisory_xact_lock": {IsTry: true, EndsWithTransaction: true},
	} {
		functions[name] = call
		call.IsShared = true
		functions[name+"_shared"] = call
	}
	return functions
}

// parseLockCall parses what follows SELECT, if that is only one call of an advisory lock function. The SQL of the
// command is the query that computes the arguments.
func parseLockCall(p parser, statement string) (_ Command, found bool) {
	p.acceptSequence("pg_catalog", ".")
	if !strings.HasPrefix(p.token.Text, "pg_") && !strings.HasPrefix(p.token.Text, "PG_") {
		return Command{}, false
	}
	name := strings.ToLower(p.takeToken().Text)
	call, found := lockFunctions[name]
	if !found {
		return Command{}, false
	}
	var arguments []string
	if name == "pg_advisory_unlock_all" {
		p.requireCondition(p.acceptSequence("(", ")"))
	} else {
		arguments = p.parseOperands(statement)
		p.requireCondition(len(arguments) == 1 || len(arguments) == 2)
	}
	call.ArgumentCount, call.Column = len(arguments), newColumn(name, voidOID)
	if call.IsTry || call.IsUnlock && len(arguments) > 0 {
		call.Column.TypeOID = uint32(datatype.Bool)
	}
	if p.acceptToken("AS") || p.token.IsName() {
		call.Column.Name = p.parseIdentifier()
	}
	if !p.isComplete() {
		return Command{}, false
	}
	sql := [...]string{"SELECT", "SELECT CAST((%s\n) AS bigint)", "SELECT CAST((%s\n) AS integer), CAST((%s\n) AS integer)"}[len(arguments)]
	operands := make([]any, len(arguments))
	for index, argument := range arguments {
		operands[index] = argument
	}
	command, err := classifyPostgresSQL(fmt.Sprintf(sql, operands...))
	if err != nil {
		return Command{}, false
	}
	command.Kind, command.Tag, command.HasRowCount, command.ReturnsRows, command.Postgres.Lock = KindAdvisoryLock, "SELECT", true, false, &call
	return command, true
}
