// Package joinplan lists the ways in which a query can find its rows, with a probe that measures each on the data.
//
// SQLite plans from averages. It cannot tell that status = 'lost' is rare and status = 'paid' is not, and it ignores
// that a LIMIT ends an ordered scan early. Either mistake reads a whole table for a few rows.
//
// A Choice is one SELECT, UPDATE or DELETE with several Candidates. A candidate fixes the table and the index that are
// read first, the order of the joins, and the direction of each IN or EXISTS. Its probe is a query that is true if the
// candidate ends within a budget of rows, and whose own work is bounded by that budget. Package lower runs the probes
// with a growing budget and applies the first candidate that succeeds, so probing costs a small multiple of the best
// plan. The choice depends only on the parameters and the data, and never changes the rows of a result.
//
// A block with a construct that this package cannot measure has no Choice, and SQLite plans it.
package joinplan
