package command

import (
	"strings"

	"quorate/internal/postgres/settings"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// Function identifies a server function.
type Function uint8

// The server functions.
const (
	FunctionSetConfig Function = iota
	FunctionCurrentSetting
	FunctionIsInRecovery
	FunctionBackendPID
	FunctionVersion
	FunctionCurrentDatabase
	FunctionCurrentSchema
	FunctionCurrentUser
	// FunctionUnlockAll has no lock to release. Connection pools call it.
	FunctionUnlockAll
)

// Argument is a placeholder or a constant.
type Argument struct {
	Type datatype.OID
	// ParameterNumber starts at 1. It is 0 for a constant.
	ParameterNumber int
	Constant        query.Value
}

// CheckValue returns an error if the client declared a parameter type that the argument cannot have.
func (a *Argument) CheckValue(value query.Value) error {
	expectedKind := query.KindText
	if a.Type == datatype.Bool {
		expectedKind = query.KindInteger
	}
	if value.Kind() != expectedKind && value.Kind() != query.KindNull {
		return sqlstate.NewError(sqlstate.DatatypeMismatch, "parameter $%d is %s, expected %s", a.ParameterNumber, value.Kind(), a.Type.GetKind())
	}
	return nil
}

// Call is one call of a server function, with the result column that it produces.
type Call struct {
	Function  Function
	Arguments []Argument
	Column    query.Column
}

type signature struct {
	function      Function
	resultType    datatype.OID
	argumentTypes []datatype.OID
	optionalCount int
	// isKeyword permits a call without parentheses.
	isKeyword bool
	// isInPostgres says that the adapter also answers the call in a PostgreSQL database, which has its own functions.
	isInPostgres bool
}

var signatures = map[string]signature{
	"set_config": {
		function:      FunctionSetConfig,
		isInPostgres:  true,
		resultType:    datatype.Text,
		argumentTypes: []datatype.OID{datatype.Text, datatype.Text, datatype.Bool},
	},
	"current_setting": {
		function:      FunctionCurrentSetting,
		isInPostgres:  true,
		resultType:    datatype.Text,
		argumentTypes: []datatype.OID{datatype.Text, datatype.Bool},
		optionalCount: 1,
	},
	"pg_is_in_recovery":      {function: FunctionIsInRecovery, resultType: datatype.Bool, isInPostgres: true},
	"pg_advisory_unlock_all": {function: FunctionUnlockAll, resultType: datatype.Text},
	"pg_backend_pid":         {function: FunctionBackendPID, resultType: datatype.Int8},
	"version":                {function: FunctionVersion, resultType: datatype.Text},
	"current_database":       {function: FunctionCurrentDatabase, resultType: datatype.Text},
	"current_catalog":        {function: FunctionCurrentDatabase, resultType: datatype.Text, isKeyword: true},
	"current_schema":         {function: FunctionCurrentSchema, resultType: datatype.Text, isKeyword: true},
	"current_user":           {function: FunctionCurrentUser, resultType: datatype.Text, isKeyword: true},
	"session_user":           {function: FunctionCurrentUser, resultType: datatype.Text, isKeyword: true},
}

func newColumn(name string, oid datatype.OID) query.Column {
	return query.Column{Name: name, TypeOID: uint32(oid), TypeModifier: -1}
}

func (p *parser) parseShow() Command {
	name := p.parseSettingName()
	if name == "" {
		return Command{Kind: KindShowAll, Tag: "SHOW"}
	}
	columnName := name
	if p.isPostgres {
		columnName = settings.GetDisplayName(name)
	}
	return Command{Kind: KindCall, Tag: "SHOW", Calls: []Call{{
		Function:  FunctionCurrentSetting,
		Arguments: []Argument{{Type: datatype.Text, Constant: query.NewText(name)}},
		Column:    newColumn(columnName, datatype.Text),
	}}}
}

// parseCalls parses the result columns of a SELECT, and fails unless each calls a server function.
func (p *parser) parseCalls() Command {
	const maxCallCount = 64
	command := Command{Kind: KindCall, Tag: "SELECT", HasRowCount: true}
	for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
		call := p.parseCall()
		if p.requireCondition(len(command.Calls) < maxCallCount); p.hasFailed {
			break
		}
		for _, argument := range call.Arguments {
			command.ParameterCount = max(command.ParameterCount, argument.ParameterNumber)
		}
		command.Calls = append(command.Calls, call)
	}
	return command
}

func (p *parser) parseCall() Call {
	p.acceptSequence("pg_catalog", ".")
	name := strings.ToLower(p.takeToken().Text)
	definition, found := signatures[name]
	if p.requireCondition(found && (definition.isInPostgres || !p.isPostgres)); p.hasFailed {
		return Call{}
	}
	call := Call{Function: definition.function, Column: newColumn(name, definition.resultType)}
	if p.acceptToken("(") {
		for index, oid := range definition.argumentTypes {
			if index == 0 || p.acceptToken(",") {
				call.Arguments = append(call.Arguments, p.parseArgument(oid))
			}
		}
		p.requireCondition(p.acceptToken(")") && len(call.Arguments) >= len(definition.argumentTypes)-definition.optionalCount)
	} else {
		p.requireCondition(definition.isKeyword)
	}
	if p.acceptToken("AS") {
		call.Column.Name = p.parseIdentifier()
	}
	return call
}

func (p *parser) parseArgument(oid datatype.OID) Argument {
	argument := Argument{Type: oid}
	var err error
	switch token := p.takeToken(); {
	case token.Kind == syntax.KindParameter:
		argument.ParameterNumber, err = parseParameterNumber(token, false)
	case token.IsString(), token.IsAny("TRUE", "FALSE"):
		argument.Constant, err = datatype.DecodeValue([]byte(token.Unquote()), oid, false)
	default:
		p.requireCondition(token.Is("NULL"))
	}
	p.requireCondition(err == nil)
	return argument
}
