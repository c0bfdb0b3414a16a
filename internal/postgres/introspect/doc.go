// Package introspect shows the catalog to SQL: the relations of pg_catalog and information_schema, the functions that
// print definitions, and the types that name objects, such as regclass.
//
// A table of pg_catalog is a set-returning function over the statement's catalog, with PostgreSQL's OID and columns. A
// view is stored text like a user's. Importing the package registers them all.
package introspect
