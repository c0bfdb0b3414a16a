# The leader samples statistics only where their absence is unbounded

Status: current

## Problem

PostgreSQL users never run `ANALYZE`. Without statistics SQLite assumes a million rows in each table and ten for any index prefix. TPC-C's consistency
condition 3.3.2.12 then reads a district's order lines for each customer. But statistics also change the plans of working reports, in both directions.

## Options

Ten month-end reports on 1 million charges, best of two runs through psql, and the TPC-C query on one synthetic warehouse. Three cores of a busy machine, so
differences under about 30% are noise. Times are in milliseconds.

| Policy | `aging` | `key_join` | The other eight | TPC-C query |
|---|---|---|---|---|
| No statistics | 149 | 1,491 | 44 to 1,927 | Canceled after 3,000 |
| Full `ANALYZE` of every table | 377 | 2,145 | Within 25% | Not run |
| A sample of 4,000 entries per index, for every table (built first) | 386 | 2,354 | Within 30% | Not run |
| **That sample, only for a table with a composite index or with earlier statistics** | 100 | 1,851 | Not run | 298 |

The first policy that was built followed PostgreSQL, and made two reports slower and none faster. Knowing that `customers` is small, SQLite makes it the outer
loop and reads all invoices in random order. Its guess for a one-column index errs by a bounded factor, but its guess for the first columns of a composite index
does not, so only those tables are analyzed unasked. The vectorized executor will choose its own join order, and can then widen the rule.

## Design

- Sampling takes about a millisecond per index. A full scan would be a job that each leader change restarts, and gave the same plans.
- It runs on a private version, for up to 256 tables or 2 s, and one step of the writer stores the rows. At first that step sampled too, and so took only 32 tables. [A large schema](commit-path.md#large-schemas) then changed every 5 s for minutes.
  On four shared cores, transactions on 2,000 new tables had about 70% of the rate with 20 in a run of 44 s before the change, with no trend, and reached it after 40 s with the change.
- Size comes from eight paths through the b-tree. Counting changed rows was rejected: the count dies with the leader, and needs a hook in every write path.
- A table is analyzed again at a fourfold change, because each analysis makes every connection reload the schema (45 ms with 2,000 tables).
- Statistics never give a table fewer than 1,000 rows, also after a client's `ANALYZE`. SQLite joins a table that it believes tiny by nested scans, and unlike
  PostgreSQL it does not look at the table's present size. This floor is reasoned, not measured.
- New statistics are a compatible schema change, so open transactions continue. No round runs while a job does, since the job would start again.

## Not measured

TPC-H, and the latency of other requests during a round.
