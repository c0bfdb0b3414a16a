package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

// listObjectOIDs returns the OIDs under which other objects can reference object.
func listObjectOIDs(object catalog.Object) []catalog.OID {
	oids := []catalog.OID{object.GetHeader().OID}
	if extension, isExtension := object.(*catalog.Extension); isExtension {
		return append(oids, extension.ListTypeOIDs()...)
	}
	if userType, isType := object.(*catalog.UserType); isType {
		return append(oids, userType.ArrayOID)
	}
	if relation, isRelation := object.(*catalog.Relation); isRelation && relation.RowType != 0 {
		return append(oids, relation.RowType, relation.RowType+1)
	}
	return oids
}

// listUsers returns object and its dependents.
func listUsers(c *change, object catalog.Object) []catalog.Object {
	users := []catalog.Object{object}
	for _, oid := range listObjectOIDs(object) {
		for _, dependent := range c.Scope.ListDependents(oid) {
			if !slices.Contains(users, dependent) {
				users = append(users, dependent)
			}
		}
	}
	return users
}

func checkRelationNameIsFree(c *change, schema catalog.OID, name string) {
	if c.Scope.FindRelation(schema, name) != nil {
		fail(sqlstate.DuplicateTable, `relation "%s" already exists`, name)
	}
}

// findAlteredRelation accepts any kind of relation for ALTER TABLE and ALTER INDEX, as PostgreSQL does.
func findAlteredRelation(c *change, name *ast.RangeVar, objectType ast.ObjectType, isOptional bool) *catalog.Relation {
	kind, isKnown := kindsByObjectType[objectType]
	refuseIf(!isKnown, formatTag("ALTER", objectType))
	relation := c.findRelation(name, isOptional)
	if relation != nil && relation.Kind == catalog.KindComposite {
		fail(sqlstate.WrongObjectType, `"%s" is a composite type`, relation.Name)
	} else if kind != catalog.KindTable && kind != catalog.KindIndex {
		checkKind(relation, kind)
	}
	return relation
}

// placeRelation changes the schema or the name of a relation.
func placeRelation(c *change, relation *catalog.Relation, schema catalog.OID, name string) {
	if checkRelationNameIsFree(c, schema, name); relation.RowType != 0 {
		c.checkTypeName(schema, name)
	}
	c.editRelation(relation.OID, func(relation *catalog.Relation) { relation.Schema, relation.Name = schema, name })
}

func placeType(c *change, former *catalog.UserType, schema catalog.OID, name string) {
	c.checkTypeName(schema, name)
	userType := new(*former)
	userType.Schema, userType.Name = schema, name
	c.putObject(userType)
	reprintDefinitions(c, listUsers(c, userType))
}

func renameObject(c *change, statement *ast.RenameStmt) string {
	objectType, name := statement.RenameType, statement.Newname
	switch objectType {
	case ast.ObjectType_OBJECT_DATABASE:
		renameDatabase(c, statement.Subname, name)
	case ast.ObjectType_OBJECT_SCHEMA:
		schema := new(*c.resolveSchema(statement.Subname))
		refuseIf(isSystemSchema(schema.OID) || schema.SessionID != 0, "renaming a system schema")
		c.requireOwner(schema)
		checkSchemaNameIsFree(c, name, false)
		schema.Name = name
		c.putObject(schema)
		reprintDefinitions(c, slices.Collect(c.before.ListUserObjects()))
	case ast.ObjectType_OBJECT_TYPE, ast.ObjectType_OBJECT_DOMAIN:
		if composite := findComposite(c, objectType, statement.Object.GetList().GetItems()); composite != nil {
			renameRelation(c, composite, name)
			break
		}
		userType := c.findUserType(objectType, listStrings(statement.Object.GetList().GetItems()), false)
		placeType(c, userType, userType.Schema, name)
	case ast.ObjectType_OBJECT_ATTRIBUTE:
		objectType = ast.ObjectType_OBJECT_TYPE
		renameColumn(c, resolveUnusedComposite(c, statement.Relation), statement.Subname, name)
	case ast.ObjectType_OBJECT_FUNCTION, ast.ObjectType_OBJECT_AGGREGATE, ast.ObjectType_OBJECT_PROCEDURE, ast.ObjectType_OBJECT_ROUTINE:
		routine := editRoutine(c, objectType, statement.Object.GetObjectWithArgs())
		placeRoutine(c, routine, routine.Schema, name)
	case ast.ObjectType_OBJECT_TRIGGER:
		renameTrigger(c, c.findRelation(statement.Relation, false), statement.Subname, name)
	case ast.ObjectType_OBJECT_COLUMN:
		objectType = statement.RelationType
		if relation := findAlteredRelation(c, statement.Relation, objectType, statement.MissingOk); relation != nil {
			renameColumn(c, relation, statement.Subname, name)
		}
	case ast.ObjectType_OBJECT_TABCONSTRAINT:
		objectType = ast.ObjectType_OBJECT_TABLE
		if table := c.findRelation(statement.Relation, statement.MissingOk); table != nil {
			renameConstraint(c, table, statement.Subname, name)
		}
	default:
		if relation := findAlteredRelation(c, statement.Relation, objectType, statement.MissingOk); relation != nil {
			renameRelation(c, relation, name)
		}
	}
	return formatTag("ALTER", objectType)
}

