# Long writes and schema changes beside the writer

## Problem

SQLite has one writer. In 0.2.0, at the rated load and 2 GB, `CREATE INDEX` stopped every write for 28 s, an `UPDATE` of a tenth of a table for 15 s, `DROP TABLE` for 4.3 s and `ANALYZE` for 3.9 s. The target is a p99 of at most 1.5 times the baseline, and no write that waits 50 ms.

## Pages for a private version

A long write runs on a private copy, so its new pages need numbers that the writer will not use.

| Option | Assessment |
|---|---|
| Relocate pages at the merge | Rewrites every pointer, in the one step that must be short. Not built |
| Remove pages from the freelist and replicate the list (the prototype) | While a job runs, `integrity_check` reports unused pages, and so does every backup taken then. A new term must free them |
| **Leave them in the stored freelist, and hide its first trunks from the writer's SQLite** | Every version is a valid file. Nothing is replicated or recovered: when the term ends, the pages are simply free |

The content of a freelist leaf has no meaning, so a job stores new pages there in small entries long before the merge. A page freed after the job's version may hold that version's data, so the job uses only pages that were free in it.

## A large change between small ones

Changed existing pages must take effect at once. As consecutive entries they would delay every later write. Holding parts aside on each node would put them outside checkpoints and snapshots. Instead they are ordinary writes to the staging space, with a bitmap. One small entry switches reads of those pages to it, and a cleanup copies them back. The log format and the pipeline's rules did not change. The cost: each page travels twice, first as an image. Up to 256 pages merge directly.

## Index builds

The two prototypes were a partial index with a moving bound, and a private build with catch-up. Only the second was implemented, so they were not compared under load. The first spends 6.6 µs per row on the writer (33 s for 5 million rows, extrapolated), changes the schema in each step, and did not finish an expression index.

The build uses a scratch schema with only the table, and lets SQLite compute every entry. `REINDEX` in that schema serves new indexes, rebuilt ones and those of constraints alike. Rows whose indexed columns did not change are skipped. The last step runs the client's own command on the writer, and substitutes a schema edit for the slow statement. Idempotency keys, permissions and a migration's other statements therefore need no second implementation. `DROP`, `ANALYZE` and `ADD COLUMN` use the same hook.

`DROP` is the one case with unaccounted pages: a detached tree cannot be described in SQLite's format, since an index b-tree fails the checks of any table that could own it. Backups skip such trees, and `integrity_check` waits for them.

## Mistakes

- A batched `UPDATE ... WHERE id <= 20000` fell to one row per batch and took over 160 s on 150,000 rows. SQLite chose the statement's bound instead of the batch's, so each batch scanned to it. The pacer was blamed first; `job list` then showed the rate collapsing. The statement's condition is now hidden from the planner.
- Becoming a job after 100 ms with nobody waiting turned a sequential load into jobs that repeated their work. It is now 1 s.
- SQLite ignores an interruption while it frees a b-tree, so reads on the writer fail once it is interrupted.
- `VACUUM` never reaches SQLite, and at first it bypassed the check of the role.

## Verification

