// Package plan translates statements and shares the results among the connections of a server.
package plan

import (
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"quorate/internal/protocol/pgwire/catalog"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// Template is what the text of a statement and its declared parameter types determine, whatever
// the schema. It is safe for concurrent use.
type Template struct {
	command.Template
	declaredTypes []datatype.OID
	lastPlan      atomic.Pointer[Plan]
	// hasClientTypes is set if declaredTypes come from a Parse message, not from the literals of a simple query.
	hasClientTypes bool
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
	template := &Template{}
	template.Initialize(parsed, len(statement), convertOIDs[uint32](declaredTypes))
	template.declaredTypes = convertOIDs[datatype.OID](template.DeclaredTypes)
	if isCatalogQuery := sql != statement; isCatalogQuery {
		untranslated := translate.Result{SQL: parsed.SQL, Parameters: convertDeclaredTypes(template.declaredTypes)}
		template.lastPlan.Store(newPlan(untranslated, template.declaredTypes))
	}
	return template, nil
}

func convertOIDs[To, From ~uint32](oids []From) (converted []To) {
	for _, oid := range oids {
		converted = append(converted, To(oid))
	}
	return converted
}

// cloneOnlyStatement returns a copy of the statement in sql, and fails if there are several.
func cloneOnlyStatement(sql string) (string, error) {
	statement, rest := syntax.PostgreSQL.CutStatement(sql)
	if second, _ := syntax.PostgreSQL.CutStatement(rest); second != "" {
		return "", command.ErrManyStatements
	}
	return strings.Clone(statement), nil
}

// NewTriggerPart returns a template of command.KindTriggerPart. It does not retain sql.
func NewTriggerPart(sql string) (*Template, error) {
	part, err := cloneOnlyStatement(sql)
	if err != nil {
		return nil, err
	}
	template := &Template{}
	template.Initialize(command.Command{Kind: command.KindTriggerPart, SQL: part, Tag: "CREATE TRIGGER"}, len(part), nil)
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
