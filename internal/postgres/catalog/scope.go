package catalog

import "slices"

// Scope resolves names in a database.
type Scope struct {
	*Database
	// SearchPath holds the schemas of the setting search_path that exist. pg_catalog precedes them unless it is listed.
	SearchPath []OID
	// Actor is nil for a stored text.
	Actor *Actor
	// TemporarySchema is that of the session, or 0. It precedes the other schemas unless SearchPath has it.
	TemporarySchema OID
	// CreatesTemporary says that search_path starts with TemporarySchemaName, which need not exist yet.
	CreatesTemporary bool
	// SeesAllExtensions serves stored text, in which syntax such as IS DISTINCT FROM cannot qualify its operator.
	SeesAllExtensions bool
}

// NewScope returns s with the given elements of search_path, in which the caller has replaced $user.
func (s Scope) NewScope(schemaNames []string) Scope {
	s.SearchPath, s.SeesAllExtensions, s.CreatesTemporary = nil, false, len(schemaNames) > 0 && schemaNames[0] == TemporarySchemaName
	for _, name := range schemaNames {
		if schema := s.FindSchema(name); schema != nil && !slices.Contains(s.SearchPath, schema.OID) && !s.isForeignSchema(schema) &&
			s.Actor.HasPrivilege(schema, PrivilegeUsage) {
			s.SearchPath = append(s.SearchPath, schema.OID)
		}
	}
	return s
}

// GetExpressionScope returns the scope in which expression is compiled.
func (d *Database) GetExpressionScope(expression *Expression) Scope {
	return Scope{Database: d, SearchPath: expression.SearchPath, SeesAllExtensions: expression.SearchPath == nil}
}

// ListSearchedSchemas returns SearchPath with the implicit schemas.
func (s Scope) ListSearchedSchemas() []OID {
	schemas := s.SearchPath
	for _, implicit := range [...]OID{SystemSchemaOID, s.TemporarySchema} {
		if implicit != 0 && !slices.Contains(schemas, implicit) {
			schemas = append([]OID{implicit}, schemas...)
		}
	}
	return schemas
}

func resolveName[T any](s Scope, schemaName, name string, find func(OID, string) *T) *T {
	if schemaName != "" {
		if schema := s.FindSchema(schemaName); schema != nil && !s.isForeignSchema(schema) {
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
