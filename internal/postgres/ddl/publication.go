package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// editPublications runs node if it is a statement on publications, and returns its tag. That is "" for any other statement.
func editPublications(c *change, node *ast.Node) string {
	const objectType, alterTag = ast.ObjectType_OBJECT_PUBLICATION, "ALTER PUBLICATION"
	switch {
	case node.GetCreatePublicationStmt() != nil:
		createPublication(c, node.GetCreatePublicationStmt())
		return "CREATE PUBLICATION"
	case node.GetAlterPublicationStmt() != nil:
		statement := node.GetAlterPublicationStmt()
		c.editPublication(statement.Pubname, func(publication *catalog.Publication) {
			if applyPublicationOptions(publication, statement.Options); len(statement.Pubobjects) > 0 {
				changePublishedObjects(c, publication, statement.Action, statement.Pubobjects)
			}
		})
		return alterTag
	case node.GetRenameStmt().GetRenameType() == objectType:
		statement := node.GetRenameStmt()
		c.editPublication(statement.Object.GetString_().GetSval(), func(publication *catalog.Publication) {
			checkPublicationNameIsFree(c, statement.Newname)
			publication.Name = statement.Newname
		})
		return alterTag
	case node.GetAlterOwnerStmt().GetObjectType() == objectType:
		statement := node.GetAlterOwnerStmt()
		c.editPublication(statement.Object.GetString_().GetSval(), func(publication *catalog.Publication) { publication.OwnerRole = c.resolveNewOwner(statement.Newowner) })
		return alterTag
	case node.GetCommentStmt().GetObjtype() == objectType:
		refuse("a comment on a publication")
	case node.GetDropStmt().GetRemoveType() == objectType:
		for _, name := range listStrings(node.GetDropStmt().Objects) {
			if c.Scope.FindPublication(name) == nil {
				c.failOrSkip(node.GetDropStmt().MissingOk, sqlstate.UndefinedObject, `publication "%s" does not exist`, name)
				continue
			}
			c.editPublication(name, func(*catalog.Publication) {})
			c.Scope.Publications = slices.DeleteFunc(c.Scope.Publications, func(candidate catalog.Publication) bool { return candidate.Name == name })
		}
		return "DROP PUBLICATION"
	}
	return ""
}

func checkPublicationNameIsFree(c *change, name string) {
	if c.Scope.FindPublication(name) != nil {
		fail(sqlstate.DuplicateObject, `publication "%s" already exists`, name)
	}
}

func createPublication(c *change, statement *ast.CreatePublicationStmt) {
	c.requirePrivilege(c.before, catalog.PrivilegeCreate)
	if statement.ForAllTables && c.Scope.Actor.IsRestricted() {
		fail(sqlstate.InsufficientPrivilege, "must be superuser to create FOR ALL TABLES publication")
	}
	checkPublicationNameIsFree(c, statement.Pubname)
	created := catalog.Publication{
		Header: catalog.Header{OID: c.Scope.AllocateOID(), Name: statement.Pubname}, HasAllTables: statement.ForAllTables, Actions: catalog.PublicationActions,
	}
	if c.Scope.Actor.IsRestricted() {
		created.OwnerRole = c.Scope.Actor.Role
	}
	if applyPublicationOptions(&created, statement.Options); len(statement.Pubobjects) > 0 {
		changePublishedObjects(c, &created, ast.AlterPublicationAction_AP_SetObjects, statement.Pubobjects)
	}
	c.Scope.Publications, c.hasChanges = append(slices.Clip(c.Scope.Publications), created), true
}

func (c *change) editPublication(name string, edit func(*catalog.Publication)) {
	c.Scope.Publications, c.hasChanges = slices.Clone(c.Scope.Publications), true
	publication := c.Scope.FindPublication(name)
	if publication == nil {
		fail(sqlstate.UndefinedObject, `publication "%s" does not exist`, name)
	} else if !c.Scope.Actor.Inherits(publication.GetOwner()) {
		fail(sqlstate.InsufficientPrivilege, "must be owner of publication %s", name)
	}
	edit(publication)
}

func applyPublicationOptions(publication *catalog.Publication, options []*ast.Node) {
	for _, node := range options {
		switch name, text := node.GetDefElem().Defname, getOptionText(node.GetDefElem()); name {
		case "publish":
			publication.Actions = strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return character == ',' || character == ' ' })
			for _, action := range publication.Actions {
				if !slices.Contains(catalog.PublicationActions, action) {
					fail(sqlstate.SyntaxError, `unrecognized value for publication option "publish": "%s"`, action)
				}
			}
		case "publish_via_partition_root":
			publication.UsesPartitionRoot = checkResult(types.Bool.ParseText(&types.Context{}, []byte(text))).Integer() != 0
		case "publish_generated_columns":
			refuseIf(!strings.EqualFold(text, "none"), "publishing generated columns")
		default:
			fail(sqlstate.SyntaxError, `unrecognized publication parameter: "%s"`, name)
		}
	}
}

