package lower

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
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
	// Prepare and then Compute, if set, are row plans that make such a row of each row of RowStep. Compute has one for
	// all rows, or one for each.
	Prepare *Plan
	Compute []*Plan
	// Columns holds the numbers of the columns that the statement inserts or sets.
	Columns   []int
	HasOutput bool
	// HasSelfAction says that the action of a foreign key may change a row before the write reaches it.
	HasSelfAction bool

	// Triggers holds those for Event, and UpdateTriggers those for the update of ON CONFLICT.
	Triggers, UpdateTriggers []*catalog.Trigger
	// TriggeredKeys holds the foreign keys whose actions fire triggers when a row is deleted or updated.
	TriggeredKeys []catalog.TableConstraint
	// InexactKeys holds those whose action SQLite skips if an update leaves an equal key.
	InexactKeys []catalog.TableConstraint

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

// listEvents returns what write may do to a row, in the order of the BEFORE triggers of the statement.
func listEvents(write *ir.Write) (events []catalog.TriggerEvent) {
	for _, verb := range [...]ir.Verb{ir.Insert, ir.Update, ir.Delete} {
		if write.Verb == verb || verb == ir.Update && isUpsert(write) || slices.ContainsFunc(write.Actions, func(action ir.MergeAction) bool { return action.Verb == verb }) {
			events = append(events, triggerEvents[verb])
		}
	}
	return events
}

func isUpsert(write *ir.Write) bool {
	return write.OnConflict != nil && write.OnConflict.Excluded != nil
}

// listUpdates returns the assignments of all parts of write that update a row.
func listUpdates(write *ir.Write) []ir.Assignment {
	if isUpsert(write) {
		return write.OnConflict.Assignments
	}
	assignments := write.Assignments
	for _, action := range write.Actions {
		if action.Verb == ir.Update {
			assignments = append(assignments, action.Assignments...)
		}
	}
	return assignments
}

func listTriggers(p *planner, write *ir.Write, event catalog.TriggerEvent) []*catalog.Trigger {
	triggers := p.statement.Database.ListFiredTriggers(write.Target.Relation.OID, event, listAssignedNumbers(listUpdates(write)))
	namesPartition := len(write.Views) > 0 && write.Views[len(write.Views)-1].Bound != nil
	return slices.DeleteFunc(triggers, func(trigger *catalog.Trigger) bool { return namesPartition && !trigger.IsRowLevel })
}

func listTriggeredKeys(p *planner, write *ir.Write, event catalog.TriggerEvent) []catalog.TableConstraint {
	return p.statement.Database.ListTriggeredKeys(write.Target.Relation.OID, event, listAssignedNumbers(listUpdates(write)))
}

func firesTriggers(p *planner, write *ir.Write) bool {
	return slices.ContainsFunc(listEvents(write), func(event catalog.TriggerEvent) bool {
		return len(listTriggers(p, write, event))+len(listTriggeredKeys(p, write, event)) > 0
	})
}

// needsRowWrite reports whether write must change one row at a time, or tell the inserted rows from the updated ones.
func needsRowWrite(p *planner, write *ir.Write, keepsFormerRows bool) bool {
	readsFormerRow := write.Verb == ir.Insert && (write.Former != nil || keepsFormerRows && isUpsert(write) || slices.ContainsFunc(write.Target.Columns, isLockerColumn))
	// SQLite inserts each row before it computes the next, which a stable function must not notice.
	needsSnapshot := write.Verb == ir.Insert && len(write.Rows.Values) != 1 && findReadingRoutine(p, write, builtin.Stable) != nil
	return write.Verb == ir.Merge || readsFormerRow || needsSnapshot || write.Latter != nil || firesTriggers(p, write) || computesEachRow(p, write) ||
		listInexactKeys(p, write) != nil
}

func isRowIDColumn(column ir.Column) bool { return column.Number == ir.RowIDNumber }

func isLockerColumn(column ir.Column) bool { return column.Number == ir.LockerNumber }

// newRowWrite returns the action for the rows to which write applies verb, without the SQL of an INSERT.
func newRowWrite(p *planner, write *ir.Write, verb ir.Verb, options stagingOptions) *RowWrite {
	table, event := write.Target.Relation, triggerEvents[verb]
	w := &RowWrite{Table: table, Event: event, Triggers: listTriggers(p, write, event), TriggeredKeys: listTriggeredKeys(p, write, event),
		InexactKeys: listInexactKeys(p, write), HasOutput: write.Returning != nil || options.keepsFormerRows}
	storedRow := joinList(append([]string{"rowid"}, listStoredValues(table, table.GetSource())...))
	if w.HasOutput || mayUpdateTwice(write) || slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		w.returning = " RETURNING " + storedRow
	}
	w.SelectSQL, w.DeleteSQL = "SELECT "+storedRow+" FROM "+table.GetSource()+" WHERE rowid = ?1", "DELETE FROM "+table.GetSource()+" WHERE rowid = ?1"
	return w
}

