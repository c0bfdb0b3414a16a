package analyze

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

func newOutputClause(name string) clause {
	return clause{name: name, allowsAggregates: true, allowsWindows: true, allowsSetFunctions: true}
}

// analyzeQuery analyzes node in a new scope under parent.
func analyzeQuery(parent *scope, node *ast.SelectStmt) *ir.Query {
	q := analyzeUntypedQuery(parent, node)
	for index := range q.Columns {
		resolveUnknownColumn(parent, q, index, types.Text)
	}
	return q
}

// resolveUnknownColumn gives a result column that is an untyped literal or parameter the type target.
func resolveUnknownColumn(s *scope, q *ir.Query, index int, target *types.Type) {
	if q.Columns[index].Type == types.Unknown {
		q.Select.Targets[index] = coerceImplicitly(s, q.Select.Targets[index], target, "SELECT")
		q.Columns[index].Typed = q.Select.Targets[index].GetType()
	}
}

// analyzeUntypedQuery is analyzeQuery, but leaves the types of untyped result columns to the caller.
func analyzeUntypedQuery(parent *scope, node *ast.SelectStmt) *ir.Query {
	if node.IntoClause != nil {
		refuseFeature("SELECT ... INTO in this position")
	}
	s := parent.newChild()
	with := analyzeWith(s, node.WithClause)
	var q *ir.Query
	switch {
	case node.Op != ast.SetOperation_SETOP_NONE:
		q = sortResult(s, combineQueries(s, node, analyzeUntypedQuery(s, node.Larg), analyzeUntypedQuery(s, node.Rarg)), node)
	case node.ValuesLists != nil:
		q = sortResult(s, analyzeValues(s, node.ValuesLists), node)
	default:
		q = analyzeSelect(s, node)
	}
	q.With = with
	return q
}

func analyzeSelect(s *scope, node *ast.SelectStmt) *ir.Query {
	from := analyzeFromClause(s, node.FromClause)
	selection := &ir.Select{From: from}
	q := &ir.Query{Select: selection}
	s.selection = selection
	analyzeWindowClause(s, node.WindowClause)
	selection.Targets, q.Columns = analyzeTargets(s, newOutputClause("SELECT"), node.TargetList)
	selection.Where = analyzeCondition(s, clause{name: "WHERE"}, node.WhereClause)
	if selection.Having = analyzeCondition(s, clause{name: "HAVING", allowsAggregates: true}, node.HavingClause); selection.Having != nil {
		selection.IsGrouped = true
	}
	analyzeOrderBy(s, q, node.SortClause)
	if node.GroupClause != nil {
		analyzeGroupBy(s, q, node)
	}
	if node.DistinctClause != nil {
		analyzeDistinctClause(s, q, node.DistinctClause)
	}
	analyzeLimit(s, q, node)
	for _, lock := range node.LockingClause {
		q.Locks = append(q.Locks, analyzeLock(s, q, lock.GetLockingClause()))
	}
	if selection.IsGrouped {
		checkGrouping(s, q)
	}
	return q
}

func analyzeTargets(s *scope, c clause, nodes []*ast.Node) (targets []ir.Expr, columns []ir.Column) {
	s.clause = c
	for _, node := range nodes {
		target := node.GetResTarget()
		outputs, isStar := expandStar(s, target.Val)
		if !isStar {
			expression := analyzeExpr(s, target.Val)
			name, _ := deriveColumnName(target.Val, expression)
			outputs = []namedExpr{{cmp.Or(target.Name, name, "?column?"), expression}}
		}
		for _, output := range outputs {
			targets, columns = append(targets, output.expr), append(columns, describeColumn(output))
		}
		if len(targets) > maxColumnCount {
			fail(sqlstate.TooManyColumns, "target lists can have at most %d entries", maxColumnCount)
		}
	}
	return targets, columns
}

func describeColumn(output namedExpr) ir.Column {
	column := ir.Column{Typed: output.expr.GetType(), Name: output.name}
	if reference, isReference := output.expr.(*ir.ColumnRef); isReference {
		origin := reference.Source.Columns[reference.Index]
		column.Table, column.Number = origin.Table, origin.Number
	}
	return column
}

