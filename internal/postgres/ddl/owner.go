package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/sql/sqlstate"
)

// getCreator returns the owner of new objects. A user that is a superuser only by its role in the cluster creates them
// as postgres, so that a dump needs no further role.
func (c *change) getCreator() catalog.OID {
	actor := c.Scope.Actor
	if actor == nil {
		return catalog.OwnerOID
	}
	if role := actor.Roles.FindByOID(actor.Role); role == nil || role.IsImplicit && actor.IsSuperuser {
		return catalog.OwnerOID
	}
	return actor.Role
}

// findParentTable returns the table of an index or of an owned sequence, or nil.
func (c *change) findParentTable(object catalog.Securable) *catalog.Relation {
	switch relation, _ := object.(*catalog.Relation); {
	case relation == nil:
	case relation.Index != nil:
		return c.getRelation(relation.Index.Table)
	case relation.Sequence != nil:
		return c.getRelation(relation.Sequence.Owner.OID)
	}
	return nil
}

// initializePrivileges gives a new object its owner, unless it has one, and its default privileges.
func (c *change) initializePrivileges(object catalog.Object) {
	header, class := object.GetHeader(), catalog.GetPrivilegeClass(object)
	if table := c.findParentTable(object); table != nil {
		header.OwnerRole = table.OwnerRole
	} else if header.OwnerRole == 0 && c.getCreator() != catalog.OwnerOID {
		header.OwnerRole = c.getCreator()
	}
	if len(c.Scope.DefaultPrivileges) == 0 || class.All == 0 {
		return
	}
	owner := header.GetOwner()
	global, initial := findDefaultPrivileges(c.Scope.Database, owner, 0, class)
	acl, roles := global.ACL, []catalog.OID{owner}
	if actor := c.Scope.Actor; actor != nil && owner == catalog.OwnerOID && actor.Role != owner { // See getCreator.
		if own, _ := findDefaultPrivileges(c.Scope.Database, actor.Role, 0, class); own.OID != 0 {
			acl = own.ACL.ReplaceGrantee(actor.Role, owner)
		}
		roles = append(roles, actor.Role)
	}
	for _, role := range roles {
		if added, _ := findDefaultPrivileges(c.Scope.Database, role, header.Schema, class); header.Schema != 0 {
			for _, grant := range added.ACL {
				acl = acl.Add(grant)
			}
		}
	}
	if acl = sortGrants(acl); !slices.Equal(acl, initial) {
		header.ACL = append(catalog.ACL{}, acl...)
	}
}

func (c *change) resolveNewOwner(specification *ast.RoleSpec) catalog.OID {
	role := c.resolveRole(specification)
	if !c.Scope.Actor.CanBecome(role.OID) {
		fail(sqlstate.InsufficientPrivilege, `must be able to SET ROLE "%s"`, role.Name)
	}
	return role.OID
}

// setOwner includes the indexes and the sequences of a table.
func setOwner(c *change, object catalog.Securable, owner catalog.OID) {
	oid, former := object.GetHeader().OID, object.GetHeader().GetOwner()
	if former == owner {
		return
	}
	c.editHeader(object, func(header *catalog.Header) {
		header.OwnerRole, header.ACL = owner, header.ACL.ReplaceGrantee(former, owner)
	})
	if _, isRelation := object.(*catalog.Relation); isRelation {
		for _, dependent := range c.Scope.ListDependents(oid) {
			if table := c.findParentTable(dependent); table != nil && table.OID == oid {
				setOwner(c, dependent, owner)
			}
		}
	}
}

func alterOwner(c *change, statement *ast.AlterOwnerStmt) string {
	if composite := findComposite(c, statement.ObjectType, statement.Object.GetList().GetItems()); composite != nil {
		alterRelationOwner(c, composite, statement.Newowner)
		return "ALTER TYPE"
	}
	object := resolveSecurable(c, statement.ObjectType, statement.Object)
	c.requireOwner(object)
	setOwner(c, object, c.resolveNewOwner(statement.Newowner))
	return formatTag("ALTER", statement.ObjectType)
}

func alterRelationOwner(c *change, relation *catalog.Relation, specification *ast.RoleSpec) {
	switch owner := c.resolveNewOwner(specification); {
	case owner == relation.GetOwner():
	case relation.Index != nil:
		c.addNotice(sqlstate.WrongObjectType, `cannot change owner of index "%s"`, relation.Name).Severity = "WARNING"
	case c.findParentTable(relation) != nil:
		fail(sqlstate.FeatureNotSupported, `cannot change owner of sequence "%s"`, relation.Name)
	default:
		setOwner(c, relation, owner)
	}
}

// visitSecurables calls visit for the databases and the objects of the current one that name a role of nodes.
func visitSecurables(c *change, nodes []*ast.Node, visit func(object catalog.Securable, role catalog.OID)) {
	for _, node := range nodes {
		role := c.findExistingRole(node.GetRoleSpec(), false)
		if role.OID < catalog.FirstUserOID {
			fail(sqlstate.DependentObjectsStillExist, "the objects of role %s are required by the database system", role.Name)
		}
		for _, database := range c.editor.ListDatabases() {
			if namesRole(database, role.OID) {
				visit(database, role.OID)
			}
		}
		for _, object := range catalog.ListObjects[catalog.Object](c.Scope.Database) {
			if namesRole(object, role.OID) {
				visit(object, role.OID)
			}
		}
	}
}

func reassignOwned(c *change, statement *ast.ReassignOwnedStmt) string {
	c.requireSuperuser("reassign objects")
	owner := c.resolveNewOwner(statement.Newrole)
	visitSecurables(c, statement.Roles, func(object catalog.Securable, role catalog.OID) {
		if object.GetHeader().GetOwner() == role {
			setOwner(c, object, owner)
		}
	})
	return "REASSIGN OWNED"
}

func dropOwned(c *change, statement *ast.DropOwnedStmt) string {
	c.requireSuperuser("drop objects")
	var targets []part
	visitSecurables(c, statement.Roles, func(object catalog.Securable, role catalog.OID) {
		class, header := catalog.GetPrivilegeClass(object), object.GetHeader()
		if header.GetOwner() == role && class != catalog.ClassDatabase {
			targets = append(targets, part{oid: header.OID})
			return
		}
		g := grantChange{GrantStmt: &ast.GrantStmt{}, grantees: []catalog.OID{role}, privileges: class.All}
		if header.ACL != nil {
			c.editHeader(object, func(header *catalog.Header) { header.ACL = g.applyTo(header.ACL, class.All) })
		}
		if class == catalog.ClassTable {
			c.editRelation(header.OID, g.applyToColumns)
		}
	})
	for _, node := range statement.Roles {
		role := c.findExistingRole(node.GetRoleSpec(), false).OID
		c.deleteDefaultPrivileges(func(defaults catalog.DefaultPrivileges) bool { return defaults.Role == role })
		for index := range c.Scope.DefaultPrivileges {
			defaults := &c.Scope.DefaultPrivileges[index]
			defaults.ACL = defaults.ACL.Remove(defaults.ACL.Find(role))
		}
	}
	c.deleteDefaultPrivileges(func(defaults catalog.DefaultPrivileges) bool {
		_, initial := findDefaultPrivileges(c.Scope.Database, defaults.Role, defaults.Schema, catalog.FindPrivilegeClass(defaults.Class))
		return slices.Equal(defaults.ACL, initial)
	})
	dropParts(c, targets, statement.Behavior)
	return "DROP OWNED"
}
