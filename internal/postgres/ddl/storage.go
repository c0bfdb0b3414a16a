package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The extended result codes of SQLite for a rowid that is no integer, and for duplicate keys.
const codeMismatch, codePrimaryKey, codeUnique = 20, 1555, 2067

// storageWork is what the second phase cannot derive from the two catalogs.
type storageWork struct {
	// conversions holds SQLite's expression, over the former table, for the columns that a rewrite does not just copy.
	conversions map[catalog.Reference]string
	// truncatedTables holds the rewritten tables whose rows are discarded.
	truncatedTables map[catalog.OID]bool
	// validatedConstraints holds the constraints that existing rows may violate.
	validatedConstraints map[catalog.OID]bool
	// sequenceStarts holds the next value of each sequence with new storage.
	sequenceStarts map[catalog.OID]int64
	// joinedPartitions holds the tables that have become partitions.
	joinedPartitions map[catalog.OID]bool
	// skipsPartitions says that the statement names its table with ONLY.
	skipsPartitions bool
	// onlyValidates is the result of OnlyValidates.
	onlyValidates bool
}

func newStorageWork() storageWork {
	return storageWork{map[catalog.Reference]string{}, map[catalog.OID]bool{}, map[catalog.OID]bool{}, map[catalog.OID]int64{}, map[catalog.OID]bool{}, false, false}
}

// rewriteTable gives a table and its indexes new storage, unless the statement has done so.
func rewriteTable(c *change, oid catalog.OID) {
	if former := c.before.FindRelationByOID(oid); former == nil || former.Storage != c.getRelation(oid).Storage || former.Storage == 0 {
		return
	}
	c.editRelation(oid, func(table *catalog.Relation) { table.Storage = c.editor.AllocateStorage() })
	for _, index := range c.Scope.ListStoredIndexes(c.getRelation(oid)) {
		rebuildIndex(c, index)
	}
	for _, key := range c.Scope.ListReferencingKeys(oid) { // Its definition names the storage.
		c.changedOIDs[key.Table.OID] = true
	}
}

// relationChange is a relation before and after the statement. A missing side is an empty relation.
type relationChange struct{ before, after *catalog.Relation }

func (r relationChange) losesStorage() bool {
	return r.before.Storage != 0 && r.before.Storage != r.after.Storage
}
func (r relationChange) gainsStorage() bool {
	return r.after.Storage != 0 && r.before.Storage != r.after.Storage
}

// storageChange is the second phase of a statement.
type storageChange struct {
	*change
	writer    definitionWriter
	relations map[catalog.RelationKind][]relationChange
}

func storeChanges(c *change) {
	s := storageChange{c, definitionWriter{c.Scope.Database, c.Values}, map[catalog.RelationKind][]relationChange{}}
	if c.Catalog.Version == 0 {
		for sql := range strings.SplitSeq(catalog.CreateTablesSQL, ";\n") {
			checkError(c.Storage.ExecuteDefinition(sql))
		}
	}
	for _, oid := range c.listChangedOIDs() {
		changed := relationChange{cmp.Or(c.before.FindRelationByOID(oid), &catalog.Relation{}), cmp.Or(c.getRelation(oid), &catalog.Relation{})}
		kind := cmp.Or(changed.before.Kind, changed.after.Kind)
		s.relations[kind] = append(s.relations[kind], changed)
		if index := changed.getKeyIndexChange(); index.before.Storage != index.after.Storage {
			s.relations[catalog.KindIndex] = append(s.relations[catalog.KindIndex], index)
		}
	}
	s.checkPendingViolations()
	s.storeSequences()
	s.dropIndexes()
	s.storeTables()
	s.validateConstraints(catalog.ConstraintNotNull, catalog.ConstraintCheck)
	s.createIndexes()
	s.validateConstraints(catalog.ConstraintPrimaryKey, catalog.ConstraintUnique, catalog.ConstraintExclusion, catalog.ConstraintForeignKey)
	s.storeCatalog()
}

func (s storageChange) execute(sql string, parameters ...query.Value) {
	checkResult(s.Storage.QueryRow(sql, parameters...))
}

func newOID(oid catalog.OID) query.Value { return query.NewInteger(int64(oid)) }

