package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/sqlstate"
)

// SQLite only counts the violations of foreign keys. To name one, the writes record the keys that they add to referencing
// tables and remove from referenced ones, and a failure looks those up.

// maxRecordedKeyBytes bounds each list of keys. A violation beyond it is reported without its constraint.
const maxRecordedKeyBytes = 4 << 20

// The first value of a recorded key: the change that may have violated the constraint.
const (
	changeOfChild = iota
	deletionOfParent
	updateOfParent
)

// keyRecorder is the part of ViolationRecorder that is a rowchange.Undoable.
type keyRecorder struct {
	isRecording bool
	// immediate belongs to the statement and deferred to the transaction. Each holds packed rows: the kind of change, the
	// OIDs of the referencing table and of the constraint, and the key.
	immediate, deferred []byte
	// checkedBytes is the part of immediate that Executor.checkImmediateKeys has seen.
	checkedBytes int
	keysByTable  map[*rowchange.Table]*tableKeys
	values       []query.Value
}

// tableKeys holds the foreign keys of a table, and those that reference it.
type tableKeys struct{ own, referencing []catalog.TableConstraint }

func (k *keyRecorder) forgetSchema() { k.keysByTable = nil }

func (k *keyRecorder) startWrite(checksForeignKeys bool) { k.isRecording = checksForeignKeys }

// Length implements rowchange.Undoable.
func (k *keyRecorder) Length() int { return len(k.deferred) }

// Truncate implements rowchange.Undoable.
func (k *keyRecorder) Truncate(length int) {
	if k.deferred = k.deferred[:length]; length == 0 {
		k.deferred = nil
	}
}

func listOwnKeys(table *catalog.Relation) (keys []catalog.TableConstraint) {
	for index := range table.Constraints {
		if constraint := &table.Constraints[index]; constraint.ForeignKey != nil && !table.SkipsForeignKeys && table.Bound == nil {
			keys = append(keys, catalog.TableConstraint{Table: table, Constraint: constraint})
		}
	}
	return keys
}

func canViolateForeignKey(statement *ir.Statement) bool {
	write := statement.Write
	if write == nil {
		return slices.ContainsFunc(statement.Query.With, func(table *ir.CommonTable) bool { return table.Write != nil })
	}
	table := write.Target.Relation
	own, referencing := listOwnKeys(table), statement.Database.ListReferencingKeys(table.OID)
	switch {
	case len(write.With) > 0 || write.OnConflict != nil:
		return true
	case write.Verb == ir.Insert:
		return len(own) > 0
	case write.Verb == ir.Delete:
		return len(referencing) > 0
	}
	return slices.ContainsFunc(write.Assignments, func(assignment ir.Assignment) bool {
		number := assignment.Index + 1
		return slices.ContainsFunc(own, func(key catalog.TableConstraint) bool { return slices.Contains(key.Columns, number) }) ||
			slices.ContainsFunc(referencing, func(key catalog.TableConstraint) bool { return slices.Contains(key.ForeignKey.Columns, number) })
	})
}

// canDeferForeignKeys reports whether a foreign key joins two tables that statement writes. While SQLite defers all keys,
// it counts their violations together. If some must outlast the statement, the keys are checked after each step instead.
func canDeferForeignKeys(statement *ir.Statement) bool {
	writes, tables := []*ir.Write{statement.Write}, []*ir.CommonTable(nil)
	if statement.Write != nil {
		tables = statement.Write.With
	} else {
		tables = statement.Query.With
	}
	for _, table := range tables {
		writes = append(writes, table.Write)
	}
	isWritten := func(oid catalog.OID) bool {
		return slices.ContainsFunc(writes, func(write *ir.Write) bool { return write != nil && write.Target.Relation.OID == oid })
	}
	hasJoiningKey := false
	for _, table := range catalog.ListObjects[*catalog.Relation](statement.Database) {
		for _, key := range listOwnKeys(table) {
			if key.IsDeferrable {
				return false
			}
			hasJoiningKey = hasJoiningKey || isWritten(table.OID) && isWritten(key.ForeignKey.Table)
		}
	}
	return hasJoiningKey
}

