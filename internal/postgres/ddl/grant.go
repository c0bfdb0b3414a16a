package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

const invalidGrantOperation sqlstate.Code = "0LP01"

var privilegeClasses = map[ast.ObjectType]catalog.PrivilegeClass{
	ast.ObjectType_OBJECT_TABLE: catalog.ClassTable, ast.ObjectType_OBJECT_SEQUENCE: catalog.ClassSequence,
	ast.ObjectType_OBJECT_SCHEMA: catalog.ClassSchema, ast.ObjectType_OBJECT_DATABASE: catalog.ClassDatabase,
	ast.ObjectType_OBJECT_AGGREGATE: catalog.ClassRoutine, ast.ObjectType_OBJECT_FUNCTION: catalog.ClassRoutine, ast.ObjectType_OBJECT_ROUTINE: catalog.ClassRoutine, ast.ObjectType_OBJECT_PROCEDURE: catalog.ClassRoutine,
	ast.ObjectType_OBJECT_TYPE: catalog.ClassType, ast.ObjectType_OBJECT_DOMAIN: catalog.ClassType,
}

// editHeader replaces object, as the statement has left it so far, by a copy whose header edit has changed.
func (c *change) editHeader(object catalog.Securable, edit func(*catalog.Header)) {
	if database, isDatabase := object.(*catalog.Database); isDatabase {
		edit(&c.editor.EditDatabase(database.OID).Header)
		c.hasChanges = true
		return
	}
	var copied catalog.Object
	switch current := c.Scope.FindObject(object.GetHeader().OID).(type) {
	case *catalog.Schema:
		copied = new(*current)
	case *catalog.Relation:
		copied = current.Clone()
	case *catalog.UserType:
		copied = new(*current)
	case *catalog.Routine:
		copied = new(*current)
	case *catalog.Trigger:
		copied = new(*current)
	case *catalog.Extension:
		copied = new(*current)
	}
	edit(copied.GetHeader())
	c.putObject(copied)
}

// resolveSecurable returns the object that node names in a GRANT or a change of ownership.
func resolveSecurable(c *change, objectType ast.ObjectType, node *ast.Node) catalog.Securable {
	switch name := node.GetString_().GetSval(); privilegeClasses[objectType] {
	case catalog.ClassTable, catalog.ClassSequence:
		name := node.GetRangeVar()
		system := c.Scope.ResolveRelation(name.Schemaname, name.Relname)
		refuseIf(system != nil && system.IsSystem(), "a privilege on a system catalog")
		relation := c.lookUpRelation(name, false)
		if objectType == ast.ObjectType_OBJECT_SEQUENCE {
			checkKind(relation, catalog.KindSequence)
		} else if relation.Index != nil {
			fail(sqlstate.WrongObjectType, `"%s" is an index`, relation.Name)
		} else if relation.Kind == catalog.KindComposite {
			fail(sqlstate.WrongObjectType, `"%s" is a composite type`, relation.Name)
		}
		return relation
	case catalog.ClassSchema:
		refuseIf(isSystemSchema(c.resolveSchema(name).OID) || c.resolveSchema(name).SessionID != 0, "changing a system or temporary schema")
		return c.resolveSchema(name)
	case catalog.ClassDatabase:
		return findOtherDatabase(c, name, false)
	case catalog.ClassRoutine:
		return findRoutine(c, node.GetObjectWithArgs(), false)
	case catalog.ClassType:
		refuseIf(findComposite(c, objectType, node.GetList().GetItems()) != nil, "a privilege on a composite type")
		return c.findUserType(objectType, listStrings(node.GetList().GetItems()), false)
	}
	refuse("a privilege on or an owner of a" + strings.ToLower(formatTag("", objectType)))
	return nil
}

func listGrantTargets(c *change, statement *ast.GrantStmt) (targets []catalog.Securable) {
	for _, node := range statement.Objects {
		if statement.Targtype == ast.GrantTargetType_ACL_TARGET_OBJECT {
			targets = append(targets, resolveSecurable(c, statement.Objtype, node))
			continue
		}
		schema := resolveSecurable(c, ast.ObjectType_OBJECT_SCHEMA, node).GetHeader().OID
		for _, object := range catalog.ListObjects[catalog.Object](c.Scope.Database) {
			if routine, isRoutine := object.(*catalog.Routine); isRoutine && !hasRoutineType(routine, statement.Objtype) {
				continue
			}
			if class, isKnown := privilegeClasses[statement.Objtype]; isKnown && object.GetHeader().Schema == schema && catalog.GetPrivilegeClass(object) == class {
				targets = append(targets, object)
			}
		}
	}
	return targets
}

