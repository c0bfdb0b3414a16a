package api

import "slices"

// Role is a user's set of permissions.
type Role string

// The roles.
const (
	RoleMonitor Role = "monitor" // Status, metrics and statement statistics, but no rows.
	RoleBackup  Role = "backup"  // RoleMonitor and backups.
	RoleRead    Role = "read"    // RoleMonitor and reads.
	RoleDML     Role = "dml"     // RoleRead and changes to rows.
	RoleWrite   Role = "write"   // RoleDML and changes to the schema.
	RoleAdmin   Role = "admin"
)

// RoleNames lists the roles for a message.
const RoleNames = "monitor, backup, read, dml, write or admin"

// DefaultUser is the name of the initial administrator.
const DefaultUser = "quorate"

// orderedRoles holds the roles that include all roles before them.
var orderedRoles = []Role{RoleMonitor, RoleRead, RoleDML, RoleWrite, RoleAdmin}

// IsValid reports whether r is one of the roles.
func (r Role) IsValid() bool { return r == RoleBackup || slices.Contains(orderedRoles, r) }

// Includes reports whether r grants everything that required grants.
func (r Role) Includes(required Role) bool {
	switch {
	case required == RoleBackup:
		return r == RoleBackup || r == RoleAdmin
	case r == RoleBackup:
		return required == RoleMonitor
	}
	return required.IsValid() && slices.Index(orderedRoles, r) >= slices.Index(orderedRoles, required)
}

// User is a user without its credential.
type User struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}
