package introspect

import (
	"cmp"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func init() {
	define("pg_authid", onSession, addRoles)
	define("pg_roles", onSession, addRoles)
	define("pg_user", onSession, func(b *builder) {
		for _, role := range listRoles(b.scope) {
			if role.CanLogIn {
				b.addRow("usename", role.Name, "usesysid", role.OID, "usecreatedb", role.CanCreateDatabases, "usesuper", role.IsSuperuser,
					"userepl", role.OID == catalog.OwnerOID, "usebypassrls", role.OID == catalog.OwnerOID, "passwd", "********")
				if role.SessionDefaults != nil {
					b.setColumns("useconfig", role.SessionDefaults)
				}
			}
		}
	})
	define("pg_db_role_setting", onCatalog, addSessionDefaults)
	define("pg_auth_members", onCatalog, func(b *builder) {
		for _, role := range b.session.GetCatalog().Roles.List() {
			for _, membership := range role.Memberships {
				b.addRow("oid", catalog.FirstUserOID+catalog.OID(len(b.rows)), "roleid", membership.Group, "member", role.OID, "grantor", catalog.OwnerOID,
					"inherit_option", membership.Inherits, "set_option", true)
			}
		}
	})
	define("enabled_roles", onSession, func(b *builder) {
		for _, role := range listRoles(b.scope) {
			if b.scope.Actor.Inherits(role.OID) || role.OID == b.scope.Actor.Role {
				b.addRow("role_name", role.Name)
			}
		}
	})
	define("pg_default_acl", onCatalog, func(b *builder) {
		for _, defaults := range b.scope.DefaultPrivileges {
			b.addRow("oid", defaults.OID, "defaclrole", defaults.Role, "defaclnamespace", defaults.Schema,
				"defaclobjtype", strings.ReplaceAll(defaults.Class, "s", "S"), "defaclacl", formatGrants(b.scope, defaults.Role, defaults.ACL))
		}
	})
	define("table_privileges", onCatalog, addTablePrivileges)
	define("role_table_grants", onCatalog, addTablePrivileges)
}

// listRoles includes the user of the session if it has no role of its own.
func listRoles(scope catalog.Scope) []*catalog.Role {
	actor := scope.Actor
	roles := actor.Roles.List()
	own := &catalog.Role{OID: actor.Role, Name: actor.Name, CanLogIn: true}
	if index := slices.IndexFunc(roles, func(role *catalog.Role) bool { return role.OID == actor.Role }); index >= 0 {
		*own = *roles[index]
		roles[index] = own
	} else {
		roles = append(roles, own)
	}
	own.IsSuperuser, own.CanCreateDatabases = actor.IsSuperuser, own.CanCreateDatabases || actor.IsSuperuser
	return roles
}

// getRoleName returns "" if no role has the OID.
func getRoleName(scope catalog.Scope, oid catalog.OID) string {
	switch actor := scope.Actor; {
	case actor == nil:
	case oid == actor.Role:
		return actor.Name
	case actor.Roles.FindByOID(oid) != nil:
		return actor.Roles.FindByOID(oid).Name
	}
	return ""
}

func findRoleOID(scope catalog.Scope, name string) (oid catalog.OID, exists bool) {
	switch actor := scope.Actor; {
	case actor == nil:
	case name == actor.Name:
		return actor.Role, true
	case actor.Roles.FindByName(name) != nil:
		return actor.Roles.FindByName(name).OID, true
	}
	return 0, false
}

func (b *builder) getOwnerName(object catalog.Securable) string {
	return getRoleName(b.scope, object.GetHeader().GetOwner())
}

func addRoles(b *builder) {
	for _, role := range listRoles(b.scope) {
		isPredefined := role.OID == catalog.OwnerOID
		b.addRow("oid", role.OID, "rolname", role.Name, "rolsuper", role.IsSuperuser, "rolinherit", !role.SkipsInheritance, "rolcreaterole", isPredefined,
			"rolcreatedb", role.CanCreateDatabases, "rolcanlogin", role.CanLogIn, "rolreplication", isPredefined, "rolconnlimit", -1,
			"rolpassword", selectValue(b.table.Kind == catalog.KindView, "********", ""), "rolbypassrls", isPredefined)
		if role.SessionDefaults != nil && b.table.Kind == catalog.KindView {
			b.setColumns("rolconfig", role.SessionDefaults)
		}
	}
}

// formatRoleInItem quotes a name as the output of aclitem does.
func formatRoleInItem(scope catalog.Scope, oid catalog.OID) string {
	name := getRoleName(scope, oid)
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_") != "" {
		return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	return name
}

// formatGrants returns an array of aclitem.
func formatGrants(scope catalog.Scope, grantor catalog.OID, acl catalog.ACL) query.Value {
	var items []query.Value
	for _, grant := range acl {
		text := formatRoleInItem(scope, grant.Grantee) + "="
		for bit, letter := range catalog.PrivilegeLetters {
			text += selectValue(grant.Privileges>>bit&1 != 0, string(letter), "") + selectValue(grant.Grantable>>bit&1 != 0, "*", "")
		}
		items = append(items, query.NewText(text+"/"+formatRoleInItem(scope, grantor)))
	}
	return types.NewArray(types.ACLItem, items)
}

// formatACL returns NULL for the default privileges.
func (b *builder) formatACL(object catalog.Securable, acl catalog.ACL) query.Value {
	if acl == nil {
		return query.Value{}
	}
	return formatGrants(b.scope, object.GetHeader().GetOwner(), acl)
}

// hideObjects omits the table of a running CREATE TABLE AS, and in information_schema what the session has no privilege on.
func (b *builder) hideObjects() {
	if unfinished := b.session.GetUnfinishedTable(); unfinished != 0 {
		b.objects = slices.DeleteFunc(b.objects, func(object catalog.Object) bool { return object.GetHeader().OID == unfinished })
	}
	if b.table.Schema != catalog.InformationSchemaOID {
		return
	}
	actor := b.scope.Actor
	b.objects = slices.DeleteFunc(b.objects, func(object catalog.Object) bool {
		class, header := catalog.GetPrivilegeClass(object), object.GetHeader()
		relation, isRelation := object.(*catalog.Relation)
		switch {
		case b.scope.IsTemporary(object) && header.Schema != b.scope.TemporarySchema:
			return true
		case class.All == 0 || actor.Owns(object):
			return false
		case isRelation:
			return !actor.HasColumnPrivilege(relation, class.All)
		}
		return !actor.HasPrivilege(object, class.All)
	})
}

func addTablePrivileges(b *builder) {
	actor := b.scope.Actor
	for _, table := range b.listRelations() {
		for _, grant := range catalog.GetACL(table) {
			isPublic := grant.Grantee == catalog.PublicRoleOID
			isVisible := actor.Owns(table) || actor.Inherits(grant.Grantee) || isPublic && b.table.Name == "table_privileges"
			for bit, name := range catalog.PrivilegeNames {
				if privilege := catalog.Privileges(1) << bit; isVisible && table.RowType != 0 && grant.Privileges&privilege&^catalog.PrivilegeMaintain != 0 {
					b.addRow("grantor", b.getOwnerName(table), "grantee", selectValue(isPublic, "PUBLIC", getRoleName(b.scope, grant.Grantee)), "privilege_type", name,
						"is_grantable", grant.Grantable&privilege != 0 || grant.Grantee == table.GetOwner(), "with_hierarchy", privilege == catalog.PrivilegeSelect)
					b.setName("table", table, table.Name)
				}
			}
		}
	}
}

// findActor takes the role that is the argument at index, or the current one if that is negative.
func (c *call) findActor(index int) *catalog.Actor {
	if index < 0 {
		return c.scope.Actor
	}
	oid := c.getOID(index)
	if c.arguments[index].Kind() == query.KindText {
		var exists bool
		if oid, exists = findRoleOID(c.scope, c.getText(index)); !exists && c.getText(index) != "public" {
			c.err = query.NewSQLError(sqlstate.UndefinedObject, `role "%s" does not exist`, c.getText(index))
		}
	}
	if oid == c.scope.Actor.Role {
		return c.scope.Actor
	}
	return c.scope.Actor.Roles.NewActor(c.scope.Database, oid)
}

// findSecurable returns nil for an unknown OID.
func (c *call) findSecurable(index int, referenceType *types.Type) catalog.Securable {
	oid, name := c.getOID(index), c.getText(index)
	isName := c.arguments[index].Kind() == query.KindText
	switch {
	case referenceType == nil:
		for _, database := range c.session.GetCatalog().ListDatabases() {
			if selectValue(isName, database.Name == name, database.OID == oid) {
				return database
			}
		}
		if isName {
			c.err = query.NewSQLError(sqlstate.InvalidCatalogName, `database "%s" does not exist`, name)
		}
		return nil
	case isName && referenceType == types.Regnamespace:
		oid, c.err = Resolver{&c.scope}.resolveSimpleName(referenceType, name)
	case isName:
		oid, c.err = Resolver{&c.scope}.ResolveObject(referenceType, name)
	}
	switch object := c.scope.FindObject(oid); {
	case referenceType == types.Regtype && c.scope.GetType(oid) != nil && c.scope.FindTypeByOID(oid) == nil:
		return &catalog.UserType{}
	case referenceType == types.Regprocedure && builtin.FindFunction(oid) != nil:
		return &catalog.Routine{}
	case object != nil:
		return object
	}
	return nil
}

// testPrivileges reports whether holds is true for any element of the list in the last argument.
func (c *call) testPrivileges(allowed catalog.Privileges, holds func(privilege catalog.Privileges, needsOption bool) bool) (isHeld bool) {
	for element := range strings.SplitSeq(c.getText(len(c.arguments)-1), ",") {
		name, needsOption := strings.CutSuffix(strings.ToUpper(strings.TrimSpace(element)), " WITH GRANT OPTION")
		privilege := catalog.ParsePrivilege(name) & allowed
		if privilege == 0 {
			c.err = query.NewSQLError(sqlstate.InvalidParameterValue, `unrecognized privilege type: "%s"`, strings.TrimSpace(element))
		}
		isHeld = isHeld || holds(privilege, needsOption)
	}
	return isHeld
}

func mayGrant(actor *catalog.Actor, object catalog.Securable, privilege catalog.Privileges) bool {
	_, grantable := actor.SumGrants(catalog.GetACL(object))
	return actor.Owns(object) || grantable&privilege != 0
}

// implementPrivilegeTest takes nil as the reference type of a database.
func implementPrivilegeTest(name string, referenceType *types.Type, class catalog.PrivilegeClass) {
	implement(name, func(c *call) any {
		object, actor := c.findSecurable(len(c.arguments)-2, referenceType), c.findActor(len(c.arguments)-3)
		if object == nil {
			return nil
		}
		return c.testPrivileges(class.All, func(privilege catalog.Privileges, needsOption bool) bool {
			return selectValue(needsOption, mayGrant(actor, object, privilege), actor.HasPrivilege(object, privilege))
		})
	})
}

// testColumnPrivileges takes the index of the argument that is the table. The column, if there is one, follows it.
func (c *call) testColumnPrivileges(index int) any {
	table, actor := c.findRelation(index), c.findActor(index-1)
	if table == nil {
		return nil
	}
	var numbers []int
	if index+2 < len(c.arguments) {
		numbers = []int{int(c.arguments[index+1].Integer())}
		if column := table.FindColumn(c.getText(index + 1)); column != nil {
			numbers[0] = column.Number
		} else if c.arguments[index+1].Kind() == query.KindText {
			c.err = query.NewSQLError(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, c.getText(index+1), table.Name)
		} else if numbers[0] > len(table.Columns) {
			return nil
		}
	}
	return c.testPrivileges(catalog.ColumnPrivileges, func(privilege catalog.Privileges, needsOption bool) bool {
		return selectValue(needsOption, mayGrant(actor, table, privilege), actor.HasColumnPrivilege(table, privilege, numbers...))
	})
}

func testMembership(c *call) any {
	actor, group := c.findActor(len(c.arguments)-3), c.findActor(len(c.arguments)-2)
	isHeld := false
	for element := range strings.SplitSeq(strings.ToUpper(c.getText(len(c.arguments)-1)), ",") {
		switch name, option, _ := strings.Cut(strings.TrimSpace(element), " WITH "); {
		case name != "USAGE" && name != "MEMBER" && name != "SET":
			c.err = query.NewSQLError(sqlstate.InvalidParameterValue, `unrecognized privilege type: "%s"`, strings.TrimSpace(element))
		case option != "":
			isHeld = isHeld || actor.IsSuperuser
		default:
			isHeld = isHeld || actor.Role == group.Role || actor.Inherits(group.Role) || name != "USAGE" && actor.CanBecome(group.Role)
		}
	}
	return isHeld
}

func implementPrivileges() {
	implementConstant("has_tablespace_privilege has_language_privilege", true)
	implement("pg_has_role", testMembership)
	implementPrivilegeTest("has_database_privilege", nil, catalog.ClassDatabase)
	implementPrivilegeTest("has_schema_privilege", types.Regnamespace, catalog.ClassSchema)
	implementPrivilegeTest("has_function_privilege", types.Regprocedure, catalog.ClassRoutine)
	implementPrivilegeTest("has_type_privilege", types.Regtype, catalog.ClassType)
	implementPrivilegeTest("has_table_privilege", types.Regclass, catalog.ClassTable)
	implementPrivilegeTest("has_sequence_privilege", types.Regclass, catalog.ClassSequence)
	implement("has_any_column_privilege", func(c *call) any { return c.testColumnPrivileges(len(c.arguments) - 2) })
	implement("has_column_privilege", func(c *call) any { return c.testColumnPrivileges(len(c.arguments) - 3) })
	classes := map[string]catalog.PrivilegeClass{
		"t": {All: catalog.PrivilegeCreate}, "L": {All: catalog.PrivilegeSelect | catalog.PrivilegeUpdate}, "F": {All: catalog.PrivilegeUsage},
		"S": {All: catalog.PrivilegeUsage}, "l": catalog.ClassType, "p": {All: catalog.ParsePrivilege("SET") | catalog.ParsePrivilege("ALTER SYSTEM")},
	}
	implement("acldefault", func(c *call) any {
		return formatGrants(c.scope, c.getOID(1), cmp.Or(catalog.FindPrivilegeClass(c.getText(0)), classes[c.getText(0)]).NewDefaultACL(c.getOID(1)))
	})
	builtin.ImplementRows("aclexplode", explodeACL)
}

func explodeACL(c *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
	scope, items := c.Session.(Session).GetScope(), types.DecodeArray(arguments[0])
	parseRole := func(text string) query.Value {
		oid, _ := findRoleOID(scope, strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(text, `"`), `"`), `""`, `"`))
		return query.NewInteger(int64(oid))
	}
	var rows [][]query.Value
	for _, item := range items.IterateElements() {
		grantee, rest, _ := strings.Cut(string(item.Bytes()), "=")
		letters, grantor, _ := strings.Cut(rest, "/")
		for bit, letter := range catalog.PrivilegeLetters {
			if strings.ContainsRune(letters, letter) {
				rows = append(rows, []query.Value{
					parseRole(grantor), parseRole(grantee), query.NewText(catalog.PrivilegeNames[bit]), types.NewBool(strings.Contains(letters, string(letter)+"*")),
				})
			}
		}
	}
	return iterateRows(rows), nil
}

func addSessionDefaults(b *builder) {
	all := b.session.GetCatalog()
	for _, role := range append(all.Roles.List(), &catalog.Role{OID: catalog.PublicRoleOID}) {
		if role.SessionDefaults != nil {
			b.addRow("setdatabase", 0, "setrole", role.OID, "setconfig", role.SessionDefaults)
		}
		for _, database := range all.ListDatabases() {
			if defaults := database.SessionDefaults[role.OID]; defaults != nil {
				b.addRow("setdatabase", database.OID, "setrole", role.OID, "setconfig", defaults)
			}
		}
	}
}
