package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

func createComposite(c *change, statement *ast.CompositeTypeStmt) string {
	schema := c.resolveCreationSchema(statement.Typevar)
	c.checkTypeName(schema, statement.Typevar.Relname)
	composite := c.newRelationInSchema(schema, statement.Typevar.Relname, catalog.KindComposite, false)
	for _, node := range statement.Coldeflist {
		addAttribute(c, composite, node.GetColumnDef())
	}
	c.putObject(composite)
	return "CREATE TYPE"
}

func addAttribute(c *change, composite *catalog.Relation, definition *ast.ColumnDef) {
	typed := checkResult(analyze.ResolveType(c.getContext(), definition.TypeName))
	addColumn(composite, definition.Colname, typed).Collation = resolveCollation(c, typed.Type, definition.CollClause.GetCollname())
}

// findComposite returns nil unless parts names a result of CREATE TYPE ... AS.
func findComposite(c *change, objectType ast.ObjectType, parts []*ast.Node) *catalog.Relation {
	name := newRangeVar(listStrings(parts))
	dataType := c.Scope.ResolveDataType(name.Schemaname, name.Relname)
	if objectType != ast.ObjectType_OBJECT_TYPE || dataType == nil {
		return nil
	}
	composite, _ := c.Scope.FindOwner(dataType.OID).(*catalog.Relation)
	if composite == nil || composite.Kind != catalog.KindComposite || composite.RowType != dataType.OID {
		return nil
	}
	c.requireOwner(composite)
	return composite
}

// resolveUnusedComposite refuses a type that stored text uses. The body of a function is compiled again after the change.
func resolveUnusedComposite(c *change, name *ast.RangeVar) *catalog.Relation {
	composite := checkKind(c.findRelation(name, false), catalog.KindComposite)
	refuseIf(slices.ContainsFunc(listUsers(c, composite)[1:], func(user catalog.Object) bool {
		_, isRoutine := user.(*catalog.Routine)
		return !isRoutine
	}), "changing the attributes of a type that a view, a table or a trigger uses")
	return composite
}

func alterAttributes(c *change, statement *ast.AlterTableStmt) string {
	oid := resolveUnusedComposite(c, statement.Relation).OID
	for _, node := range statement.Cmds {
		switch action, composite := node.GetAlterTableCmd(), c.getRelation(oid); action.Subtype {
		case ast.AlterTableType_AT_AddColumn:
			checkColumnNameIsFree(composite, action.Def.GetColumnDef().Colname)
			c.editRelation(oid, func(composite *catalog.Relation) { addAttribute(c, composite, action.Def.GetColumnDef()) })
			checkCompositeColumns(c)
		case ast.AlterTableType_AT_DropColumn:
			if column := composite.FindColumn(action.Name); column != nil {
				dropParts(c, []part{{oid: oid, column: column.Number}}, action.Behavior)
			} else {
				c.failOrSkip(action.MissingOk, sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, action.Name, composite.Name)
			}
		case ast.AlterTableType_AT_AlterColumnType:
			definition := action.Def.GetColumnDef()
			typed := checkResult(analyze.ResolveType(c.getContext(), definition.TypeName))
			c.editColumn(oid, resolveColumn(composite, action.Name).Number, func(column *catalog.Column) {
				setColumnType(composite, column, typed)
				column.Collation = resolveCollation(c, typed.Type, definition.CollClause.GetCollname())
			})
			checkCompositeColumns(c)
		default:
			refuse("ALTER TYPE with the action " + strings.TrimPrefix(action.Subtype.String(), "AT_"))
		}
	}
	return "ALTER TYPE"
}

// checkRowTypeNesting precedes each change of relation. catalog.Database.GetType expands every nested field, so it would
// recurse forever on a cycle, and take exponential time for a chain of types that each contain the previous one twice.
func checkRowTypeNesting(c *change, relation *catalog.Relation) {
	const maxFieldCount = 1 << 17
	fieldCount := 0
	var visitColumns func(container *catalog.Relation)
	visitColumns = func(container *catalog.Relation) {
		for _, column := range container.ListColumns() {
			if fieldCount++; fieldCount > maxFieldCount {
				fail(sqlstate.ProgramLimitExceeded, "composite type %s has more than %d nested fields", relation.Name, maxFieldCount)
			}
			if member, isRowType := c.Scope.FindOwner(column.Type).(*catalog.Relation); isRowType && member.OID == relation.OID {
				fail(sqlstate.InvalidTableDefinition, "composite type %s cannot be made a member of itself", relation.Name)
			} else if isRowType {
				visitColumns(member)
			}
		}
	}
	visitColumns(relation)
}

// checkCompositeColumns follows each statement. A stored record has the names and types of its fields, so only a type
// that cannot change while a table uses it can be stored.
func checkCompositeColumns(c *change) {
	for oid := range c.changedOIDs {
		relation := c.getRelation(oid)
		if relation == nil || relation.Kind != catalog.KindTable && relation.Kind != catalog.KindComposite {
			continue
		}
		for _, column := range relation.ListColumns() {
			if owner, isRowType := c.Scope.FindOwner(column.Type).(*catalog.Relation); isRowType {
				refuseIf(owner.Kind != catalog.KindComposite, "a column with the row type of a table or a view")
			}
		}
	}
}
