// Package engine runs the statements of PostgreSQL databases on a SQLite connection.
//
//	text -> plan cache -> (parse -> analyze -> lower) -> bind -> steps of SQLite's SQL -> rows in stored form
//
// Each session of package session has one Executor. Plans and catalogs are immutable and shared by the process. They
// are identified by random versions that the SQLite file stores, so they stay right across rollbacks, restores and
// leader changes without any invalidation.
package engine
