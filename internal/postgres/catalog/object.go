package catalog

import "slices"

// OID identifies an object. It is unique in its database.
type OID = uint32

// The OIDs that are fixed. Each database has its own schema with PublicSchemaOID.
const (
	OwnerOID             OID = 10
	SystemSchemaOID      OID = 11
	PublicSchemaOID      OID = 2200
	InformationSchemaOID OID = 13000
	FirstUserOID         OID = 16384
)

// AccessMethodOIDs holds pg_am.oid by name.
var AccessMethodOIDs = map[string]OID{"heap": 2, "btree": 403, "hash": 405, "gist": 783, "gin": 2742, "brin": 3580, "spgist": 4000}

// Object is a *Schema, a *Relation, a *UserType, a *Routine, a *Trigger or an *Extension.
type Object interface {
	GetHeader() *Header
	// ListReferences returns the other objects that must exist for as long as this one does.
	ListReferences() []Reference
}

// Header holds what every object has. The JSON names in this package are persisted and cannot change.
type Header struct {
	OID  OID    `json:"oid"`
	Name string `json:"name"`
	// Schema is 0 for a schema or a database.
	Schema  OID    `json:"schema,omitempty"`
	Comment string `json:"comment,omitempty"`
	// OwnerRole is 0 for OwnerOID. ACL is nil until a GRANT or a REVOKE names the object. See GetOwner and GetACL.
	OwnerRole OID `json:"owner,omitempty"`
	ACL       ACL `json:"acl,omitzero"`
	// version is the Row.Version of the object.
	version uint64
}

// GetHeader implements Object.
func (h *Header) GetHeader() *Header { return h }

// Reference names an object, or one column of a relation.
type Reference struct {
	OID OID `json:"oid"`
	// Column is 0 for the whole object.
	Column int `json:"column,omitempty"`
}

// Schema is a namespace of relations and types.
type Schema struct {
	Header
	// SessionID is 0 unless the schema holds the temporary objects of that session.
	SessionID uint64 `json:"session_id,omitempty"`
}

// ListReferences implements Object.
func (*Schema) ListReferences() []Reference { return nil }

// Expression is a stored expression, or the query of a view. It is compiled at each use.
type Expression struct {
	// SQL is PostgreSQL's text. Its names resolve in Database.GetExpressionScope.
	SQL string `json:"sql"`
	// SearchPath holds the schemas of the statement that defined it.
	SearchPath []OID `json:"search_path,omitempty"`
	// References lists the relations, columns and user types that SQL uses.
	References []Reference `json:"references,omitempty"`
}

func (e *Expression) appendReferences(references []Reference) []Reference {
	if e == nil {
		return references
	}
	return append(references, e.References...)
}

// UserType is an enum or a domain.
type UserType struct {
	Header
	ArrayOID OID `json:"array_oid"`
	// Labels is sorted by Position.
	Labels []EnumLabel `json:"labels"`
	// Domain is nil for an enum.
	Domain *Domain `json:"domain,omitempty"`
}

// Domain is the definition of a domain over a built-in type. Its expressions have no References.
type Domain struct {
	Base     OID         `json:"base"`
	Modifier int32       `json:"modifier"`
	Default  *Expression `json:"default,omitempty"`
	// Constraints holds checks over UserType.NewValueTable, and at most one NOT NULL.
	Constraints []Constraint `json:"constraints,omitempty"`
}

// IsNotNull reports whether d has the constraint NOT NULL.
func (d *Domain) IsNotNull() bool {
	return slices.ContainsFunc(d.Constraints, func(constraint Constraint) bool { return constraint.Kind == ConstraintNotNull })
}

// NewValueTable returns a table with the OID of the domain t, whose only column is the VALUE of its checks.
func (t *UserType) NewValueTable() *Relation {
	return &Relation{Header: t.Header, Kind: KindTable, Columns: []Column{{Number: 1, Name: "value", Type: t.Domain.Base, Modifier: t.Domain.Modifier}}}
}

// EnumLabel is one value of an enum type.
type EnumLabel struct {
	OID  OID    `json:"oid"`
	Name string `json:"name"`
	// Position is the stored form of the value, and never changes.
	Position float64 `json:"position"`
}

// ListReferences implements Object.
func (t *UserType) ListReferences() []Reference {
	if t.Domain != nil && IsDroppable(t.Domain.Base) {
		return []Reference{{OID: t.Schema}, {OID: t.Domain.Base}}
	}
	return []Reference{{OID: t.Schema}}
}