func renameRelation(c *change, relation *catalog.Relation, name string) {
	placeRelation(c, relation, relation.Schema, name)
	if relation.Index != nil && c.getRelation(relation.Index.Table).FindIndexConstraint(relation.OID) != nil {
		c.editRelation(relation.Index.Table, func(table *catalog.Relation) {
			checkConstraintNameIsFree(table, name)
			table.FindIndexConstraint(relation.OID).Name = name
		})
	}
	reprintDefinitions(c, listUsers(c, relation))
}

func resolveConstraint(table *catalog.Relation, name string) *catalog.Constraint {
	constraint := table.FindConstraint(name)
	if constraint == nil {
		fail(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, name, table.Name)
	}
	return constraint
}

func renameConstraint(c *change, table *catalog.Relation, name, newName string) {
	if constraint := resolveConstraint(table, name); constraint.OwnsIndex() {
		renameRelation(c, c.getRelation(constraint.Index), newName)
		return
	}
	checkConstraintNameIsFree(table, newName)
	c.editRelation(table.OID, func(table *catalog.Relation) { table.FindConstraint(name).Name = newName })
}

func checkColumnNameIsFree(relation *catalog.Relation, name string) {
	if relation.FindColumn(name) != nil {
		fail(sqlstate.DuplicateColumn, `column "%s" of relation "%s" already exists`, name, relation.Name)
	}
}

func renameColumn(c *change, relation *catalog.Relation, name, newName string) {
	if relation.RowType == 0 {
		fail(sqlstate.WrongObjectType, `cannot rename columns of relation "%s"`, relation.Name)
	}
	if relation.Bound != nil {
		fail(sqlstate.InvalidTableDefinition, `cannot rename inherited column "%s"`, name)
	}
	column := relation.FindColumn(name)
	if column == nil {
		fail(sqlstate.UndefinedColumn, `column "%s" does not exist`, name)
	}
	if checkColumnNameIsFree(relation, newName); relation.Kind == catalog.KindTable && slices.Contains(SystemColumnNames, newName) {
		fail(sqlstate.DuplicateColumn, `column name "%s" conflicts with a system column name`, newName)
	}
	c.editColumn(relation.OID, column.Number, func(column *catalog.Column) { column.Name = newName })
	refuseIf(relation.Partitioning != nil && slices.ContainsFunc(c.Scope.ListChildren(relation.OID), func(partition *catalog.Relation) bool {
		return hasOwnUse(c, partition, column.Number)
	}), "renaming a column that a view, an index or a check of a partition uses")
	reprintDefinitions(c, listUsers(c, relation))
}

