package ir

func visitAll(expressions []Expr, visit func(Expr)) {
	for _, expression := range expressions {
		visit(expression)
	}
}

func visitKeys(keys []SortKey, visit func(Expr)) {
	for _, key := range keys {
		visit(key.Expr)
	}
}

func (*Const) visitOperands(func(Expr))            {}
func (*Parameter) visitOperands(func(Expr))        {}
func (*ColumnRef) visitOperands(func(Expr))        {}
func (*Placeholder) visitOperands(func(Expr))      {}
func (e *Call) visitOperands(visit func(Expr))     { visitAll(e.Arguments, visit) }
func (e *Logical) visitOperands(visit func(Expr))  { visitAll(e.Operands, visit) }
func (e *Test) visitOperands(visit func(Expr))     { visit(e.Operand) }
func (e *Distinct) visitOperands(visit func(Expr)) { visit(e.Equality) }
func (e *NullIf) visitOperands(visit func(Expr))   { visit(e.Equality) }
func (e *Choice) visitOperands(visit func(Expr))   { visitAll(e.Operands, visit) }
func (e *Array) visitOperands(visit func(Expr))    { visitAll(e.Elements, visit) }
func (e *Row) visitOperands(visit func(Expr))      { visitAll(e.Values, visit) }
func (e *Subquery) visitOperands(visit func(Expr)) { visit(e.Condition) }
func (e *Grouping) visitOperands(visit func(Expr)) { visitAll(e.Keys, visit) }
func (e *Cast) visitOperands(visit func(Expr))     { visit(e.Operand) }
func (e *Keyword) visitOperands(visit func(Expr))  { visit(e.Value) }

func (e *Field) visitOperands(visit func(Expr)) {
	visit(e.Record)
	visit(e.Replacement)
}

func (e *Case) visitOperands(visit func(Expr)) {
	visit(e.Operand)
	for _, branch := range e.Branches {
		visit(branch.Condition)
		visit(branch.Result)
	}
	visit(e.Else)
}

func (e *Quantified) visitOperands(visit func(Expr)) {
	visit(e.Comparison)
	visit(e.Array)
}

func (e *RowComparison) visitOperands(visit func(Expr)) {
	for _, pair := range e.Pairs {
		visit(pair)
	}
}

func (e *Subscript) visitOperands(visit func(Expr)) {
	visit(e.Array)
	visitAll(e.Lower, visit)
	visitAll(e.Upper, visit)
	visit(e.Replacement)
}

func (e *Aggregate) visitOperands(visit func(Expr)) {
	visitAll(e.Arguments, visit)
	visitKeys(e.OrderBy, visit)
	visit(e.Filter)
	if e.Window != nil {
		visitAll(e.Window.PartitionBy, visit)
		visitKeys(e.Window.OrderBy, visit)
		if frame := e.Window.Frame; frame != nil {
			visit(frame.Start.Offset)
			visit(frame.End.Offset)
		}
	}
}

// Walker traverses a tree in preorder.
type Walker struct {
	// VisitExpr reports whether to visit the operands of an expression. It may be nil.
	VisitExpr func(Expr) bool
	// VisitSource is called before the contents of a source, and before any reference to it. It may be nil.
	VisitSource func(*Source)
	// VisitQuery and VisitWrite are called after the contents of their argument. They may be nil.
	VisitQuery func(*Query)
	VisitWrite func(*Write)
	// EntersSubqueries includes the queries in expressions.
	EntersSubqueries bool
}

// traversal holds the method value of walkExpr, which would otherwise be allocated for each node.
type traversal struct {
	Walker
	visit func(Expr)
}

func (w Walker) start() *traversal {
	t := &traversal{Walker: w}
	t.visit = t.walkExpr
	return t
}

// WalkExpr traverses expression, which may be nil.
func (w Walker) WalkExpr(expression Expr) {
	switch expression.(type) {
	case nil:
	case *Const, *Parameter, *ColumnRef:
		if w.VisitExpr != nil {
			w.VisitExpr(expression)
		}
	default:
		w.start().walkExpr(expression)
	}
}

// WalkQuery traverses q. It visits a key that names a target only as that target.
func (w Walker) WalkQuery(q *Query) { w.start().walkQuery(q) }

// WalkWrite traverses write.
func (w Walker) WalkWrite(write *Write) { w.start().walkWrite(write) }

