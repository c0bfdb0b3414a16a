package api

import "slices"

// Role is a user's level of access. Each role includes the ones before it.
type Role string

// The roles.
const (
	RoleRead  Role = "read"
	RoleWrite Role = "write"
	RoleAdmin Role = "admin"
)

// DefaultUser is the name of the initial administrator.
const DefaultUser = "quorate"

var orderedRoles = []Role{RoleRead, RoleWrite, RoleAdmin}

// IsValid reports whether r is one of the roles.
func (r Role) IsValid() bool { return slices.Contains(orderedRoles, r) }

// Includes reports whether r grants everything that required grants.
func (r Role) Includes(required Role) bool {
	return required.IsValid() && slices.Index(orderedRoles, r) >= slices.Index(orderedRoles, required)
}

// User is a user without its credential.
type User struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}