func (e *Executor) runStepsWithDeferredKeys(plan boundPlan, inputs *lower.Inputs, results query.ResultWriter) (rowCount int64, err error) {
	if err := e.connection.DeferForeignKeys(true); err != nil {
		return 0, err
	}
	if rowCount, err = e.runSteps(plan, inputs, results); err == nil && e.connection.HasDeferredViolations() {
		err = cmp.Or(e.findViolation(e.Violations.immediate, true, func(catalog.TableConstraint, catalog.Action) bool { return true }), newUnknownViolation())
	}
	return rowCount, cmp.Or(err, e.connection.DeferForeignKeys(false))
}

// RecordChange implements rowchange.Consumer.
func (v *ViolationRecorder) RecordChange(change *rowchange.Change) {
	if v.watchesNotifications && change.Table.Name == catalog.PendingNotificationTableName {
		v.hasPendingNotifications = true
	}
	if v.recordCheckedRow(change); !v.isRecording {
		return
	}
	keys := v.keysByTable[change.Table]
	if keys == nil {
		keys = &tableKeys{}
		if table := v.executor.findStorage(change.Table.Name); table != nil {
			keys.own, keys.referencing = listOwnKeys(table), v.executor.names.scope.ListReferencingKeys(table.OID)
		}
		if v.keysByTable == nil {
			v.keysByTable = map[*rowchange.Table]*tableKeys{}
		}
		v.keysByTable[change.Table] = keys
	}
	kind, action := int64(deletionOfParent), func(key *catalog.ForeignKey) catalog.Action { return key.OnDelete }
	if change.HasSide(rowchange.New) {
		kind, action = updateOfParent, func(key *catalog.ForeignKey) catalog.Action { return key.OnUpdate }
		for _, key := range keys.own {
			v.recordKey(changeOfChild, key, v.executor.isDeferred(key.Constraint), change, rowchange.New, key.Columns)
		}
	}
	for _, key := range keys.referencing {
		if taken := action(key.ForeignKey); change.HasSide(rowchange.Old) && (taken == catalog.ActionNone || taken == catalog.ActionRestrict) {
			v.recordKey(kind, key, v.executor.isDeferred(key.Constraint) && taken == catalog.ActionNone, change, rowchange.Old, key.ForeignKey.Columns)
		}
	}
}

func (k *keyRecorder) recordKey(kind int64, key catalog.TableConstraint, isDeferred bool, change *rowchange.Change, side rowchange.Side, columns []int) {
	list := &k.immediate
	if isDeferred {
		list = &k.deferred
	}
	if len(*list) > maxRecordedKeyBytes {
		return
	}
	k.values = append(k.values[:0], query.NewInteger(kind), query.NewInteger(int64(key.Table.OID)), query.NewInteger(int64(key.OID)))
	isUnchanged := change.HasSide(!side)
	for _, number := range columns {
		value := change.GetValue(side, number-1)
		if value.Kind() == query.KindNull {
			return
		}
		k.values = append(k.values, value)
		if isUnchanged {
			other := change.GetValue(!side, number-1)
			isUnchanged = other.Kind() == value.Kind() && other.Integer() == value.Integer() && string(other.Bytes()) == string(value.Bytes())
		}
	}
	if !isUnchanged {
		*list = types.AppendRow(*list, k.values)
	}
}

func (e *Executor) hasKey(table *catalog.Relation, columns []int, key []query.Value) bool {
	placeholders := strings.Repeat(", ?", len(key))[2:]
	row, _ := e.QueryRow("SELECT 1 FROM "+table.GetSource()+" WHERE ("+ddl.FormatColumns(columns)+") = ("+placeholders+") LIMIT 1", key...)
	return row != nil
}

