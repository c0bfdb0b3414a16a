package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// tableChange lets later steps read a table as it was before the statement.
type tableChange struct {
	// written has the rowids of the rows that a step inserted or updated.
	written *buffer
	// former has the rowid and then all columns of each row that the step updated or deleted.
	former *buffer
	// unsupportedCause, if set, names a change whose former rows are unknown.
	unsupportedCause string
}

// isReadLater reports whether the statement may read or change the table of write after write has run.
func isReadLater(p *planner, write *ir.Write) bool {
	return isUsedAfter(p, write, write.Target.Relation.OID)
}

// isUsedAfter is isReadLater for any table.
func isUsedAfter(p *planner, write *ir.Write, table catalog.OID) bool {
	count := 0
	countSources := func(increment int) ir.Walker {
		return ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
			if source.Relation != nil && source.Relation.OID == table {
				count += increment
			}
		}}
	}
	countSources(1).WalkStatement(p.statement)
	earlierPart := *write
	earlierPart.With, earlierPart.Returning = nil, nil
	countSources(-1).WalkWrite(&earlierPart)
	return count > 0
}

// renderUnchangedTests returns the conditions for a row of relation, named alias, that no step has written.
func renderUnchangedTests(r *renderer, relation *catalog.Relation, alias string) (conditions []string) {
	for _, change := range r.changes[relation.OID] {
		if change.written != nil {
			table, columns := renderBuffer(r, *change.written, 1)
			conditions = append(conditions, alias+".rowid NOT IN (SELECT "+columns[0]+" FROM "+table+" WHERE "+columns[0]+" IS NOT NULL)")
		} else if change.unsupportedCause != "" {
			refuseFeature(`using table "%s" after %s in the same statement`, relation.Name, change.unsupportedCause)
		}
	}
	return conditions
}

// renderFormerRows returns a query for the rows that the table of source had before the statement.
func renderFormerRows(r *renderer, source *ir.Source) string {
	relation, alias := source.Relation, r.newAlias()
	storedColumns := source.Columns[:len(relation.Columns)]
	sql := "SELECT " + formatTargets(listStoredValues(relation, alias)) + " FROM " + relation.GetSource() + " AS " + alias +
		formatClause("WHERE", strings.Join(renderUnchangedTests(r, relation, alias), " AND "))
	for _, change := range r.changes[relation.OID] {
		if change.unsupportedCause != "" {
			refuseFeature(`reading table "%s" after %s in the same statement`, relation.Name, change.unsupportedCause)
		}
		if change.former != nil {
			table, columns := renderBuffer(r, *change.former, 1+len(storedColumns))
			sql += " UNION ALL SELECT * FROM (SELECT " + formatOutputs(columns[1:], storedColumns, queryOptions{isTable: true}) +
				" FROM " + table + " WHERE " + columns[0] + " IS NOT NULL" + barrier + ")"
		}
	}
	return sql
}

func listStoredValues(relation *catalog.Relation, alias string) []string {
	values := listColumns(alias, 1, len(relation.Columns))
	for index := range relation.Columns {
		if relation.Columns[index].IsDropped {
			values[index] = "NULL"
		}
	}
	return values
}

func (p *planner) addChange(relation *catalog.Relation, change tableChange) {
	if p.changes == nil {
		p.changes = map[catalog.OID][]tableChange{}
	}
	p.changes[relation.OID] = append(p.changes[relation.OID], change)
}

// addCascades records the tables that the actions of foreign keys change. PostgreSQL runs them after the statement.
// assignments is nil if rows of parent may be deleted.
func addCascades(p *planner, parent *catalog.Relation, assignments []ir.Assignment) {
	cascade := tableChange{unsupportedCause: "a foreign key's action has changed it"}
	for _, key := range p.statement.Database.ListReferencingKeys(parent.OID) {
		action := key.ForeignKey.OnDelete
		if assignments != nil {
			if action = key.ForeignKey.OnUpdate; !slices.ContainsFunc(assignments, func(a ir.Assignment) bool { return slices.Contains(key.ForeignKey.Columns, a.Index+1) }) {
				continue
			}
		}
		if action != catalog.ActionNone && action != catalog.ActionRestrict && !slices.Contains(p.changes[key.Table.OID], cascade) {
			p.addChange(key.Table, cascade)
			addCascades(p, key.Table, nil)
		}
	}
}

