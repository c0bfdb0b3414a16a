package lower

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// RowCount is the Action of a step that counts the rows of an earlier step.
type RowCount struct{ Step int }

// hasSelfAction reports whether the actions of foreign keys that write triggers can change its own table. SQLite runs
// them after each row and PostgreSQL after the last, so the write must not count or return what SQLite shows it.
func hasSelfAction(p *planner, write *ir.Write) bool {
	if write.Verb == ir.Insert {
		return false
	}
	trial := planner{statement: p.statement}
	addWriteCascades(&trial, write)
	return trial.changes[write.Target.Relation.OID] != nil
}

// lowerWithSelfAction computes the row count and RETURNING from the rows that the search finds.
func (w *stagedWrite) lowerWithSelfAction() buffer {
	write, table := w.write, w.write.Target.Relation
	w.keepsFormerRows = write.Returning != nil
	w.addSearchStep()
	w.addAction(&RowCount{w.found.step}, w.isMain)
	r := w.newRenderer()
	r.addStep(w.renderFoundWrite(r), OutputNone, false)
	if addCascades(w.planner, table, write.Assignments); write.Returning == nil {
		return *w.found
	}
	if write.Verb == ir.Update && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		refuseFeature("RETURNING in an update that cascades to its own table, which has a generated column,")
	}
	r = w.newRenderer()
	from, columns := renderBuffer(r, *w.found, w.found.columnCount)
	row := slices.Clone(columns[:w.getAssignmentsOffset()])
	for index, assignment := range write.Assignments {
		row[1+assignment.Index] = columns[len(row)+index]
	}
	placeStoredRow(r, write.Target, row, "NULL")
	w.foundInputs.substituteColumns(r, columns[len(row)+len(write.Assignments):])
	return addReturningQuery(r, write, from, w.isMain)
}
