package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// FlattenSubqueries replaces each view or subquery in FROM that only joins and filters tables by those tables, if the
// statement reads only plain columns of it. One plan then covers the conditions, joins and order of both levels.
func FlattenSubqueries(statement *ir.Statement) {
	var queries []*ir.Query
	walker := ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) {
		if q.Select != nil && slices.ContainsFunc(ir.ListSources(q.Select.From...), func(source *ir.Source) bool { return source.Query != nil }) {
			queries = append(queries, q)
		}
	}}
	if walker.WalkStatement(statement); queries == nil {
		return
	}
	f := flattener{references: map[*ir.Source][]*ir.ColumnRef{}, isOpaque: map[*ir.Source]bool{}}
	isInsertedRows := map[*ir.Query]bool{}
	ir.Walker{EntersSubqueries: true, VisitExpr: f.recordUse, VisitWrite: func(write *ir.Write) { isInsertedRows[write.Rows] = true }}.WalkStatement(statement)
	for _, q := range queries {
		if s := q.Select; !isInsertedRows[q] && !s.IsImplicit && q.Locks == nil && s.GroupingSets == nil {
			var terms []ir.Expr
			for index, item := range s.From {
				s.From[index] = f.flattenItem(item, &terms)
			}
			if terms != nil { // The conditions of a view may protect those of its reader from an error.
				s.Where = ir.NewLogical(ir.And, append(terms, ir.SplitConjunction(s.Where)...)...)
			}
		}
	}
}

type flattener struct {
	references map[*ir.Source][]*ir.ColumnRef
	// isOpaque holds the sources that an expression uses other than by their columns.
	isOpaque map[*ir.Source]bool
}

func (f *flattener) recordUse(expression ir.Expr) bool {
	switch node := expression.(type) {
	case *ir.ColumnRef:
		f.references[node.Source] = append(f.references[node.Source], node)
	case *ir.Row:
		f.isOpaque[node.Source] = true
	case *ir.Aggregate:
		f.isOpaque[node.OuterSource] = true
	}
	return true
}

// flattenItem appends the conditions of the flattened subqueries to terms. It leaves the nullable sides of outer joins.
func (f *flattener) flattenItem(item ir.FromItem, terms *[]ir.Expr) ir.FromItem {
	if join, isJoin := item.(*ir.Join); isJoin {
		if join.Kind == ir.JoinInner || join.Kind == ir.JoinLeft {
			join.Left = f.flattenItem(join.Left, terms)
		}
		if join.Kind == ir.JoinInner || join.Kind == ir.JoinRight {
			join.Right = f.flattenItem(join.Right, terms)
		}
		return join
	}
	source := item.(*ir.Source)
	if !f.canFlatten(source) {
		return source
	}
	s := source.Query.Select
	for _, reference := range f.references[source] {
		if reference.Source == source { // Several expressions can share a node.
			origin := s.Targets[reference.Index].(*ir.ColumnRef)
			reference.Source, reference.Index = origin.Source, origin.Index
			f.references[origin.Source] = append(f.references[origin.Source], reference)
		}
	}
	*terms, item = append(*terms, ir.SplitConjunction(s.Where)...), s.From[0]
	for _, next := range s.From[1:] {
		item = &ir.Join{Kind: ir.JoinInner, Left: item, Right: next}
	}
	return item
}

func (f *flattener) canFlatten(source *ir.Source) bool {
	q := source.Query
	if q == nil || q.Select == nil || f.isOpaque[source] || q.With != nil || q.OrderBy != nil || q.Limit != nil || q.Offset != nil || q.Locks != nil {
		return false
	}
	s, tables := q.Select, ir.ListSources(q.Select.From...)
	if s.From == nil || s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || s.HasSetFunctions ||
		slices.ContainsFunc(tables, func(table *ir.Source) bool { return !table.IsTable() || table.Relation.SystemSource != "" }) {
		return false
	}
	if slices.ContainsFunc(f.references[source], func(reference *ir.ColumnRef) bool {
		if reference.Index >= len(s.Targets) {
			return true
		}
		origin, isColumn := s.Targets[reference.Index].(*ir.ColumnRef)
		return !isColumn || origin.Type != reference.Type
	}) {
		return false
	}
	usage := q.GetUsage()
	return !usage.IsVolatile && usage.FreeSources == nil
}