func addWriteCascades(p *planner, write *ir.Write) {
	if slices.Contains(listEvents(write), catalog.EventDelete) {
		addCascades(p, write.Target.Relation, nil)
	}
	if assignments := listUpdates(write); assignments != nil {
		addCascades(p, write.Target.Relation, assignments)
	}
}

type stagingOptions struct {
	// isMain says that the write is the statement itself, which delivers the result and counts the rows.
	isMain bool
	// isPulled says that it is in WITH, and that another part of the statement reads its rows.
	isPulled        bool
	keepsFormerRows bool
}

// stagedWrite is a write in up to three steps: a query finds the rows and computes their new values, the write
// changes them, and another query computes RETURNING from the buffered rows of both.
type stagedWrite struct {
	*planner
	stagingOptions
	write *ir.Write
	// found is nil if the write finds its rows itself. A row has the rowid, the former row if that is kept, the assigned
	// values, and foundInputs, the parts of RETURNING that come from before the write.
	found       *buffer
	foundInputs *projection
	// A row of written has the rowid and writtenInputs, the other parts of RETURNING.
	written       buffer
	writtenInputs *projection
}

// matchSources returns a test for the columns and the whole rows of sources.
func matchSources(sources ...*ir.Source) func(ir.Expr) bool {
	return func(expression ir.Expr) bool {
		reference, isReference := expression.(*ir.ColumnRef)
		row, isRow := expression.(*ir.Row)
		return isReference && slices.Contains(sources, reference.Source) || isRow && slices.Contains(sources, row.Source)
	}
}

// lowerStagedWrite returns the rows of RETURNING.
func lowerStagedWrite(p *planner, write *ir.Write, options stagingOptions) buffer {
	if mayBeOrphaned(p, write) {
		options.keepsFormerRows = true
		defer p.recordKeyWrite(write)
	}
	if mayOrphanRows(p, write) && (needsRowWrite(p, write, options.keepsFormerRows) || !mustPostponeDeletion(p, write)) {
		refuseFeature(orphanFeature)
	}
	if needsRowWrite(p, write, options.keepsFormerRows) {
		return lowerRowWrite(p, write, options)
	}
	w := &stagedWrite{planner: p, stagingOptions: options, write: write}
	isDirect, localSources := hasDirectReturning(write), ir.ListSources(write.From...)
	if write.Former != nil {
		localSources = append(localSources, write.Former)
	}
	w.foundInputs, w.writtenInputs = collectOperands(nil, write.Returning, matchSources(localSources...)), &projection{expressions: write.Returning}
	if mustPostponeDeletion(p, write) {
		return w.lowerPostponedDeletion()
	} else if hasSelfAction(p, write) {
		return w.lowerWithSelfAction()
	}
	if !isDirect {
		w.writtenInputs = collectOperands(nil, write.Returning, matchSources(write.Target))
	}
	if write.Verb != ir.Insert && (options.keepsFormerRows || w.foundInputs.expressions != nil) {
		w.addSearchStep()
	}
	w.addWriteStep()
	w.recordChange()
	if write.Returning == nil || isDirect && !options.isMain {
		return buffer{step: w.written.step, first: 1, columnCount: w.written.columnCount}
	}
	return w.addReturningStep()
}

func (w *stagedWrite) getAssignmentsOffset() int {
	if w.keepsFormerRows {
		return 1 + len(w.write.Target.Relation.Columns)
	}
	return 1
}

