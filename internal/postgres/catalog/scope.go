package catalog

import "slices"

// Scope resolves names in a database.
type Scope struct {
	*Database
	// SearchPath holds the schemas of the setting search_path that exist. pg_catalog precedes them unless it is listed.
	SearchPath []OID
}

// NewScope returns the scope for the given elements of search_path, in which the caller has replaced $user.
func (d *Database) NewScope(schemaNames []string) Scope {
	scope := Scope{Database: d}
	for _, name := range schemaNames {
		if schema := d.FindSchema(name); schema != nil && !slices.Contains(scope.SearchPath, schema.OID) {
			scope.SearchPath = append(scope.SearchPath, schema.OID)
		}
	}
	return scope
}

// GetExpressionScope returns the scope in which expression is compiled.
func (d *Database) GetExpressionScope(expression *Expression) Scope {
	return Scope{Database: d, SearchPath: expression.SearchPath}
}

// ListSearchedSchemas returns SearchPath with the implicit pg_catalog.
func (s Scope) ListSearchedSchemas() []OID {
	if slices.Contains(s.SearchPath, SystemSchemaOID) {
		return s.SearchPath
	}
	return append([]OID{SystemSchemaOID}, s.SearchPath...)
}

func resolveName[T any](s Scope, schemaName, name string, find func(OID, string) *T) *T {
	if schemaName != "" {
		if schema := s.FindSchema(schemaName); schema != nil {
			return find(schema.OID, name)
		}
		return nil
	}
	for _, schema := range s.ListSearchedSchemas() {
		if found := find(schema, name); found != nil {
			return found
		}
	}
	return nil
}

// ResolveRelation returns the named relation, or nil. An empty schemaName selects the search path.
func (s Scope) ResolveRelation(schemaName, name string) *Relation {
	return resolveName(s, schemaName, name, s.FindRelation)
}
