// Package types defines the data types of a PostgreSQL database: their OIDs and modifiers, the one stored
// encoding of each, and their text and binary formats.
//
// A value is a query.Value in the stored encoding of its type, which docs/internals/postgres-encodings.md specifies. The
// encodings cannot change. SQLite compares two values of one type as PostgreSQL does, if it uses the type's
// Collation. A value does not name its type, so every operation starts from a *Type.
//
// Every built-in type of PostgreSQL 18 is listed, so that names and overloads resolve as they do there. The
// formats of a type that is not implemented fail with SQLSTATE 0A000.
//
// A Parse method may return a value that aliases its input. No method accepts NULL.
package types
