package types

import (
	"strings"

	"quorate/internal/query"
)

// The types of extensions. Their OIDs are stored.
var (
	Citext = declareExtensionType(15010, Type{Name: "citext", Category: CategoryString, CollationOID: defaultCollationOID, Collation: CollationCaseless})
	Hstore = declareExtensionType(15012, Type{Name: "hstore", Category: categoryUserDefined, Collation: CollationJSONB})
)

const (
	defaultCollationOID OID      = 100
	categoryUserDefined Category = 'U'
)

var typesByExtension = map[string][]*Type{}

// declareExtensionType declares the only type of the extension with the same name, and its array with the next OID.
func declareExtensionType(oid OID, t Type) *Type {
	t.OID, t.SQLName, t.Extension, t.Length, t.Kind, t.Storage = oid, t.Name, t.Name, -1, KindBase, query.KindText
	t.Array = &Type{OID: oid + 1, Name: "_" + t.Name, SQLName: t.Name + "[]", Extension: t.Name, Length: -1, Kind: KindBase,
		Category: CategoryArray, CollationOID: t.CollationOID, Element: &t}
	typesByOID[oid], typesByOID[oid+1], typesByExtension[t.Name] = &t, t.Array, []*Type{&t, t.Array}
	return &t
}

func implementExtensionTypes() {
	Citext.codec, Hstore.codec = textCodec, hstoreCodec
	Citext.Array.implementArray()
	Hstore.Array.implementArray()
}

// ListExtensionTypes returns the types that an extension creates, with their arrays. The caller must not change the slice.
func ListExtensionTypes(extension string) []*Type { return typesByExtension[extension] }

// FindExtensionType returns the type of an extension whose pg_type.typname is name, or nil.
func FindExtensionType(name string) *Type {
	for _, t := range typesByExtension[strings.TrimPrefix(name, "_")] {
		if t.Name == name {
			return t
		}
	}
	return nil
}
