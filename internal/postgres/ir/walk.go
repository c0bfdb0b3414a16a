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

// WalkExpr traverses expression, which may be nil.
func (w Walker) WalkExpr(expression Expr) {
	if expression == nil || w.VisitExpr != nil && !w.VisitExpr(expression) {
		return
	}
	if subquery, isSubquery := expression.(*Subquery); isSubquery && w.EntersSubqueries {
		w.WalkFrom(subquery.Source)
	}
	expression.visitOperands(w.WalkExpr)
}

// WalkFrom traverses item with its subqueries and views. It does not follow references to common tables.
func (w Walker) WalkFrom(item FromItem) {
	switch item := item.(type) {
	case *Join:
		w.WalkFrom(item.Left)
		w.WalkFrom(item.Right)
		w.WalkExpr(item.Condition)
	case *Source:
		if w.VisitSource != nil {
			w.VisitSource(item)
		}
		if item.Query != nil {
			w.WalkQuery(item.Query)
		}
		visitAll(item.Functions, w.WalkExpr)
	}
}

func (w Walker) walkCommonTables(tables []*CommonTable) {
	for _, table := range tables {
		if table.Query != nil {
			w.WalkQuery(table.Query)
		} else {
			w.WalkWrite(table.Write)
		}
	}
}

// WalkQuery traverses q. It visits a key that names a target only as that target.
func (w Walker) WalkQuery(q *Query) {
	w.walkCommonTables(q.With)
	for _, row := range q.Values {
		visitAll(row, w.WalkExpr)
	}
	if operation := q.SetOperation; operation != nil {
		w.WalkQuery(operation.Left)
		w.WalkQuery(operation.Right)
	}
	if s := q.Select; s != nil {
		for _, item := range s.From {
			w.WalkFrom(item)
		}
		w.WalkExpr(s.Where)
		visitAll(s.OmitTargets(s.GroupBy), w.WalkExpr)
		w.WalkExpr(s.Having)
		visitAll(q.ListOutputs(), w.WalkExpr)
	}
	w.WalkExpr(q.Limit)
	w.WalkExpr(q.Offset)
	if w.VisitQuery != nil {
		w.VisitQuery(q)
	}
}

// WalkStatement traverses statement.
func (w Walker) WalkStatement(statement *Statement) {
	if statement.Query != nil {
		w.WalkQuery(statement.Query)
	} else {
		w.WalkWrite(statement.Write)
	}
}

// WalkWrite traverses write.
func (w Walker) WalkWrite(write *Write) {
	w.walkCommonTables(write.With)
	w.WalkFrom(write.Target)
	if write.Rows != nil {
		w.WalkQuery(write.Rows)
	}
	for _, item := range write.From {
		w.WalkFrom(item)
	}
	w.walkAssignments(write.Assignments)
	w.WalkExpr(write.Where)
	for _, action := range write.Actions {
		w.WalkExpr(action.Condition)
		w.walkAssignments(action.Assignments)
	}
	if conflict := write.OnConflict; conflict != nil {
		w.walkAssignments(conflict.Assignments)
		w.WalkExpr(conflict.Where)
	}
	for _, check := range write.Checks {
		w.WalkExpr(check.Condition)
	}
	visitAll(write.Returning, w.WalkExpr)
	if w.VisitWrite != nil {
		w.VisitWrite(write)
	}
}

func (w Walker) walkAssignments(assignments []Assignment) {
	for _, assignment := range assignments {
		w.WalkExpr(assignment.Value)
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
