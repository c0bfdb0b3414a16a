package typed

import (
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// A parameter means what a literal of its value means: text takes its type from its use, and a real is
// the decimal with its shortest digits. Where such a literal is refused, as 30.0 is in day + ?, the
// parameter takes its type from its use too, because JavaScript clients send every number as a real.

// maxSearchBytes bounds the text that CreatePlan translates to find the parameters of the second kind.
const maxSearchBytes = 256 << 10

// AppendSignature appends, for each of values, the kind that its parameter must be declared with, or
// types.Any. Values with one signature share a Plan.
func (s *Statement) AppendSignature(signature []byte, values []query.Value) []byte {
	for index := range values {
		kind := getLiteralKind(&values[index])
		if s.inferred != nil {
			inferred := s.inferred.Parameters[index].Kind
			keepsReal := kind == types.Numeric && s.unmarkedTable != "" // SQLite divides by 2.0 and by '2' differently.
			if kind == inferred && !keepsReal || inferred != types.Integer && inferred != types.Numeric && inferred != types.Text {
				kind = types.Any
			}
		}
		signature = append(signature, byte(kind))
	}
	return signature
}

func getLiteralKind(value *query.Value) types.Kind {
	switch class := value.Kind(); {
	case class == query.KindNull, class == query.KindText:
		return types.Any
	case class == query.KindReal && !math.IsInf(value.Real(), 0):
		return types.Numeric
	default:
		return types.GetStorageKind(class)
	}
}

// CreatePlan returns the plan of s for a result of AppendSignature.
func (c *Catalog) CreatePlan(s *Statement, signature []byte) (*Plan, error) {
	search := planSearch{catalog: c, statement: s, signature: signature, best: s.inferred, parameters: make([]translate.Parameter, len(signature))}
	var indexes []int
	for index, kind := range signature {
		if types.Kind(kind) != types.Any {
			indexes = append(indexes, index)
		}
	}
	if s.inferred != nil && indexes == nil {
		return s.inferred, nil
	}
	err := s.withTree(func(tree syntax.Statement) error { return search.declareParameters(tree, indexes) })
	return search.best, err
}

// planSearch finds the plan in which as many parameters as possible have the kinds in signature.
type planSearch struct {
	catalog         *Catalog
	statement       *Statement
	signature       []byte
	parameters      []translate.Parameter
	best            *Plan
	translatedBytes int
}

// declareParameters bisects indexes if the statement does not accept all their kinds.
func (p *planSearch) declareParameters(tree syntax.Statement, indexes []int) error {
	for _, index := range indexes {
		p.parameters[index].Kind = types.Kind(p.signature[index])
	}
	plan, err := p.catalog.translateTree(p.statement, tree, p.parameters)
	if err == nil {
		p.best = plan
		return nil
	}
	p.translatedBytes += len(p.statement.text)
	if p.best == nil || !isRefusal(err) || p.translatedBytes > maxSearchBytes {
		return err
	}
	for _, index := range indexes {
		p.parameters[index].Kind = types.Any
	}
	if len(indexes) == 1 {
		return nil
	}
	if err := p.declareParameters(tree, indexes[:len(indexes)/2]); err != nil {
		return err
	}
	return p.declareParameters(tree, indexes[len(indexes)/2:])
}

// ConvertParameters replaces each of values by the canonical form of its parameter, and appends the derived
// parameters. The result is valid until the next call.
func (p *Plan) ConvertParameters(values []query.Value) (_ []query.Value, err error) {
	p.exactForms = p.exactForms[:0]
	for index, value := range values {
		switch kind, class := p.Parameters[index].Kind, value.Kind(); {
		case class == query.KindNull, kind == types.Any, class == query.KindInteger && kind == types.Integer:
		case kind == types.Numeric && class == query.KindReal && p.convertReal(index, &values[index]):
		case p.comparesWithSQLite && differsFromAffinity(kind, value):
			err = sqlstate.NewError(sqlstate.FeatureNotSupported, "PostgreSQL and SQLite convert %.64q to type %s differently", types.FormatValue(value), kind)
		case class == query.KindText:
			values[index], err = kind.ParseText(value.Bytes())
		case kind == types.Integer && class == query.KindReal && value.Real() != math.Trunc(value.Real()):
			err = kind.NewMismatchError(value)
		default:
			values[index], err = kind.ConvertValue(value)
		}
		if err != nil {
			return values, convertRefusal(sqlstate.AddContext(err, "parameter %d", index+1))
		}
	}
	for index := range p.DerivedParameters {
		derived := &p.DerivedParameters[index]
		value := values[derived.SourceIndex]
		if value.Kind() != query.KindNull {
			derived.Arguments[0] = value
			value, err = derived.Call(derived.Arguments)
			derived.Arguments[0] = query.Value{} // It aliases the request.
		}
		if err != nil {
			return values, convertRefusal(err)
		}
		values = append(values, value)
	}
	return values, nil
}

// convertReal is types.Numeric.ConvertValue without an allocation, for the parameter at index.
func (p *Plan) convertReal(index int, value *query.Value) (isConverted bool) {
	if !p.occursInSQL[index] && math.Abs(value.Real()) < 1<<53 { // A derived parameter reads the same digits from the real.
		return true
	}
	start := len(p.exactForms)
	if p.exactForms, isConverted = types.AppendExactForm(p.exactForms, value.Real()); isConverted {
		*value = query.NewTextBytes(p.exactForms[start:])
	}
	return isConverted
}

// differsFromAffinity recognizes 'true' for a boolean, which SQLite keeps as text, and 42.0 for text, which it writes as '42.0'.
func differsFromAffinity(kind types.Kind, value query.Value) bool {
	if value.Kind() == query.KindText {
		return kind == types.Boolean && string(value.Bytes()) != "0" && string(value.Bytes()) != "1"
	}
	return kind == types.Text && value.Kind() == query.KindReal && value.Real() == math.Trunc(value.Real())
}
