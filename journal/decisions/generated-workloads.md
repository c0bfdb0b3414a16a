# Jobs on every kind of table and file

Status: current

## Problem

A model-written stress review of 0.3.0 found six ways in which jobs corrupted a database or changed the wrong rows. Jobs had been compared only with Quorate's own writer, on hand-written tables in files that Quorate had created. Three of the faults also made `restore` refuse the cluster's own backup.

## Faults and options

**FTS5 after a schema job.** A substitute resets SQLite's schema inside the transaction. The old instance of a virtual table keeps its buffer, and the next statement opens a second one. A savepoint makes every instance flush, so one now precedes each reset. Running such transactions as long writes would also work, but a migration that writes one FTS5 row would lose its online index build. A search for other resets found the same fault in the drop of a table whose module is unavailable.

**Restored files.** Rebuilding each file with reserved bytes at import would not help clusters that already hold one, so trunks are sized by the header. Trailing pages are removed at import, and for the same reason also before a job reserves pages. Reading the header field by field gave two more faults, both reproduced: the engine trusted a page count that SQLite marks as outdated, and the `VACUUM` that converts a page size renumbered the rowids of tables without an index. An empty partial index during that `VACUUM` keeps them. Copying through SQL would too, but loses the statistics.

**The identity of a batched statement's table.**

| Option | Assessment |
|---|---|
| Compare the rowid in `sqlite_schema`, the root page and the definition | A table that is dropped and created again can match in all three |
| Fail after any schema change | An unrelated migration would stop hours of work |
| Mark the record by the dropped name | A rename before the drop evades it |
| **Mark the record by the dropped rowid, in the step that commits the drop** | A drop that a savepoint undoes also fails the statement, which is safe |

The mark is a key that no table has, so the record keeps its format and a 0.3.0 leader fails the statement too.

**A statement that crashes leaders.** Each resumption is counted in the log before the statement runs. The first idea, to reset the count at each committed batch, does not bound it well: batches start at 16 rows in each term, so several commit before the fatal row. The count is reset only beyond the batch that was in flight. One resumption would spare a five-node majority, but two quick handovers could then fail a healthy `UPDATE` that cannot simply be repeated. The limit is two, with one second before the second. Cleanup jobs are [suspended instead](job-review.md#cleanups-that-end-leaders).

**Restoring a damaged database.** Fixing causes cannot make every backup pass `integrity_check`. Databases that 0.3.0 damaged exist, and plain SQLite accepts `ADD COLUMN x NOT NULL DEFAULT (CAST(NULL AS INT))` on an ordinary table. A valid checksum shows that the file is what a cluster served, so damage is then a warning. Other files are still refused, because there it usually means a bad copy. Only leaked pages are repaired: an FTS5 rebuild is impossible without content, and changes results if external content differs.

**Keys of mixed directions.** SQLite seeks by a row value only while the directions agree. A batch is now up to 2n - 1 statements for n key columns, each with one seek. An `OR` of those ranges, or a list of keys, would depend on the planner; neither was built.

**`VACUUM` and transactions.** One number told connections to reload the schema and told clients that their statements were outdated. A moved root needs only the first. Splitting the bits of that random number would have raised its chance of a collision, so the state has a second field. Roots also move up to 500 in a step instead of one.

**Typed statements.** Jobs rewrite or prepare a statement's text, and the session translates the text of HTTP and libSQL clients later. A batch's bounds were therefore converted like a client's parameters, and the stored key `'v70'` in an `INT` column failed. An index on an expression was built from one text and looked up by another. Jobs now translate first.

## The generated test

`TestGeneratedWorkloadsEqualPlainSQLite` draws a file and 20 transactions from a seed, and runs them in eight ways: writer or jobs, request or interactive, warm or cold. Other transactions commit in the middle of jobs. The reference is SQLite through another binding. `-generated-seeds` and `-first-generated-seed` select larger runs; a seed takes about 10 s of CPU.

Its first seed crashed on the nested suspension in the pre-update hook, which the review had found and which was not yet fixed. It also showed one harmless difference, which the generator avoids: SQLite stores the spaces that follow a `CREATE INDEX`, and a job does not.

After that fix, seeds 0 to 7 passed in all eight ways, but none made `ANALYZE` a job. Each table then got an index, and writes became jobs one poll earlier. With that generator, seed 1 passed in all ways and seeds 10 to 24 in two of the ways with jobs. It found no new fault; [a larger run](job-review.md) found two.
