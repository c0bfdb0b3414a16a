package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// traversal holds the SEARCH and CYCLE clauses of a recursive table, which add columns to it.
type traversal struct {
	scope  *scope
	search *ast.CTESearchClause
	cycle  *ast.CTECycleClause
	// searchKeys and cycleKeys are indexes of columns.
	searchKeys, cycleKeys []int
	// marks holds the value for a cycle, and that for any other row.
	marks []ir.Expr
	// own holds the columns of the query, and columns the added ones.
	own, columns []ir.Column
}

func newTraversal(s *scope, node *ast.CommonTableExpr, columns []ir.Column) *traversal {
	t := &traversal{scope: s, search: node.SearchClause, cycle: node.CycleClause, own: columns}
	findKeys := func(names []*ast.Node) (keys []int) {
		for _, name := range listStrings(names) {
			index := slices.IndexFunc(columns, func(column ir.Column) bool { return column.Name == name })
			if index < 0 {
				fail(sqlstate.SyntaxError, `column "%s" of SEARCH or CYCLE is not in the column list of the WITH query`, name)
			} else if slices.Contains(keys, index) {
				fail(sqlstate.DuplicateColumn, `column "%s" is specified more than once in SEARCH or CYCLE`, name)
			}
			keys = append(keys, index)
		}
		return keys
	}
	addColumn := func(name string, columnType ir.Typed) {
		if slices.ContainsFunc(slices.Concat(columns, t.columns), func(column ir.Column) bool { return column.Name == name }) {
			fail(sqlstate.SyntaxError, `column name "%s" of SEARCH or CYCLE is already used in the WITH query`, name)
		}
		t.columns = append(t.columns, ir.Column{Typed: columnType, Name: name, IsHidden: true})
	}
	if t.search != nil {
		sequenceType := types.Record.Array
		if t.searchKeys = findKeys(t.search.SearchColList); t.search.SearchBreadthFirst {
			sequenceType = types.Record
		}
		addColumn(t.search.SearchSeqColumn, ir.NewTyped(sequenceType))
	}
	if t.cycle != nil {
		t.cycleKeys, t.marks = findKeys(t.cycle.CycleColList), analyzeList(s, []*ast.Node{t.cycle.CycleMarkValue, t.cycle.CycleMarkDefault})
		addColumn(t.cycle.CycleMarkColumn, unifyTypes(s, t.marks, "CYCLE"))
		addColumn(t.cycle.CyclePathColumn, ir.NewTyped(types.Record.Array))
	}
	return t
}

// extendTerm adds the columns of t to term. reference is its source of the previous rows, or nil.
func (t *traversal) extendTerm(term *ir.Query, reference *ir.Source) *ir.Query {
	s, count := t.scope, len(term.Columns)
	if reference != nil {
		if term.Select == nil || term.Select.IsGrouped || !slices.Contains(ir.ListSources(term.Select.From...), reference) {
			refuseFeature("SEARCH or CYCLE with a recursive reference in a subquery or a grouped query")
		}
		term.Select.Targets, term.Columns = append(term.Select.Targets, listRefs(reference)[count:]...), append(term.Columns, t.columns...)
	}
	source := newQuerySource(term)
	buildKey := func(keys []int, fields ...namedExpr) ir.Expr {
		for _, index := range keys {
			fields = append(fields, namedExpr{t.own[index].Name, source.NewRef(index)})
		}
		return newRow(fields)
	}
	buildPath := func(keys []int, index int) ir.Expr {
		step := &ir.Array{Typed: ir.NewTyped(types.Record.Array), Elements: []ir.Expr{buildKey(keys)}}
		if reference == nil {
			return step
		}
		return buildCall(s, "array_cat", source.NewRef(index), step)
	}
	targets := listRefs(source)[:count]
	switch {
	case t.search == nil:
	case !t.search.SearchBreadthFirst:
		targets = append(targets, buildPath(t.searchKeys, count))
	case reference == nil:
		targets = append(targets, buildKey(t.searchKeys, namedExpr{"*DEPTH*", newInteger(types.Int8, 0)}))
	default:
		depth := buildOperator(s, "+", &ir.Field{Typed: ir.NewTyped(types.Int8), Record: source.NewRef(count)}, newInteger(types.Int8, 1))
		targets = append(targets, buildKey(t.searchKeys, namedExpr{"*DEPTH*", depth}))
	}
	var filter ir.Expr
	if markIndex := len(targets); t.cycle != nil {
		mark := t.marks[1]
		if reference != nil {
			isCycle := buildQuantified(s, "=", buildKey(t.cycleKeys), source.NewRef(markIndex+1), false)
			mark = &ir.Case{Typed: t.marks[0].GetType(), Branches: []ir.Branch{{Condition: isCycle, Result: t.marks[0]}}, Else: t.marks[1]}
			filter = buildOperator(s, "<>", source.NewRef(markIndex), t.marks[0])
		}
		targets = append(targets, mark, buildPath(t.cycleKeys, markIndex+1))
	}
	extended := projectSource(source, targets)
	extended.Select.Where = filter
	return extended
}

func (t *traversal) extendUnion(union *ir.Query, reference *ir.Source) {
	operation := union.SetOperation
	operation.Left, operation.Right = t.extendTerm(operation.Left, nil), t.extendTerm(operation.Right, reference)
	for _, column := range t.columns {
		column.IsHidden = false
		union.Columns = append(union.Columns, column)
	}
}