// parsePrivilege returns the privilege that node names, or all of allowed.
func parsePrivilege(node *ast.AccessPriv, allowed catalog.Privileges, kind string) catalog.Privileges {
	privilege := catalog.ParsePrivilege(node.PrivName)
	switch {
	case node.PrivName == "":
		return allowed
	case privilege == 0:
		fail(sqlstate.SyntaxError, `unrecognized privilege type "%s"`, node.PrivName)
	case privilege&allowed == 0:
		fail(invalidGrantOperation, "invalid privilege type %s for %s", strings.ToUpper(node.PrivName), kind)
	}
	return privilege
}

// grantChange is a GRANT or a REVOKE without its objects.
type grantChange struct {
	*ast.GrantStmt
	grantees []catalog.OID
	// privileges applies to whole objects.
	privileges catalog.Privileges
}

func newGrantChange(c *change, statement *ast.GrantStmt) grantChange {
	g := grantChange{GrantStmt: statement}
	for _, node := range statement.Grantees {
		g.grantees = append(g.grantees, c.resolveGrantee(node))
	}
	if statement.IsGrant && statement.GrantOption && slices.Contains(g.grantees, catalog.PublicRoleOID) {
		fail(invalidGrantOperation, "grant options can only be granted to roles")
	}
	if statement.Grantor != nil && c.getRoleName(statement.Grantor) != c.Scope.Actor.Name {
		fail(sqlstate.FeatureNotSupported, "grantor must be current user")
	}
	allowed, kind := privilegeClasses[statement.Objtype].All, strings.ToLower(formatTag("", statement.Objtype))[1:]
	if statement.Objtype == ast.ObjectType_OBJECT_TABLE && statement.Targtype != ast.GrantTargetType_ACL_TARGET_DEFAULTS {
		allowed, kind = allowed|catalog.PrivilegeUsage, "relation" // ON TABLE can name a sequence.
	}
	if len(statement.Privileges) == 0 {
		g.privileges = allowed
	}
	for _, node := range statement.Privileges {
		if len(node.GetAccessPriv().Cols) == 0 {
			g.privileges |= parsePrivilege(node.GetAccessPriv(), allowed, kind)
		} else if kind != "relation" {
			fail(invalidGrantOperation, "column privileges are only valid for relations")
		}
	}
	return g
}

func (g grantChange) applyTo(acl catalog.ACL, privileges catalog.Privileges) catalog.ACL {
	for _, grantee := range g.grantees {
		grant := catalog.Grant{Grantee: grantee, Privileges: privileges}
		switch {
		case g.IsGrant && g.GrantOption:
			acl = acl.Add(catalog.Grant{Grantee: grantee, Privileges: privileges, Grantable: privileges})
		case g.IsGrant:
			acl = acl.Add(grant)
		case g.GrantOption:
			acl = acl.Remove(catalog.Grant{Grantee: grantee, Grantable: privileges})
		default:
			acl = acl.Remove(grant)
		}
	}
	return acl
}

func (g grantChange) applyToColumns(relation *catalog.Relation) {
	for _, column := range relation.ListColumns() {
		if !g.IsGrant && len(column.ACL) > 0 {
			column.ACL = g.applyTo(column.ACL, g.privileges)
		}
	}
	for _, node := range g.Privileges {
		for _, name := range listStrings(node.GetAccessPriv().Cols) {
			column := resolveColumn(relation, name)
			column.ACL = g.applyTo(column.ACL, parsePrivilege(node.GetAccessPriv(), catalog.ColumnPrivileges, "column"))
		}
	}
}

// mayChange reports whether the actor owns target. As in PostgreSQL, other holders of a privilege only get a warning.
func (g grantChange) mayChange(c *change, target catalog.Securable) bool {
	actor := c.Scope.Actor
	if actor.Owns(target) {
		return true
	}
	c.requirePrivilege(target, catalog.GetPrivilegeClass(target).All)
	_, grantable := actor.SumGrants(catalog.GetACL(target))
	refuseIf(grantable != 0, "GRANT or REVOKE by the holder of a grant option")
	if g.IsGrant {
		c.addNotice("01007", `no privileges were granted for "%s"`, target.GetHeader().Name).Severity = "WARNING"
	} else {
		c.addNotice("01006", `no privileges could be revoked for "%s"`, target.GetHeader().Name).Severity = "WARNING"
	}
	return false
}

