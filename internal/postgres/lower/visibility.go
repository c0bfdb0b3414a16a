package lower

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// A stable function must not see the changes of the statement that calls it, and a volatile one must see the rows
// that the statement has written so far.

// mayUseTable reports whether the body of routine names table, directly or through routines and views, or has EXECUTE.
func mayUseTable(database *catalog.Database, routine *catalog.Routine, table *catalog.Relation) bool {
	isVisited, schemas := map[string]bool{}, database.ListSchemas()
	for texts := []string{routine.Body}; len(texts) > 0; texts = texts[1:] {
		scanner := scan.NewScanner(texts[0])
		for token := scanner.Next(); token.Kind != scan.End; token = scanner.Next() {
			names, _ := types.SplitIdentifiers(token.Text, '.')
			if token.Kind != scan.Word && token.Kind != scan.QuotedName || len(names) != 1 || isVisited[names[0]] {
				continue
			}
			name := names[0]
			if isVisited[name] = true; name == table.Name || name == "execute" {
				return true
			}
			for _, schema := range schemas {
				if view := database.FindRelation(schema.OID, name); view != nil && view.Query != nil && !view.IsSystem() {
					texts = append(texts, view.Query.SQL)
				}
				for _, callee := range (catalog.Scope{Database: database}).ResolveRoutines(schema.Name, name) {
					texts = append(texts, callee.Body)
				}
			}
		}
	}
	return false
}

// findReader returns a function of the given volatility that walk reaches and that may read table, or nil.
func findReader(p *planner, table *catalog.Relation, volatility builtin.Volatility, walk func(ir.Walker)) (found *catalog.Routine) {
	database := p.statement.Database
	walk(ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		// SQLite reads all rows of a volatile function that returns a set before it writes one, as PostgreSQL does.
		call, isCall := expression.(*ir.Call)
		if isCall && call.Function.IsRoutine() && call.Function.Volatility == volatility && (volatility != builtin.Volatile || !ir.IsSetFunction(call)) {
			if routine := database.FindRoutineByOID(call.Function.OID); mayUseTable(database, routine, table) {
				found = routine
			}
		}
		return found == nil
	}})
	return found
}

func walkAll(expressions []ir.Expr) func(ir.Walker) {
	return func(walker ir.Walker) {
		for _, expression := range expressions {
			walker.WalkExpr(expression)
		}
	}
}

// findReadingRoutine is findReader for the functions that write calls for its rows, and for its table.
func findReadingRoutine(p *planner, write *ir.Write, volatility builtin.Volatility) *catalog.Routine {
	return findReader(p, write.Target.Relation, volatility, func(walker ir.Walker) {
		search := omitWith(write)
		search.Returning = nil
		walker.WalkWrite(search)
	})
}

// refuseSnapshotReaders fails if expressions, which run after table has changed, may read it in a stable function.
func refuseSnapshotReaders(p *planner, table *catalog.Relation, expressions []ir.Expr) {
	if routine := findReader(p, table, builtin.Stable, walkAll(expressions)); routine != nil {
		refuseFeature(`calling the stable function %s, which may read table "%s", after the statement has changed that`, routine.Name, table.Name)
	}
}

// computesEachRow reports whether write must compute the values of each row after it has written the previous one.
func computesEachRow(p *planner, write *ir.Write) bool {
	if write.Verb == ir.Insert {
		return len(write.Rows.Values) != 1 && findReader(p, write.Target.Relation, builtin.Volatile, func(w ir.Walker) { w.WalkQuery(write.Rows) }) != nil
	}
	return findReader(p, write.Target.Relation, builtin.Volatile, walkAll(listAssignedValues(listUpdates(write)))) != nil
}

// newRowRenderer returns a renderer for a step that reads count values from Inputs.Row, and their SQL.
func newRowRenderer(p *planner, count int) (r *renderer, row []string) {
	r, row = p.newRenderer(), make([]string, count)
	for index := range row {
		row[index] = r.addBinding(nil, func(inputs *Inputs) (query.Value, error) { return inputs.Row[index], nil })
	}
	return r, row
}