func planRowWrite(p *planner, write *ir.Write, carried *projection, options stagingOptions) *RowWrite {
	w := newRowWrite(p, write, write.Verb, options)
	w.Columns, w.HasSelfAction = listAssignedNumbers(write.Assignments), hasSelfAction(p, write)
	switch {
	case write.Verb == ir.Insert:
		planRowInsert(p, write, w)
	case computesEachRow(p, write):
		planComputedUpdate(p, write, w, carried)
	default:
		search := &stagedWrite{planner: p, write: write, foundInputs: carried}
		search.addSearchStep()
		w.RowStep = search.found.step
	}
	return w
}

// lowerRowWrite returns the rows of RETURNING.
func lowerRowWrite(p *planner, write *ir.Write, options stagingOptions) buffer {
	table, width := write.Target.Relation, 1+len(write.Target.Relation.Columns)
	carried := collectOperands(nil, write.Returning, matchSources(ir.ListSources(write.From...)...))
	var action any
	if write.Verb == ir.Merge {
		action = planMerge(p, write, carried, options)
	} else {
		action = planRowWrite(p, write, carried, options)
	}
	// A row may reference a later one.
	p.plan.DefersForeignKeys = p.plan.DefersForeignKeys || (write.Verb == ir.Merge || write.Verb == ir.Insert && len(write.Rows.Values) != 1) &&
		slices.ContainsFunc(p.statement.Database.ListReferencingKeys(table.OID), func(key catalog.TableConstraint) bool { return key.Table == table })
	rows := buffer{step: addTriggeredAction(p, write, action, options), columnCount: 2*width + len(carried.expressions)}
	change := tableChange{}
	if options.keepsFormerRows {
		change.written, change.former = &rows, &buffer{step: rows.step, first: width, columnCount: rows.columnCount}
	}
	p.addChange(table, change)
	if addWriteCascades(p, write); write.Returning == nil {
		return rows
	}
	r := p.newRenderer()
	from, columns := renderBuffer(r, rows, rows.columnCount)
	current, former := columns[:width], columns[width:2*width]
	for source, row := range map[*ir.Source][]string{write.Former: former, write.Latter: current} {
		if source != nil {
			placeStoredRow(r, source, row, "NULL").marker = "(" + row[0] + " IS NOT NULL)"
		}
	}
	switch write.Verb {
	case ir.Delete:
		current = former
	case ir.Merge:
		current = placeMergedRow(r, write, current, former)
	}
	placeStoredRow(r, write.Target, current, former[0])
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

// formatInsert returns the statement that takes the values of w.Columns.
func (w *RowWrite) formatInsert(conflictClauses string) string {
	names, values := []string{"rowid"}, []string{"NULL"}
	for position, number := range w.Columns {
		names = append(names[:position], catalog.GetColumnStorageName(number))
		values = append(values[:position], checkRowid(w.Table, number-1, nil, "?"+strconv.Itoa(position+1)))
	}
	return "INSERT INTO " + w.Table.GetSource() + " (" + joinList(names) + ") VALUES (" + joinList(values) + ")" + conflictClauses + w.returning
}

func planRowInsert(p *planner, write *ir.Write, w *RowWrite) {
	for _, index := range write.InsertedColumns {
		w.Columns = append(w.Columns, index+1)
	}
	if computesEachRow(p, write) {
		planComputedInsert(p, write, w)
	} else {
		r := p.newRenderer()
		w.RowStep = r.addStep(renderInsertedRows(r, write, nil), OutputBuffer, false)
	}
	conflictClauses := ""
	if write.OnConflict != nil {
		conflictClauses = formatConflictClauses(write.OnConflict, formatSkipAction(w.Table))
	}
	if w.InsertSQL = w.formatInsert(conflictClauses); isUpsert(write) {
		w.UpdatedColumns, w.FindConflict = listAssignedNumbers(write.OnConflict.Assignments), planConflictSearch(p, write)
		w.UpdateTriggers, w.TriggeredKeys = listTriggers(p, write, catalog.EventUpdate), listTriggeredKeys(p, write, catalog.EventUpdate)
	}
}

func planConflictSearch(p *planner, write *ir.Write) *Step {
	conflict, target := write.OnConflict, write.Target
	r, proposed := newRowRenderer(p, 1+len(target.Relation.Columns))
	refuseConflictSubqueries(p, write)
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
	condition := cmp.Or(renderConflictCondition(r, write), "1")
	values := []string{alias + ".rowid", "(" + condition + " IS 1)"}
	for _, value := range renderAssignedValues(r, target, conflict.Assignments) {
		values = append(values, "CASE WHEN "+condition+" THEN "+value+" END")
	}
	return new(r.newStep(r.formatRowQuery(values)+" FROM "+target.Relation.GetSource()+" AS "+alias+" WHERE "+strings.Join(terms, " AND "), OutputNone, false))
}
