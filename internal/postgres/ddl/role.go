package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/api"
	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxRoleCount bounds the row that each change of a role rewrites.
const maxRoleCount = 10000

func (c *change) requireSuperuser(action string) {
	if c.Scope.Actor.IsRestricted() {
		fail(sqlstate.InsufficientPrivilege, "permission denied to %s", action)
	}
}

func (c *change) requireOwner(object catalog.Securable) {
	if !c.Scope.Actor.Owns(object) {
		fail(sqlstate.InsufficientPrivilege, "must be owner of %s", catalog.DescribeSecurable(object))
	}
}

func (c *change) requirePrivilege(object catalog.Securable, privileges catalog.Privileges) {
	checkError(c.Scope.Actor.CheckPrivilege(object, privileges))
}

func (c *change) putRole(role *catalog.Role) {
	c.editor.PutRole(role)
	c.hasChanges = true
}

func (c *change) addRole(role *catalog.Role) *catalog.Role {
	if strings.HasPrefix(role.Name, "pg_") {
		checkError(query.NewSQLError(sqlstate.ReservedName, `role name "%s" is reserved`, role.Name).WithDetail(`Role names starting with "pg_" are reserved.`))
	} else if len(c.editor.Roles.List()) >= maxRoleCount {
		fail(sqlstate.ProgramLimitExceeded, "a cluster has at most %d roles", maxRoleCount)
	}
	role.OID = c.editor.AllocateStorage()
	c.putRole(role)
	return role
}

// getRoleName returns "" for PUBLIC.
func (c *change) getRoleName(specification *ast.RoleSpec) string {
	switch specification.Roletype {
	case ast.RoleSpecType_ROLESPEC_CURRENT_ROLE, ast.RoleSpecType_ROLESPEC_CURRENT_USER:
		return c.Scope.Actor.Name
	case ast.RoleSpecType_ROLESPEC_SESSION_USER:
		return c.SessionUser
	}
	return specification.Rolename
}

// resolveRole creates a missing role, because the users of the cluster are not in the catalog, and a dump does not
// create the roles that it names.
func (c *change) resolveRole(specification *ast.RoleSpec) *catalog.Role {
	name := c.getRoleName(specification)
	if role := c.editor.Roles.FindByName(name); role != nil {
		return role
	}
	refuseIf(strings.HasPrefix(name, "pg_"), "the predefined role "+name)
	if name == "" || c.Scope.Actor.IsRestricted() {
		fail(sqlstate.UndefinedObject, `role "%s" does not exist`, name)
	}
	if name != api.DefaultUser && name != c.SessionUser {
		c.addNotice(sqlstate.SuccessfulCompletion, `role "%s" did not exist, and was created`, name).Detail =
			"A user with that name and the role read or dml now has only the privileges that are granted to it."
	}
	return c.addRole(&catalog.Role{Name: name, IsImplicit: true, CanLogIn: true})
}

func (c *change) resolveGrantee(node *ast.Node) catalog.OID {
	if node.GetRoleSpec().Roletype == ast.RoleSpecType_ROLESPEC_PUBLIC {
		return catalog.PublicRoleOID
	}
	return c.resolveRole(node.GetRoleSpec()).OID
}

// findExistingRole returns nil if the role is missing and isOptional is set.
func (c *change) findExistingRole(specification *ast.RoleSpec, isOptional bool) *catalog.Role {
	role := c.editor.Roles.FindByName(c.getRoleName(specification))
	if role == nil {
		c.failOrSkip(isOptional, sqlstate.UndefinedObject, `role "%s" does not exist`, c.getRoleName(specification))
	}
	return role
}

// editRole replaces a role by a copy that edit has changed.
func (c *change) editRole(oid catalog.OID, edit func(*catalog.Role)) {
	role := new(*c.editor.Roles.FindByOID(oid))
	refuseIf(oid < catalog.FirstUserOID, "changing the predefined role "+role.Name)
	role.Memberships = slices.Clone(role.Memberships)
	edit(role)
	c.putRole(role)
}