// newRowStep adds a last value, which makes the statement use all of its parameters.
func (r *renderer) newRowStep(values []string, clauses string) Step {
	last := "NULL"
	if len(r.bindings) > 0 {
		last = "?" + strconv.Itoa(len(r.bindings))
	}
	return r.newStep("SELECT "+joinList(append(values, last))+clauses, OutputNone, false)
}

// collectSnapshotInputs returns the parts of values that read sources or the tables as they were before write.
func collectSnapshotInputs(p *planner, write *ir.Write, values []ir.Expr, sources []*ir.Source) *projection {
	isColumn := matchSources(sources...)
	inputs := collectOperands(nil, values, func(expression ir.Expr) bool { return isColumn(expression) || ir.IsSubquery(expression) })
	refuseVolatileReaders(p, write, walkAll(inputs.expressions))
	return inputs
}

func refuseVolatileReaders(p *planner, write *ir.Write, walk func(ir.Walker)) {
	if routine := findReader(p, write.Target.Relation, builtin.Volatile, walk); routine != nil {
		refuseFeature(`the volatile function %s, which may read table "%s", in this part of a write of several rows`, routine.Name, write.Target.Relation.Name)
	}
}

// planComputedInsert sets w.RowStep and w.Compute.
func planComputedInsert(p *planner, write *ir.Write, w *RowWrite) {
	rows, table := write.Rows, write.Target.Relation
	if rows.Values != nil {
		w.RowStep = p.newRenderer().addStep("VALUES "+joinList(slices.Repeat([]string{"(0)"}, len(rows.Values))), OutputBuffer, false)
		for _, row := range rows.Values {
			if readsTable(p, table, row) {
				refuseVolatileReaders(p, write, func(w ir.Walker) { w.WalkQuery(rows) })
			}
			refuseSnapshotReaders(p, table, row)
			r := p.newRenderer()
			w.Compute = append(w.Compute, r.newRowStep(renderList(r, row), ""))
		}
		return
	}
	if rows.Select.From == nil {
		refuseVolatileReaders(p, write, func(w ir.Walker) { w.WalkQuery(rows) })
	}
	source := rows.Select.From[0].(*ir.Source)
	early, late := *source.Query, []ir.Expr(nil)
	var inputs *projection
	if s := early.Select; s != nil && !s.IsGrouped && !s.IsDistinct && s.DistinctOn == nil && !s.HasWindows && !s.HasSetFunctions {
		selection := *s
		inputs, late = collectSnapshotInputs(p, write, s.Targets, ir.ListSources(s.From...)), s.Targets
		selection.Targets, early.Select, early.Columns = inputs.expressions, &selection, make([]ir.Column, len(inputs.expressions))
	}
	refuseVolatileReaders(p, write, func(w ir.Walker) { w.WalkQuery(&early) })
	refuseSnapshotReaders(p, table, slices.Concat(late, rows.Select.Targets))
	w.RowStep = bufferQuery(p, &early).step
	r, row := newRowRenderer(p, len(early.Columns))
	if inputs != nil {
		inputs.substituteColumns(r, row)
		row = renderList(r, late)
	}
	r.placements[source] = &placement{columns: row}
	w.Compute = []Step{r.newRowStep(renderList(r, rows.Select.Targets), "")}
}

// planComputedUpdate sets w.RowStep and w.Compute.
func planComputedUpdate(p *planner, write *ir.Write, w *RowWrite, carried *projection) {
	values := listAssignedValues(write.Assignments)
	inputs := collectSnapshotInputs(p, write, values, append(ir.ListSources(write.From...), write.Target))
	refuseSnapshotReaders(p, write.Target.Relation, values)
	search := &stagedWrite{planner: p, write: omitWith(write), foundInputs: &projection{expressions: slices.Concat(inputs.expressions, carried.expressions)}}
	search.write.Assignments = nil
	search.addSearchStep()
	r, row := newRowRenderer(p, search.found.columnCount)
	inputs.substituteColumns(r, row[1:])
	w.RowStep, w.Compute = search.found.step, []Step{r.newRowStep(slices.Concat(row[:1], renderList(r, values), row[1+len(inputs.expressions):]), "")}
}