// checkPendingViolations protects SQLite's count of deferred violations, which no schema change adjusts.
func (s storageChange) checkPendingViolations() {
	if !s.Storage.HasDeferredViolations() {
		return
	}
	for _, table := range s.relations[catalog.KindTable] {
		isDeferred := func(constraint catalog.Constraint) bool {
			return constraint.IsDeferrable && constraint.ForeignKey != nil
		}
		if slices.ContainsFunc(table.before.Constraints, isDeferred) ||
			slices.ContainsFunc(s.before.ListReferencingKeys(table.before.OID), func(key catalog.TableConstraint) bool { return key.IsDeferrable }) {
			fail(sqlstate.ObjectInUse, `cannot alter table "%s" because it has pending trigger events`, table.before.Name)
		}
	}
}

func (s storageChange) storeSequences() {
	for _, sequence := range s.relations[catalog.KindSequence] {
		if sequence.losesStorage() {
			s.execute("DELETE FROM "+catalog.SequenceTableName+" WHERE storage = ?", newOID(sequence.before.Storage))
		}
		if sequence.gainsStorage() {
			s.execute("INSERT INTO "+catalog.SequenceTableName+" VALUES (?1, ?2, 0, ?2)",
				newOID(sequence.after.Storage), query.NewInteger(s.work.sequenceStarts[sequence.after.OID]))
		}
	}
}

func (s storageChange) dropIndexes() {
	for _, index := range s.relations[catalog.KindIndex] {
		if !index.losesStorage() {
			continue
		}
		// Otherwise the index is dropped with its table.
		if former := s.before.GetStorageTable(index.before); s.getRelation(former.OID) != nil && s.getRelation(former.OID).Storage == former.Storage {
			checkError(s.Storage.ExecuteDefinition("DROP INDEX " + index.before.GetSource()))
		}
	}
}

func (s storageChange) storeTables() {
	edits := map[string]string{}
	for _, table := range s.relations[catalog.KindTable] {
		stored := ""
		copiesRows := table.gainsStorage() && table.losesStorage() && !s.work.truncatedTables[table.after.OID]
		if table.gainsStorage() {
			stored = s.writer.formatTable(table.after, !copiesRows)
			checkError(s.Storage.ExecuteDefinition(stored))
		} else if table.after.Storage != 0 {
			if row := checkResult(s.Storage.QueryRow("SELECT sql FROM sqlite_schema WHERE name = ?", query.NewText(table.after.GetSource()))); row != nil {
				stored = string(row[0].Bytes())
			}
		}
		if copiesRows {
			s.copyRows(table)
		}
		if s.removePartitionRows(table); table.losesStorage() && !table.isAttached() {
			checkError(s.Storage.ExecuteDefinition("DROP TABLE " + table.before.GetSource()))
		}
		if table.after.Storage == 0 || table.gainsStorage() && !copiesRows {
			continue
		}
		if sql := s.writer.formatTable(table.after, true); sql != stored {
			edits[table.after.GetSource()] = sql
		}
	}
	if len(edits) > 0 {
		checkError(s.Storage.RedefineTables(edits))
	}
	for _, table := range s.relations[catalog.KindTable] {
		s.addPartitionRows(table)
	}
}

func getSQLiteCode(err error) int {
	if failure, found := errors.AsType[*query.Error](err); found && failure.Code == "" {
		return failure.SQLiteCode
	}
	return 0
}

func (s storageChange) copyRows(table relationChange) {
	var numbers []int
	var values []string
	for _, column := range table.after.ListColumns() {
		value := s.work.conversions[catalog.Reference{OID: table.after.OID, Column: column.Number}]
		if value == "" && column.Number <= len(table.before.Columns) {
			value = catalog.GetColumnStorageName(column.Number)
		}
		if value = cmp.Or(value, column.MissingValue, "NULL"); column.Number == table.after.RowidColumn {
			value = "coalesce(" + value + ", 'null')" // SQLite would generate a rowid for NULL.
		}
		if column.Generated == nil {
			numbers, values = append(numbers, column.Number), append(values, value)
		}
	}
	columns := FormatColumns(numbers)
	if len(numbers) == 0 {
		columns, values = "rowid", []string{"rowid"}
	}
	// As a definition, the copy can be prepared by a job.
	err := s.Storage.ExecuteDefinition(fmt.Sprintf("INSERT INTO %s (%s) SELECT %s FROM %s NOT INDEXED",
		table.after.GetSource(), columns, strings.Join(values, ", "), table.before.GetSource()))
	switch getSQLiteCode(err) {
	case codeMismatch:
		err = newNullValuesError(s.Scope.Database, table.after, table.after.RowidColumn)
	case codePrimaryKey:
		err = s.newDuplicateError(s.getRelation(table.after.FindPrimaryKey().Index))
	}
	checkError(err)
}

