package plan

import (
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// NewPlaceholder returns a plan that cannot run, but decodes the parameters of a template that has no translation
// under the present schema. previous is its last plan, or nil. A parameter without a type counts as text.
func NewPlaceholder(template *Template, previous *Plan) *Plan {
	if previous != nil {
		return previous
	}
	result := translate.Result{SQL: template.SQL, Parameters: convertDeclaredTypes(template.declaredTypes)}
	for index := range result.Parameters {
		if parameter := &result.Parameters[index]; parameter.Kind == types.Any {
			parameter.Kind = types.Text
		}
	}
	return newPlan(result, template.declaredTypes)
}
