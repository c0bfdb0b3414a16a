# Review of jobs and restored files

Status: review of an earlier release

A model-written review, by a model that had written none of the code. It read `job`, `fileformat`, `importer` and the
compaction of backups, and ran the [generated test](generated-workloads.md) with more kinds of files and statements.

## Damaged databases

The reading found no fault on a valid file. But `restore` now accepts the backup of a damaged database, and all code that
follows pointers assumed that a cluster never holds one. Each of these failed a test before its fix.

| Fault | Fix |
|---|---|
| A backup panicked on a pointer beyond the file, and failed on a malformed page | It copies such pages, and keeps such pointers invalid |
| A cycle in a b-tree stopped a job for good | Each walk has a bound on its depth, or a set of visited pages. A cleanup leaks a page that it cannot parse, because it may have another owner |
| Converting the page size or the encoding turned a corrupt file into a valid one with fewer rows | `quick_check` precedes the conversion. The first attempt did nothing, because the importer ignores unlisted PRAGMAs |

A file with a partial page after its declared end was refused as truncated, although SQLite opens it. It is accepted now.

## Generated seeds

Of seeds 1000 to 1599, 598 finished and 46 failed. In 43 the test was wrong: 28 waited for a row lock or the staging space
of the job that the test had paused, and 15 compared the [retired keys](retired-keys.md), which SQLite lacks. The other three were real.

**A reused key (1333).** The seed trapped in the code that patches programs for rowid reservation. After a failed `ALTER TABLE`,
a program can start although its schema has been freed, and the patch read the table's name. The test for that showed something
worse. SQLite recompiles such a program and does *not* trace it again, so the replacement ran unpatched, and generated a retired
key. The trace is suppressed only if the failed program's counter is not negative, so the callback now stores -1 there. Retrying
in our own `Step` would have missed the statements that FTS5 runs.

**A conflict without a concurrent write (1419, 1530).** A schema change reports `changes()`, and a flush of FTS5 overwrites that.
SQLite and a job's substitute flush at different times, so the commit's digest differed. A schema change now keeps the counters.
The first version did so everywhere, and thereby lost a committed transaction with `CREATE VIRTUAL TABLE` from the log of 0.2.0.
[An older entry](console.md#counts-for-each-statement) had warned of exactly that. The upgrade test now has such a transaction.

After the fixes, the 454 seeds between 2000 and 2499 that had time to finish all passed, each in eight ways.

## Cleanups that end leaders

A cleanup that an earlier term has left counts its attempt in the log first. After three leaders have stopped at the same pages:

| Option | Assessment |
|---|---|
| Abandon it | Three unlucky failovers would leak pages for good. A merge cannot be abandoned at all |
| Back off exponentially | Leaders still die, only less often |
| **Suspend it until a `VACUUM`** | Nothing is lost. Meanwhile `integrity_check` may fail with the reason, and a large write may run on the writer |

Three unlucky failovers did occur, in [the promise check](promise-check.md#check-of-release-040), and left a healthy cluster waiting for
an operator. The first suspension therefore ends after 10 s. That costs a fourth leader if the cleanup is at fault. Counting only
the leaders whose process ended would be more exact, but their successor does not know that, and unrelated kills would still count.

Freeing resets the count with each committed step. A merge starts again in each term, so it compares the positions at which
two terms ended. Resuming at the stored position would be simpler, but a leader of 0.3.0 can leave that record outdated, and
skipping pages would corrupt the database.