func createRole(c *change, statement *ast.CreateRoleStmt) string {
	c.requireSuperuser("create role")
	// The next two users must remain superusers.
	if name := statement.Role; c.editor.Roles.FindByName(name) != nil || name == c.SessionUser || name == api.DefaultUser {
		fail(sqlstate.DuplicateObject, `role "%s" already exists`, name)
	}
	role := c.addRole(&catalog.Role{Name: statement.Role, CanLogIn: statement.StmtType == ast.RoleStmtType_ROLESTMT_USER})
	applyRoleOptions(c, role.OID, statement.Options, true)
	return "CREATE ROLE"
}

func alterRole(c *change, statement *ast.AlterRoleStmt) string {
	c.requireSuperuser("alter role")
	applyRoleOptions(c, c.resolveRole(statement.Role).OID, statement.Options, statement.Action > 0)
	return "ALTER ROLE"
}

func applyRoleOptions(c *change, oid catalog.OID, nodes []*ast.Node, addsMembers bool) {
	options := collectOptions(nodes)
	for _, node := range nodes {
		option := node.GetDefElem()
		isSet := getOptionText(option) == "true"
		switch name := option.Defname; name {
		case "superuser":
			refuseIf(!isSet && slices.Contains([]string{c.SessionUser, api.DefaultUser}, c.editor.Roles.FindByOID(oid).Name), "NOSUPERUSER for this user")
			c.editRole(oid, func(role *catalog.Role) { role.IsSuperuser, role.IsImplicit = isSet, false })
		case "canlogin":
			refuseIf(!isSet && slices.Contains([]string{c.SessionUser, api.DefaultUser}, c.editor.Roles.FindByOID(oid).Name), "NOLOGIN for this user")
			c.editRole(oid, func(role *catalog.Role) { role.CanLogIn = isSet })
		case "createdb":
			c.editRole(oid, func(role *catalog.Role) { role.CanCreateDatabases = isSet })
		case "inherit":
			c.editRole(oid, func(role *catalog.Role) { role.SkipsInheritance = !isSet })
		case "password":
			if option.Arg != nil {
				checkError(query.NewSQLError(sqlstate.FeatureNotSupported, "the password of a role cannot be set in SQL").
					WithHint("Create the role without one, and run quorate user add with the same name."))
			}
		case "createrole", "isreplication", "bypassrls":
			refuseIf(isSet, "the attribute "+strings.ToUpper(strings.TrimPrefix(name, "is"))+" of a role")
		case "connectionlimit":
			refuseIf(getOptionText(option) != "-1", "CONNECTION LIMIT")
		case "addroleto", "rolemembers":
		default:
			refuse("the option " + name + " of a role")
		}
	}
	for _, group := range options["addroleto"].GetArg().GetList().GetItems() {
		changeMembership(c, c.resolveRole(group.GetRoleSpec()), c.editor.Roles.FindByOID(oid), true, nil)
	}
	for _, member := range options["rolemembers"].GetArg().GetList().GetItems() {
		changeMembership(c, c.editor.Roles.FindByOID(oid), c.resolveRole(member.GetRoleSpec()), addsMembers, nil)
	}
}

