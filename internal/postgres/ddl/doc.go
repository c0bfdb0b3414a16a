// Package ddl executes the statements that define the objects of PostgreSQL databases.
//
// A statement runs in two phases. It first edits a copy of the catalog, and notes the rows that it must convert or
// validate. The second phase (storage.go) compares both catalogs, and makes SQLite's schema match the new one. Only
// that phase writes SQLite's SQL, so any combination of actions in one statement needs at most one rewrite of a table.
//
// Inside the package, a failure is a panic that Execute recovers, because nearly every line can fail.
package ddl
