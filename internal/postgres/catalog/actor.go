package catalog

import (
	"fmt"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Actor is the role as which a statement runs, in one database. It is immutable. A nil *Actor may do anything.
type Actor struct {
	// Name is the result of current_user.
	Name        string
	Role        OID
	IsSuperuser bool
	Roles       Roles
	// Key is equal for two actors that have the same privileges under one version of a database. It is empty for a superuser.
	Key string
	// groups holds the roles whose privileges the actor has.
	groups []OID
}

// NewActor returns the actor with the privileges of a role.
func (r Roles) NewActor(database *Database, oid OID) *Actor {
	role := r.FindByOID(oid)
	if role == nil {
		return &Actor{Role: oid, Roles: r, Key: "unknown"}
	}
	actor := &Actor{Name: role.Name, Role: oid, IsSuperuser: role.IsSuperuser, Roles: r}
	if !actor.IsSuperuser {
		actor.Key, actor.groups = fmt.Sprint(oid, r.version), r.ListGroups(oid, true)
	}
	if database != nil && slices.Contains(actor.groups, database.GetOwner()) {
		actor.groups = append(actor.groups, DatabaseOwnerOID)
	}
	return actor
}

// NewUserActor returns the actor for a user of the cluster. A user without a role here has the privileges of
// pg_read_all_data and pg_write_all_data, within the limits of its role in the cluster.
func (r Roles) NewUserActor(database *Database, name string, mayChangeSchema bool) *Actor {
	switch role := r.FindByName(name); {
	case role == nil && mayChangeSchema:
		return &Actor{Name: name, Role: UnnamedRoleOID, IsSuperuser: true, Roles: r}
	case role == nil:
		return &Actor{Name: name, Role: UnnamedRoleOID, Roles: r, Key: "unnamed", groups: []OID{ReadAllDataRoleOID, WriteAllDataRoleOID}}
	case role.IsImplicit && mayChangeSchema:
		return &Actor{Name: name, Role: role.OID, IsSuperuser: true, Roles: r}
	default:
		return r.NewActor(database, role.OID)
	}
}

// IsRestricted reports whether privileges apply to a.
func (a *Actor) IsRestricted() bool { return a != nil && !a.IsSuperuser }

// GetKey returns a.Key, or that of a superuser for nil.
func (a *Actor) GetKey() string {
	if a == nil {
		return ""
	}
	return a.Key
}

// Inherits reports whether a has the privileges of role.
func (a *Actor) Inherits(role OID) bool { return !a.IsRestricted() || slices.Contains(a.groups, role) }

// CanBecome reports whether a may pass role to SET ROLE.
func (a *Actor) CanBecome(role OID) bool {
	return !a.IsRestricted() || slices.Contains(a.Roles.ListGroups(a.Role, false), role)
}

// Owns reports whether a may alter and drop object.
func (a *Actor) Owns(object Securable) bool { return a.Inherits(object.GetHeader().GetOwner()) }

// SumGrants returns the privileges that acl gives a, and those that it may grant.
func (a *Actor) SumGrants(acl ACL) (held, grantable Privileges) {
	for _, grant := range acl {
		if grant.Grantee == PublicRoleOID || a.Inherits(grant.Grantee) {
			held, grantable = held|grant.Privileges, grantable|grant.Grantable
		}
	}
	return held, grantable
}

// GetPrivileges returns what a may do with the whole of object.
func (a *Actor) GetPrivileges(object Securable) Privileges {
	class, header := GetPrivilegeClass(object), object.GetHeader()
	if !a.IsRestricted() {
		return class.All
	}
	held, _ := a.SumGrants(GetACL(object))
	isSystem := class != ClassDatabase && header.OID < FirstUserOID && header.OID != PublicSchemaOID
	readsAll, writesAll := a.Inherits(ReadAllDataRoleOID) || isSystem, a.Inherits(WriteAllDataRoleOID) && !isSystem
	if readsAll {
		held |= PrivilegeSelect
	}
	if writesAll {
		held |= PrivilegeInsert | PrivilegeUpdate | PrivilegeDelete
	}
	if class == ClassSchema && (readsAll || writesAll) {
		held |= PrivilegeUsage
	}
	return held & class.All
}

// HasPrivilege reports whether a has any of privileges on the whole of object.
func (a *Actor) HasPrivilege(object Securable, privileges Privileges) bool {
	return !a.IsRestricted() || a.GetPrivileges(object)&privileges != 0
}

// HasColumnPrivilege reports whether a has any of privileges on each of the columns with the given numbers, or on any
// column if there are none.
func (a *Actor) HasColumnPrivilege(relation *Relation, privileges Privileges, numbers ...int) bool {
	isGranted := func(column *Column) bool {
		held, _ := a.SumGrants(column.ACL)
		return held&privileges != 0
	}
	switch {
	case a.HasPrivilege(relation, privileges):
		return true
	case len(numbers) == 0:
		return slices.ContainsFunc(relation.ListColumns(), isGranted)
	}
	return !slices.ContainsFunc(numbers, func(number int) bool {
		return number < 1 || number > len(relation.Columns) || !isGranted(relation.GetColumn(number))
	})
}

// KindNames holds the words with which messages name relations.
var KindNames = map[RelationKind]string{
	KindTable: "table", KindView: "view", KindIndex: "index", KindSequence: "sequence", KindMaterializedView: "materialized view", KindComposite: "composite type",
}

// DescribeSecurable returns the kind and the name of object.
func DescribeSecurable(object Securable) string {
	kind := "extension"
	switch object := object.(type) {
	case *Database:
		kind = "database"
	case *Schema:
		kind = "schema"
	case *Routine:
		kind = "function"
	case *UserType:
		kind = "type"
	case *Relation:
		kind = KindNames[object.GetVisibleKind()]
	}
	return kind + " " + object.GetHeader().Name
}

// NewDenial returns the error for a missing privilege on object.
func NewDenial(object Securable) *query.Error {
	return query.NewSQLError(sqlstate.InsufficientPrivilege, "permission denied for %s", DescribeSecurable(object))
}

// CheckPrivilege fails unless a has any of privileges on the whole of object.
func (a *Actor) CheckPrivilege(object Securable, privileges Privileges) error {
	if !a.HasPrivilege(object, privileges) {
		return NewDenial(object)
	}
	return a.checkRowSecurity(object)
}

// checkRowSecurity refuses what PostgreSQL would run without showing or accepting any row.
func (a *Actor) checkRowSecurity(object Securable) error {
	if table, isRelation := object.(*Relation); isRelation && table.HasRowSecurity && !a.Owns(table) {
		return query.NewSQLError(sqlstate.FeatureNotSupported, `row-level security is not supported: only the owner of table "%s" can use it`, table.Name)
	}
	return nil
}

// CheckColumnPrivilege is CheckPrivilege for HasColumnPrivilege.
func (a *Actor) CheckColumnPrivilege(relation *Relation, privileges Privileges, numbers ...int) error {
	if !a.HasColumnPrivilege(relation, privileges, numbers...) {
		return NewDenial(relation)
	}
	return a.checkRowSecurity(relation)
}

// CheckSchemaUsage fails unless the actor of s may name object.
func (s Scope) CheckSchemaUsage(object Securable) error {
	if !s.Actor.IsRestricted() {
		return nil
	}
	return s.Actor.CheckPrivilege(s.FindSchemaByOID(object.GetHeader().Schema), PrivilegeUsage)
}