func changePrivileges(c *change, statement *ast.GrantStmt) string {
	targets := listGrantTargets(c, statement)
	g := newGrantChange(c, statement)
	for _, target := range targets {
		class := catalog.GetPrivilegeClass(target)
		if class == catalog.ClassTable && len(statement.Privileges) > 0 && g.privileges&catalog.PrivilegeUsage != 0 {
			fail(invalidGrantOperation, "invalid privilege type USAGE for table")
		}
		if !g.mayChange(c, target) {
			continue
		}
		if g.privileges != 0 {
			c.editHeader(target, func(header *catalog.Header) { header.ACL = g.applyTo(catalog.GetACL(target), g.privileges&class.All) })
		}
		if class == catalog.ClassTable {
			c.editRelation(target.GetHeader().OID, g.applyToColumns)
		}
	}
	return map[bool]string{false: "REVOKE", true: "GRANT"}[statement.IsGrant]
}

func alterDefaultPrivileges(c *change, statement *ast.AlterDefaultPrivilegesStmt) string {
	class, isKnown := privilegeClasses[statement.Action.Objtype]
	refuseIf(!isKnown, "a default privilege on a"+strings.ToLower(formatTag("", statement.Action.Objtype)))
	options, roles, schemas := collectOptions(statement.Options), []catalog.OID{c.getCreator()}, []catalog.OID{0}
	if option := options["roles"]; option != nil {
		roles = nil
		for _, node := range option.Arg.GetList().GetItems() {
			if roles = append(roles, c.resolveRole(node.GetRoleSpec()).OID); !c.Scope.Actor.Inherits(roles[len(roles)-1]) {
				fail(sqlstate.InsufficientPrivilege, "permission denied to change default privileges")
			}
		}
	}
	if option := options["schemas"]; option != nil {
		if schemas = nil; class == catalog.ClassSchema {
			fail(invalidGrantOperation, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
		}
		for _, name := range listStrings(option.Arg.GetList().GetItems()) {
			schemas = append(schemas, c.resolveSchema(name).OID)
		}
	}
	g := newGrantChange(c, statement.Action)
	for _, role := range roles {
		for _, schema := range schemas {
			defaults, initial := findDefaultPrivileges(c.Scope.Database, role, schema, class)
			c.deleteDefaultPrivileges(func(other catalog.DefaultPrivileges) bool { return other.OID == defaults.OID })
			if defaults.ACL = sortGrants(g.applyTo(defaults.ACL, g.privileges)); !slices.Equal(defaults.ACL, initial) {
				defaults.OID = c.Scope.AllocateOID()
				c.Scope.DefaultPrivileges = append(c.Scope.DefaultPrivileges, defaults)
			}
		}
	}
	return "ALTER DEFAULT PRIVILEGES"
}

func sortGrants(acl catalog.ACL) catalog.ACL {
	return slices.SortedFunc(slices.Values(acl), func(left, right catalog.Grant) int { return int(left.Grantee) - int(right.Grantee) })
}

func (c *change) deleteDefaultPrivileges(matches func(catalog.DefaultPrivileges) bool) {
	c.Scope.DefaultPrivileges, c.hasChanges = slices.DeleteFunc(slices.Clone(c.Scope.DefaultPrivileges), matches), true
}

// findDefaultPrivileges also returns the ACL that the result has without any ALTER DEFAULT PRIVILEGES.
func findDefaultPrivileges(database *catalog.Database, role, schema catalog.OID, class catalog.PrivilegeClass) (_ catalog.DefaultPrivileges, initial catalog.ACL) {
	if schema == 0 {
		initial = class.NewDefaultACL(role)
	}
	for _, defaults := range database.DefaultPrivileges {
		if defaults.Role == role && defaults.Schema == schema && defaults.Class == class.Code {
			return defaults, initial
		}
	}
	return catalog.DefaultPrivileges{Role: role, Schema: schema, Class: class.Code, ACL: initial}, initial
}