// WalkStatement traverses statement.
func (w Walker) WalkStatement(statement *Statement) {
	if statement.Query != nil {
		w.WalkQuery(statement.Query)
	} else {
		w.WalkWrite(statement.Write)
	}
}

func (w *traversal) walkExpr(expression Expr) {
	if expression == nil || w.VisitExpr != nil && !w.VisitExpr(expression) {
		return
	}
	if subquery, isSubquery := expression.(*Subquery); isSubquery && w.EntersSubqueries {
		w.walkFrom(subquery.Source)
	}
	expression.visitOperands(w.visit)
}

func (w *traversal) walkFrom(item FromItem) {
	switch item := item.(type) {
	case *Join:
		w.walkFrom(item.Left)
		w.walkFrom(item.Right)
		w.walkExpr(item.Condition)
	case *Source:
		if w.VisitSource != nil {
			w.VisitSource(item)
		}
		if item.Query != nil {
			w.walkQuery(item.Query)
		}
		visitAll(item.Functions, w.visit)
	}
}

func (w *traversal) walkCommonTables(tables []*CommonTable) {
	for _, table := range tables {
		if table.Query != nil {
			w.walkQuery(table.Query)
		} else {
			w.walkWrite(table.Write)
		}
	}
}

func (w *traversal) walkQuery(q *Query) {
	w.walkCommonTables(q.With)
	for _, row := range q.Values {
		visitAll(row, w.visit)
	}
	if operation := q.SetOperation; operation != nil {
		w.walkQuery(operation.Left)
		w.walkQuery(operation.Right)
	}
	if s := q.Select; s != nil {
		for _, item := range s.From {
			w.walkFrom(item)
		}
		w.walkExpr(s.Where)
		visitAll(s.OmitTargets(s.GroupBy), w.visit)
		w.walkExpr(s.Having)
		visitAll(q.ListOutputs(), w.visit)
	}
	w.walkExpr(q.Limit)
	w.walkExpr(q.Offset)
	if w.VisitQuery != nil {
		w.VisitQuery(q)
	}
}

func (w *traversal) walkWrite(write *Write) {
	w.walkCommonTables(write.With)
	w.walkFrom(write.Target)
	if write.Rows != nil {
		w.walkQuery(write.Rows)
	}
	for _, item := range write.From {
		w.walkFrom(item)
	}
	w.walkAssignments(write.Assignments)
	w.walkExpr(write.Where)
	for _, action := range write.Actions {
		w.walkExpr(action.Condition)
		w.walkAssignments(action.Assignments)
	}
	if conflict := write.OnConflict; conflict != nil {
		w.walkAssignments(conflict.Assignments)
		w.walkExpr(conflict.Where)
	}
	for _, check := range write.Checks {
		w.walkExpr(check.Condition)
	}
	visitAll(write.Returning, w.visit)
	if w.VisitWrite != nil {
		w.VisitWrite(write)
	}
}

func (w *traversal) walkAssignments(assignments []Assignment) {
	for _, assignment := range assignments {
		w.walkExpr(assignment.Value)
	}
}

// Contains reports whether expression or any of its operands matches. It does not enter subqueries.
func Contains(expression Expr, matches func(Expr) bool) (found bool) {
	Walker{VisitExpr: func(operand Expr) bool {
		found = found || matches(operand)
		return !found
	}}.WalkExpr(expression)
	return found
}

// ListSources returns the sources of items, without those of their subqueries.
func ListSources(items ...FromItem) (sources []*Source) {
	for _, item := range items {
		switch item := item.(type) {
		case *Join:
			sources = append(sources, ListSources(item.Left, item.Right)...)
		case *Source:
			sources = append(sources, item)
		}
	}
	return sources
}

// ListNullableSources returns the sources of items for which an outer join can supply nulls.
func ListNullableSources(items ...FromItem) (sources []*Source) {
	for _, item := range items {
		join, isJoin := item.(*Join)
		if !isJoin {
			continue
		}
		listLeft, listRight := ListNullableSources, ListNullableSources
		if join.Kind == JoinRight || join.Kind == JoinFull {
			listLeft = ListSources
		}
		if join.Kind == JoinLeft || join.Kind == JoinFull {
			listRight = ListSources
		}
		sources = append(append(sources, listLeft(join.Left)...), listRight(join.Right)...)
	}
	return sources
}
