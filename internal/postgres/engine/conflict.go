package engine

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/sqlite"
)

// This file enforces exclusion constraints and deferrable keys. See package ddl for their queries. A row without a
// conflict at the end of its statement needs no later check, because any later row is checked itself.

// conflictRecorder is the part of ViolationRecorder that collects the rows to check.
type conflictRecorder struct {
	// isPaused is set during a schema change, which validates whole tables.
	isPaused bool
	// copiedTable is the parent of the partition that COPY is writing, or 0.
	copiedTable catalog.OID
	// changedRowids is keyed by the OID of a table.
	changedRowids        map[catalog.OID][]int64
	removedKeys          []removedKey
	checkedTables        map[*rowchange.Table]checkedTable
	searches             map[catalog.OID]*ddl.ConflictSearch
	partitionKeySearches map[catalog.OID]*ddl.PartitionKeySearch
}

// checkedTable has no OID unless the new rows of the table need a check.
type checkedTable struct {
	oid catalog.OID
	// referencingKeys holds only those of partitions.
	referencingKeys []catalog.TableConstraint
}

func (c *conflictRecorder) forgetSchema() {
	c.checkedTables, c.searches, c.partitionKeySearches = nil, nil, nil
}

// needsRowChecks reports whether this package enforces a constraint on the new rows of table.
func (e *Executor) needsRowChecks(table *catalog.Relation) bool {
	return table.HasCheckedConstraints() || table.Partitioning != nil && e.names.scope.ListPartitionKeys(table.OID) != nil
}

func (v *ViolationRecorder) recordCheckedRow(change *rowchange.Change) {
	c, e := &v.conflicts, v.executor
	if c.copiedTable != 0 && change.Operation == sqlite.ActionInsert && change.Table.Name == e.names.scope.FindRelationByOID(c.copiedTable).GetSource() {
		c.addRowid(c.copiedTable, change.NewRowid)
	}
	if e.statement == nil || e.names.scope.Database == nil || !e.names.scope.HasCheckedConstraints() || c.isPaused {
		return
	}
	checked, isKnown := c.checkedTables[change.Table]
	if !isKnown {
		if table := e.findStorage(change.Table.Name); table != nil {
			if checked.referencingKeys = e.names.scope.ListReferencingPartitionKeys(table.OID); e.needsRowChecks(table) {
				checked.oid = table.OID
			}
		}
		if c.checkedTables == nil {
			c.checkedTables = map[*rowchange.Table]checkedTable{}
		}
		c.checkedTables[change.Table] = checked
	}
	if checked.oid != 0 && change.HasSide(rowchange.New) {
		c.addRowid(checked.oid, change.NewRowid)
	}
	if change.HasSide(rowchange.Old) {
		c.recordRemovedKeys(checked.referencingKeys, change)
	}
}

func (c *conflictRecorder) addRowid(table catalog.OID, rowid int64) {
	if c.changedRowids == nil {
		c.changedRowids = map[catalog.OID][]int64{}
	}
	c.changedRowids[table] = append(c.changedRowids[table], rowid)
}

func (e *Executor) getConflictSearch(constraint *catalog.Constraint) (search *ddl.ConflictSearch, err error) {
	c := &e.Violations.conflicts
	if search = c.searches[constraint.OID]; search == nil {
		if search, err = e.getViolations().NewConflictSearch(constraint); err != nil {
			return nil, err
		}
		if c.searches == nil {
			c.searches = map[catalog.OID]*ddl.ConflictSearch{}
		}
		c.searches[constraint.OID] = search
	}
	return search, nil
}

// findConflict returns the error for a conflict of the row with rowid, or nil. With takesLock, no other transaction
// can commit a conflicting row before this one ends.
func (e *Executor) findConflict(key catalog.TableConstraint, rowid int64, takesLock bool) (violation *query.Error, err error) {
	search, err := e.getConflictSearch(key.Constraint)
	if err != nil {
		return nil, err
	}
	if takesLock {
		values, err := e.QueryRow(search.KeySQL, query.NewInteger(rowid))
		if values == nil {
			return nil, err
		}
		if err := e.connection.LockValue(key.Table.GetSource(), xxh3.HashSeed(types.AppendRow(nil, values), uint64(key.OID))); err != nil {
			return nil, err
		}
	}
	keys, err := e.QueryRow(search.RowSQL, query.NewInteger(rowid))
	if keys == nil {
		return nil, err
	}
	return e.getViolations().NewConflictError(key, keys), nil
}

