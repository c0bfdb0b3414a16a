package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
)

// RowWrite is the Action of a step that writes one row at a time, so that triggers can run in between.
//
// A stored row is the rowid followed by all columns. For each changed row the step outputs the new stored row, the
// former one, and the values that RowStep carries. A row that does not exist has only nulls.
type RowWrite struct {
	Table *catalog.Relation
	Event catalog.TriggerEvent
	// A row of RowStep has the rowid unless this is an INSERT, the values of Columns, and the values to carry.
	RowStep int
	// Columns holds the numbers of the columns that the statement inserts or sets.
	Columns   []int
	HasOutput bool
	// HasSelfAction says that the action of a foreign key may change a row before the write reaches it.
	HasSelfAction bool

	// Triggers holds those for Event, and UpdateTriggers those for the update of ON CONFLICT.
	Triggers, UpdateTriggers []*catalog.Trigger
	// TriggeredKeys holds the foreign keys whose actions fire triggers when a row is deleted or updated.
	TriggeredKeys []catalog.TableConstraint

	// SelectSQL and DeleteSQL take a rowid, and InsertSQL the values of Columns. SelectSQL returns the stored row.
	// InsertSQL and FormatUpdate return it only if its rowid or its generated columns are needed, since that is slow.
	SelectSQL, InsertSQL, DeleteSQL string
	// FindConflict is set for ON CONFLICT DO UPDATE. It reads the proposed stored row from Inputs.Row, and returns the
	// rowid of the conflicting one, whether to update it, and the values of UpdatedColumns.
	FindConflict   *Step
	UpdatedColumns []int

	returning string
}

// FormatUpdate returns a statement that takes a rowid and the values of the columns with the given numbers.
func (w *RowWrite) FormatUpdate(numbers []int) string {
	assignments, values := make([]ir.Assignment, len(numbers)), make([]string, len(numbers))
	for position, number := range numbers {
		assignments[position].Index, values[position] = number-1, checkRowid(w.Table, number-1, nil, "?"+strconv.Itoa(position+2))
	}
	return "UPDATE " + w.Table.GetSource() + " SET " + formatAssignments(assignments, values) + " WHERE rowid = ?1" + w.returning
}

var triggerEvents = map[ir.Verb]catalog.TriggerEvent{ir.Insert: catalog.EventInsert, ir.Update: catalog.EventUpdate, ir.Delete: catalog.EventDelete}

func listAssignedNumbers(assignments []ir.Assignment) (numbers []int) {
	for _, assignment := range assignments {
		numbers = append(numbers, assignment.Index+1)
	}
	return numbers
}

// planRowWrite returns nil unless write fires triggers, or must tell the inserted rows from the updated ones.
func planRowWrite(p *planner, write *ir.Write) *RowWrite {
	database, table := p.statement.Database, write.Target.Relation
	w := &RowWrite{Table: table, Event: triggerEvents[write.Verb], Columns: listAssignedNumbers(write.Assignments)}
	w.Triggers, w.TriggeredKeys = database.ListFiredTriggers(table.OID, w.Event, w.Columns), database.ListTriggeredKeys(table.OID, w.Event, w.Columns)
	if conflict := write.OnConflict; conflict != nil && conflict.Excluded != nil {
		w.UpdatedColumns = listAssignedNumbers(conflict.Assignments)
		w.UpdateTriggers = database.ListFiredTriggers(table.OID, catalog.EventUpdate, w.UpdatedColumns)
		w.TriggeredKeys = database.ListTriggeredKeys(table.OID, catalog.EventUpdate, w.UpdatedColumns)
	}
	readsFormerRow := write.Verb == ir.Insert && (write.Former != nil || slices.ContainsFunc(write.Target.Columns, isLockerColumn))
	if len(w.Triggers)+len(w.UpdateTriggers)+len(w.TriggeredKeys) == 0 && !readsFormerRow {
		return nil
	}
	return w
}

func isLockerColumn(column ir.Column) bool { return column.Number == ir.LockerNumber }

