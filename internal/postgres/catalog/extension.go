package catalog

import (
	"slices"

	"quorate/internal/postgres/types"
)

// Extension is an installed extension. Its types are built in, and so are its functions and operators, under the name extension.function.
type Extension struct{ Header }

// ListReferences implements Object.
func (e *Extension) ListReferences() []Reference { return []Reference{{OID: e.Schema}} }

// ListTypeOIDs returns the OIDs of the types that e creates.
func (e *Extension) ListTypeOIDs() (oids []OID) {
	for _, dataType := range types.ListExtensionTypes(e.Name) {
		oids = append(oids, dataType.OID)
	}
	return oids
}

// IsDroppable reports whether oid names an object of a database, or a type of an extension.
func IsDroppable(oid OID) bool {
	dataType := types.FindByOID(oid)
	return oid >= FirstUserOID || dataType != nil && dataType.Extension != ""
}

// FindExtensionType returns the type with name of an installed extension, and that extension.
func (d *Database) FindExtensionType(name string) (*types.Type, *Extension) {
	if dataType := types.FindExtensionType(name); dataType != nil {
		if extension := d.FindExtension(dataType.Extension); extension != nil {
			return dataType, extension
		}
	}
	return nil, nil
}

// AvailableExtension describes an extension that CREATE EXTENSION accepts.
type AvailableExtension struct{ Name, Version, Comment string }

// AvailableExtensions is sorted by name.
var AvailableExtensions = []AvailableExtension{
	{"btree_gin", "1.3", "support for indexing common datatypes in GIN"},
	{"btree_gist", "1.8", "support for indexing common datatypes in GiST"},
	{"citext", "1.8", "data type for case-insensitive character strings"},
	{"fuzzystrmatch", "1.2", "determine similarities and distance between strings"},
	{"hstore", "1.8", "data type for storing sets of (key, value) pairs"},
	{"ltree", "1.3", "data type for hierarchical tree-like structures"},
	{"pg_stat_statements", "1.12", "track planning and execution statistics of all SQL statements executed"},
	{"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams"},
	{"pgcrypto", "1.4", "cryptographic functions"},
	{"unaccent", "1.1", "text search dictionary that removes accents"},
	{"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"},
}

// FindExtension returns the installed extension with name, or nil.
func (d *Database) FindExtension(name string) *Extension {
	return findByName[*Extension](d, objectName{namespace: extensionNamespace, name: name})
}

// ListExtensions returns the installed extensions.
func (d *Database) ListExtensions() (extensions []*Extension) {
	for _, available := range AvailableExtensions {
		if extension := d.FindExtension(available.Name); extension != nil {
			extensions = append(extensions, extension)
		}
	}
	return extensions
}

// ResolveExtensions returns the extensions in the named schema. An empty schemaName selects the search path.
func (s Scope) ResolveExtensions(schemaName string) []*Extension {
	return slices.DeleteFunc(s.ListExtensions(), func(extension *Extension) bool {
		if schemaName == "" {
			return !s.SeesAllExtensions && extension.Schema != SystemSchemaOID && !slices.Contains(s.SearchPath, extension.Schema)
		}
		return s.FindSchemaByOID(extension.Schema).Name != schemaName
	})
}
