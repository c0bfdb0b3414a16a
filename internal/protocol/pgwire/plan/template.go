// Package plan analyzes statements and shares the results among the connections of a server.
package plan

import (
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"quorate/internal/protocol/pgwire/catalog"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// Template is what the text of a statement and its declared parameter types determine, whatever
// the schema. It is safe for concurrent use.
type Template struct {
	command.Command
	textBytes int
	// declared is the plan that consists of the declared parameter types.
	declared Plan
	// needsInference is set if declared lacks the type of a parameter or of a result expression,
	// or has a date or timestamp, whose stored form depends on its column.
	needsInference bool
	lastPlan       atomic.Pointer[Plan]
}

// NewTemplate classifies one statement as syntax.CutStatement returns it. It retains both arguments.
func NewTemplate(statement string, declaredTypes []datatype.OID) (*Template, error) {
	if !utf8.ValidString(statement) {
		return nil, sqlstate.NewError(sqlstate.CharacterNotInRepertoire, "statement %.64q is not valid UTF-8", statement)
	}
	parsed, err := command.Parse(catalog.TranslateQuery(statement))
	if err != nil {
		return nil, err
	}
	declaredTypes = append(declaredTypes, make([]datatype.OID, max(0, parsed.ParameterCount-len(declaredTypes)))...)
	for _, call := range parsed.Calls {
		for _, argument := range call.Arguments {
			if index := argument.ParameterNumber - 1; index >= 0 && declaredTypes[index] == datatype.Unspecified {
				declaredTypes[index] = argument.Type
			}
		}
	}
	template := &Template{Command: parsed, textBytes: len(statement)}
	template.declared.Parameters = declaredTypes
	template.needsInference = parsed.Kind == command.KindSQL &&
		(parsed.HasExpressions || template.HasUntypedParameters() || slices.ContainsFunc(declaredTypes, datatype.OID.IsDateOrTimestamp))
	return template, nil
}

func newPreparedTemplate(sql string, declaredTypes []datatype.OID) (*Template, error) {
	statement, rest := syntax.CutStatement(sql)
	if second, _ := syntax.CutStatement(rest); second != "" {
		return nil, sqlstate.NewError(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	return NewTemplate(strings.Clone(statement), declaredTypes)
}

// GetValueCount returns the number of values that a Bind message must supply.
func (t *Template) GetValueCount() int { return len(t.declared.Parameters) }

// HasUntypedParameters reports whether the client left the type of a parameter to the server.
func (t *Template) HasUntypedParameters() bool {
	return slices.Contains(t.declared.Parameters, datatype.Unspecified)
}

// EstimateBytes returns the approximate memory use of t and its plan.
func (t *Template) EstimateBytes() int {
	const overheadBytes, callBytes, parameterBytes = 256, 256, 8
	return overheadBytes + t.textBytes + callBytes*len(t.Calls) + parameterBytes*t.GetValueCount()
}

// GetStaticPlan returns the plan of a statement whose types need no schema, and otherwise nil.
func (t *Template) GetStaticPlan() *Plan {
	if t.needsInference {
		return nil
	}
	return &t.declared
}
