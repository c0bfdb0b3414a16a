# One memory budget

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

Not counted: the prepared statements that a PostgreSQL connection keeps, and libSQL's stored SQL. Each has its
own limit.
