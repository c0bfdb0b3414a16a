// Package builtin holds the functions, aggregates, operators and casts of a PostgreSQL database.
//
// The table lists every signature of PostgreSQL 18 with its OID, so that overloads resolve as they do there. A
// function that has no implementation is refused with SQLSTATE 0A000. Each of the others has one implementation in Go,
// over values in their stored encodings.
//
// SQLite reaches all of them through a few dispatchers that take the function's OID as their first argument, so the
// time to open a connection does not depend on the size of the table. Function.FormatCall writes such a call. Checks,
// generated columns and indexes store these calls, so neither an OID nor the result of an immutable function can change.
package builtin
