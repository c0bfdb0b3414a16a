package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func analyzeAssignments(s *scope, target *ir.Source, nodes []*ast.Node) (assignments []ir.Assignment) {
	s.clause = clause{name: "UPDATE"}
	var wholeColumns []*catalog.Column
	for _, node := range nodes {
		item := node.GetResTarget()
		value := analyzeAssignedValue(s, item.Val)
		column := findTargetColumn(s, target.Relation, item)
		index := column.Number - 1
		previous := slices.IndexFunc(assignments, func(other ir.Assignment) bool { return other.Index == index })
		if slices.Contains(wholeColumns, column) || previous >= 0 && item.Indirection == nil {
			fail(sqlstate.SyntaxError, `multiple assignments to same column "%s"`, column.Name)
		}
		switch {
		case (value != nil || item.Indirection != nil) && (column.Generated != nil || column.Identity == catalog.IdentityAlways):
			failWith(newGeneratedError(column, `column "%s" can only be updated to DEFAULT`))
		case column.Generated != nil:
		case previous >= 0:
			assignments[previous].Value = assignPart(s, assignments[previous].Value, item.Indirection, value, item.Name)
		case item.Indirection != nil:
			assignments = append(assignments, ir.Assignment{Index: index, Value: assignPart(s, target.NewRef(index), item.Indirection, value, item.Name)})
		case value == nil:
			assignments = append(assignments, ir.Assignment{Index: index, Value: buildDefault(s, s.view.findDefaultSource(column))})
		default:
			assignments = append(assignments, ir.Assignment{Index: index, Value: coerceToColumn(s, value, target.Columns[index].Typed, column.Name)})
		}
		if item.Indirection == nil {
			wholeColumns = append(wholeColumns, column)
		}
	}
	for index, assignment := range assignments {
		assignments[index].Value = checkAssignedParts(s, assignment.Value)
	}
	return assignments
}

// analyzeAssignedValue returns nil for DEFAULT.
func analyzeAssignedValue(s *scope, node *ast.Node) ir.Expr {
	multiple := node.GetMultiAssignRef()
	switch {
	case node.GetSetToDefault() != nil:
		return nil
	case multiple == nil:
		return analyzeExpr(s, node)
	}
	checkCount := func(count int) {
		if count != int(multiple.Ncolumns) {
			fail(sqlstate.SyntaxError, "number of columns does not match number of values")
		}
	}
	if row := multiple.Source.GetRowExpr(); row != nil {
		if slices.ContainsFunc(row.Args, func(value *ast.Node) bool { return endsWithStar(value.GetColumnRef().GetFields()) }) {
			values := analyzeExpandedList(s, row.Args)
			checkCount(len(values))
			return values[multiple.Colno-1]
		}
		checkCount(len(row.Args))
		return analyzeAssignedValue(s, row.Args[multiple.Colno-1])
	}
	link := multiple.Source.GetSubLink()
	if link.GetSubLinkType() != ast.SubLinkType_EXPR_SUBLINK {
		fail(sqlstate.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	// Each column runs the subquery, which must therefore give the same row each time.
	source := newQuerySource(analyzeQuery(s, link.Subselect.GetSelectStmt()))
	if checkCount(len(source.Columns)); source.Query.GetUsage().IsVolatile {
		refuseFeature("a volatile subquery as the source of several columns")
	}
	return newScalarSubquery(projectSource(source, []ir.Expr{source.NewRef(int(multiple.Colno) - 1)}))
}

// checkAssignedParts applies the constraints of a domain to the result of all assignments to the parts of its value.
func checkAssignedParts(s *scope, value ir.Expr) ir.Expr {
	if domain := value.GetType().Type; domain.Base != nil {
		return coerceToDomain(s, value, domain, builtin.CastAssignment)
	}
	return value
}

// assignPart returns container with value in the element, slice or field that steps select. value is nil for DEFAULT.
func assignPart(s *scope, container ir.Expr, steps []*ast.Node, value ir.Expr, columnName string) ir.Expr {
	containerType, count := container.GetType(), countSubscripts(steps)
	completePart := func(part ir.Expr, rest []*ast.Node) ir.Expr {
		if len(rest) == 0 {
			return coerceToColumn(s, value, part.GetType(), columnName)
		}
		return checkAssignedParts(s, assignPart(s, part, rest, value, columnName))
	}
	switch {
	case value == nil:
		fail(sqlstate.FeatureNotSupported, "cannot set an array element or a subfield to DEFAULT")
	case containerType.Type == types.Name:
		refuseFeature("an assignment to a subscript of type name")
	case containerType.Type == types.Hstore && count == len(steps):
		return assignHstoreValue(s, container, steps, value, columnName)
	case count == 0 && steps[0].GetAStar() != nil:
		fail(sqlstate.FeatureNotSupported, `row expansion via "*" is not supported here`)
	case count == 0 && !overload.IsRecord(containerType.Type):
		fail(sqlstate.DatatypeMismatch, `cannot assign to a field of column "%s" because its type %s is not a composite type`, columnName, containerType.Type)
	case count == 0:
		index, column := findField(container, steps[0].GetString_().GetSval())
		return &ir.Field{Typed: containerType, Record: container, Index: index,
			Replacement: completePart(&ir.Field{Typed: column.Typed, Record: container, Index: index}, steps[1:])}
	}
	part := analyzeSubscript(s, container, steps[:count])
	assignment := *part
	assignment.Typed, assignment.Replacement = containerType, completePart(part, steps[count:])
	return &assignment
}
