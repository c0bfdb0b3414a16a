package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const persistenceTemporary, persistenceUnlogged = "t", "u"

func (c *change) requireTemporaryPrivilege() {
	refuseIf(c.SessionID == 0, "a temporary object outside a connection of PostgreSQL's protocol")
	if !c.Scope.Actor.HasPrivilege(c.Scope.Database, catalog.PrivilegeTemporary) {
		fail(sqlstate.InsufficientPrivilege, `permission denied to create temporary tables in database "%s"`, c.Scope.Name)
	}
}

// findTemporaryCreationSchema returns 0 unless the object with name is temporary. It creates the schema if necessary.
func (c *change) findTemporaryCreationSchema(name *ast.RangeVar) catalog.OID {
	named := c.Scope.FindSchema(name.Schemaname)
	switch isOwn := name.Schemaname == catalog.TemporarySchemaName || named != nil && named.OID == c.Scope.TemporarySchema; {
	case !isOwn && named != nil && named.SessionID != 0:
		fail(sqlstate.InvalidTableDefinition, "cannot create relations in temporary schemas of other sessions")
	case !isOwn && named != nil && name.Relpersistence == persistenceTemporary:
		fail(sqlstate.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
	case !isOwn && (name.Schemaname != "" || name.Relpersistence != persistenceTemporary && !c.Scope.CreatesTemporary):
		return 0
	case name.Relpersistence == persistenceUnlogged:
		fail(sqlstate.InvalidTableDefinition, "only temporary relations may be created in temporary schemas")
	}
	if c.requireTemporaryPrivilege(); c.Scope.TemporarySchema == 0 {
		c.Scope.TemporarySchema = c.Scope.AllocateOID()
		c.editor.PutObject(c.before.OID, catalog.NewTemporarySchema(c.Scope.TemporarySchema, c.SessionID))
	}
	c.hasChanges = true
	return c.Scope.TemporarySchema
}

func setCommitAction(c *change, table *catalog.Relation, action ast.OnCommitAction) {
	if action > ast.OnCommitAction_ONCOMMIT_NOOP && !c.Scope.IsTemporary(table) {
		fail(sqlstate.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	}
	table.CommitAction = map[ast.OnCommitAction]string{
		ast.OnCommitAction_ONCOMMIT_DELETE_ROWS: settings.CommitDeletesRows, ast.OnCommitAction_ONCOMMIT_DROP: settings.CommitDropsTables,
	}[action]
}

// checkReferencedPersistence keeps a table from referencing one with a shorter life.
func checkReferencedPersistence(c *change, table, parent *catalog.Relation) {
	switch isTemporary := c.Scope.IsTemporary(table); {
	case isTemporary && !c.Scope.IsTemporary(parent):
		fail(sqlstate.InvalidTableDefinition, "constraints on temporary tables may reference only temporary tables")
	case table.IsUnlogged && c.Scope.IsTemporary(parent):
		fail(sqlstate.InvalidTableDefinition, "constraints on unlogged tables may reference only permanent or unlogged tables")
	case !isTemporary && !table.IsUnlogged && (parent.IsUnlogged || c.Scope.IsTemporary(parent)):
		fail(sqlstate.InvalidTableDefinition, "constraints on permanent tables may reference only permanent tables")
	case parent.CommitAction == settings.CommitDeletesRows && table.CommitAction == "":
		fail(sqlstate.FeatureNotSupported, "unsupported ON COMMIT and foreign key combination")
	}
}

// setUnlogged only records the choice: every table is replicated.
func setUnlogged(c *change, relation *catalog.Relation, isUnlogged bool) {
	if c.Scope.IsTemporary(relation) {
		fail(sqlstate.InvalidTableDefinition, `cannot change logged status of table "%s" because it is temporary`, relation.Name)
	}
	for _, user := range listUsers(c, relation) {
		if parent := c.findParentTable(user); user == relation || parent != nil && parent.OID == relation.OID {
			c.editRelation(user.GetHeader().OID, func(changed *catalog.Relation) { changed.IsUnlogged = isUnlogged })
		}
	}
	for _, key := range c.Scope.ListReferencingKeys(relation.OID) {
		checkReferencedPersistence(c, key.Table, c.getRelation(relation.OID))
	}
	for _, constraint := range relation.Constraints {
		if constraint.ForeignKey != nil {
			checkReferencedPersistence(c, c.getRelation(relation.OID), c.getRelation(constraint.ForeignKey.Table))
		}
	}
}

func (c *change) usesTemporaryObject(stored *catalog.Expression) bool {
	return slices.ContainsFunc(stored.References, func(reference catalog.Reference) bool {
		relation := c.getRelation(reference.OID)
		return relation != nil && c.Scope.IsTemporary(relation)
	})
}

func (c *change) listTemporaryRelations() (relations []*catalog.Relation) {
	for _, member := range c.Scope.ListDependents(c.Scope.TemporarySchema) {
		if relation, isRelation := member.(*catalog.Relation); isRelation {
			relations = append(relations, relation)
		}
	}
	return relations
}

// reportTemporarySchema tells the client's node what it must do at the end of each transaction and of the session.
func (c *change) reportTemporarySchema() {
	state := ""
	if c.Scope.FindSchemaByOID(c.Scope.TemporarySchema) != nil {
		state = settings.CommitPreservesRows
	}
	for _, table := range c.listTemporaryRelations() {
		if table.CommitAction != "" && state != settings.CommitDropsTables {
			state = table.CommitAction
		}
	}
	c.result.SettingChanges = append(c.result.SettingChanges, query.SettingChange{Name: settings.TemporarySchema, Value: state})
}

// discardTemporaryObjects implements DISCARD TEMP, or only the actions of ON COMMIT.
func discardTemporaryObjects(c *change) string {
	var dropped []part
	var truncated []catalog.OID
	for _, table := range c.listTemporaryRelations() {
		switch table.CommitAction {
		case settings.CommitDropsTables:
			dropped = append(dropped, part{oid: table.OID})
		case settings.CommitDeletesRows:
			truncated = append(truncated, table.OID)
		}
	}
	if !c.EndsTransaction && c.Scope.TemporarySchema != 0 {
		dropped, truncated = []part{{oid: c.Scope.TemporarySchema}}, nil
	}
	dropParts(c, dropped, ast.DropBehavior_DROP_CASCADE)
	truncated = slices.DeleteFunc(truncated, func(oid catalog.OID) bool { return c.getRelation(oid) == nil }) // An heir goes with its parent.
	truncateRelations(c, truncated, &ast.TruncateStmt{})
	if c.result.Notices = nil; c.Scope.TemporarySchema == 0 {
		c.reportTemporarySchema()
	}
	return "DISCARD TEMP"
}

func isTemporaryName(name []*ast.Node) bool {
	return len(name) > 1 && name[len(name)-2].GetString_().GetSval() == catalog.TemporarySchemaName
}

// ChangesTemporaryRoutines reports whether node is a statement for ExecuteForSession.
func ChangesTemporaryRoutines(node *ast.Node) bool {
	if drop := node.GetDropStmt(); drop.GetRemoveType() == ast.ObjectType_OBJECT_FUNCTION {
		return isTemporaryName(drop.Objects[0].GetObjectWithArgs().GetObjname())
	}
	return isTemporaryName(node.GetCreateFunctionStmt().GetFuncname())
}

// ExecuteForSession is Execute for a statement that changes only Result.SettingChanges. It does not use Storage.
func ExecuteForSession(context Context, node *ast.Node) (result Result, err error) {
	defer recoverFailure(&err)
	c, routines := &change{Context: context, result: Result{Catalog: context.Catalog, Tag: "DROP FUNCTION"}}, context.Scope.ListTemporaryRoutines()
	remove := func(oid catalog.OID) {
		routines = slices.DeleteFunc(routines, func(routine *catalog.Routine) bool { return routine.OID == oid })
	}
	if statement := node.GetCreateFunctionStmt(); statement != nil {
		c.requireTemporaryPrivilege()
		routine := defineRoutine(c, statement, catalog.TemporaryRoutineSchemaOID)
		remove(routine.OID)
		routine.OID, routine.OwnerRole, c.result.Tag = catalog.TemporaryRoutineSchemaOID+1, c.getCreator(), "CREATE FUNCTION"
		if len(routines) > 0 {
			routine.OID = routines[len(routines)-1].OID + 1
		}
		refuseIf(routine.IsSecurityDefiner, "a temporary function with SECURITY DEFINER")
		routines = append(routines, routine)
	}
	for _, object := range node.GetDropStmt().GetObjects() {
		refuseIf(!isTemporaryName(object.GetObjectWithArgs().Objname), "dropping temporary and other functions in one statement")
		if routine := lookUpRoutine(c, object.GetObjectWithArgs(), node.GetDropStmt().MissingOk); routine != nil {
			remove(routine.OID)
		}
	}
	c.result.SettingChanges = []query.SettingChange{{Name: settings.TemporaryRoutines, Value: checkResult(catalog.EncodeRoutines(routines))}}
	return c.result, nil
}
