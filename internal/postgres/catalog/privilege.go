package catalog

import (
	"cmp"
	"slices"
	"strings"
)

// Privileges is a set of privileges, with the bits of PostgreSQL's AclMode. The values are persisted.
type Privileges uint16

// The privileges.
const (
	PrivilegeInsert Privileges = 1 << iota
	PrivilegeSelect
	PrivilegeUpdate
	PrivilegeDelete
	PrivilegeTruncate
	PrivilegeReferences
	PrivilegeTrigger
	PrivilegeExecute
	PrivilegeUsage
	PrivilegeCreate
	PrivilegeTemporary
	PrivilegeConnect
	PrivilegeMaintain Privileges = 1 << 14

	// ColumnPrivileges can be granted on a column.
	ColumnPrivileges = PrivilegeInsert | PrivilegeSelect | PrivilegeUpdate | PrivilegeReferences
)

// PrivilegeNames and PrivilegeLetters are indexed by the number of a bit.
var PrivilegeNames = strings.Split("INSERT,SELECT,UPDATE,DELETE,TRUNCATE,REFERENCES,TRIGGER,EXECUTE,USAGE,CREATE,TEMPORARY,CONNECT,SET,ALTER SYSTEM,MAINTAIN", ",")

// PrivilegeLetters has the characters of an aclitem.
const PrivilegeLetters = "arwdDxtXUCTcsAm"

// ParsePrivilege returns the privilege with name, in any case, or 0.
func ParsePrivilege(name string) Privileges {
	if name = strings.ToUpper(name); name == "TEMP" {
		return PrivilegeTemporary
	}
	if index := slices.Index(PrivilegeNames, name); index >= 0 {
		return 1 << index
	}
	return 0
}

// PrivilegeClass is a kind of object with privileges. Its Code is the argument of acldefault.
type PrivilegeClass struct {
	Code string
	// All is what an owner has, and Public what every role has, until a GRANT or a REVOKE.
	All, Public Privileges
}

// The classes.
var (
	ClassTable = PrivilegeClass{"r", ColumnPrivileges | PrivilegeDelete | PrivilegeTruncate | PrivilegeTrigger | PrivilegeMaintain, 0}

	ClassSequence = PrivilegeClass{"s", PrivilegeSelect | PrivilegeUpdate | PrivilegeUsage, 0}
	ClassSchema   = PrivilegeClass{"n", PrivilegeUsage | PrivilegeCreate, 0}
	ClassDatabase = PrivilegeClass{"d", PrivilegeCreate | PrivilegeTemporary | PrivilegeConnect, PrivilegeTemporary | PrivilegeConnect}
	ClassRoutine  = PrivilegeClass{"f", PrivilegeExecute, PrivilegeExecute}
	ClassType     = PrivilegeClass{"T", PrivilegeUsage, PrivilegeUsage}
)

// FindPrivilegeClass returns the class with code, or the zero value.
func FindPrivilegeClass(code string) PrivilegeClass {
	for _, class := range [...]PrivilegeClass{ClassTable, ClassSequence, ClassSchema, ClassDatabase, ClassRoutine, ClassType} {
		if class.Code == code {
			return class
		}
	}
	return PrivilegeClass{}
}

// Securable is an Object or a *Database.
type Securable interface{ GetHeader() *Header }

// GetPrivilegeClass returns the zero value for an object without privileges.
func GetPrivilegeClass(object Securable) PrivilegeClass {
	switch object := object.(type) {
	case *Database:
		return ClassDatabase
	case *Schema:
		return ClassSchema
	case *Routine:
		return ClassRoutine
	case *UserType:
		return ClassType
	case *Relation:
		if object.Sequence != nil {
			return ClassSequence
		} else if object.Index == nil {
			return ClassTable
		}
	}
	return PrivilegeClass{}
}

// Grant is one element of an ACL. Its grantor is the owner of the object.
type Grant struct {
	Grantee    OID        `json:"grantee"`
	Privileges Privileges `json:"privileges"`
	// Grantable is the subset of Privileges that was granted WITH GRANT OPTION.
	Grantable Privileges `json:"grantable,omitempty"`
}

// ACL has at most one Grant for each grantee, in the order of their creation. It is immutable.
type ACL []Grant

// NewDefaultACL returns the privileges on an object of c before any GRANT or REVOKE.
func (c PrivilegeClass) NewDefaultACL(owner OID) ACL {
	return ACL{}.Add(Grant{Grantee: PublicRoleOID, Privileges: c.Public}).Add(Grant{Grantee: owner, Privileges: c.All})
}

// GetOwner returns the role that owns the object.
func (h *Header) GetOwner() OID { return cmp.Or(h.OwnerRole, OwnerOID) }

// GetACL returns the privileges on object, also if they are the default.
func GetACL(object Securable) ACL {
	header := object.GetHeader()
	if header.ACL == nil {
		return GetPrivilegeClass(object).NewDefaultACL(header.GetOwner())
	}
	return header.ACL
}

// Find returns the element of grantee, which has no privileges if a lacks it.
func (a ACL) Find(grantee OID) Grant {
	if index := slices.IndexFunc(a, func(grant Grant) bool { return grant.Grantee == grantee }); index >= 0 {
		return a[index]
	}
	return Grant{Grantee: grantee}
}

// replace never returns nil.
func (a ACL) replace(replacement Grant) ACL {
	result := append(ACL{}, a...)
	if index := slices.IndexFunc(a, func(grant Grant) bool { return grant.Grantee == replacement.Grantee }); index >= 0 {
		result[index] = replacement
	} else {
		result = append(result, replacement)
	}
	return slices.DeleteFunc(result, func(grant Grant) bool { return grant.Privileges == 0 })
}

// Add returns a with the privileges of added.
func (a ACL) Add(added Grant) ACL {
	grant := a.Find(added.Grantee)
	return a.replace(Grant{grant.Grantee, grant.Privileges | added.Privileges, grant.Grantable | added.Grantable})
}

// Remove returns a without the privileges and the grant options of removed.
func (a ACL) Remove(removed Grant) ACL {
	grant := a.Find(removed.Grantee)
	return a.replace(Grant{grant.Grantee, grant.Privileges &^ removed.Privileges, grant.Grantable &^ (removed.Privileges | removed.Grantable)})
}

// ReplaceGrantee gives the privileges of former to successor. It keeps nil.
func (a ACL) ReplaceGrantee(former, successor OID) (result ACL) {
	for _, grant := range a {
		if grant.Grantee == former {
			grant.Grantee = successor
		}
		result = result.Add(grant)
	}
	if a != nil && result == nil {
		return ACL{}
	}
	return result
}

// DefaultPrivileges is the effect of ALTER DEFAULT PRIVILEGES on the later objects of one role and one class.
type DefaultPrivileges struct {
	OID  OID `json:"oid"`
	Role OID `json:"role"`
	// Schema is 0 if ACL replaces the default of Class. Otherwise ACL adds to it, for the objects of that schema.
	Schema OID `json:"schema,omitempty"`
	// Class is a PrivilegeClass.Code.
	Class string `json:"class"`
	ACL   ACL    `json:"acl"`
}
