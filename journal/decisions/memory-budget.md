# One memory budget

Status: current

## Problem

0.2.0 had five separate budgets that added up to 7.8 GiB, ignored the cgroup, and let the heap grow fivefold
between collections. With a 1 GiB cache, requests took a node to 3.6 GB.

## Options

| Option | Result |
|---|---|
| Scale each of the five budgets | In 1 GiB, no share is large enough for one 64 MiB parameter, which needs its body, a copy and two more inside SQLite |
| Shrink the page cache under pressure | Not built. Dirty pages cannot leave at once, so a request would wait for a checkpoint |
| A fixed cache, and one budget for everything that a request causes | Chosen |

The writer may exceed the budget by 32 MiB, so that reports cannot make small writes fail.

SQLite's memory is outside the Go heap. A fixed heap limit would have to assume that SQLite uses the whole budget
and that bodies do too. Instead the limit follows the mapped memory, in steps of a sixteenth because changing it
stops the world, and garbage is returned to the kernel before SQLite touches the new step.

A write's results and a forwarded request have no single owner that could release them. They are counted for as
long as they are reachable, and a refused reservation first runs the collector.

## Result

`TestNoRequestTakesANodeBeyondItsMemory` sends eleven kinds of oversized load to three nodes with 1,024 MiB each.
In its first run the highest peak was 931 MiB. It reads the peak from the kernel; no real cgroup was available.

## Translation and prepared statements

The first estimate for translation was 512 bytes for each comma of a message. It missed a `CASE` without commas,
and charged a script for all its statements although they are translated one at a time. These are the peak heap
sizes for 30,000 repetitions, sampled with `GOGC=10`:

| Repeated part | Bytes for each token |
|---|---|
| `(1,2.5,'a'),` in an `INSERT` | 63 |
| `(1),` in `VALUES` | 144 |
| `WHEN a THEN b+b+b+b` | 192 |
| `(SELECT 1),` | 209 |
| `1,` in `IN` | 215 |
| `SELECT 1 UNION` | 477 |

One rate for all would charge the common large statement, the `INSERT`, seven times its need. So punctuation is
free, and another token costs 200 bytes in an inserted row and 600 elsewhere. Views and repeated arguments can
expand a short text without bound, so the translator reserves that part as it goes.

Connections share the template and plan of a prepared statement. Charging each connection would refuse a large pool
for memory that it does not use, so they are counted once while any connection holds them. Portals, their unfetched
rows and libSQL's stored SQL are counted by their owners. The plan cache is not counted; each of its maps has 16 MiB.

## The runtime's limit is soft

The test of a 1,024 MiB node passed only because it used few idempotency keys, which left most of their 96 MiB index
untouched. Once that index was [populated at the first key](first-touch.md), one run peaked at 1,032 MiB. The Go runtime's
limit is now a tenth of the total below the plan. A node that uses all of its connections and request memory at once collects more often.