// moveObject implements SET SCHEMA.
func moveObject(c *change, statement *ast.AlterObjectSchemaStmt) string {
	tag := formatTag("ALTER", statement.ObjectType)
	resolveTarget := func(name string) catalog.OID {
		schema := c.resolveCreationSchema(newRangeVar([]string{statement.Newschema, name}))
		refuseIf(schema == c.Scope.TemporarySchema, "moving an object into a temporary schema")
		return schema
	}
	if statement.ObjectType == ast.ObjectType_OBJECT_TYPE || statement.ObjectType == ast.ObjectType_OBJECT_DOMAIN {
		if composite := findComposite(c, statement.ObjectType, statement.Object.GetList().GetItems()); composite != nil {
			if schema := resolveTarget(composite.Name); schema != composite.Schema {
				placeRelation(c, composite, schema, composite.Name)
				reprintDefinitions(c, listUsers(c, composite))
			}
			return tag
		}
		userType := c.findUserType(statement.ObjectType, listStrings(statement.Object.GetList().GetItems()), false)
		if schema := resolveTarget(userType.Name); schema != userType.Schema {
			placeType(c, userType, schema, userType.Name)
		}
		return tag
	}
	if isRoutineType(statement.ObjectType) {
		if routine := editRoutine(c, statement.ObjectType, statement.Object.GetObjectWithArgs()); resolveTarget(routine.Name) != routine.Schema {
			placeRoutine(c, routine, resolveTarget(routine.Name), routine.Name)
		}
		return tag
	}
	relation := findAlteredRelation(c, statement.Relation, statement.ObjectType, statement.MissingOk)
	switch {
	case relation == nil || resolveTarget(relation.Name) == relation.Schema:
		return tag
	case c.Scope.IsTemporary(relation):
		refuse("moving an object out of a temporary schema")
	case relation.Index != nil:
		fail(sqlstate.WrongObjectType, `cannot change schema of index "%s"`, relation.Name)
	case relation.Sequence != nil && relation.Sequence.Owner.OID != 0:
		fail(sqlstate.FeatureNotSupported, "cannot move an owned sequence into another schema")
	}
	var users []catalog.Object
	for _, user := range listUsers(c, relation) {
		if moved, isRelation := user.(*catalog.Relation); isRelation && (moved == relation || moved.Sequence != nil || moved.Index != nil && moved.Index.Table == relation.OID) {
			placeRelation(c, moved, resolveTarget(moved.Name), moved.Name)
			users = append(users, listUsers(c, moved)...)
		}
	}
	// A definition must be printed only once, because its new text does not resolve in the former catalog.
	slices.SortFunc(users, func(left, right catalog.Object) int { return int(left.GetHeader().OID) - int(right.GetHeader().OID) })
	reprintDefinitions(c, slices.CompactFunc(users, func(left, right catalog.Object) bool { return left.GetHeader().OID == right.GetHeader().OID }))
	return tag
}

func setComment(c *change, statement *ast.CommentStmt) string {
	parts, text := listStrings(statement.Object.GetList().GetItems()), statement.Comment
	setOwnedComment := func(object catalog.Securable) {
		c.requireOwner(object)
		c.editHeader(object, func(header *catalog.Header) { header.Comment = text })
	}
	switch name := statement.Object.GetString_().GetSval(); statement.Objtype {
	case ast.ObjectType_OBJECT_DATABASE, ast.ObjectType_OBJECT_SCHEMA:
		setOwnedComment(resolveSecurable(c, statement.Objtype, statement.Object))
	case ast.ObjectType_OBJECT_EXTENSION:
		if name != proceduralExtension || text != "PL/pgSQL procedural language" { // Dumps of old releases set this, its own comment.
			setOwnedComment(findExtension(c, name, false))
		}
	case ast.ObjectType_OBJECT_ROLE:
		c.requireSuperuser("comment on a role")
		c.editRole(c.findExistingRole(&ast.RoleSpec{Rolename: name}, false).OID, func(role *catalog.Role) { role.Comment = text })
	case ast.ObjectType_OBJECT_TYPE, ast.ObjectType_OBJECT_DOMAIN:
		if composite := findComposite(c, statement.Objtype, statement.Object.GetTypeName().GetNames()); composite != nil {
			setOwnedComment(composite)
			break
		}
		userType := new(*c.findUserType(statement.Objtype, listStrings(statement.Object.GetTypeName().GetNames()), false))
		userType.Comment = text
		c.putObject(userType)
	case ast.ObjectType_OBJECT_FUNCTION, ast.ObjectType_OBJECT_AGGREGATE, ast.ObjectType_OBJECT_PROCEDURE, ast.ObjectType_OBJECT_ROUTINE, ast.ObjectType_OBJECT_TRIGGER:
		setRoutineComment(c, statement)
	case ast.ObjectType_OBJECT_COLUMN, ast.ObjectType_OBJECT_TABCONSTRAINT:
		if len(parts) < 2 {
			fail(sqlstate.SyntaxError, "column name must be qualified")
		}
		c.editRelation(c.findRelation(newRangeVar(parts[:len(parts)-1]), false).OID, func(table *catalog.Relation) {
			if name := parts[len(parts)-1]; statement.Objtype == ast.ObjectType_OBJECT_COLUMN {
				resolveColumn(table, name).Comment = text
			} else {
				resolveConstraint(table, name).Comment = text
			}
		})
	default:
		kind, isRelation := kindsByObjectType[statement.Objtype]
		refuseIf(!isRelation, formatTag("COMMENT ON", statement.Objtype))
		c.editRelation(checkKind(c.findRelation(newRangeVar(parts), false), kind).OID, func(relation *catalog.Relation) { relation.Comment = text })
	}
	return "COMMENT"
}
