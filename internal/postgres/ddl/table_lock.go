package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"quorate/internal/postgres/catalog"
)

// lockChangedTables locks each existing table whose writes would behave differently after the statement. A transaction
// at read committed logs changed rows, and its commit applies them without checking foreign keys or running triggers.
func lockChangedTables(c *change, node *ast.Node) {
	if c.work.onlyValidates {
		return
	}
	var tables []catalog.OID
	for oid := range c.changedOIDs {
		for _, object := range []catalog.Object{c.before.FindObject(oid), c.Scope.FindObject(oid)} {
			tables = appendAffectedTables(c, tables, object)
		}
	}
	excludeWrites := c.Storage.ExcludeWrites
	if permitsRowLocks(node) {
		excludeWrites = c.Storage.ExcludeOnlyWrites
	}
	slices.Sort(tables)
	for _, oid := range slices.Compact(tables) {
		if table := c.before.FindRelationByOID(oid); table != nil {
			checkError(excludeWrites(c.before.GetStorageTable(table).GetSource()))
		}
	}
}

// permitsRowLocks reports whether PostgreSQL runs node beside FOR UPDATE. Such a statement moves no row.
func permitsRowLocks(node *ast.Node) bool {
	if node.GetAlterTableStmt() == nil {
		return node.GetIndexStmt() != nil || node.GetCreateTrigStmt() != nil || node.GetCreateStmt() != nil && node.GetCreateStmt().InhRelations == nil
	}
	return !slices.ContainsFunc(node.GetAlterTableStmt().Cmds, func(element *ast.Node) bool {
		switch command := element.GetAlterTableCmd(); command.GetSubtype() {
		case ast.AlterTableType_AT_AddConstraint:
			return command.Def.GetConstraint().GetContype() != ast.ConstrType_CONSTR_FOREIGN
		case ast.AlterTableType_AT_ValidateConstraint, ast.AlterTableType_AT_EnableTrig, ast.AlterTableType_AT_DisableTrig,
			ast.AlterTableType_AT_EnableTrigAll, ast.AlterTableType_AT_DisableTrigAll, ast.AlterTableType_AT_EnableTrigUser, ast.AlterTableType_AT_DisableTrigUser:
			return false
		}
		return true
	})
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
