package lower

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// RowCount is the Action of a step that counts the rows of an earlier step.
type RowCount struct{ Step int }

// hasSelfAction reports whether the actions of foreign keys that write triggers can change its own table. SQLite runs
// them after each row and PostgreSQL after the last, so the write must not count or return what SQLite shows it.
func hasSelfAction(p *planner, write *ir.Write) bool {
	return write.Verb != ir.Insert && listCascades(p, write)[write.Target.Relation.OID] != nil
}

// listCascades returns the changes that the actions of foreign keys make for write.
func listCascades(p *planner, write *ir.Write) map[catalog.OID][]tableChange {
	trial := planner{statement: p.statement}
	addWriteCascades(&trial, write)
	return trial.changes
}

// lowerWithSelfAction computes the row count and RETURNING from the rows that the search finds.
func (w *stagedWrite) lowerWithSelfAction() buffer {
	w.addCountedSearch()
	w.addFoundWrite()
	addCascades(w.planner, w.write.Target.Relation, w.write.Assignments)
	return w.addFoundReturning()
}

// mustPostponeDeletion reports whether write is a DELETE whose actions change a table that the statement uses later, and
// that nothing would notice if it ran last, where PostgreSQL runs the actions.
func mustPostponeDeletion(p *planner, write *ir.Write) bool {
	if write.Verb != ir.Delete {
		return false
	}
	isNeeded, isNoticed, table := false, false, write.Target.Relation
	for oid := range listCascades(p, write) {
		isNeeded = isNeeded || isUsedAfter(p, write, oid)
	}
	if !isNeeded {
		return false
	}
	ir.Walker{EntersSubqueries: true, VisitWrite: func(other *ir.Write) {
		isNoticed = isNoticed || other.Target != write.Target &&
			(other.Target.Relation == table || other.Verb != ir.Delete && listCascades(p, other)[table.OID] != nil || needsRowWrite(p, other, false))
	}, VisitExpr: func(expression ir.Expr) bool {
		isNoticed = isNoticed || isRoutineCall(expression) && expression.(*ir.Call).Function.Volatility == builtin.Volatile
		return true
	}}.WalkStatement(p.statement)
	return !isNoticed
}

func (w *stagedWrite) lowerPostponedDeletion() buffer {
	w.addCountedSearch()
	w.addOrphanChecks()
	w.postponedDeletions = append(w.postponedDeletions, w)
	return w.addFoundReturning()
}

func (w *stagedWrite) addCountedSearch() {
	w.keepsFormerRows = w.write.Returning != nil
	w.addSearchStep()
	w.addAction(&RowCount{w.found.step}, w.isMain)
}

func (w *stagedWrite) addFoundWrite() {
	r := w.newRenderer()
	r.addStep(w.renderFoundWrite(r), OutputNone, false)
}

// addFoundReturning returns the rows of RETURNING.
func (w *stagedWrite) addFoundReturning() buffer {
	write, table := w.write, w.write.Target.Relation
	if write.Returning == nil {
		return *w.found
	}
	if write.Verb == ir.Update && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		refuseFeature("RETURNING in an update that cascades to its own table, which has a generated column,")
	}
	r := w.newRenderer()
	from, columns := renderBuffer(r, *w.found, w.found.columnCount)
	row := slices.Clone(columns[:w.getAssignmentsOffset()])
	for index, assignment := range write.Assignments {
		row[1+assignment.Index] = columns[len(row)+index]
	}
	placeStoredRow(r, write.Target, row, "NULL")
	w.foundInputs.substituteColumns(r, columns[len(row)+len(write.Assignments):])
	return addReturningQuery(r, write, from, w.isMain)
}
