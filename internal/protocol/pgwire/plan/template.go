// Package plan translates statements and shares the results among the connections of a server.
package plan

import (
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/catalog"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// Template is what the text of a statement and its declared parameter types determine, whatever
// the schema. It is safe for concurrent use.
type Template struct {
	command.Command
	textBytes     int
	declaredTypes []datatype.OID
	lastPlan      atomic.Pointer[Plan]
	// hasClientTypes is set if declaredTypes come from a Parse message, not from the literals of a simple query.
	hasClientTypes bool
	// Holders counts the prepared statements that keep the template in memory.
	Holders memory.SharedReservation
}

// newTemplate classifies one statement as CutStatement returns it. It retains both arguments.
func newTemplate(statement string, declaredTypes []datatype.OID) (*Template, error) {
	if !utf8.ValidString(statement) {
		return nil, sqlstate.NewError(sqlstate.CharacterNotInRepertoire, "statement %.64q is not valid UTF-8", statement)
	}
	if syntax.PostgreSQL.ExceedsTokenLimit(statement) { // No timeout would interrupt the passes that precede the parser.
		return nil, syntax.ErrTokenLimit
	}
	sql := catalog.TranslateQuery(statement)
	parsed, err := command.Parse(sql)
	if err != nil {
		return nil, err
	}
	declaredTypes = append(declaredTypes, make([]datatype.OID, max(0, parsed.ParameterCount-len(declaredTypes)))...)
	for _, call := range parsed.Calls {
		for _, argument := range call.Arguments {
			if index := argument.ParameterNumber - 1; index >= 0 && declaredTypes[index].GetKind() == types.Any {
				declaredTypes[index] = argument.Type
			}
		}
	}
	template := &Template{Command: parsed, textBytes: len(statement), declaredTypes: declaredTypes}
	if isCatalogQuery := sql != statement; isCatalogQuery || parsed.Kind != command.KindSQL {
		untranslated := translate.Result{
			SQL: parsed.SQL, Parameters: convertDeclaredTypes(declaredTypes), Columns: convertColumns(parsed.GetColumns()),
		}
		template.lastPlan.Store(newPlan(untranslated, declaredTypes))
	}
	return template, nil
}

// cloneOnlyStatement returns a copy of the statement in sql, and fails if there are several.
func cloneOnlyStatement(sql string) (string, error) {
	statement, rest := syntax.PostgreSQL.CutStatement(sql)
	if second, _ := syntax.PostgreSQL.CutStatement(rest); second != "" {
		return "", sqlstate.NewError(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	return strings.Clone(statement), nil
}

// NewTriggerPart returns a template of command.KindTriggerPart. It does not retain sql.
func NewTriggerPart(sql string) (*Template, error) {
	part, err := cloneOnlyStatement(sql)
	if err != nil {
		return nil, err
	}
	template := &Template{Command: command.Command{Kind: command.KindTriggerPart, SQL: part, Tag: "CREATE TRIGGER"}, textBytes: len(part)}
	template.lastPlan.Store(newPlan(translate.Result{}, nil))
	return template, nil
}

func newPreparedTemplate(sql string, declaredTypes []datatype.OID) (*Template, error) {
	statement, err := cloneOnlyStatement(sql)
	if err != nil {
		return nil, err
	}
	template, err := newTemplate(statement, declaredTypes)
	if err == nil {
		template.hasClientTypes = true
	}
	return template, err
}

// describeParameters converts parameterTypes, which may add inferred types to t.declaredTypes.
func (t *Template) describeParameters(parameterTypes []datatype.OID) []translate.Parameter {
	parameters := convertDeclaredTypes(parameterTypes)
	for index, oid := range t.declaredTypes {
		parameters[index].IsBigint = t.hasClientTypes && oid == datatype.Int8
	}
	return parameters
}

// GetValueCount returns the number of values that a Bind message must supply.
func (t *Template) GetValueCount() int { return len(t.declaredTypes) }

// EstimateBytes returns the approximate memory use of t.
func (t *Template) EstimateBytes() int {
	const overheadBytes, callBytes, parameterBytes = 256, 256, 8
	return overheadBytes + t.textBytes + callBytes*len(t.Calls) + parameterBytes*t.GetValueCount()
}
