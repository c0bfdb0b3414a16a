package session

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// A statement that removes the highest key of a typed table retires it: rowid.SequenceTable records the
// key, and later generated keys exceed it. Unlike with AUTOINCREMENT, an insert writes nothing there.
// See journal/decisions/retired-keys.md.

// tableWrite is one change that a statement can make, also through a trigger or foreign key.
type tableWrite struct {
	action sqlite.Action
	// column is set for sqlite.ActionUpdate.
	table, column string
}

func (f *findings) recordWrite(action sqlite.Action, table, column string) {
	if !slices.Contains(f.writes, tableWrite{action, table, column}) {
		f.writes = append(f.writes, tableWrite{action, strings.Clone(table), strings.Clone(column)})
	}
}

// keyUse is what a statement that leaves the schema unchanged can do with reusable keys.
type keyUse struct {
	isAnalyzed, generatesKeys, writesSequenceTable bool
	// retiringTables can lose a key to a DELETE or to an UPDATE of the key. observedTables are inserted
	// into or updated, so they can lose a key to REPLACE, or one that the statement itself has added.
	retiringTables, observedTables []string
}

// retiredKeys caches rowid.SequenceTable until the transaction ends, and its queries until the schema changes.
type retiredKeys struct {
	isLoaded   bool
	keyByTable map[string]int64
	queries    map[string]*sqlite.Statement
	// hasTable is valid if isTableKnown is set.
	isTableKnown, hasTable bool

	// removedKeys has the highest key that the running statement has removed from each of observedTables.
	observedTables []string
	removedKeys    []int64
}

// RecordChange implements rowchange.Consumer.
func (k *retiredKeys) RecordChange(change *rowchange.Change) {
	if change.Operation == sqlite.ActionInsert || change.Operation == sqlite.ActionUpdate && change.OldRowid == change.NewRowid {
		return
	}
	if index := slices.Index(k.observedTables, change.Table.Name); index >= 0 {
		k.removedKeys[index] = max(k.removedKeys[index], change.OldRowid)
	}
}

func (k *retiredKeys) forgetSchema() {
	for _, statement := range k.queries {
		statement.Close()
	}
	*k = retiredKeys{}
}

// raiseCandidate returns the least rowid from candidate on that table has not retired.
func (k *retiredKeys) raiseCandidate(table string, candidate int64) int64 {
	if index := slices.Index(k.observedTables, table); index >= 0 && k.removedKeys[index] > 0 && k.removedKeys[index] < math.MaxInt64 {
		candidate = max(candidate, k.removedKeys[index]+1)
	}
	if key, found := k.keyByTable[table]; found && k.isLoaded && key < math.MaxInt64 {
		return max(candidate, key+1)
	}
	return candidate
}

func (s *Session) runKeyQuery(sql string, visit func(row []query.Value)) (err error) {
	statement := s.retired.queries[sql]
	if statement == nil {
		if statement, err = s.Prepare(sql); err != nil {
			return err
		}
		if s.retired.queries == nil {
			s.retired.queries = map[string]*sqlite.Statement{}
		}
		s.retired.queries[sql] = statement
	}
	defer statement.Reset()
	for {
		row, err := statement.Step()
		if row == nil {
			return err
		}
		visit(row)
	}
}

func (s *Session) hasSequenceTable() (bool, error) {
	if s.retired.isTableKnown {
		return s.retired.hasTable, nil
	}
	hasTable := false
	err := s.forEachSchemaRow("SELECT 1 FROM sqlite_schema WHERE name = '"+rowid.SequenceTable+"' LIMIT 1", func([]query.Value) error {
		hasTable = true
		return nil
	})
	s.retired.isTableKnown, s.retired.hasTable = err == nil, hasTable
	return hasTable, err
}

func (s *Session) createSequenceTable() error {
	if exists, err := s.hasSequenceTable(); exists || err != nil {
		return err
	}
	if s.IsShared {
		return ErrNeedsIsolation
	}
	s.transaction.traits |= TraitStateful | TraitChangesSchema
	s.retired.isTableKnown = false
	return s.ExecuteTrusted(rowid.CreateSequenceTableSQL)
}

func (s *Session) loadRetiredKeys() error {
	exists, err := s.hasSequenceTable()
	clear(s.retired.keyByTable)
	if exists {
		err = s.runKeyQuery("SELECT name, seq FROM "+rowid.SequenceTable, func(row []query.Value) {
			if s.retired.keyByTable == nil {
				s.retired.keyByTable = map[string]int64{}
			}
			if row[1].Kind() == query.KindInteger {
				s.retired.keyByTable[string(row[0].Bytes())] = row[1].Integer()
			}
		})
	}
	s.retired.isLoaded = err == nil
	return err
}

// findReusableKey returns the result of translate.Relation.GetReusableKey, and whether table is typed.
func (s *Session) findReusableKey(table string) (column string, isTyped bool, err error) {
	if isTyped, err = s.catalog.IsTyped(table); err != nil {
		return "", false, err
	}
	if relation, _ := s.catalog.GetRelation(table); relation != nil { // Only a virtual table can still fail.
		column = relation.GetReusableKey()
	}
	return column, isTyped, nil
}