// deriveColumnName returns the name of a result column without an alias. A name that is not strong yields to that of
// an enclosing cast or CASE. expression is the analyzed node, or nil.
func deriveColumnName(node *ast.Node, expression ir.Expr) (name string, isStrong bool) {
	getLastName := func(nodes []*ast.Node) (last string) {
		for _, name := range listStrings(nodes) {
			last = cmp.Or(name, last)
		}
		return last
	}
	switch content := node.GetNode().(type) {
	case *ast.Node_ColumnRef:
		name = getLastName(content.ColumnRef.Fields)
	case *ast.Node_AIndirection:
		if name = getLastName(content.AIndirection.Indirection); name == "" {
			return deriveColumnName(content.AIndirection.Arg, nil)
		}
	case *ast.Node_FuncCall:
		name = getLastName(content.FuncCall.Funcname)
	case *ast.Node_TypeCast:
		if name, isStrong = deriveColumnName(content.TypeCast.Arg, nil); !isStrong {
			return getLastName(content.TypeCast.TypeName.Names), false
		}
	case *ast.Node_CaseExpr:
		if name, isStrong = deriveColumnName(content.CaseExpr.Defresult, nil); !isStrong {
			return "case", false
		}
	case *ast.Node_CollateClause:
		return deriveColumnName(content.CollateClause.Arg, expression)
	case *ast.Node_SubLink:
		name = deriveSubqueryName(content.SubLink, expression)
	case *ast.Node_AExpr:
		if content.AExpr.Kind == ast.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	case *ast.Node_MinMaxExpr:
		name = strings.ToLower(strings.TrimPrefix(content.MinMaxExpr.Op.String(), "IS_"))
	case *ast.Node_SqlvalueFunction:
		name = strings.ToLower(getKeywordName(content.SqlvalueFunction))
	case *ast.Node_AArrayExpr:
		name = "array"
	case *ast.Node_RowExpr:
		name = "row"
	case *ast.Node_CoalesceExpr:
		name = "coalesce"
	case *ast.Node_GroupingFunc:
		name = "grouping"
	case *ast.Node_MergeSupportFunc:
		name = "merge_action"
	default:
		name = deriveJSONColumnName(node)
	}
	return name, name != ""
}

func deriveSubqueryName(link *ast.SubLink, expression ir.Expr) string {
	switch link.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case ast.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case ast.SubLinkType_EXPR_SUBLINK:
		if subquery, isSubquery := expression.(*ir.Subquery); isSubquery {
			return subquery.Source.Columns[0].Name
		}
		selection := link.Subselect.GetSelectStmt()
		for selection.Larg != nil {
			selection = selection.Larg
		}
		if len(selection.TargetList) == 0 {
			return "column1"
		}
		target := selection.TargetList[0].GetResTarget()
		name, _ := deriveColumnName(target.Val, nil)
		return cmp.Or(target.Name, name, "?column?")
	}
	return ""
}

// findNamedTarget returns the index of the result column with the given name, or -1.
func findNamedTarget(q *ir.Query, name, clauseName string) int {
	found := -1
	for index, column := range q.Columns {
		if column.Name != name {
			continue
		}
		if found < 0 {
			found = index
		} else if !ir.Equal(q.Select.Targets[found], q.Select.Targets[index]) {
			fail(sqlstate.AmbiguousColumn, `%s "%s" is ambiguous`, clauseName, name)
		}
	}
	return found
}

// resolveKey analyzes a key of ORDER BY, GROUP BY or DISTINCT ON, which may be the name or the position of a target.
func resolveKey(s *scope, q *ir.Query, c clause, node *ast.Node) ir.Expr {
	if max(len(q.OrderBy), len(q.Select.GroupBy), len(q.Select.DistinctOn)) == maxColumnCount {
		fail(sqlstate.TooManyColumns, "target lists can have at most %d entries", maxColumnCount)
	}
	index := -1
	if reference := node.GetColumnRef(); len(reference.GetFields()) == 1 {
		s.location = reference.Location
		if name := reference.Fields[0].GetString_().GetSval(); c.name != "GROUP BY" || s.findLocalColumn(name) == nil {
			index = findNamedTarget(q, name, c.name)
		}
	} else if constant := node.GetAConst(); constant != nil {
		if s.location = constant.Location; constant.GetIval() == nil {
			fail(sqlstate.SyntaxError, "non-integer constant in %s", c.name)
		}
		if index = int(constant.GetIval().Ival) - 1; index < 0 || index >= len(q.Columns) {
			fail(sqlstate.InvalidColumnReference, "%s position %d is not in select list", c.name, index+1)
		}
	}
	if index < 0 {
		key := analyzeInClause(s, c, node)
		outputs := slices.Concat(q.Select.Targets, q.Select.DistinctOn)
		for _, earlier := range q.OrderBy {
			outputs = append(outputs, earlier.Expr)
		}
		if index = findEqual(outputs, key); index < 0 {
			return resolveUnknown(s, key)
		}
		if resolveUnknown(s, key); index >= len(q.Columns) {
			return outputs[index]
		}
	}
	resolveUnknownColumn(s, q, index, types.Text)
	return q.Select.Targets[index]
}

func analyzeOrderBy(s *scope, q *ir.Query, nodes []*ast.Node) {
	for _, node := range nodes {
		q.OrderBy = append(q.OrderBy, newSortKey(s, node.GetSortBy(), resolveKey(s, q, newOutputClause("ORDER BY"), node.GetSortBy().Node)))
	}
}

