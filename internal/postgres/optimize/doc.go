// Package optimize rewrites the IR of a statement into an equivalent form in which an executor finds its indexes. It
// has no statistics and chooses no order of joins. The rewrites are those that PostgreSQL's planner makes:
//
//   - It simplifies conditions, also with the values of their guards.
//   - It turns an outer join into an inner one if a later condition rejects its nulls.
//   - It copies a restriction across an equality, and into a subquery.
//   - It tests a NOT EXISTS before a semi-join on whose rows it does not depend.
//   - It turns EXISTS into IN, or IN into EXISTS, so that the more selective side is read first.
//   - It removes the partial indexes that a query cannot use from Source.Indexes.
//
// FlattenSubqueries precedes Rewrite. CorrelateGroupedJoins and SimplifyKeys follow it, only for SQLite.
//
// A guard is a condition on only constants and parameters, such as $1 IS NULL, whose value decides which plan is good.
// A statement has one plan for any values, and one for each combination of the values of its guards.
package optimize
