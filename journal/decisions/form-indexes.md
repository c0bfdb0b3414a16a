# Finding values in other forms

Status: current

## Problem

HTTP, libSQL, a restore and 0.2.0 can store `2026-03-01T09:00:00Z` or an upper-case UUID. A guard in `WHERE` fails
on such a value only if SQLite visits its row. An index search does not, and neither does the unmatched side of an
outer join. Unique keys, views, checks and triggers had no guard at all. `TestValueInAnotherFormIsNeverMissed` has
thirteen such statements. HTTP must keep accepting the values, and a scan for each request is too slow.

## Options

Only the last was built. The others fell to these arguments, not to measurements.

| Option | Result |
|---|---|
| Probe the key ranges in which other forms sort | There are no such ranges: `2026-03-01 09:00:00+05` sorts among the stored forms, and a UUID in mixed case has thousands of spellings |
| A proof in each node's memory | Every restart and schema change would scan again |
| A replicated fact for each column, withdrawn by a row observer | It needs a hook in the writer, in transactions and in each job, and rules for rename, rebuild and restore. One forgotten path is a wrong answer |
| A partial index of the other forms | Chosen. SQLite maintains it on every path, and the query that reads it is correct without it, so a mistake in managing it costs only time |

The price is an object in the user's schema that a query can cause. To keep migrations over HTTP working, dropping a
column drops its form index. The condition uses only SQLite's functions: Python's SQLite 3.40 wrote to a backup and
passed `integrity_check`. A schema without such columns gets no index and no check.

## Where the check runs

| Place | Result |
|---|---|
| In the searched value, as the earlier samples were | Joins, `ORDER BY ... LIMIT`, `min` and `INSERT` have no such value |
| A statement before the client's, in the same text | It names the index, so that old statistics cannot select a scan. The text would then change between two attempts under one idempotency key |
| `Statement.Precondition` | Chosen. It is outside the hash of the request and outside the statement statistics |

Stored definitions did not change. The search that already examined triggers for arithmetic now also collects the
columns that they compare, so it covers the definitions that came over HTTP.

## Cost

CPU time of one node in µs for each statement, from pgbench with 8 clients and 16,000 statements, in the order
old, new, new, old, old, new. The load average was about 9 on 2 cores, so the ranges overlap.

| Statement | First and last row | Form index |
|---|---|---|
| Read by an indexed timestamp | 28.2, 26.3, 28.4 | 28.3, 30.1, 22.9 |
| Insert an indexed timestamp, 50 in a request | 16.6, 16.7, 20.9 | 20.3, 19.0, 19.8 |
| Insert a UUID key, 50 in a request | 17.1, 28.4, 25.6 | 19.5, 24.2, 26.1 |

The first query on 500,000 rows from HTTP waited 0.7 s for the build.

## A wrong guess

The first condition matched most digits with `?`, on the theory that any other character makes the value unreadable.
A property test against the parser found `2026-03-01 +0:00:00`, which is a date with an offset. The older row guard
also took `24:00:00` and a leap second for stored forms.