// findViolation returns the error of the first of the recorded keys that is violated and that isChecked selects, or nil.
// isApplied says that the tables certainly have the recorded changes.
func (e *Executor) findViolation(recorded []byte, isApplied bool, isChecked func(key catalog.TableConstraint, action catalog.Action) bool) *query.Error {
	scope := e.names.scope
	for row := []query.Value(nil); len(recorded) > 0 && scope.Database != nil; {
		row, recorded = types.CutRow(row[:0], recorded)
		table := scope.FindRelationByOID(catalog.OID(row[1].Integer()))
		if table == nil {
			continue
		}
		kind, values := row[0].Integer(), row[3:]
		for _, key := range listOwnKeys(table) {
			action := [...]catalog.Action{catalog.ActionNone, key.ForeignKey.OnDelete, key.ForeignKey.OnUpdate}[kind]
			switch {
			case key.OID != catalog.OID(row[2].Integer()) || !isChecked(key, action):
			case (isApplied || kind == changeOfChild) && e.hasKey(scope.FindRelationByOID(key.ForeignKey.Table), key.ForeignKey.Columns, values):
			case (isApplied || kind != changeOfChild) && !e.hasKey(table, key.Columns, values):
			case kind == changeOfChild:
				return e.getViolations().NewMissingParentError(key, values)
			default:
				return e.getViolations().NewReferencedKeyError(key, values, action)
			}
		}
	}
	return nil
}

func newUnknownViolation() *query.Error {
	return query.NewSQLError(sqlstate.ForeignKeyViolation, "a foreign key constraint is violated")
}

// explainForeignKey follows a failed statement, which SQLite has rolled back only if it has a journal.
func (e *Executor) explainForeignKey(isRestricted bool) *query.Error {
	if table, row := e.Violations.failedTable, e.Violations.failedRow; table != nil && !isRestricted { // SQLite has refused a single row before inserting it.
		for _, key := range listOwnKeys(table) {
			values := ddl.SelectKey(row, key.Columns)
			hasNull := slices.ContainsFunc(values, func(value query.Value) bool { return value.Kind() == query.KindNull })
			if !hasNull && !key.IsDeferrable && !e.hasKey(e.names.scope.FindRelationByOID(key.ForeignKey.Table), key.ForeignKey.Columns, values) {
				return e.getViolations().NewMissingParentError(key, values)
			}
		}
	}
	violation := e.findViolation(e.Violations.immediate, false, func(_ catalog.TableConstraint, action catalog.Action) bool {
		return isRestricted == (action == catalog.ActionRestrict)
	})
	if violation == nil {
		return newUnknownViolation()
	}
	return violation
}

// CheckDeferredKeys precedes a commit. It returns nil if it finds no violation, although SQLite may.
func (e *Executor) CheckDeferredKeys() error {
	if e.routines.Deferred.HasPending() {
		return query.NewSQLError(sqlstate.FeatureNotSupported, "a deferred constraint trigger is not supported in this kind of write")
	}
	if err := e.checkDeferredConflicts(true); err != nil {
		return err
	}
	if len(e.Violations.deferred) == 0 || !e.connection.HasDeferredViolations() {
		return nil
	}
	violation := e.findViolation(e.Violations.deferred, true, func(catalog.TableConstraint, catalog.Action) bool { return true })
	if violation == nil {
		return nil
	}
	violation.SQLiteCode = codeForeignKey
	return violation
}

// checkImmediateKeys ends a write. SQLite defers every deferrable key, also while that is immediate.
func (e *Executor) checkImmediateKeys() error {
	v := &e.Violations
	if v.checkedBytes == len(v.immediate) && len(v.immediate) <= maxRecordedKeyBytes {
		return nil
	}
	recorded := v.immediate[v.checkedBytes:]
	v.checkedBytes = len(v.immediate)
	return e.checkRecordedKeys(recorded, len(v.immediate) <= maxRecordedKeyBytes)
}

