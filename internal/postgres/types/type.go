package types

import (
	"strings"

	"quorate/internal/query"
)

// Value is a SQL value in the stored encoding of its type.
type Value = query.Value

// Kind is pg_type.typtype.
type Kind byte

// The kinds of types. An array has KindBase.
const (
	KindBase       Kind = 'b'
	KindComposite  Kind = 'c'
	KindDomain     Kind = 'd'
	KindEnum       Kind = 'e'
	KindPseudo     Kind = 'p'
	KindRange      Kind = 'r'
	KindMultirange Kind = 'm'
)

// Category is pg_type.typcategory, which guides the resolution of overloads.
type Category byte

// The categories that code distinguishes.
const (
	CategoryArray     Category = 'A'
	CategoryBoolean   Category = 'B'
	CategoryComposite Category = 'C'
	CategoryDateTime  Category = 'D'
	CategoryEnum      Category = 'E'
	CategoryNumeric   Category = 'N'
	CategoryPseudo    Category = 'P'
	CategoryString    Category = 'S'
	CategoryTimespan  Category = 'T'
	CategoryUnknown   Category = 'X'
)

// Type describes a data type. It is immutable. Each built-in type has one instance, so pointers to those can be
// compared; compare other types by OID.
type Type struct {
	OID OID
	// Name is pg_type.typname, such as "int4", and SQLName is the result of format_type, such as "integer".
	Name, SQLName string
	// Length is pg_type.typlen: the size of PostgreSQL's representation, or a negative number if that varies.
	Length      int16
	Kind        Kind
	Category    Category
	IsPreferred bool
	// CollationOID is pg_type.typcollation. It is 0 unless the type accepts COLLATE.
	CollationOID OID
	// Element is nil unless the type is an array. Array is nil if no array of the type exists.
	Element, Array *Type
	// Base is the underlying type of a domain, and never a domain itself.
	Base         *Type
	BaseModifier Modifier
	// Labels lists the values of an enum in sort order.
	Labels []EnumLabel
	// Fields lists the attributes of a composite type.
	Fields []Field
	// Subtype is the type of the bounds of a range, and Multirange its multirange. Range is that of a multirange.
	Subtype, Multirange, Range *Type
	// Extension names the extension that must be installed for the type to be visible. It is in that extension's schema.
	Extension string

	// Storage is the storage class of the values. That of a float is KindReal, although NaN is a text.
	Storage query.Kind
	// Collation is the SQLite collation under which values compare as in PostgreSQL.
	Collation Collation

	codec *codec // It is nil if the type is not implemented.
}

// EnumLabel is one value of an enum.
type EnumLabel struct {
	Name string
	// Position is pg_enum.enumsortorder. It is the stored value, so it cannot change.
	Position float64
}

// Field is one attribute of a composite type.
type Field struct {
	Name     string
	Type     *Type
	Modifier Modifier
}

// IsSupported reports whether values of t can exist.
func (t *Type) IsSupported() bool { return t.codec != nil }

// IsPolymorphic reports whether t is a pseudo-type such as anyelement, which a call resolves. "any" is not.
func (t *Type) IsPolymorphic() bool {
	return t.Kind == KindPseudo && t != Any && strings.HasPrefix(t.Name, "any")
}

// GetBase returns the underlying type of a domain, or else t.
func (t *Type) GetBase() *Type {
	if t.Base != nil {
		return t.Base
	}
	return t
}

// NeedsCatalog reports whether the formats of t depend on the objects of a database. Those of any other type need
// only the settings in a Context.
func (t *Type) NeedsCatalog() bool {
	if t.Element != nil {
		return t.Element.NeedsCatalog()
	}
	return t.OID >= FirstUserOID || t == Record || t.IsObjectReference()
}

// IsObjectReference reports whether t is one of the aliases of oid, such as regclass.
func (t *Type) IsObjectReference() bool {
	return t.OID < FirstUserOID && t.Element == nil && strings.HasPrefix(t.Name, "reg")
}

// String returns SQLName.
func (t *Type) String() string { return t.SQLName }

// UserType names a type of a database and its array type.
type UserType struct {
	OID, ArrayOID OID
	// SQLName is Name, quoted as needed.
	Name, SQLName, ArrayName string
}

// NewEnum returns an enum with its array type. labels must be in sort order.
func NewEnum(names UserType, labels []EnumLabel) *Type {
	return names.complete(Type{Length: 4, Kind: KindEnum, Category: CategoryEnum, Labels: labels, Storage: query.KindReal, codec: enumCodec})
}

// NewDomain returns a domain over base with its array type. Only the formats of an array or record check the
// domain's constraints; see Context.ConvertToDomain.
func NewDomain(names UserType, base *Type, modifier Modifier) *Type {
	base = base.GetBase()
	return names.complete(Type{Length: base.Length, Kind: KindDomain, Category: base.Category, CollationOID: base.CollationOID,
		Base: base, BaseModifier: modifier, Storage: base.Storage, Collation: base.Collation, codec: base.codec})
}

// NewComposite returns a composite type, such as the row type of a table, with its array type.
func NewComposite(names UserType, fields []Field) *Type {
	return names.complete(Type{Length: -1, Kind: KindComposite, Category: CategoryComposite, Fields: fields,
		Storage: Record.Storage, Collation: Record.Collation, codec: Record.codec})
}

func (names UserType) complete(t Type) *Type {
	t.OID, t.Name, t.SQLName = names.OID, names.Name, names.SQLName
	t.Array = &Type{OID: names.ArrayOID, Name: names.ArrayName, SQLName: names.SQLName + "[]", Length: -1, Kind: KindBase,
		Category: CategoryArray, CollationOID: t.CollationOID, Element: &t}
	t.Array.implementArray()
	return &t
}

func (t *Type) implementArray() {
	if t.Element.IsSupported() {
		t.Storage, t.Collation, t.codec = query.KindText, CollationArray, arrayCodec
	}
}
