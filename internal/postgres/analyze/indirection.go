package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func requireFields(record ir.Expr) []ir.Column {
	recordType := record.GetType()
	if !overload.IsRecord(recordType.Type) {
		fail(sqlstate.WrongObjectType, "type %s is not composite", recordType.Type)
	}
	fields := recordType.ListFields()
	if fields == nil && recordType.Type == types.Record {
		refuseFeature("access to the fields of a record whose columns are not known")
	}
	return fields
}

func selectField(record ir.Expr, index int, field ir.Column) ir.Expr {
	if row, isRow := record.(*ir.Row); isRow {
		return row.Values[index]
	}
	return &ir.Field{Typed: field.Typed, Record: record, Index: index}
}

// countSubscripts returns the number of subscripts at the start of steps.
func countSubscripts(steps []*ast.Node) (count int) {
	for count < len(steps) && steps[count].GetAIndices() != nil {
		count++
	}
	return count
}

func applyIndirection(s *scope, base ir.Expr, steps []*ast.Node) ir.Expr {
	for len(steps) > 0 {
		if count := countSubscripts(steps); count > 0 {
			if base.GetType().Type.GetBase() == types.Hstore {
				base = callHstoreFunction(s, "fetchval", base, analyzeHstoreKey(s, steps[:count]))
			} else {
				base = analyzeSubscript(s, base, steps[:count])
			}
			steps = steps[count:]
			continue
		}
		if steps[0].GetAStar() != nil {
			fail(sqlstate.FeatureNotSupported, `row expansion via "*" is not supported here`)
		}
		base, steps = selectNamedField(base, steps[0].GetString_().GetSval()), steps[1:]
	}
	return base
}

func selectNamedField(record ir.Expr, name string) ir.Expr {
	index, field := findField(record, name)
	return selectField(record, index, field)
}

func findField(record ir.Expr, name string) (int, ir.Column) {
	fields := requireFields(record)
	index := slices.IndexFunc(fields, func(field ir.Column) bool { return field.Name == name })
	if index < 0 {
		fail(sqlstate.UndefinedColumn, `column "%s" not found in data type %s`, name, record.GetType().Type)
	}
	return index, fields[index]
}

func analyzeSubscript(s *scope, base ir.Expr, steps []*ast.Node) *ir.Subscript {
	if base.GetType().Type.GetBase() == types.JSONB {
		return analyzeJSONSubscript(s, base, steps)
	}
	return analyzeArraySubscript(s, base, steps)
}

func analyzeArraySubscript(s *scope, array ir.Expr, steps []*ast.Node) *ir.Subscript {
	const maxDimensionCount = 6
	arrayType := array.GetType()
	element := arrayType.Type.GetBase().Element
	switch {
	case arrayType.Type == types.Name && len(steps) == 1 && !steps[0].GetAIndices().IsSlice:
		element = types.Char
	case arrayType.Type == types.Name:
		refuseFeature("this subscript of type %s", arrayType.Type)
	case element == nil:
		fail(sqlstate.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", arrayType.Type)
	case len(steps) > maxDimensionCount:
		fail(sqlstate.ProgramLimitExceeded, "number of array dimensions (%d) exceeds the maximum allowed (%d)", len(steps), maxDimensionCount)
	}
	analyzeBound := func(node *ast.Node) ir.Expr {
		if node == nil {
			return nil
		}
		bound := tryCoerce(s, analyzeExpr(s, node), ir.NewTyped(types.Int4), builtin.CastAssignment)
		if bound == nil {
			fail(sqlstate.DatatypeMismatch, "array subscript must have type integer")
		}
		return bound
	}
	subscript := &ir.Subscript{Typed: ir.Typed{Type: element, Modifier: arrayType.Modifier}, Array: array}
	isSlice := slices.ContainsFunc(steps, func(step *ast.Node) bool { return step.GetAIndices().IsSlice })
	for _, step := range steps {
		indices := step.GetAIndices()
		if indices.IsSlice {
			subscript.Lower = append(subscript.Lower, analyzeBound(indices.Lidx))
		} else if isSlice {
			subscript.Lower = append(subscript.Lower, newInteger(types.Int4, 1))
		}
		subscript.Upper = append(subscript.Upper, analyzeBound(indices.Uidx))
	}
	if isSlice {
		subscript.Type = element.Array
	}
	return subscript
}

// analyzeJSONSubscript reads a path of keys and indexes.
func analyzeJSONSubscript(s *scope, document ir.Expr, steps []*ast.Node) *ir.Subscript {
	subscript := &ir.Subscript{Typed: ir.NewTyped(types.JSONB), Array: document}
	for _, step := range steps {
		if step.GetAIndices().IsSlice {
			fail(sqlstate.DatatypeMismatch, "jsonb subscript does not support slices")
		}
		key := analyzeExpr(s, step.GetAIndices().Uidx)
		keyType, target := key.GetType().Type, types.Text
		if !overload.CanCoerce(keyType, target) {
			if target = types.Int4; !overload.CanCoerce(keyType, target) {
				fail(sqlstate.DatatypeMismatch, "subscript type %s is not supported", keyType)
			}
		}
		subscript.Upper = append(subscript.Upper, coerceImplicitly(s, key, target, "subscript"))
	}
	return subscript
}

func analyzeHstoreKey(s *scope, steps []*ast.Node) ir.Expr {
	if len(steps) > 1 || steps[0].GetAIndices().IsSlice {
		fail(sqlstate.FeatureNotSupported, "hstore allows only one subscript")
	}
	return coerceArgument(s, analyzeExpr(s, steps[0].GetAIndices().Uidx), types.Text, "hstore subscript")
}

// callHstoreFunction calls a function of the extension hstore, whatever the search path.
func callHstoreFunction(s *scope, name string, arguments ...ir.Expr) ir.Expr {
	site := callSite{schemaName: s.Scope.FindSchemaByOID(s.Scope.FindExtension("hstore").Schema).Name, name: name, arguments: arguments}
	match, _ := site.resolveFunction(s)
	return site.bindArguments(s, match)
}

func assignHstoreValue(s *scope, container ir.Expr, steps []*ast.Node, value ir.Expr, columnName string) ir.Expr {
	text, hstore := ir.NewTyped(types.Text), ir.NewTyped(types.Hstore)
	failure := newHelperCall(builtin.Raise, text, newUntypedLiteral(string(sqlstate.NullValueNotAllowed)), newUntypedLiteral("hstore subscript in assignment must not be null"))
	key := &ir.Choice{Typed: text, Kind: ir.Coalesce, Operands: []ir.Expr{analyzeHstoreKey(s, steps), failure}}
	former := &ir.Choice{Typed: hstore, Kind: ir.Coalesce, Operands: []ir.Expr{container, castExplicitly(s, newUntypedLiteral(""), hstore)}}
	return callHstoreFunction(s, "hs_concat", former, callHstoreFunction(s, "hstore", key, coerceToColumn(s, value, text, columnName)))
}