func (s *Session) analyzeKeyUse(writes []tableWrite, sql string) (keyUse, error) {
	use := keyUse{isAnalyzed: true}
	for _, write := range writes {
		use.writesSequenceTable = use.writesSequenceTable || write.table == rowid.SequenceTable
		key, isTyped, err := s.findReusableKey(write.table)
		if err != nil {
			return keyUse{}, err
		}
		use.generatesKeys = use.generatesKeys || key != "" && write.action == sqlite.ActionInsert
		if key == "" || !isTyped && !strings.Contains(getMarkers(sql), translate.RetiresKeysMarker) {
			continue
		}
		if write.action != sqlite.ActionDelete && !slices.Contains(use.observedTables, write.table) {
			use.observedTables = append(use.observedTables, write.table)
		}
		removesKey := write.action == sqlite.ActionDelete || write.action == sqlite.ActionUpdate && (write.column == key || write.column == "ROWID")
		if removesKey && !slices.Contains(use.retiringTables, write.table) {
			use.retiringTables = append(use.retiringTables, write.table)
		}
	}
	return use, nil
}

// readHighestKeys returns the highest key of each of tables, or 0 if it is empty.
func (s *Session) readHighestKeys(tables []string) (keys []int64, err error) {
	for index := 0; index < len(tables) && err == nil; index++ {
		var column string
		if column, _, err = s.findReusableKey(tables[index]); err == nil {
			sql := "SELECT max(" + syntax.QuoteIdentifier(column) + ") FROM main." + syntax.QuoteIdentifier(tables[index])
			err = s.RunUnobserved(func() error {
				return s.runKeyQuery(sql, func(row []query.Value) { keys = append(keys, row[0].Integer()) })
			})
		}
	}
	return keys, err
}

// prepareKeys precedes a write, whose text is sql. It returns the argument of retireKeys.
func (s *Session) prepareKeys(statement *preparedStatement, sql string) (highestKeys []int64, err error) {
	use := &statement.keyUse
	s.retired.observedTables = nil
	if statement.traits&(TraitWrites|TraitChangesSchema) != TraitWrites || !s.choosesRowids {
		return nil, nil
	}
	if !use.isAnalyzed {
		*use, err = s.analyzeKeyUse(statement.writes, sql)
	}
	if (use.generatesKeys || use.writesSequenceTable) && !s.retired.isLoaded {
		err = s.loadRetiredKeys()
	}
	if err != nil {
		return nil, err
	}
	s.observeRemovedKeys(use.observedTables)
	return s.readHighestKeys(use.retiringTables)
}

// observeRemovedKeys subscribes only on demand, because that makes DELETE without WHERE visit each row.
func (s *Session) observeRemovedKeys(tables []string) {
	k := &s.retired
	k.observedTables, k.removedKeys = tables, append(k.removedKeys[:0], make([]int64, len(tables))...)
	if len(tables) > 0 {
		s.Changes.Subscribe(k)
	}
}

func (s *Session) retireObservedKeys() error {
	for index, table := range s.retired.observedTables {
		removedKey := s.retired.removedKeys[index]
		if removedKey == 0 {
			continue
		}
		highestKeys, err := s.readHighestKeys([]string{table})
		if err == nil && removedKey > highestKeys[0] {
			err = s.retireKey(table, removedKey)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retireKeys follows a successful write, before which its tables had the highest keys oldKeys.
func (s *Session) retireKeys(statement *preparedStatement, oldKeys []int64) error {
	if statement.traits&TraitChangesSchema != 0 && s.choosesRowids {
		return s.updateSequenceTable(statement)
	}
	if statement.keyUse.writesSequenceTable {
		if err := s.reloadEditedKeys(); err != nil {
			return err
		}
	}
	if err := s.retireObservedKeys(); err != nil {
		return err
	}
	newKeys, err := s.readHighestKeys(statement.keyUse.retiringTables)
	for index := 0; index < len(newKeys) && err == nil; index++ {
		if oldKeys[index] > max(newKeys[index], 0) {
			err = s.retireKey(statement.keyUse.retiringTables[index], oldKeys[index])
		} else if !statement.keyUse.generatesKeys {
			s.reportAdvancedKey(statement.keyUse.retiringTables[index], oldKeys[index], newKeys[index])
		}
	}
	return err
}

func (s *Session) retireKey(table string, key int64) error {
	defer s.SetCounters(s.Counters())
	if err := s.createSequenceTable(); err != nil {
		return err
	}
	s.retired.isLoaded = false
	return s.Execute(fmt.Sprintf("REPLACE INTO %[1]s (rowid, name, seq) SELECT max(rowid), %[2]s, max(%[3]d, coalesce(max(seq), 0)) FROM %[1]s WHERE name = %[2]s",
		rowid.SequenceTable, syntax.QuoteString(table), key))
}

// updateSequenceTable follows a schema change. It creates the table early, because doing so at the first
// deletion would be a schema change that fails open transactions.
func (s *Session) updateSequenceTable(statement *preparedStatement) error {
	defer s.SetCounters(s.Counters())
	s.retired.isTableKnown = false
	if statement.droppedTable != "" {
		if exists, err := s.hasSequenceTable(); !exists {
			return err
		}
		return s.Execute("DELETE FROM " + rowid.SequenceTable + " WHERE name = " + syntax.QuoteString(statement.droppedTable))
	}
	if statement.createdTable == "" {
		return nil
	}
	s.catalog.Clear()
	if key, isTyped, err := s.findReusableKey(statement.createdTable); key == "" || !isTyped {
		return err
	}
	return s.createSequenceTable()
}
