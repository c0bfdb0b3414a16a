package procedural

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxQueuedBytes bounds the rows that wait for AFTER triggers, and entryBytes is what each takes besides its values.
const maxQueuedBytes, entryBytes = 256 << 20, 128

// firing is one call of a trigger.
type firing struct {
	trigger *catalog.Trigger
	table   *catalog.Relation
	event   catalog.TriggerEvent
	// Each is a stored row, as lower.RowWrite defines it, or nil.
	former, current []query.Value
}

// queuedFiring has the rows of its firing packed.
type queuedFiring struct {
	firing
	packed []byte
	// actionDepth counts the actions of foreign keys that led to the write.
	actionDepth int
	// key is set for a statement trigger, and isSkipped if the entry only records that the statement has handled it.
	key       statementFiring
	isSkipped bool
	// isTransition marks a skipped entry that holds a row of the transition tables of its trigger.
	isTransition bool
}

// triggerState belongs to one statement of a client.
type triggerState struct {
	queue       []queuedFiring
	queuedBytes int
	// statementFirings holds indexes into queue.
	statementFirings map[statementFiring]int
	// writeDepth counts the writes in progress, which rely on the definitions of their tables.
	writeDepth int
	// writeCount counts the statements of routines that have changed tables.
	writeCount int
	// upsertedRowids holds the rows that the execution upsertNumber has written.
	upsertNumber   int64
	upsertedRowids map[int64]bool
	// deletions holds the rows whose foreign keys' actions are running.
	deletions []rowKey
}

type rowKey struct {
	table catalog.OID
	rowid int64
}

func (r *Runner) queueFiring(call firing) error {
	packed := types.AppendRow(types.AppendRow(nil, call.former), call.current)
	call.former, call.current = nil, nil
	if r.queue, r.queuedBytes = append(r.queue, queuedFiring{firing: call, packed: packed, actionDepth: len(r.deletions)}), r.queuedBytes+entryBytes+len(packed); r.queuedBytes > maxQueuedBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the rows that wait for AFTER triggers exceed %d MiB", maxQueuedBytes>>20)
	}
	return nil
}

func (r *Runner) truncateQueue(length int) {
	for _, queued := range r.queue[length:] {
		r.queuedBytes -= entryBytes + len(queued.packed)
		delete(r.statementFirings, queued.key)
	}
	r.queue = slices.Delete(r.queue, length, len(r.queue))
}

// FireTriggers follows the last step of a plan with actions.
func (r *Runner) FireTriggers() error { return r.fireQueuedTriggers(0) }

// fireQueuedTriggers fires and removes the entries of the queue from the index start on.
func (r *Runner) fireQueuedTriggers(start int) error {
	// PostgreSQL runs the actions of foreign keys after the write, so their triggers follow its own.
	slices.SortStableFunc(r.queue[start:], func(left, right queuedFiring) int { return left.actionDepth - right.actionDepth })
	for index := start; index < len(r.queue); index++ {
		if r.queue[index].isSkipped {
			continue
		}
		if err := r.fireOrDefer(r.queue[index], r.queue[start:]); err != nil {
			return err
		}
	}
	r.truncateQueue(start)
	return nil
}

func (q *queuedFiring) unpackRows() firing {
	call, rest := q.firing, []byte(nil)
	call.former, rest = types.CutRow(nil, q.packed)
	call.current, _ = types.CutRow(nil, rest)
	return call
}

func (r *Runner) fireOrDefer(queued queuedFiring, changes []queuedFiring) error {
	if queued.trigger.IsDeferrable {
		if isDeferred, definer, err := r.Host.TryToDefer(queued.trigger); isDeferred {
			return cmp.Or(err, r.Deferred.addEntry(deferredEntry{queuedFiring: queued, definer: definer}))
		}
	}
	_, err := r.fireTrigger(queued.unpackRows(), changes)
	return err
}

// checkUnchanged fails if the columns of table are no longer those of its queued rows.
func checkUnchanged(scope catalog.Scope, table *catalog.Relation) error {
	current := scope.FindRelationByOID(table.OID)
	if current == table || current != nil && slices.EqualFunc(current.Columns, table.Columns, func(left, right catalog.Column) bool {
		return left.Type == right.Type && left.IsDropped == right.IsDropped
	}) {
		return nil
	}
	return query.NewSQLError(sqlstate.ObjectInUse, `cannot alter table "%s" because it has pending trigger events`, table.Name)
}

