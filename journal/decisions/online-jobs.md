# Long writes and schema changes beside the writer

Status: current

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

The property test runs two clients of long operations and one of short writes, and repeats their writes in log order on a node without jobs. All 8 seeds passed. Without page validation, 8 failed. Without passing a long write's rows to an index build, 3 failed. Using pages that were freed after the job's version failed none, so a scripted test covers that. In the fault `interrupt-job`, one run of ten rounds removed the leader in nine of the ten phases, and another run in the tenth.

## Measurements

One run each: five nodes and the generator on 32 cores, the rated load, 2.5 million shipments (half of the target's data), 0.5% stolen CPU, no churn. The baseline's p99 was 1.52 ms for reads and 2.88 ms for writes. No request failed.

| Operation | Returned after; with cleanup | p99 ratio, read and write | Longest write |
|---|---|---|---|
| Backup | 0.9 s | 1.0, 1.0 | 5 ms |
| `ANALYZE` | 1.8 s | 2.0, 4.8 | 40 ms |
| Batched `UPDATE` of 500,000 rows | 7.0 s | 1.5, 1.6 | 9 ms |
| Atomic `UPDATE` of 500,000 rows | 4.0 s; 6.5 s | 1.6, 4.0 | 35 ms |
| `DROP TABLE` | 0.01 s; 12.1 s | 1.5, 1.8 | 29 ms |
| `CREATE INDEX` | 8.0 s | 3.3, 4.8 | 92 ms |
| `DROP INDEX` | 0.02 s; 0.7 s | 3.0, 6.0 | 99 ms |
| `VACUUM` | 1.8 s | 5.1, 26.7 | 165 ms |

**Only the backup meets the target.** The causes were not profiled. `ANALYZE` takes almost no steps and still has 4.8, so the first suspect is the change of the schema version, after which every reader reopens and every connection prepares its statements again. `VACUUM` changes it for each root that it moves, and truncates in one step.

PostgreSQL's `CREATE INDEX CONCURRENTLY` took 19.6 s (0.7% stolen). That is no fair comparison: with 256 connections it was already overloaded at this rate, with a p99 of 1.6 s.

Two more runs reached their time limit before the summary, so they have no latencies and no audit. Under churn, with smaller steps and doubled pauses, the batched `UPDATE` outlasted a killed leader and took 22.7 s, and the index 9.6 s (2.5% stolen). With `--memory-mib 768`, the kernel's cache evicted and 8,000 uniform writes/s, the index took 38 s (0.4% stolen); its peak memory was not recorded.
