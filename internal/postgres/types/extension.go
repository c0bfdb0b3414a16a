package types

import (
	"cmp"
	"slices"

	"quorate/internal/query"
)

// The types of extensions. Their OIDs are stored.
var (
	Citext = declareExtensionType(15010, Type{Name: "citext", Category: CategoryString, CollationOID: defaultCollationOID, Collation: CollationCaseless})
	Hstore = declareExtensionType(15012, Type{Name: "hstore", Category: categoryUserDefined, Collation: CollationJSONB})
	Ltree  = declareExtensionType(15014, Type{Name: "ltree", Category: categoryUserDefined})
	Lquery = declareExtensionType(15016, Type{Name: "lquery", Extension: "ltree", Category: categoryUserDefined})
)

const (
	defaultCollationOID OID      = 100
	categoryUserDefined Category = 'U'
)

var typesByExtension = map[string][]*Type{}

// declareExtensionType declares t, and its array with the next OID. By default, its extension has the same name.
func declareExtensionType(oid OID, t Type) *Type {
	t.OID, t.SQLName, t.Extension, t.Length, t.Kind, t.Storage = oid, t.Name, cmp.Or(t.Extension, t.Name), -1, KindBase, query.KindText
	t.Array = &Type{OID: oid + 1, Name: "_" + t.Name, SQLName: t.Name + "[]", Extension: t.Extension, Length: -1, Kind: KindBase,
		Category: CategoryArray, CollationOID: t.CollationOID, Element: &t}
	typesByOID[oid], typesByOID[oid+1], typesByExtension[t.Extension] = &t, t.Array, append(typesByExtension[t.Extension], &t, t.Array)
	return &t
}

func implementExtensionTypes() {
	Citext.codec, Hstore.codec = textCodec, hstoreCodec
	Ltree.codec, Lquery.codec = newVersionedCodec(parseLtreeText, appendLtreeText), newVersionedCodec(parseLqueryText, textCodec.appendText)
	for _, t := range []*Type{Citext, Hstore, Ltree, Lquery} {
		t.Array.implementArray()
	}
}

// ListExtensionTypes returns the types that an extension creates, with their arrays. The caller must not change the slice.
func ListExtensionTypes(extension string) []*Type { return typesByExtension[extension] }

// FindExtensionType returns the type of an extension whose pg_type.typname is name, or nil.
func FindExtensionType(name string) *Type {
	for _, members := range typesByExtension {
		if index := slices.IndexFunc(members, func(t *Type) bool { return t.Name == name }); index >= 0 {
			return members[index]
		}
	}
	return nil
}
