package analyze

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func analyzeJoin(s *scope, node *ast.JoinExpr) ir.FromItem {
	join := &ir.Join{Kind: ir.JoinKind(strings.TrimPrefix(node.Jointype.String(), "JOIN_")), Using: listStrings(node.UsingClause)}
	start := len(s.items)
	join.Left = analyzeFromItem(s, node.Larg)
	middle := len(s.items)
	setLateralRule := func(forbidsLateral bool) {
		for _, item := range s.items[start:middle] {
			item.forbidsLateral = forbidsLateral
		}
	}
	setLateralRule(join.Kind == ir.JoinRight || join.Kind == ir.JoinFull)
	join.Right = analyzeFromItem(s, node.Rarg)
	setLateralRule(false)
	checkNameConflicts(s.items[start:middle], s.items[middle:])

	allItems := s.items
	s.items = allItems[start:]
	join.Condition = analyzeCondition(s, clause{name: "JOIN/ON"}, node.Quals)
	s.items = allItems
	if !node.IsNatural && len(join.Using) == 0 && node.Alias == nil {
		return join
	}

	left, right := listVisibleColumns(s.items[start:middle]), listVisibleColumns(s.items[middle:])
	if node.IsNatural {
		for _, column := range left {
			if slices.ContainsFunc(right, func(other namedExpr) bool { return other.name == column.name }) {
				join.Using = append(join.Using, column.name)
			}
		}
	}
	joinItem := &namespaceItem{joinColumns: mergeColumns(s, join, left, right)}
	for _, item := range s.items[start:] {
		item.needsQualifier = true
	}
	if alias := node.JoinUsingAlias; alias != nil {
		s.addItem(&namespaceItem{name: alias.Aliasname, joinColumns: slices.Clone(joinItem.joinColumns[:len(join.Using)]), needsQualifier: true}, start)
	}
	if node.Alias != nil {
		checkAliasCount(node.Alias, len(joinItem.joinColumns))
		for index, name := range listStrings(node.Alias.Colnames) {
			joinItem.joinColumns[index].name = name
		}
		joinItem.name, s.items = node.Alias.Aliasname, s.items[:start]
	}
	s.addItem(joinItem, start)
	return join
}

// takeColumn removes the named column of USING from the columns of one side.
func takeColumn(columns []namedExpr, name, side string) (ir.Expr, []namedExpr) {
	hasName := func(column namedExpr) bool { return column.name == name }
	index := slices.IndexFunc(columns, hasName)
	if index < 0 {
		fail(sqlstate.UndefinedColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side)
	}
	if slices.ContainsFunc(columns[index+1:], hasName) {
		fail(sqlstate.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side)
	}
	column := columns[index].expr
	return column, slices.Delete(columns, index, index+1)
}

// mergeColumns derives the condition of join from Using, and returns the columns of its result.
func mergeColumns(s *scope, join *ir.Join, left, right []namedExpr) (merged []namedExpr) {
	var terms []ir.Expr
	for index, name := range join.Using {
		if slices.Contains(join.Using[:index], name) {
			fail(sqlstate.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name)
		}
		sides := make([]ir.Expr, 2)
		sides[0], left = takeColumn(left, name, "left")
		sides[1], right = takeColumn(right, name, "right")
		originals := slices.Clone(sides)
		common := unifyTypes(s, sides, "JOIN/USING")
		value := sides[0]
		switch {
		case join.Kind == ir.JoinFull:
			value = &ir.Choice{Typed: common, Kind: ir.Coalesce, Operands: sides}
		case join.Kind == ir.JoinRight || join.Kind == ir.JoinInner && sides[0] != originals[0]:
			value = sides[1]
		}
		if value.GetType().Modifier != common.Modifier {
			value = &ir.Cast{Typed: common, Operand: value, Method: ir.CastRelabel}
		}
		terms = append(terms, coerceArgument(s, buildOperator(s, "=", originals...), types.Bool, "JOIN/USING"))
		merged = append(merged, namedExpr{name, value})
	}
	if terms != nil {
		join.Condition = ir.NewLogical(ir.And, terms...)
	}
	return slices.Concat(merged, left, right)
}
