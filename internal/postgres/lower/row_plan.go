package lower

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
)

// A row plan computes values for one row in Inputs.Row, with steps of their own for the functions that write. The row
// holds the parts of the values that read tables, which a query has computed before any change. The last step of the
// plan has the values, and one more.

// RowLoop is the Action that runs Compute for each row of RowStep, and outputs the values.
type RowLoop struct {
	RowStep int
	Compute *Plan
}

// newRowRenderer returns a renderer for a step that reads count values from Inputs.Row, and their SQL.
func newRowRenderer(p *planner, count int) (r *renderer, row []string) {
	r, row = p.newRenderer(), make([]string, count)
	for index := range row {
		row[index] = r.addBinding(nil, func(inputs *Inputs) (query.Value, error) { return inputs.Row[index], nil })
	}
	return r, row
}

// formatRowQuery adds a last value, which makes the statement use all of its parameters.
func (r *renderer) formatRowQuery(values []string) string {
	last := "NULL"
	if len(r.bindings) > 0 {
		last = "?" + strconv.Itoa(len(r.bindings))
	}
	return "SELECT " + joinList(append(values, last))
}

// planRow returns the row plan for values. place makes a renderer read the count values of the row.
func planRow(p *planner, values []ir.Expr, count int, place func(r *renderer, row []string)) *Plan {
	var calls []*ir.Call
	visitUnconditionalCalls(values, func(call *ir.Call) {
		if isWritingCall(p, call) { // It has run for the earlier rows.
			p.addCalledWriter(call)
			calls = append(calls, call)
		}
	})
	body := *p
	body.plan, body.hoistedCalls = &Plan{}, nil
	startStep := func() *renderer {
		r, row := newRowRenderer(&body, count)
		place(r, row)
		return r
	}
	for _, call := range calls {
		addCallSteps(startStep(), call)
	}
	r := startStep()
	r.addStep(r.formatRowQuery(renderList(r, values)), OutputBuffer, false)
	p.plan.IsWrite, p.renderedBytes = p.plan.IsWrite || body.plan.IsWrite, body.renderedBytes
	return body.plan
}

// collectRowInputs returns the parts of values that read sources or tables.
func collectRowInputs(values []ir.Expr, sources []*ir.Source) *projection {
	isColumn := matchSources(sources...)
	return collectOperands(nil, values, func(expression ir.Expr) bool {
		_, isAggregate := expression.(*ir.Aggregate)
		return isColumn(expression) || isAggregate || ir.IsSubquery(expression)
	})
}

// splitTargets returns q with the inputs of its targets as its targets, or nil if the targets decide its rows.
func splitTargets(q *ir.Query) (*ir.Query, *projection) {
	s := q.Select
	if s == nil || s.IsDistinct || s.DistinctOn != nil || s.HasSetFunctions || s.GroupingSets != nil {
		return nil, nil
	}
	early, selection, inputs := *q, *s, collectRowInputs(s.Targets, ir.ListSources(s.From...))
	selection.Targets, early.Select, early.Columns = inputs.expressions, &selection, make([]ir.Column, len(inputs.expressions))
	return &early, inputs
}

// loopOverWritingCalls computes ahead each query under q that is read whole, and whose targets call a function that writes.
func loopOverWritingCalls(p *planner, q *ir.Query) {
	s := q.Select
	if s == nil || p.bufferedRows[q] != nil {
		return
	}
	for _, source := range ir.ListSources(s.From...) {
		inner := source.Query
		if p.sharedTables[source.CommonTable] != nil && !source.CommonTable.IsRecursive && p.sharedTables[source.CommonTable].rows == nil {
			inner = source.CommonTable.Query
		}
		if inner != nil && q.Limit == nil && !source.IsLateral {
			loopOverWritingCalls(p, inner)
		}
	}
	if q.Offset != nil || !hasWritingCall(p, s.Targets) || s.From == nil && s.Where == nil && q.Limit == nil && q == p.statement.Query && ir.GetUsage(s.Targets...).Sources == nil {
		return
	}
	early, inputs := splitTargets(q)
	if early == nil || hasWritingCall(p, append(early.ListOutputs(), s.GroupBy...)) {
		return
	}
	// PostgreSQL locks a row after the call, and skips it if the function has changed it.
	earlier := slices.DeleteFunc(listReadSources(q), func(source *ir.Source) bool { return isLocked(source, q.Locks) })
	visitUnconditionalCalls(s.Targets, func(call *ir.Call) { refuseLaterReads(p, call, earlier) })
	loop := &RowLoop{bufferQuery(p, early).step, planRow(p, s.Targets, len(inputs.expressions), inputs.substituteColumns)}
	p.setBufferedRows(q, buffer{step: p.addAction(loop, false), columnCount: len(q.Columns)})
}

