package session

import (
	"cmp"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
)

// With Session.IsLocked a statement waits for nothing. It lists all the locks that it needs in Session.ChangedRows,
// and its caller takes or checks them before it reveals the result.

const maxConflictingRowCount = rowlock.MaxOwnerLockCount / 4

// lockCollection is what the statements since ClearChangedRows have found besides the locks themselves.
type lockCollection struct {
	lastTable *rowchange.Table
	// firstRowValues holds the locks of the unique values of the first changed row. It needs StartChangeLog.
	firstRowValues  []rowlock.Key
	conflictingRows []rowlock.Request
	// freeingTables holds the tables of all freedValues, also those beyond the limit.
	freeingTables []*rowchange.Table
	// freedValues holds the locks of the unique values that rows have given up.
	freedValues []rowlock.Key
	// parentValues holds the locks of the values to which rows have started to refer. It needs StartChangeLog.
	parentValues []rowlock.Key
	// skippingQuery is set while a query with SKIP LOCKED runs.
	skippingQuery *lockingState
	policy        WaitPolicy
	fill          tableFill
	// tableLocks holds the elements of ChangedRows that LockTable has added.
	tableLocks []rowlock.Request
	// isIncomplete says that the keys of a change could not be computed.
	isIncomplete       bool
	writesPrivateTable bool
	hasIndirectChange  bool
}

// GetWaitPolicy returns the strictest option of a locking clause since ClearChangedRows.
func (s *Session) GetWaitPolicy() WaitPolicy { return s.locks.policy }

// GetFirstRowValues returns the locks of the unique values of the first logged row, if it was updated.
func (s *Session) GetFirstRowValues() []rowlock.Key { return s.locks.firstRowValues }

// GetConflictingRows returns the locks for which a violation or ON CONFLICT DO NOTHING must wait, without keeping them. On the
// writer, those of the latter are part of ChangedRows.
func (s *Session) GetConflictingRows() []rowlock.Request { return s.locks.conflictingRows }

// GetTableLocks returns the locks of LOCK TABLE and of schema changes since ClearChangedRows.
func (s *Session) GetTableLocks() []rowlock.Request { return s.locks.tableLocks }

// WritesPrivateTable reports whether a statement since ClearChangedRows has changed a table that the transaction has
// created. Such a table needs no locks, and has another name if the transaction is repeated after a schema change.
func (s *Session) WritesPrivateTable() bool { return s.locks.writesPrivateTable }

// HasIndirectChange reports whether a trigger of SQLite or a foreign key has changed a row since ClearChangedRows.
func (s *Session) HasIndirectChange() bool { return s.locks.hasIndirectChange }

// GetFirstPrivateStorage determines the names of the tables that the transaction has created. It is 0 without any.
func (s *Session) GetFirstPrivateStorage() uint32 {
	if s.postgres.executor == nil {
		return 0
	}
	return s.postgres.executor.GetFirstPrivateStorage()
}

func (s *Session) isPrivateTable(name string) bool {
	isPrivate := s.transaction.traits&TraitChangesSchema != 0 && s.isLoggingChanges() && s.postgres.executor != nil && s.postgres.executor.IsPrivateTable(name)
	s.locks.writesPrivateTable = s.locks.writesPrivateTable || isPrivate
	return isPrivate
}

// HasAllLocks reports whether ChangedRows lacks no lock.
func (s *Session) HasAllLocks() bool { return !s.locks.isIncomplete && !s.ChangedRows.IsApproximate() }

// HasAllSharedLocks reports whether ChangedRows lacks no lock in rowlock.ModeShared.
func (s *Session) HasAllSharedLocks() bool {
	return !s.locks.isIncomplete && !s.ChangedRows.LacksSharedKeys
}

func (s *Session) addWrittenTable(table *rowchange.Table) {
	if s.locks.lastTable != table && !s.isPrivateTable(table.Name) {
		s.locks.lastTable = table
		s.ChangedRows.AddOther(rowlock.Request{Key: table.GetLockKey(), Mode: rowlock.ModeCommutative})
	}
}