func analyzeDistinctClause(s *scope, q *ir.Query, nodes []*ast.Node) {
	selection := q.Select
	if nodes[0].GetNode() == nil {
		if selection.IsDistinct = true; len(q.ListOutputs()) > len(selection.Targets) {
			fail(sqlstate.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for index := range q.Columns {
			resolveUnknownColumn(s, q, index, types.Text)
			requireComparable(q.Columns[index].Type, "equality")
		}
		return
	}
	for _, node := range nodes {
		key := resolveKey(s, q, newOutputClause("DISTINCT ON"), node)
		if requireComparable(key.GetType().Type, "equality"); !slices.Contains(selection.DistinctOn, key) {
			selection.DistinctOn = append(selection.DistinctOn, key)
		}
	}
	unsortedKeys := slices.Clone(selection.DistinctOn)
	for _, key := range q.OrderBy {
		if len(unsortedKeys) > 0 && findEqual(selection.DistinctOn, key.Expr) < 0 {
			fail(sqlstate.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
		unsortedKeys = slices.DeleteFunc(unsortedKeys, func(other ir.Expr) bool { return ir.Equal(other, key.Expr) })
	}
}

func analyzeLimit(s *scope, q *ir.Query, node *ast.SelectStmt) {
	analyzeCount := func(name string, countNode *ast.Node) ir.Expr {
		if countNode == nil {
			return nil
		}
		count := coerceArgument(s, analyzeInClause(s, clause{name: name}, countNode), types.Int8, name)
		if ir.GetUsage(count).References(s.sources...) {
			fail(sqlstate.InvalidColumnReference, "argument of %s must not contain variables", name)
		}
		return count
	}
	q.Offset, q.Limit = analyzeCount("OFFSET", node.LimitOffset), analyzeCount("LIMIT", node.LimitCount)
	if q.WithTies = node.LimitOption == ast.LimitOption_LIMIT_OPTION_WITH_TIES; q.WithTies && node.LimitCount.GetAConst().GetIsnull() {
		fail(sqlstate.InvalidRowCountInLimit, "row count cannot be null in FETCH FIRST ... WITH TIES clause")
	}
}

var lockStrengths = map[ast.LockClauseStrength]ir.LockStrength{
	ast.LockClauseStrength_LCS_FORKEYSHARE: ir.LockKeyShare, ast.LockClauseStrength_LCS_FORSHARE: ir.LockShare,
	ast.LockClauseStrength_LCS_FORNOKEYUPDATE: ir.LockNoKeyUpdate, ast.LockClauseStrength_LCS_FORUPDATE: ir.LockUpdate,
}

func analyzeLock(s *scope, q *ir.Query, node *ast.LockingClause) ir.Lock {
	lock := ir.Lock{Strength: lockStrengths[node.Strength], SkipsLocked: node.WaitPolicy == ast.LockWaitPolicy_LockWaitSkip,
		IsNoWait: node.WaitPolicy == ast.LockWaitPolicy_LockWaitError}
	if selection := q.Select; selection.IsDistinct || selection.DistinctOn != nil || selection.IsGrouped || selection.HasWindows || selection.HasSetFunctions {
		fail(sqlstate.FeatureNotSupported, "FOR %s is not allowed with DISTINCT, GROUP BY, aggregates, windows or set-returning functions", lock.Strength)
	}
	for _, item := range node.LockedRels {
		name := item.GetRangeVar()
		if s.location = name.Location; name.Schemaname != "" {
			fail(sqlstate.SyntaxError, "FOR %s must specify unqualified relation names", lock.Strength)
		}
		index := slices.IndexFunc(s.sources, func(source *ir.Source) bool { return source.Name == name.Relname })
		if index < 0 {
			fail(sqlstate.UndefinedTable, `relation "%s" in FOR %s clause not found in FROM clause`, name.Relname, lock.Strength)
		}
		if source := s.sources[index]; source.Relation == nil && source.Query == nil {
			fail(sqlstate.FeatureNotSupported, "FOR %s cannot be applied to a function or a WITH query", lock.Strength)
		}
		lock.Sources = append(lock.Sources, s.sources[index])
	}
	if node.LockedRels == nil {
		lock.Sources = slices.DeleteFunc(slices.Clone(s.sources), func(source *ir.Source) bool { return source.Relation == nil && source.Query == nil })
	}
	nullable := ir.ListNullableSources(q.Select.From...)
	if slices.ContainsFunc(lock.Sources, func(source *ir.Source) bool { return slices.Contains(nullable, source) }) {
		fail(sqlstate.FeatureNotSupported, "FOR %s cannot be applied to the nullable side of an outer join", lock.Strength)
	}
	return lock
}
