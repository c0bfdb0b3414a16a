package catalog

import (
	"slices"
)

// The roles that every cluster has, beside OwnerOID.
const (
	// PublicRoleOID stands for every role in a Grant.
	PublicRoleOID       OID = 0
	DatabaseOwnerOID    OID = 6171
	ReadAllDataRoleOID  OID = 6181
	WriteAllDataRoleOID OID = 6182
	// UnnamedRoleOID is the role of a user that no statement has named. It owns nothing and has no grants.
	UnnamedRoleOID OID = 11
)

// OwnerName is the name of the role with OwnerOID.
const OwnerName = "postgres"

// Role is a user or a group. All databases share the roles. Passwords belong to the users of the cluster instead.
type Role struct {
	OID  OID    `json:"oid"`
	Name string `json:"name"`
	// IsImplicit marks a role that a grant or a change of ownership has created. If a user with its name may change the
	// schema, that user remains a superuser.
	IsImplicit         bool `json:"is_implicit,omitempty"`
	IsSuperuser        bool `json:"is_superuser,omitempty"`
	CanLogIn           bool `json:"can_log_in,omitempty"`
	CanCreateDatabases bool `json:"can_create_databases,omitempty"`
	// SkipsInheritance is NOINHERIT, the default of later memberships.
	SkipsInheritance bool         `json:"skips_inheritance,omitempty"`
	Memberships      []Membership `json:"memberships,omitempty"`
	Comment          string       `json:"comment,omitempty"`
	// SessionDefaults holds the settings of ALTER ROLE, as name=value.
	SessionDefaults []string `json:"session_defaults,omitempty"`
}

// Membership makes a role a member of Group.
type Membership struct {
	Group    OID  `json:"group"`
	Inherits bool `json:"inherits"`
}

var predefinedRoles = []*Role{
	{OID: OwnerOID, Name: OwnerName, IsImplicit: true, CanLogIn: true, IsSuperuser: true, CanCreateDatabases: true},
	{OID: DatabaseOwnerOID, Name: "pg_database_owner"}, {OID: ReadAllDataRoleOID, Name: "pg_read_all_data"},
	{OID: WriteAllDataRoleOID, Name: "pg_write_all_data"},
}

// Roles holds the roles of a cluster. The zero value has only the predefined ones.
type Roles struct {
	// version is the Row.Version of defined.
	version uint64
	defined []*Role
}

// List returns the roles, sorted by OID.
func (r Roles) List() []*Role { return slices.Concat(predefinedRoles, r.defined) }

func (r Roles) findRole(matches func(*Role) bool) *Role {
	for _, roles := range [...][]*Role{predefinedRoles, r.defined} {
		if index := slices.IndexFunc(roles, matches); index >= 0 {
			return roles[index]
		}
	}
	return nil
}

// FindByName returns the role with the given name, or nil.
func (r Roles) FindByName(name string) *Role {
	return r.findRole(func(role *Role) bool { return role.Name == name })
}

// FindByOID returns the role with the given OID, or nil.
func (r Roles) FindByOID(oid OID) *Role {
	return r.findRole(func(role *Role) bool { return role.OID == oid })
}

// ListGroups returns member and the roles that it belongs to, directly or not. With needsInheritance, it follows only the
// memberships that pass on privileges.
func (r Roles) ListGroups(member OID, needsInheritance bool) []OID {
	groups := []OID{member}
	for index := 0; index < len(groups); index++ {
		if role := r.FindByOID(groups[index]); role != nil {
			for _, membership := range role.Memberships {
				if (membership.Inherits || !needsInheritance) && !slices.Contains(groups, membership.Group) {
					groups = append(groups, membership.Group)
				}
			}
		}
	}
	return groups
}

// rolesKey is the key of the row that has all roles.
var rolesKey = RowKey{OID: 1}

// PutRole adds role, or replaces the one with its OID. The caller must not change it afterwards.
func (e *Editor) PutRole(role *Role) {
	e.DeleteRole(role.OID)
	e.Roles.defined = append(e.Roles.defined, role)
	slices.SortFunc(e.Roles.defined, func(left, right *Role) int { return int(left.OID) - int(right.OID) })
}

// DeleteRole removes a role, whatever references it.
func (e *Editor) DeleteRole(oid OID) {
	e.Roles = Roles{e.Version, slices.DeleteFunc(slices.Clone(e.Roles.defined), func(role *Role) bool { return role.OID == oid })}
	e.changedKeys[rolesKey] = true
}

// ListSessionDefaults returns the settings with which the sessions of user start, as name=value. A later one prevails.
func (r Roles) ListSessionDefaults(database *Database, user string) []string {
	role := r.FindByName(user)
	if role == nil {
		return database.SessionDefaults[PublicRoleOID]
	}
	return slices.Concat(database.SessionDefaults[PublicRoleOID], role.SessionDefaults, database.SessionDefaults[role.OID])
}
