// Package lower compiles the typed IR to steps of SQLite's SQL. No other package writes SQL for queries and writes.
//
// Most plans have one step. Further ones compute what SQLite cannot do in one statement: writes in WITH, locking
// subqueries, and RETURNING with other tables. They pass rows to later steps as a bound value of packed rows.
//
// The obvious translation is silently wrong in several cases, so the package follows these rules:
//
//   - A comparison or key of a text has COLLATE unless its collation is certain, because SQLite passes collations
//     through function arguments and subqueries.
//   - A subquery with a volatile function is a barrier, which SQLite neither flattens nor filters.
//   - A volatile target is computed after the sort and the limit.
//   - A condition that can fail runs under CASE WHEN of the other conditions on its tables.
//   - A scalar subquery checks that it has at most one row, unless that is certain.
//   - A step reads a table that an earlier step changed as it was before the statement.
//   - An UPDATE whose new values read its own table computes all of them first.
//   - A stable function that may read the written table runs before the first row changes, or is refused.
//   - A NULL for a key that is the rowid fails, where SQLite would generate a key.
//
// SQLite has no hash join, and builds a temporary index only on a plain column in an uncorrelated join. search.go
// turns the other equality joins and correlated subqueries into that form, so that they do not take quadratic time.
//
// Like package analyze, the functions report an error by panicking with a failure, which the exported ones recover.
package lower
