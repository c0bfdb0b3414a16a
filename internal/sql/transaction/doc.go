// Package transaction runs interactive transactions on private copies of a database's versions.
//
// A transaction is a pinned version and a log of statements. Its private copy is the result of the log on that
// version, and occupies a connection only during a statement. The commit passes the log to the writer. The client's node
// keeps the log too, so that another leader can resume the transaction.
//
// # Serializable
//
// All statements run on one version, and the log has a hash of each result. The writer repeats the writes, and those queries
// whose input has changed (package readset). The transaction takes effect only if every result is the one that the
// client saw. Row locks make conflicts rare: after it has locked a changed row, the transaction moves to the latest
// version by the same repetition.
//
// # Read committed
//
// The log has the changed rows and the locks of each write, and omits plain queries. A statement passes these steps:
//
//  1. It runs on the private copy with its result withheld, and lists the pages that it read and the locks that it needs.
//  2. Unless the locks cover all that it read, the leadership is confirmed and the pages are checked against the latest version.
//  3. It takes the locks, and the lock table tells whether their keys have changed since the transaction's version.
//  4. It is logged and its result is delivered.
//
// If step 2 or 3 finds a change, the private copy advances to the latest version and the statement starts
// again. The commit applies the logged rows, after checking that each is as the transaction found it.
//
// In a PostgreSQL database the private copy starts as a write set (package rowvm), which moves to the latest version before
// each statement at no cost. From the first statement that is refused there, it consists of private pages, which reach a
// later version by a replay or by the rows of other commits (catch_up.go).
//
// An increment of one row by key is logged as a statement and shares the lock of its row with other increments. It takes
// that lock exclusively before the first later statement that reads a row.
//
// A statement whose effect is no list of rows, such as a schema change, is logged
// as a statement too (writer.RepeatUnderLocks). The private copy may then keep its connection. In the database quorate, a
// schema change or a write to a virtual table instead makes the rest of the transaction serializable.
//
// # Large transactions
//
// Beyond 16 MiB the log continues in a temporary file (spool.go), and beyond the size of a request the transaction cannot
// resume. Its commit is then a job. Too many row locks become locks of their tables.
package transaction