// addWritableTables precedes statement. As in PostgreSQL, it needs the locks of its tables even if it changes no row.
func (s *Session) addWritableTables(statement *preparedStatement) {
	if !s.RecordsValueKeys || statement.traits&TraitChangesSchema != 0 {
		return
	}
	for _, write := range statement.writes {
		if s.locks.lastTable == nil || s.locks.lastTable.Name != write.table {
			s.addWrittenTable(s.Changes.GetTable(write.table))
		}
	}
}

// recordValueKeys implements RecordsValueKeys.
func (s *Session) recordValueKeys(change *rowchange.Change) {
	s.addWrittenTable(change.Table)
	s.locks.hasIndirectChange = s.locks.hasIndirectChange || s.isLoggingChanges() && change.GetDepth() > 0
	if s.lastRunTraits&TraitChangesSchema != 0 {
		return
	}
	addShared := func(key rowlock.Key) { s.ChangedRows.AddOther(rowlock.Request{Key: key, Mode: rowlock.ModeShared}) }
	if s.isPrivateTable(change.Table.Name) {
		s.locks.isIncomplete = s.Changes.VisitParentValues(change, addShared) != nil || s.locks.isIncomplete
		return
	}
	addExclusive := func(key rowlock.Key) { s.ChangedRows.AddOther(rowlock.Request{Key: key, Mode: rowlock.ModeExclusive}) }
	hasFreedValue := false
	err := cmp.Or(
		s.Changes.VisitUniqueValues(change, rowchange.Old, true, func(key rowlock.Key) {
			addExclusive(key)
			addExclusive(getFreedValueKey(key))
			if hasFreedValue = true; len(s.locks.freedValues) < maxConflictingRowCount {
				s.locks.freedValues = append(s.locks.freedValues, key)
			}
		}),
		s.Changes.VisitFormerParentValues(change, func(key rowlock.Key) { addShared(getFormerParentKey(key)) }),
		s.Changes.VisitUniqueValues(change, rowchange.New, true, addExclusive),
		s.Changes.VisitParentValues(change, func(key rowlock.Key) {
			if addShared(key); s.isLoggingChanges() && len(s.locks.parentValues) < maxConflictingRowCount {
				s.locks.parentValues = append(s.locks.parentValues, key)
			}
		}))
	if hasFreedValue && !slices.Contains(s.locks.freeingTables, change.Table) {
		s.locks.freeingTables = append(s.locks.freeingTables, change.Table)
	}
	if hasFreedValue {
		addExclusive(getFreedValuesKey(change.GetRowLockKey()))
	}
	if err == nil && s.isLoggingChanges() && s.changeLog.ChangeCount() == 0 && change.HasSide(rowchange.New) {
		err = s.Changes.VisitUniqueValues(change, rowchange.Old, false, func(key rowlock.Key) { s.locks.firstRowValues = append(s.locks.firstRowValues, key) })
	}
	s.locks.isIncomplete = s.locks.isIncomplete || err != nil
}

// OmitParentLocks removes from ChangedRows the locks of the parents to which rows have started to refer, and
// returns their keys. The result is valid until ClearChangedRows.
func (s *Session) OmitParentLocks() []rowlock.Key {
	slices.Sort(s.locks.parentValues)
	s.ChangedRows.Others = slices.DeleteFunc(s.ChangedRows.Others, func(request rowlock.Request) bool {
		_, isParent := slices.BinarySearch(s.locks.parentValues, request.Key)
		return isParent && request.Mode == rowlock.ModeShared
	})
	return s.locks.parentValues
}

// getFreedValuesKey returns the lock that is held while the row with rowKey gives up a unique value. Unlike the other
// locks of a row, FOR UPDATE does not take it.
func getFreedValuesKey(rowKey rowlock.Key) rowlock.Key {
	return rowchange.ExtendRowKey(rowKey, query.NewInteger(0))
}

