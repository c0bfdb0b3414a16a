package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// FlattenSubqueries replaces each view, subquery or once-read common table that only joins and filters tables by those
// tables, unless its reader computes with one of its computed columns. One plan then covers the conditions, joins and
// order of both levels.
func FlattenSubqueries(statement *ir.Statement) {
	var queries []*ir.Query
	walker := ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) {
		if q.Select != nil && slices.ContainsFunc(ir.ListSources(q.Select.From...), func(source *ir.Source) bool { return GetInlinedQuery(source) != nil }) {
			queries = append(queries, q)
		}
	}}
	if walker.WalkStatement(statement); queries == nil {
		return
	}
	f := flattener{references: map[*ir.Source][]*ir.ColumnRef{}, isOpaque: map[*ir.Source]bool{}, definitions: map[*ir.CommonTable]*ir.Query{}}
	isInsertedRows := map[*ir.Query]bool{}
	ir.Walker{EntersSubqueries: true, VisitExpr: f.recordUse, VisitWrite: func(write *ir.Write) { isInsertedRows[write.Rows] = true }, VisitQuery: func(q *ir.Query) {
		for _, table := range q.With {
			f.definitions[table] = q
		}
	}}.WalkStatement(statement)
	for _, q := range queries {
		if s := q.Select; !isInsertedRows[q] && !s.IsImplicit && q.Locks == nil && s.GroupingSets == nil {
			var terms []ir.Expr
			for index, item := range s.From {
				s.From[index] = f.flattenItem(q, item, &terms)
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
	// definitions has the query in whose WITH a common table is.
	definitions map[*ir.CommonTable]*ir.Query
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
func (f *flattener) flattenItem(reader *ir.Query, item ir.FromItem, terms *[]ir.Expr) ir.FromItem {
	if join, isJoin := item.(*ir.Join); isJoin {
		if join.Kind == ir.JoinInner || join.Kind == ir.JoinLeft {
			join.Left = f.flattenItem(reader, join.Left, terms)
		}
		if join.Kind == ir.JoinInner || join.Kind == ir.JoinRight {
			join.Right = f.flattenItem(reader, join.Right, terms)
		}
		return join
	}
	source := item.(*ir.Source)
	if !f.canFlatten(reader, source) {
		return source
	}
	s := GetInlinedQuery(source).Select
	for _, reference := range f.references[source] {
		if reference.Source != source { // Several expressions can share a node.
			continue
		}
		if origin, isColumn := s.Targets[reference.Index].(*ir.ColumnRef); isColumn && origin.Type == reference.Type {
			reference.Source, reference.Index = origin.Source, origin.Index
			f.references[origin.Source] = append(f.references[origin.Source], reference)
		} else {
			reader.Select.Targets[slices.Index(reader.Select.Targets, ir.Expr(reference))] = s.Targets[reference.Index]
		}
	}
	if owner := f.definitions[source.CommonTable]; owner != nil {
		if owner.With = slices.DeleteFunc(owner.With, func(table *ir.CommonTable) bool { return table == source.CommonTable }); len(owner.With) == 0 {
			owner.With = nil
		}
	}
	*terms, item = append(*terms, ir.SplitConjunction(s.Where)...), s.From[0]
	for _, next := range s.From[1:] {
		item = &ir.Join{Kind: ir.JoinInner, Left: item, Right: next}
	}
	return item
}

func (f *flattener) canFlatten(reader *ir.Query, source *ir.Source) bool {
	q := GetInlinedQuery(source)
	if q == nil || q.Select == nil || f.isOpaque[source] || q.With != nil || q.OrderBy != nil || q.Limit != nil || q.Offset != nil || q.Locks != nil ||
		source.CommonTable != nil && f.definitions[source.CommonTable] == nil {
		return false
	}
	s, tables := q.Select, ir.ListSources(q.Select.From...)
	if s.From == nil || s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || s.HasSetFunctions ||
		slices.ContainsFunc(tables, func(table *ir.Source) bool { return !table.IsTable() || table.Relation.SystemSource != "" }) {
		return false
	}
	isMoved := map[int]bool{}
	for _, reference := range f.references[source] {
		if reference.Index >= len(s.Targets) {
			return false
		} else if origin, isColumn := s.Targets[reference.Index].(*ir.ColumnRef); isColumn && origin.Type == reference.Type {
			continue
		} else if isMoved[reference.Index] || s.Targets[reference.Index].GetType().Type != reference.Type || !isOnlyOutput(reader, reference) {
			return false
		}
		isMoved[reference.Index] = true
	}
	usage := q.GetUsage()
	return !usage.IsVolatile && usage.FreeSources == nil
}

// isOnlyOutput reports whether expression is a target of q that no other clause uses.
func isOnlyOutput(q *ir.Query, expression ir.Expr) bool {
	s := q.Select
	return !s.IsGrouped && !s.HasWindows && !s.HasSetFunctions && s.DistinctOn == nil && slices.Contains(s.Targets, expression) &&
		!slices.ContainsFunc(q.OrderBy, func(key ir.SortKey) bool { return key.Expr == expression })
}
