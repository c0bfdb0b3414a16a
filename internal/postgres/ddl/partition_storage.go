package ddl

import (
	"fmt"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file moves the rows of partitions in the second phase of a statement.

func (r relationChange) isAttached() bool { return r.before.Storage != 0 && r.after.Bound != nil }

func (s storageChange) hasRow(table *catalog.Relation, condition string) bool {
	return checkResult(s.Storage.QueryRow("SELECT 1 FROM "+table.GetSource()+" WHERE "+condition+" LIMIT 1")) != nil
}

// copyByName copies the rows of source that meet condition.
func (s storageChange) copyByName(target, source *catalog.Relation, condition string) error {
	var targetNumbers, sourceNumbers []int
	for _, column := range target.ListColumns() {
		if column.Generated == nil {
			targetNumbers, sourceNumbers = append(targetNumbers, column.Number), append(sourceNumbers, source.FindColumn(column.Name).Number)
		}
	}
	_, err := s.Storage.QueryRow(fmt.Sprintf("INSERT INTO %s (%s) SELECT %s FROM %s WHERE %s",
		target.GetSource(), FormatColumns(targetNumbers), FormatColumns(sourceNumbers), source.GetSource(), condition))
	return err
}

// removePartitionRows follows the creation of the storage of a detached partition. The parent has its former definition.
func (s storageChange) removePartitionRows(table relationChange) {
	if table.before.Bound == nil || table.after.Bound != nil && !s.work.truncatedTables[table.after.OID] {
		return
	}
	parent := s.before.GetStorageTable(table.before)
	if current := s.getRelation(parent.OID); current == nil || current.Storage != parent.Storage {
		return
	}
	condition := definitionWriter{s.before, s.Values}.formatMembership(table.before)
	refuseIf(len(s.Scope.ListReferencingKeys(parent.OID)) > 0 && s.hasRow(parent, condition), "removing the rows of a partition of a table that a foreign key references")
	if table.after.Storage != 0 {
		checkError(s.copyByName(table.after, parent, condition))
	}
	s.execute("DELETE FROM " + parent.GetSource() + " WHERE " + condition)
}

// addPartitionRows follows the change of the parent's definition.
func (s storageChange) addPartitionRows(table relationChange) {
	if !s.work.joinedPartitions[table.after.OID] {
		return
	}
	parent := s.Scope.GetStorageTable(table.after)
	for _, other := range s.Scope.ListChildren(parent.OID) {
		if other.Bound.IsDefault() && other != table.after && s.hasRow(parent, s.writer.formatMembership(table.after)) {
			checkError(newTableError(s.Scope.Database, other, sqlstate.CheckViolation,
				`updated partition constraint for default partition "%s" would be violated by some row`, other.Name))
		}
	}
	if !table.isAttached() {
		return
	}
	if s.hasRow(table.before, "NOT "+s.writer.lowerCondition(table.before, FormatPartitionCondition(s.Scope.Database, table.after))) {
		checkError(newTableError(s.Scope.Database, table.after, sqlstate.CheckViolation, `partition constraint of relation "%s" is violated by some row`, table.after.Name))
	}
	switch err := s.copyByName(parent, table.before, "true"); getSQLiteCode(err) {
	case codePrimaryKey, codeUnique:
		checkError(newTableError(s.Scope.Database, table.after, sqlstate.UniqueViolation, `could not create a unique index on partition "%s"`, table.after.Name))
	default:
		checkError(err)
	}
	checkError(s.Storage.ExecuteDefinition("DROP TABLE " + table.before.GetSource()))
}

// CheckMembership fails unless the rows of the parent with the given rowids belong to partition.
func (v Violations) CheckMembership(queryRow QueryRow, partition *catalog.Relation, rowids []int64) (err error) {
	defer recoverFailure(&err)
	sql := "SELECT * FROM " + v.Database.GetStorageTable(partition).GetSource() + " WHERE rowid BETWEEN ? AND ? AND NOT " +
		definitionWriter{v.Database, v.Values}.formatMembership(partition) + " LIMIT 1"
	for start, end := 0, 1; end <= len(rowids); end++ {
		if end < len(rowids) && rowids[end] == rowids[end-1]+1 {
			continue
		}
		if row := checkResult(queryRow(sql, query.NewInteger(rowids[start]), query.NewInteger(rowids[end-1]))); row != nil {
			return v.newError(partition, "", v.describeRow(partition, row), sqlstate.CheckViolation, `new row for relation "%s" violates partition constraint`, partition.Name)
		}
		start = end
	}
	return nil
}
