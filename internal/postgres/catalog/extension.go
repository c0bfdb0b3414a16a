package catalog

import "slices"

// Extension is an installed extension. Its functions are built in, under the name extension.function.
type Extension struct{ Header }

// ListReferences implements Object.
func (e *Extension) ListReferences() []Reference { return []Reference{{OID: e.Schema}} }

// AvailableExtension describes an extension that CREATE EXTENSION accepts.
type AvailableExtension struct{ Name, Version, Comment string }

// AvailableExtensions is sorted by name.
var AvailableExtensions = []AvailableExtension{
	{"pgcrypto", "1.4", "cryptographic functions"},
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
			return extension.Schema != SystemSchemaOID && !slices.Contains(s.SearchPath, extension.Schema)
		}
		return s.FindSchemaByOID(extension.Schema).Name != schemaName
	})
}
