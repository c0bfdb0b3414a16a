package ddl

import (
	"slices"

	"quorate/internal/postgres/catalog"
)

// lockChangedTables locks each existing table whose writes would behave differently after the statement. A transaction
// at read committed logs changed rows, and its commit applies them without checking foreign keys or running triggers.
func lockChangedTables(c *change) {
	if c.work.onlyValidates {
		return
	}
	var tables []catalog.OID
	for oid := range c.changedOIDs {
		for _, object := range []catalog.Object{c.before.FindObject(oid), c.Scope.FindObject(oid)} {
			tables = appendAffectedTables(c, tables, object)
		}
	}
	slices.Sort(tables)
	for _, oid := range slices.Compact(tables) {
		if table := c.before.FindRelationByOID(oid); table != nil {
			checkError(c.Storage.ExcludeWrites(c.before.GetStorageTable(table).GetSource()))
		}
	}
}

// appendAffectedTables takes an object before or after its change, or nil. An index that is not unique affects no write.
func appendAffectedTables(c *change, tables []catalog.OID, object catalog.Object) []catalog.OID {
	switch object := object.(type) {
	case *catalog.Trigger:
		return append(tables, object.Table)
	case *catalog.Relation:
		if object.Index != nil && object.Index.IsUnique {
			return append(tables, object.Index.Table)
		}
		for _, constraint := range object.Constraints {
			if constraint.ForeignKey != nil && (c.work.validatedConstraints[constraint.OID] || c.before.FindConstraintByOID(constraint.OID).Table == nil) {
				tables = append(tables, constraint.ForeignKey.Table)
			}
		}
		if object.Kind == catalog.KindTable {
			return append(tables, object.OID)
		}
	}
	return tables
}
