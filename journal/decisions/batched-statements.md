# Finishing and pacing a batched statement

Status: current

## Problem

A failed batched statement deleted its cursor, so running it again changed 2,987 of 4,000 rows twice. Its error had a code that elsewhere
means "changed nothing". It read the whole table on the writer whatever its `WHERE`, and paused for a commit's latency after each step,
which gave 8,700 rows/s.

## After a failure

The record stays, with a second one that says "paused". A leader of release 0.5.0 ignores that one and resumes the statement, which is still exactly once.

| Question | Chosen | Rejected |
|---|---|---|
| The same `UPDATE` without the key | Refused while the first is running or paused | Continuing it silently: the user may mean a second increment. Refusing only requests without a key: nodes and the shell generate keys |
| Another `UPDATE` of the table | Refused while the first is paused | Comparing texts: users correct the failed statement, or only its white space |
| The same `DELETE` | It replaces the paused one | Refusing it: one failure would stop a nightly job for good |
| A retry after three leaders stopped at the same rows | Returns the error | Resuming: nodes retry by themselves, so one row could crash every leader |
| A failure before any change | An ordinary error, and no pause | |

An epoch that ends while the statement waits for a lock does not count as a stop at its rows.

## Finding the rows

| Option | Assessment |
|---|---|
| A cursor in the order of the index | An `UPDATE` of the indexed column moves rows across it, and the record of moved keys follows only the table's key |
| Let the writer's planner use the index in each batch | Quadratic: each batch visits the matches of all |
| **Keep the cursor in the order of the key. Search the matching keys beside the writer, and sort them** | The replicated state is unchanged. A new leader searches again |

A search is abandoned at 262,144 keys or after 0.5 s, so that progress is committed under frequent leader changes. The table is then read in windows, also beside
the writer. A row that moves after the search is added to its batch. A condition with a random value is not evaluated twice: such a statement, and one
whose search fails, uses ranges as before.

In a PostgreSQL database the bounds are conditions on `ctid`, which is the rowid, so the compiler needed no change.

## Pacing

A step no longer waits for its commit. Up to eight are uncommitted, and the job takes three quarters of the time that the writer was idle or ran the job.
The figures are in [retention.md](retention.md).
