// Package vector runs a tree of relational operators on the pages of one immutable version, on several processors.
// Package report builds the tree from a query.
//
// # Batches
//
// A source, such as a scan, divides its rows into tasks. A worker takes a task, and pushes its rows through the
// operators above in batches. A batch decodes or copies a column only when an expression first asks for it, and only for
// the rows that have passed the filters so far. All memory of a batch is in the worker's arena.
//
// # Values
//
// A vector holds words if its type is stored as an integer, or if it is a numeric whose values are all a
// numeric.Compact. Otherwise it holds values in their stored form. An operation on words never reports an error: if a
// result does not fit, the batch is passed to the function of package builtin that SQLite calls too.
//
// # Memory
//
// An operator that must see all of its input writes it to a spool, which divides rows into partitions and moves to
// temporary files when the node's memory is scarce. It then processes one partition for each worker at a time, and divides
// one that is too large again. Everything is charged to the node's budget.
//
// # Order
//
// Tasks are numbered, and a spool is read in the order of the tasks that wrote it. The order of rows therefore does not
// depend on timing, except for that of the groups of an Aggregate.
//
// # Errors
//
// Operators panic with a failure, which Execution recovers. It delivers no row before all are computed, so the caller
// can run the query in another way after any error.
package vector