// testLock implements sqlite.LockFunctionName. With the name of a table and a rowid, it records the row that has made
// ON CONFLICT skip another, and returns false. A third argument says that DO UPDATE has skipped it, which locks the row.
func (s *Session) testLock(arguments []query.Value) (isLocked bool) {
	switch {
	case len(arguments) < 2 || arguments[0].Kind() != query.KindText:
		return s.locks.skippingQuery != nil && s.isRowLocked(s.locks.skippingQuery, arguments)
	case s.RecordsValueKeys && s.IsLocked != nil:
		table := codec.AliasString(arguments[0].Bytes())
		rowKey := rowchange.ExtendRowKey(hashTableName(table), arguments[1])
		switch request := (rowlock.Request{Key: getFreedValuesKey(rowKey), Mode: rowlock.ModeShared}); {
		case len(arguments) > 2:
			if !s.isPrivateTable(table) {
				s.ChangedRows.AddOther(rowlock.Request{Key: rowKey, Mode: rowlock.ModeExclusive})
			}
		case s.isLoggingChanges():
			s.addConflictingRow(request)
		default:
			s.ChangedRows.AddOther(request)
		}
	}
	return false
}

// visitRowLocks passes to visit the locks that a row of source needs under strength. values starts with the key
// columns of source.
func (source *lockedSource) visitRowLocks(values []query.Value, strength lockStrength, visit func(rowlock.Request)) {
	if values[0].Kind() == query.KindNull { // An outer join has found no row.
		return
	}
	mode := rowlock.ModeShared
	if strength >= strengthNoKeyUpdate {
		mode = rowlock.ModeExclusive
	}
	if strength != strengthKeyShare {
		visit(rowlock.Request{Key: source.getRowKey(values), Mode: mode})
	}
	if strength != strengthKeyShare && strength != strengthUpdate {
		return
	}
	for _, unique := range source.uniqueKeys {
		if key, hasValue := unique.GetLockKey(values); hasValue {
			visit(rowlock.Request{Key: key, Mode: mode})
		}
		values = values[len(unique.Columns):]
	}
}

// isRowLocked takes an index in locking.sources, and the key columns of that source.
func (s *Session) isRowLocked(locking *lockingState, arguments []query.Value) (isLocked bool) {
	if len(arguments) == 0 || uint64(arguments[0].Integer()) >= uint64(len(locking.sources)) {
		return false
	}
	if source := &locking.sources[arguments[0].Integer()]; len(arguments) == 1+source.columnCount {
		source.visitRowLocks(arguments[1:], locking.clause.strength, func(request rowlock.Request) { isLocked = isLocked || s.IsLocked(request) })
	}
	return isLocked
}

// collectsLocks reports whether deliverLockedRows runs statement.
func (s *Session) collectsLocks(statement *preparedStatement) bool {
	return s.IsLocked != nil && statement.locking.clause.isPresent
}

// deliverLockedRows is deliverRows for a query with a locking clause. It runs the key query in its place.
func (r *scriptRun) deliverLockedRows(statement *preparedStatement) error {
	s, locking := r.session, &statement.locking
	keyQuery := locking.keyQuery
	defer keyQuery.Reset()
	if err := r.lockingBinder.bind(keyQuery); err != nil {
		return err
	}
	if s.locks.policy = max(s.locks.policy, locking.clause.policy); locking.clause.policy == PolicySkipLocked {
		s.locks.skippingQuery = locking
		defer func() { s.locks.skippingQuery = nil }()
	}
	row, err := keyQuery.Step()
	if err == nil && statement.isLast {
		r.deliveryError = r.results.BeginRows(statement.columns)
	}
	for index := range locking.sources {
		if table := locking.sources[index].table; !s.isPrivateTable(table.Name) {
			s.ChangedRows.AddOther(rowlock.GetRowShareRequest(table.GetLockKey()))
		}
	}
	for ; row != nil && r.deliveryError == nil; row, err = keyQuery.Step() {
		values := row[len(statement.columns):]
		for index := range locking.sources {
			source := &locking.sources[index]
			source.visitRowLocks(values, locking.clause.strength, s.ChangedRows.AddOther)
			values = values[source.columnCount:]
		}
		if row = row[:len(statement.columns)]; statement.isLast {
			if statement.typedPlan != nil {
				statement.typedPlan.ConvertRow(row)
			}
			r.deliveryError = r.results.WriteRow(row)
		}
	}
	return err
}