func (e *Executor) isDeferred(constraint *catalog.Constraint) bool {
	isImmediate, isSet := e.transaction.immediateKeys[constraint.OID]
	return isSet && !isImmediate || !isSet && constraint.IsInitiallyDeferred
}

// CheckConflicts ends a write.
func (e *Executor) CheckConflicts() error {
	if err := e.checkChangedRows(false); err != nil {
		return err
	}
	return e.checkImmediateKeys()
}

// checkChangedRows takes isApplication for the rows that a transaction at read committed has logged.
func (e *Executor) checkChangedRows(isApplication bool) error {
	if e.Violations.conflicts.removedKeys != nil {
		if err := e.checkRemovedKeys(isApplication); err != nil {
			return err
		}
	}
	changed := e.Violations.conflicts.changedRowids
	if changed == nil {
		return nil
	}
	e.Violations.conflicts.changedRowids = nil
	for _, oid := range slices.Sorted(maps.Keys(changed)) {
		table := e.names.scope.FindRelationByOID(oid)
		if table != nil && table.Partitioning != nil {
			if err := e.checkReferencingRows(table, changed[oid], isApplication); err != nil {
				return err
			}
		}
		for index := 0; table != nil && index < len(table.Constraints); index++ {
			if key := (catalog.TableConstraint{Table: table, Constraint: &table.Constraints[index]}); key.IsCheckedAfterStatement() {
				if err := e.checkRows(key, changed[oid], isApplication); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (e *Executor) checkRows(key catalog.TableConstraint, rowids []int64, isApplication bool) error {
	for _, rowid := range slices.Backward(rowids) { // Of two new rows, the later one has the conflict.
		if err := e.checkSuspect(key, deferredConflict{constraint: key.OID, rowid: rowid}, isApplication); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) findSuspectedViolation(key catalog.TableConstraint, suspect deferredConflict, takesLock bool) (*query.Error, error) {
	if key.ForeignKey != nil {
		return e.findPartitionKeyViolation(key, suspect)
	}
	return e.findConflict(key, suspect.rowid, takesLock)
}

func (e *Executor) checkSuspect(key catalog.TableConstraint, suspect deferredConflict, isApplication bool) error {
	switch violation, err := e.findSuspectedViolation(key, suspect, !isApplication); {
	case violation == nil:
		return err
	case isApplication:
		return query.NewError(query.ClassConflict, "could not serialize access, because of a concurrent write: %s", violation.Message)
	case !e.isDeferred(key.Constraint) || suspect.removal.action == catalog.ActionRestrict:
		return violation
	}
	// The commit must then repeat the statement, and alone.
	if err := e.requestAccess(AccessTransaction, "a write"); err != nil {
		return err
	}
	e.transaction.conflicts = append(e.transaction.conflicts, suspect)
	return nil
}

// deferredConflict is a row that had a conflict at the end of its statement, or else a removed key.
type deferredConflict struct {
	constraint catalog.OID
	rowid      int64
	removal    removedKey
}

// checkDeferredConflicts checks the constraints that SET CONSTRAINTS has made immediate, or with isFinal all.
func (e *Executor) checkDeferredConflicts(isFinal bool) error {
	for _, deferred := range e.transaction.conflicts {
		key := e.names.scope.FindConstraintByOID(deferred.constraint)
		if key.Constraint == nil || !isFinal && e.isDeferred(key.Constraint) {
			continue
		}
		if violation, err := e.findSuspectedViolation(key, deferred, false); violation != nil {
			if violation.SQLiteCode = codeUnique; key.ForeignKey != nil {
				violation.SQLiteCode = codeForeignKey
			}
			return violation
		} else if err != nil {
			return err
		}
	}
	return nil
}