// checkRecordedKeys checks the deferrable keys that are immediate. It scans their tables unless recorded isComplete.
func (e *Executor) checkRecordedKeys(recorded []byte, isComplete bool) error {
	if !e.connection.HasDeferredViolations() {
		return nil
	}
	isChecked := func(key catalog.TableConstraint, _ catalog.Action) bool {
		return key.IsDeferrable && !e.isDeferred(key.Constraint)
	}
	if violation := e.findViolation(recorded, true, isChecked); violation != nil {
		return violation
	} else if isComplete {
		return nil
	}
	for _, key := range e.listDeferrableKeys() {
		if key.ForeignKey != nil && !key.Table.SkipsForeignKeys && isChecked(key, "") {
			if err := e.getViolations().ValidateForeignKey(e.QueryRow, key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Executor) listDeferrableKeys() (keys []catalog.TableConstraint) {
	for _, table := range catalog.ListObjects[*catalog.Relation](e.names.scope.Database) {
		for index := range table.Constraints {
			if constraint := &table.Constraints[index]; constraint.IsDeferrable {
				keys = append(keys, catalog.TableConstraint{Table: table, Constraint: constraint})
			}
		}
	}
	return append(keys, slices.DeleteFunc(e.listConstraintTriggers(), func(key catalog.TableConstraint) bool { return !key.IsDeferrable })...)
}

// resolveConstraints returns the constraints with name in the first schema that has any.
func (e *Executor) resolveConstraints(name *ast.RangeVar) (keys []catalog.TableConstraint, err error) {
	scope, schemas := e.names.scope, e.names.scope.ListSearchedSchemas()
	if name.Schemaname != "" {
		schemas = scope.NewScope([]string{name.Schemaname}).SearchPath
	}
	for _, schema := range schemas {
		for _, table := range scope.ListTablesWithConstraint(name.Relname) {
			if table.Schema == schema {
				keys = append(keys, catalog.TableConstraint{Table: table, Constraint: table.FindConstraint(name.Relname)})
			}
		}
		for _, key := range e.listConstraintTriggers() {
			if key.Name == name.Relname && key.Table.Schema == schema {
				keys = append(keys, key)
			}
		}
		if keys != nil {
			return keys, nil
		}
	}
	return nil, query.NewSQLError(sqlstate.UndefinedObject, `constraint "%s" does not exist`, name.Relname)
}

func (e *Executor) setConstraints(statement *ast.ConstraintsSetStmt) error {
	var keys []catalog.TableConstraint
	if len(statement.Constraints) == 0 {
		keys = e.listDeferrableKeys()
	}
	for _, node := range statement.Constraints {
		named, err := e.resolveConstraints(node.GetRangeVar())
		if err != nil {
			return err
		}
		keys = append(keys, named...)
	}
	for _, key := range keys {
		if statement.Deferred && !key.IsDeferrable {
			return query.NewSQLError(sqlstate.WrongObjectType, `constraint "%s" is not deferrable`, key.Name)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	if err := e.requestAccess(AccessTransaction, "SET CONSTRAINTS"); err != nil {
		return err
	}
	previous := e.transaction.immediateKeys
	e.transaction.immediateKeys = map[catalog.OID]bool{}
	maps.Copy(e.transaction.immediateKeys, previous)
	for _, key := range keys {
		e.transaction.immediateKeys[key.OID] = !statement.Deferred
	}
	err := e.routines.FireDeferredTriggers(func(trigger *catalog.Trigger) bool { return !e.isTriggerDeferred(trigger) })
	if err == nil {
		err = cmp.Or(e.checkRecordedKeys(e.Violations.deferred, len(e.Violations.deferred) <= maxRecordedKeyBytes), e.checkDeferredConflicts(false))
	}
	if err != nil {
		e.transaction.immediateKeys = previous
	}
	return err
}