func (s storageChange) newDuplicateError(index *catalog.Relation) error {
	err := newTableError(s.Scope.Database, s.getRelation(index.Index.Table), sqlstate.UniqueViolation, `could not create unique index "%s"`, index.Name)
	err.ConstraintName = index.Name
	return err.WithDetail("Duplicate keys exist.")
}

func (s storageChange) createIndexes() {
	for _, index := range s.relations[catalog.KindIndex] {
		if !index.gainsStorage() {
			continue
		}
		err := s.Storage.ExecuteDefinition(s.writer.formatIndex(index.after))
		if getSQLiteCode(err) == codeUnique {
			err = s.newDuplicateError(index.after)
		}
		checkError(err)
	}
}

func (s storageChange) validateConstraints(kinds ...catalog.ConstraintKind) {
	for _, changed := range s.relations[catalog.KindTable] {
		table := changed.after
		for index := range table.Constraints {
			constraint := &table.Constraints[index]
			if changed.before.OID != 0 && s.work.validatedConstraints[constraint.OID] && !constraint.IsNotValid && !constraint.IsInherited && slices.Contains(kinds, constraint.Kind) {
				s.validateOnce(changed, constraint)
			}
		}
	}
}

func (s storageChange) validateConstraint(changed relationChange, constraint *catalog.Constraint) {
	table, database := changed.after, s.Scope.Database
	hasRow := func(condition string) bool {
		if table.Bound != nil {
			condition = s.writer.formatMembership(table) + " AND " + condition
		}
		return s.hasRow(database.GetStorageTable(table), condition)
	}
	switch constraint.Kind {
	case catalog.ConstraintNotNull:
		column := table.GetColumn(constraint.Columns[0])
		isFilled := column.Number == table.RowidColumn || column.Number > len(changed.before.Columns) && column.MissingValue != ""
		// SQLite would compile IS NULL to false, now that the column is declared NOT NULL.
		if !isFilled && hasRow("typeof("+catalog.GetColumnStorageName(column.Number)+") = 'null'") {
			checkError(newNullValuesError(database, table, column.Number))
		}
	case catalog.ConstraintCheck:
		if hasRow("NOT (" + s.writer.formatCheck(table, constraint) + ")") {
			err := newTableError(database, table, sqlstate.CheckViolation, `check constraint "%s" of relation "%s" is violated by some row`, constraint.Name, table.Name)
			err.ConstraintName = constraint.Name
			checkError(err)
		}
	case catalog.ConstraintPrimaryKey, catalog.ConstraintUnique, catalog.ConstraintExclusion:
		s.validateConflicts(table, constraint)
	default:
		violations := Violations{database, s.Values}
		if constraint.ForeignKey.IsMatchFull && hasRow("NOT "+formatMatchFull(constraint.Columns)) {
			checkError(violations.NewCheckError(table, constraint, nil))
		}
		checkError(violations.ValidateForeignKey(s.Storage.QueryRow, catalog.TableConstraint{Table: table, Constraint: constraint}))
	}
}

func (s storageChange) storeCatalog() {
	for _, row := range checkResult(s.editor.Finish()) {
		if row.Kind == "" {
			s.execute("DELETE FROM "+catalog.TableName+" WHERE database = ? AND oid = ?", newOID(row.Database), newOID(row.OID))
		} else {
			s.execute("INSERT INTO "+catalog.TableName+` VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
				SET version = excluded.version, kind = excluded.kind, definition = excluded.definition`,
				newOID(row.Database), newOID(row.OID), query.NewInteger(int64(row.Version)), query.NewText(row.Kind), query.NewTextBytes(row.Definition))
		}
	}
}