func changePublishedObjects(c *change, publication *catalog.Publication, action ast.AlterPublicationAction, objects []*ast.Node) {
	if publication.HasAllTables {
		fail(sqlstate.ObjectNotInPrerequisiteState, `publication "%s" is defined as FOR ALL TABLES`, publication.Name)
	}
	var tables, schemas []catalog.OID
	for _, node := range objects {
		if specification := node.GetPublicationObjSpec(); specification.Pubtable != nil {
			tables = appendPublishedTables(c, tables, publication, action, specification.Pubtable)
		} else {
			schemas = append(schemas, resolvePublishedSchema(c, publication, action, specification))
		}
	}
	combine := func(current, named []catalog.OID) []catalog.OID {
		switch action {
		case ast.AlterPublicationAction_AP_AddObjects:
			named = append(named, current...)
		case ast.AlterPublicationAction_AP_DropObjects:
			named = slices.DeleteFunc(slices.Clone(current), func(oid catalog.OID) bool { return slices.Contains(named, oid) })
		}
		return slices.Compact(slices.Sorted(slices.Values(named)))
	}
	publication.Tables, publication.Schemas = combine(publication.Tables, tables), combine(publication.Schemas, schemas)
}

// appendPublishedTables also appends the tables that inherit from the named one, unless it follows ONLY.
func appendPublishedTables(c *change, oids []catalog.OID, publication *catalog.Publication, action ast.AlterPublicationAction, named *ast.PublicationTable) []catalog.OID {
	refuseIf(named.WhereClause != nil, "a row filter in a publication")
	refuseIf(len(named.Columns) > 0, "a column list in a publication")
	table := c.lookUpRelation(named.Relation, false)
	refuseIf(table.Bound != nil, "publishing a single partition")
	switch isMember := slices.Contains(publication.Tables, table.OID); {
	case action == ast.AlterPublicationAction_AP_DropObjects && !isMember:
		fail(sqlstate.UndefinedObject, `relation "%s" is not part of the publication`, table.Name)
	case action == ast.AlterPublicationAction_AP_DropObjects:
	case action == ast.AlterPublicationAction_AP_AddObjects && isMember:
		fail(sqlstate.DuplicateObject, `relation "%s" is already member of publication "%s"`, table.Name, publication.Name)
	case !c.Scope.IsPublishable(table):
		fail(sqlstate.InvalidParameterValue, `cannot add relation "%s" to publication`, table.Name)
	default:
		c.requireOwner(table)
	}
	start := len(oids)
	oids = append(oids, table.OID)
	for index := start; index < len(oids) && named.Relation.Inh && table.Partitioning == nil; index++ {
		for _, child := range c.Scope.ListChildren(oids[index]) {
			if c.requireOwner(child); c.Scope.IsPublishable(child) {
				oids = append(oids, child.OID)
			}
		}
	}
	return oids
}

func resolvePublishedSchema(c *change, publication *catalog.Publication, action ast.AlterPublicationAction, named *ast.PublicationObjSpec) catalog.OID {
	if action != ast.AlterPublicationAction_AP_DropObjects && c.Scope.Actor.IsRestricted() {
		fail(sqlstate.InsufficientPrivilege, "must be superuser to add or set schemas")
	}
	refuseIf(named.Name == "", "CURRENT_SCHEMA in a publication")
	schema := c.resolveSchema(named.Name)
	switch isMember := slices.Contains(publication.Schemas, schema.OID); {
	case action == ast.AlterPublicationAction_AP_DropObjects && !isMember:
		fail(sqlstate.UndefinedObject, `tables from schema "%s" are not part of the publication`, schema.Name)
	case action == ast.AlterPublicationAction_AP_AddObjects && isMember:
		fail(sqlstate.DuplicateObject, `schema "%s" is already member of publication "%s"`, schema.Name, publication.Name)
	case schema.OID == catalog.SystemSchemaOID || schema.SessionID != 0:
		fail(sqlstate.InvalidParameterValue, `cannot add schema "%s" to publication`, schema.Name)
	}
	return schema.OID
}

func setReplicaIdentity(c *change, table *catalog.Relation, identity *ast.ReplicaIdentityStmt) {
	refuseIf(identity.IdentityType != "d" && identity.IdentityType != "f", "a replica identity other than DEFAULT and FULL")
	c.editRelation(table.OID, func(table *catalog.Relation) { table.HasFullIdentity = identity.IdentityType == "f" })
}