func (w *stagedWrite) addSearchStep() {
	r, write := w.newRenderer(), w.write
	alias, clauses := renderSearch(r, write)
	values := []string{alias + ".rowid"}
	if w.keepsFormerRows {
		values = append(values, listStoredValues(write.Target.Relation, alias)...)
	}
	if write.Former != nil {
		r.placements[write.Former] = r.placements[write.Target]
	}
	values = slices.Concat(values, renderAssignedValues(r, write.Target, write.Assignments), renderList(r, w.foundInputs.expressions))
	if write.From != nil { // A row changes once, however many rows join it.
		clauses += " GROUP BY 1"
	}
	w.found = &buffer{step: r.addStep("SELECT "+joinList(values)+clauses, OutputBuffer, false), columnCount: len(values)}
}

// renderFoundWrite returns the statement that changes the rows of w.found.
func (w *stagedWrite) renderFoundWrite(r *renderer) string {
	table, columns := renderBuffer(r, *w.found, w.found.columnCount)
	name := placeTarget(r, w.write.Target)
	if w.write.Verb == ir.Delete {
		return "DELETE FROM " + name + " WHERE rowid IN (SELECT " + columns[0] + " FROM " + table + ")"
	}
	return "UPDATE " + name + " SET " + formatAssignments(w.write.Assignments, columns[w.getAssignmentsOffset():]) + " FROM " + table +
		" WHERE " + name + ".rowid = " + columns[0]
}

func (w *stagedWrite) addWriteStep() {
	r, write := w.newRenderer(), w.write
	var sql string
	if w.found == nil {
		sql = renderWrite(r, write)
	} else {
		sql = w.renderFoundWrite(r)
	}
	rowid, needsRows := "rowid", write.Returning != nil || w.keepsFormerRows
	if mayUpdateTwice(write) {
		rowid = renderTracking(r, write, true)
	}
	if needsRows || mayUpdateTwice(write) {
		sql += renderReturning(r, write, []string{rowid}, w.writtenInputs.expressions)
	}
	if !needsRows {
		r.addStep(sql, OutputNone, w.isMain)
		return
	}
	w.written = buffer{step: r.addStep(sql, OutputBuffer, w.isMain), columnCount: 1 + len(w.writtenInputs.expressions)}
}

func (w *stagedWrite) recordChange() {
	write := w.write
	var change tableChange
	if write.Verb != ir.Delete && w.keepsFormerRows {
		change.written = &w.written
	}
	if w.keepsFormerRows {
		change.former = w.found
	}
	addWriteCascades(w.planner, write)
	w.addChange(write.Target.Relation, change)
}

func (w *stagedWrite) addReturningStep() buffer {
	r, write := w.newRenderer(), w.write
	from, columns := renderBuffer(r, w.written, w.written.columnCount)
	w.writtenInputs.substituteColumns(r, columns[1:])
	if inputs := w.foundInputs.expressions; inputs != nil {
		table, found := renderBuffer(r, *w.found, w.found.columnCount)
		key := found[0]
		for index, assignment := range write.Assignments {
			if assignment.Index+1 == write.Target.Relation.RowidColumn {
				key = found[w.getAssignmentsOffset()+index]
			}
		}
		alias := r.newAlias()
		from += " LEFT JOIN (SELECT " + formatTargets(append([]string{key}, found[len(found)-len(inputs):]...)) + " FROM " + table + barrier + ") AS " + alias +
			" ON " + formatColumn(alias, 1) + " = " + columns[0]
		w.foundInputs.substituteColumns(r, listColumns(alias, 2, len(inputs)))
	}
	return addReturningQuery(r, write, from, w.isMain)
}

func addReturningQuery(r *renderer, write *ir.Write, from string, isMain bool) buffer {
	output := OutputBuffer
	if isMain {
		output = r.getMainOutput()
	}
	return buffer{step: r.addStep("SELECT "+joinList(renderList(r, write.Returning))+" FROM "+from, output, false), columnCount: len(write.Returning)}
}
