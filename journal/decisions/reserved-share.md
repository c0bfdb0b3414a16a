# A job that falls behind reserves a share of the writer

Status: in progress

## Problem

An index build's catch-up and the expiry work against a backlog that other writes extend. At the full size the build did not finish ([bulk-5](../bugs/bulk-5.md)),
and the expiry deleted half as many rows as expired ([bulk-6](../bugs/bulk-6.md)).

Both reproduce with three nodes on three cores, 2 million shipments and 2,000 connections that write in a closed loop, beside 5,000 expiring rows a second.
Timers in the jobs showed two causes:

1. **Each step waited about 100 ms in the writer's queue**, and a job has one step there at a time. A step may take 10 ms, so no job could have more than a tenth of the writer,
   whatever its nominal share. Without any pause the catch-up applied 8,000 to 10,000 changes a second, no more than were logged.
2. The expiry chose its share at the start of a round. A round of 54,950 rows, just below the threshold for a fifth of the writer, took 31 s.

Reading the log and looking up rows and entries, which were the first suspects, took 15% of the catch-up.

## Options

| Option | Assessment |
|---|---|
| No pauses (the former design) | Limited by the queue, see above |
| Steps as long as the queue's delay | Stops all writes for 100 ms at a time, and exceeds the threshold for long writes |
| Several steps of one job in the queue | A batch of the expiry depends on the result of the one before, and each leader change or failure would have to undo a window |
| A share in proportion to the backlog | Needs no estimate, but the first declaration of a retention, with millions of expired rows, would take most of the writer for minutes |
| **Steps that overtake the queue, at a share that follows the rate of new work** | Chosen. The steps stay short, and the pause alone determines the share |

The share is 0 while the writer's idle time suffices. It changes by a factor of 1.5, up to three quarters, until the job finishes twice the work that is added.
The build measures that by its log. The expiry counts the expired rows in each search, and takes the lower of the last two rates, so that one large load that expires at one instant is not taken for a rate.

## Measurements

In the reproduction, one run each:

| | Before | After |
|---|---|---|
| `CREATE INDEX` | Unfinished after 40 s, with the backlog of its start | 27 s |
| Rows deleted per second, of 5,000 | 1,000 | 5,000 |
| Largest backlog of the expiry | 127,000 rows, growing | 12,500 |

Question for the five machines: with 65 million rows, the rated load and consecutive replacements, does the build finish, does the backlog stay bounded, and what is the main job's p99 beside them?
