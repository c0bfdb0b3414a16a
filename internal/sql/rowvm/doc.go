// Package rowvm runs the short statements of a transaction without a private copy of the database's pages.
//
// SQLite compiles each statement as usual. An Interpreter then runs that program on the b-trees of a version, merged
// with the transaction's WriteSet, which holds its uncommitted rows and index entries. A WriteSet does not depend on
// the layout of pages, so it stays valid on every later version in which its rows and the schema are unchanged. The
// transaction therefore needs no replay to see other commits, and nothing is copied between its statements.
//
// The constraints, foreign keys, defaults and functions of a statement are part of its program, so they have no second
// implementation. Only the instructions have one, and only for their ordinary cases. Each run takes one of three ways:
//
//	interpreted   every instruction of the program is supported
//	by SQLite     the program is a query that opens no b-tree with an uncommitted change
//	refused       neither applies, or the run meets a violated constraint, a conversion between types or a limit
//
// A refusal has no effect. The transaction then repeats the statement, and continues, on private pages, where SQLite
// reports any error. journal/decisions/write-sets.md has the measurements.
package rowvm