// lowerRowWrite returns the rows of RETURNING.
func lowerRowWrite(p *planner, write *ir.Write, w *RowWrite, options stagingOptions) buffer {
	table, width := w.Table, 1+len(w.Table.Columns)
	storedRow := joinList(append([]string{"rowid"}, listStoredValues(table, table.GetSource())...))
	w.HasOutput, w.HasSelfAction = write.Returning != nil || options.keepsFormerRows, hasSelfAction(p, write)
	if w.HasOutput || mayUpdateTwice(write) || slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		w.returning = " RETURNING " + storedRow
	}
	w.SelectSQL, w.DeleteSQL = "SELECT "+storedRow+" FROM "+table.GetSource()+" WHERE rowid = ?1", "DELETE FROM "+table.GetSource()+" WHERE rowid = ?1"
	carried := collectOperands(nil, write.Returning, matchSources(ir.ListSources(write.From...)...))
	if write.Verb == ir.Insert {
		planRowInsert(p, write, w)
	} else {
		search := &stagedWrite{planner: p, write: write, foundInputs: carried}
		search.addSearchStep()
		w.RowStep = search.found.step
	}
	rows := buffer{step: p.addAction(w, options.isMain), columnCount: 2*width + len(carried.expressions)}
	change := tableChange{}
	if options.keepsFormerRows {
		change.written, change.former = &rows, &buffer{step: rows.step, first: width, columnCount: rows.columnCount}
	}
	if p.addChange(table, change); write.Verb != ir.Insert {
		addCascades(p, table, write.Assignments)
	}
	if write.Returning == nil {
		return rows
	}
	r := p.newRenderer()
	from, columns := renderBuffer(r, rows, rows.columnCount)
	current, former := columns[:width], columns[width:2*width]
	if write.Verb == ir.Delete {
		current = former
	}
	if placeStoredRow(r, write.Target, current, former[0]); write.Former != nil {
		placeStoredRow(r, write.Former, former, "NULL").marker = "(" + former[0] + " IS NOT NULL)"
	}
	carried.substituteColumns(r, columns[2*width:])
	return addReturningQuery(r, write, from, options.isMain)
}

// placeStoredRow makes source read the SQL of a stored row. formerRowid is NULL unless the write has updated the row.
func placeStoredRow(r *renderer, source *ir.Source, row []string, formerRowid string) *placement {
	place := &placement{columns: slices.Clone(row[1:]), isNullable: true}
	for _, column := range source.Columns[len(row)-1:] {
		if isLockerColumn(column) { // Applications test only whether xmax is 0.
			place.columns = append(place.columns, "("+formerRowid+" IS NOT NULL)")
		} else {
			place.columns = append(place.columns, row[0])
		}
	}
	r.placements[source] = place
	return place
}

func planRowInsert(p *planner, write *ir.Write, w *RowWrite) {
	names, values := []string{"rowid"}, []string{"NULL"}
	for position, index := range write.InsertedColumns {
		w.Columns, names = append(w.Columns, index+1), append(names[:position], catalog.GetColumnStorageName(index+1))
		values = append(values[:position], checkRowid(w.Table, index, nil, "?"+strconv.Itoa(position+1)))
	}
	r := p.newRenderer()
	w.RowStep = r.addStep(renderInsertedRows(r, write, nil), OutputBuffer, false)
	w.InsertSQL = "INSERT INTO " + w.Table.GetSource() + " (" + joinList(names) + ") VALUES (" + joinList(values) + ")"
	if conflict := write.OnConflict; conflict != nil {
		if w.InsertSQL += formatConflictClauses(conflict, formatSkipAction(w.Table)); conflict.Excluded != nil {
			w.FindConflict = planConflictSearch(p, write)
		}
	}
	w.InsertSQL += w.returning
}

func planConflictSearch(p *planner, write *ir.Write) *Step {
	r, conflict, target := p.newRenderer(), write.OnConflict, write.Target
	proposed := make([]string, 1+len(target.Relation.Columns))
	for index := range proposed {
		proposed[index] = r.addBinding(nil, func(inputs *Inputs) (query.Value, error) { return inputs.Row[index], nil })
	}
	arbiter := conflict.Arbiters[0]
	readsGeneratedColumn := func(expression ir.Expr) bool {
		reference, isReference := expression.(*ir.ColumnRef)
		return isReference && reference.Index < len(target.Relation.Columns) && target.Relation.Columns[reference.Index].Generated != nil
	}
	for _, expression := range slices.Concat(arbiter.Keys, listAssignedValues(conflict.Assignments), []ir.Expr{conflict.Where}) {
		if ir.Contains(expression, readsGeneratedColumn) {
			refuseFeature("a generated column in ON CONFLICT DO UPDATE together with triggers, xmax or the old row")
		}
	}
	placeStoredRow(r, target, proposed, "NULL")
	placeStoredRow(r, conflict.Excluded, proposed, "NULL")
	terms := renderList(r, arbiter.Keys)
	alias := r.newAlias()
	placeStoredTable(r, target, alias)
	for index, key := range arbiter.Keys {
		terms[index] = renderKey(r, key) + " = " + terms[index]
	}
	if arbiter.Predicate != nil {
		terms = append(terms, renderFilterTerm(r, arbiter.Predicate))
	}
	condition := renderFilter(r, append(ir.SplitConjunction(conflict.Where), trueConstant))
	values := []string{alias + ".rowid", "(" + condition + " IS 1)"}
	for _, value := range renderAssignedValues(r, target, conflict.Assignments) {
		values = append(values, "CASE WHEN "+condition+" THEN "+value+" END")
	}
	// The last value makes the statement use all of its parameters.
	step := r.newStep("SELECT "+joinList(append(values, "?"+strconv.Itoa(len(r.bindings))))+" FROM "+target.Relation.GetSource()+" AS "+alias+
		" WHERE "+strings.Join(terms, " AND "), OutputNone, false)
	return &step
}