// listReadSources returns the sources of q and of the common tables that it reads.
func listReadSources(q *ir.Query) []*ir.Source {
	sources, isVisited := q.GetUsage().Sources, map[*ir.CommonTable]bool{}
	for index := 0; index < len(sources); index++ {
		if table := sources[index].CommonTable; table != nil && table.Query != nil && !isVisited[table] {
			isVisited[table], sources = true, append(sources, table.Query.GetUsage().Sources...)
		}
	}
	return sources
}

// computesEachRow reports whether write must compute the values of each row after it has written the previous one.
func computesEachRow(p *planner, write *ir.Write) bool {
	if write.Verb != ir.Insert {
		values := listAssignedValues(write.Assignments)
		return hasWritingCall(p, values) || findReader(p, write.Target.Relation, builtin.Volatile, walkAll(values)) != nil
	}
	hasWriter := false
	ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		hasWriter = hasWriter || isWritingCall(p, expression)
		return !hasWriter
	}}.WalkQuery(write.Rows)
	return hasWriter || len(write.Rows.Values) != 1 && findReader(p, write.Target.Relation, builtin.Volatile, func(w ir.Walker) { w.WalkQuery(write.Rows) }) != nil
}

// planComputedInsert sets w.RowStep and w.Compute.
func planComputedInsert(p *planner, write *ir.Write, w *RowWrite) {
	if write.Rows.Values != nil {
		planComputedValues(p, write, w)
		return
	}
	outer := write.Rows.Select
	if outer.From == nil {
		refuseFeature("a set-returning function in VALUES together with a function that writes or reads the table")
	}
	source := outer.From[0].(*ir.Source)
	early, inputs := splitTargets(source.Query)
	values := outer.Targets
	if early == nil {
		early = source.Query
	} else {
		values = slices.Concat(source.Query.Select.Targets, values)
	}
	refuseVolatileReaders(p, write, func(w ir.Walker) { w.WalkQuery(early) })
	refuseSnapshotReaders(p, write.Target.Relation, values)
	w.RowStep = bufferQuery(p, early).step
	if inputs != nil { // The first plan computes the row of source for the second.
		w.Prepare = planRow(p, source.Query.Select.Targets, len(inputs.expressions), inputs.substituteColumns)
	}
	w.Compute = []*Plan{planRow(p, outer.Targets, len(source.Columns), func(r *renderer, row []string) { r.placements[source] = &placement{columns: row} })}
}

func planComputedValues(p *planner, write *ir.Write, w *RowWrite) {
	rows := write.Rows.Values
	inputs := make([]*projection, len(rows))
	inputRows, width := make([][]ir.Expr, len(rows)), 1
	for index, row := range rows {
		inputs[index] = collectRowInputs(row, nil)
		if width = max(width, len(inputs[index].expressions)); len(rows) > 1 {
			refuseVolatileReaders(p, write, walkAll(inputs[index].expressions))
			refuseSnapshotReaders(p, write.Target.Relation, row)
		}
	}
	for index := range rows {
		inputRows[index] = slices.Concat(inputs[index].expressions, slices.Repeat([]ir.Expr{trueConstant}, width-len(inputs[index].expressions)))
	}
	r := p.newRenderer()
	w.RowStep = r.addStep(renderValuesList(inputRows, func(_ int, value ir.Expr) string { return renderExpr(r, value) }), OutputBuffer, false)
	for index, row := range rows {
		w.Compute = append(w.Compute, planRow(p, row, len(inputs[index].expressions), inputs[index].substituteColumns))
	}
}

// planComputedUpdate sets w.RowStep and w.Compute.
func planComputedUpdate(p *planner, write *ir.Write, w *RowWrite, carried *projection) {
	values := listAssignedValues(write.Assignments)
	inputs := collectRowInputs(values, append(ir.ListSources(write.From...), write.Target))
	refuseVolatileReaders(p, write, walkAll(inputs.expressions))
	refuseSnapshotReaders(p, write.Target.Relation, values)
	found := &projection{expressions: slices.Concat(inputs.expressions, carried.expressions), duplicates: inputs.duplicates}
	search := &stagedWrite{planner: p, write: omitWith(write), foundInputs: found}
	search.write.Assignments = nil
	search.addSearchStep()
	rowid := &ir.Placeholder{}
	w.RowStep, w.Compute = search.found.step, []*Plan{planRow(p, slices.Concat([]ir.Expr{rowid}, values, carried.expressions), search.found.columnCount, func(r *renderer, row []string) {
		r.setSubstitute(rowid, row[0])
		found.substituteColumns(r, row[1:])
	})}
}