// changeMembership takes the option INHERIT of a grant, or nil.
func changeMembership(c *change, group, member *catalog.Role, isGrant bool, inheritance *ast.DefElem) {
	index := slices.IndexFunc(member.Memberships, func(membership catalog.Membership) bool { return membership.Group == group.OID })
	added := catalog.Membership{Group: group.OID, Inherits: !member.SkipsInheritance}
	if inheritance != nil {
		added.Inherits = getOptionText(inheritance) == "true"
	}
	switch {
	case group.OID == catalog.DatabaseOwnerOID:
		fail(sqlstate.FeatureNotSupported, `role "%s" cannot have explicit members`, group.Name)
	case member.OID == catalog.OwnerOID: // It has every privilege.
	case isGrant && slices.Contains(c.editor.Roles.ListGroups(group.OID, false), member.OID):
		fail("0LP01", `role "%s" is a member of role "%s"`, group.Name, member.Name)
	case isGrant && index < 0:
		c.editRole(member.OID, func(role *catalog.Role) { role.Memberships = append(role.Memberships, added) })
	case isGrant && inheritance != nil:
		c.editRole(member.OID, func(role *catalog.Role) { role.Memberships[index] = added })
	case !isGrant && index >= 0:
		c.editRole(member.OID, func(role *catalog.Role) { role.Memberships = slices.Delete(role.Memberships, index, index+1) })
	}
}

func grantRoles(c *change, statement *ast.GrantRoleStmt) string {
	c.requireSuperuser("grant or revoke a role")
	var inheritance *ast.DefElem
	for _, node := range statement.Opt {
		option := node.GetDefElem()
		isSet := getOptionText(option) == "true"
		refuseIf(!statement.IsGrant || option.Defname != "inherit" && isSet != (option.Defname == "set"), "the option "+option.Defname+" of a membership")
		if option.Defname == "inherit" {
			inheritance = option
		}
	}
	for _, granted := range statement.GrantedRoles {
		group := c.resolveRole(&ast.RoleSpec{Rolename: granted.GetAccessPriv().PrivName})
		for _, member := range statement.GranteeRoles {
			changeMembership(c, group, c.resolveRole(member.GetRoleSpec()), statement.IsGrant, inheritance)
		}
	}
	return map[bool]string{false: "REVOKE ROLE", true: "GRANT ROLE"}[statement.IsGrant]
}

func namesRole(object catalog.Securable, oid catalog.OID) bool {
	isGranted := func(acl catalog.ACL) bool { return acl.Find(oid).Privileges != 0 }
	relation, isRelation := object.(*catalog.Relation)
	return object.GetHeader().GetOwner() == oid || isGranted(object.GetHeader().ACL) ||
		isRelation && slices.ContainsFunc(relation.Columns, func(column catalog.Column) bool { return isGranted(column.ACL) })
}

func isRoleUsed(database *catalog.Database, oid catalog.OID) bool {
	for object := range database.ListUserObjects() {
		if namesRole(object, oid) {
			return true
		}
	}
	return namesRole(database, oid) || slices.ContainsFunc(database.DefaultPrivileges, func(defaults catalog.DefaultPrivileges) bool {
		return defaults.Role == oid || defaults.ACL.Find(oid).Privileges != 0
	})
}

func dropRoles(c *change, statement *ast.DropRoleStmt) string {
	c.requireSuperuser("drop role")
	for _, node := range statement.Roles {
		role := c.findExistingRole(node.GetRoleSpec(), statement.MissingOk)
		switch {
		case role == nil:
			continue
		case role.Name == c.SessionUser && !role.IsImplicit:
			fail(sqlstate.ObjectInUse, "current user cannot be dropped")
		case role.OID < catalog.FirstUserOID:
			fail(sqlstate.DependentObjectsStillExist, "cannot drop role %s because it is required by the database system", role.Name)
		case slices.ContainsFunc(c.editor.ListDatabases(), func(database *catalog.Database) bool { return isRoleUsed(database, role.OID) }):
			fail(sqlstate.DependentObjectsStillExist, `role "%s" cannot be dropped because some objects depend on it`, role.Name)
		}
		for _, member := range c.editor.Roles.List() {
			changeMembership(c, role, member, false, nil)
		}
		c.addNotice(sqlstate.SuccessfulCompletion, `a user named "%s" would now have all privileges of its role in the cluster`, role.Name).Hint =
			"Remove the user with quorate user remove."
		c.editor.DeleteRole(role.OID)
		c.hasChanges = true
	}
	return "DROP ROLE"
}
