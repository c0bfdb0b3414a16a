# Reserving generated rowids

Status: current

## Problem

Two transactions that run `INSERT ... RETURNING id` on private copies of one version both receive the greatest rowid plus 1, so the second commit fails its validation. Release 0.2.0 took a lock on the whole database at that statement. With two pauses of 1 ms and 64 clients it committed 267 transactions per second, and PostgreSQL 9,900.

SQLite generates a rowid in one instruction, `NewRowid`, which has no hook.

## Ways to replace the rowid

| Option | Verdict |
|---|---|
| Rewrite the SQL text | Misses triggers and virtual tables |
| Pre-update hook | Receives the rowid by value |
| The `AUTOINCREMENT` register of `NewRowid`, or a sentinel row | Only a lower bound. A commit that is overtaken needs a rowid below the table's maximum |
| Fork the translated module | 170,000 generated lines to maintain |
| Patch each program after compilation | A prototype gained over 20 times. It had to find trigger programs recursively, and to refuse and redo the recompilation in `sqlite3_step`, which drops the patch |
| **Patch each program when it starts** | Chosen |

SQLite calls the statement trace callback at the first instruction of every program: a recompiled one, a trigger's, and those that FTS5 and R*Tree run on their own tables. One byte marks a patched program. That needs no recursion and no guard, and it reserves the rowids of virtual tables, which the prototype could not. "Every program" was [wrong in one case](job-review.md#generated-seeds).

`sqlite/rowid.go` holds all knowledge of the layout. A connection refuses to open on another release of SQLite, and a test compares the constants with `EXPLAIN`. A program that escaped the patch could cause a conflict, but no wrong result.

## A reserved rowid that is in use

SQLite does not check a generated rowid. In the prototype, an explicit insert of a reserved value made the commit overwrite that row and corrupt an index. It then halted the statement instead. The patch now loops and takes the next rowid, so the transaction conflicts only if its client saw the first one.

## The sequence

- It is not replicated. The rowid of a committed row is in the table, and a transaction cannot commit in a later term. Release 0.4.0 added replicated ceilings (`transaction-resumption.md`).
- A transaction on an old version must skip the rowids that the writer has generated since. A permanent maximum would do, but a table that was emptied or recreated would never start from 1 again, which test suites expect. The writer's value therefore names the version that it follows, and later versions ignore it.
- A discarded group of writes runs again and may generate other rowids. The prototype reported the first ones; the writer now replaces the results.
- The log of a statement holds ranges, so an uncontended `INSERT ... SELECT` of any size needs one element.
- `LastInsertID` is validated only if the protocol reports it. Otherwise it would be among the results that an idempotency key identifies, and a retried transaction with a plain `INSERT`, which succeeded in 0.2.0, would be refused.

## A reserved rowid that was used and deleted

A model-written review found that `AUTOINCREMENT` reused keys. A transaction on an old version reserved 4974 although a long write had meanwhile inserted and deleted 1 to 100,000. The allocator saw only the rowids that the writer generated, and the commit accepted any logged rowid that was free.

| Option | Verdict |
|---|---|
| Refuse a logged rowid below `sqlite_sequence` | Every overtaken commit would conflict |
| Let each explicit rowid raise the allocator's maximum | A rolled-back insert of 2^63 - 2 would exhaust the table for good |
| **Keep the explicit rowids as ranges** | Chosen. A reservation skips them, and a commit refuses a logged rowid among them. Beyond 256 ranges the lowest gap is filled, which can only cause a conflict or a gap |

Explicit rowids come from the update hook, because the pre-update hook would make a job's `DELETE` without `WHERE` visit every row. A rename, a restore or an edit of `sqlite_sequence` inserts nothing; the writer notices a candidate above all that it has seen, and revokes the table's reservations. The first version of that test revoked wrongly: `NewRowid` advances the `AUTOINCREMENT` counter to its own candidate even when a lower reserved rowid replaces it.

## Checks

`TestInterleavedInsertsKeepTheirRowidsWithoutConflicts` interleaves eight transactions and single requests in eight forms of insert. The fault harness compares each returned key with the stored row. With a server that neither reused nor validated reserved rowids, it failed in its first round.

`interactive-transactions.md` has the cost and the throughput.