// FireTruncateTriggers fires either the BEFORE or the AFTER triggers of tables.
func (r *Runner) FireTruncateTriggers(tables []catalog.OID, isBefore bool) error {
	r.writeDepth++
	defer func() { r.writeDepth-- }()
	for _, oid := range tables {
		scope := r.Host.GetScope()
		for _, trigger := range scope.ListFiredTriggers(oid, catalog.EventTruncate, nil) {
			if trigger.IsBefore != isBefore {
				continue
			}
			call := firing{trigger: trigger, table: scope.FindRelationByOID(oid), event: catalog.EventTruncate}
			isMet, err := r.meetsCondition(call)
			if isMet {
				_, err = r.fireTrigger(call, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// newRowVariable returns a record with the columns of a stored row that are not dropped.
func newRowVariable(name string, rowType ir.Typed, table *catalog.Relation, row []query.Value) variable {
	v := variable{name: name, declared: ir.NewTyped(rowType.Type), fields: rowType.Fields}
	if row != nil {
		v.values = make([]query.Value, 0, len(v.fields))
		for index := range table.Columns {
			if !table.Columns[index].IsDropped {
				v.values = append(v.values, row[index+1])
			}
		}
	}
	return v
}

// getRowType returns the composite type of table, with its fields.
func (r *Runner) getRowType(table *catalog.Relation) ir.Typed {
	scope, key := r.refreshCaches(), siteKey{table: table.OID}
	rowType, isCached := r.typeNames[key]
	if !isCached {
		rowType = ir.NewTyped(scope.GetType(table.RowType))
		rowType.Fields = rowType.ListFields()
		r.typeNames[key] = rowType
	}
	return rowType
}

func (f *frame) declareRows(call firing) {
	rowType := f.runner.getRowType(call.table)
	f.variables = append(f.variables, newRowVariable("old", rowType, call.table, call.former), newRowVariable("new", rowType, call.table, call.current))
}

// newHelperFrame returns a frame for SQL that belongs to no routine, and whose names have their schemas.
func (r *Runner) newHelperFrame(table *catalog.Relation) *frame {
	return r.newFrame(helperRoutine, table.OID)
}

var helperRoutine = &compiledRoutine{Routine: &catalog.Routine{Language: catalog.LanguageSQL, SearchPath: []string{}}, program: &program{}}

func (r *Runner) meetsCondition(call firing) (bool, error) {
	condition := call.trigger.Condition
	if condition == nil {
		return true, nil
	}
	f := r.newHelperFrame(call.table)
	f.declareRows(call)
	set, err := f.runCached(condition, "SELECT "+condition.SQL, f.variables, convertTo(ir.NewTyped(types.Bool)))
	return err == nil && set.takeRow()[0].Integer() != 0, err
}

var eventNames = map[catalog.TriggerEvent]string{catalog.EventInsert: "INSERT", catalog.EventUpdate: "UPDATE", catalog.EventDelete: "DELETE", catalog.EventTruncate: "TRUNCATE"}

// declareTriggerVariables adds the variables whose names start with tg_.
func (f *frame) declareTriggerVariables(call firing) error {
	trigger, timing, level := call.trigger, "AFTER", "STATEMENT"
	if trigger.IsBefore {
		timing = "BEFORE"
	}
	if trigger.IsRowLevel {
		level = "ROW"
	}
	addVariable := func(name string, valueType *types.Type, value query.Value) {
		f.variables = append(f.variables, variable{name: name, declared: ir.NewTyped(valueType), value: value})
	}
	addVariable("tg_name", types.Name, query.NewText(trigger.Name))
	addVariable("tg_when", types.Text, query.NewText(timing))
	addVariable("tg_level", types.Text, query.NewText(level))
	addVariable("tg_op", types.Text, query.NewText(eventNames[call.event]))
	addVariable("tg_relid", types.ObjectID, query.NewInteger(int64(call.table.OID)))
	addVariable("tg_relname", types.Name, query.NewText(call.table.Name))
	addVariable("tg_table_name", types.Name, query.NewText(call.table.Name))
	addVariable("tg_table_schema", types.Name, query.NewText(f.runner.Host.GetScope().FindSchemaByOID(call.table.Schema).Name))
	addVariable("tg_nargs", types.Int4, query.NewInteger(int64(len(trigger.Arguments))))
	if trigger.Arguments == nil {
		addVariable("tg_argv", types.Text.Array, query.Value{})
		return nil
	}
	elements, escaper := make([]string, len(trigger.Arguments)), strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	for index, argument := range trigger.Arguments {
		elements[index] = `"` + escaper.Replace(argument) + `"`
	}
	arguments, err := types.Text.Array.ParseText(f.runner.getValues(), fmt.Appendf(nil, "[0:%d]={%s}", len(elements)-1, strings.Join(elements, ",")))
	addVariable("tg_argv", types.Text.Array, arguments)
	return err
}

// fireTrigger returns the stored row that a BEFORE trigger for a row has returned, without a rowid, or else nil.
// changes holds the entries of the queue that belong to the statement of an AFTER trigger.
func (r *Runner) fireTrigger(call firing, changes []queuedFiring) (row []query.Value, err error) {
	var routine *compiledRoutine
	if err = checkUnchanged(r.Host.GetScope(), call.table); err != nil {
		return nil, err
	}
	if call.trigger.Routine == catalog.TextSearchTriggerOID {
		routine, err = r.loadBuiltInTrigger(call.trigger, call.table)
	} else {
		routine, err = r.loadRoutine(call.trigger.Routine)
	}
	if err != nil {
		return nil, err
	}
	f := r.newFrame(routine, call.table.OID)
	if f.declareRows(call); routine.readsTriggerVariables {
		err = f.declareTriggerVariables(call)
	}
	if err == nil {
		err = f.declareTransitionTables(call, changes)
	}
	if f.variables = append(f.variables, f.transitionTables...); err == nil {
		err = f.runBody()
	}
	returned := f.returnedRow
	if err != nil || returned.values == nil || !call.trigger.IsBefore || !call.trigger.IsRowLevel {
		return nil, err
	}
	if !slices.EqualFunc(returned.fields, r.getRowType(call.table).Fields, func(left, right ir.Column) bool { return left.Type.OID == right.Type.OID }) {
		return nil, query.NewSQLError(sqlstate.DatatypeMismatch, "returned row structure does not match the structure of the triggering table")
	}
	row = make([]query.Value, 1+len(call.table.Columns))
	for index, values := 0, returned.values; len(values) > 0; index++ {
		if !call.table.Columns[index].IsDropped {
			row[index+1], values = values[0], values[1:]
		}
	}
	return row, nil
}
