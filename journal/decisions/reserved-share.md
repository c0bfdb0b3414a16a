# A job that falls behind reserves a share of the writer

Status: current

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

The expiry's figures precede its tolerance for a backlog, below.

## The full size

The question for separate machines: does the build finish, does the backlog stay bounded, and what is the main job's p99 beside them?

Five 8-core virtual machines held 65 million shipments and served the rated load from two more, which updates the indexed column 5,600 times a second. Another table, with three indexes, took 5,000 rows
a second in statements of 50, and expired them after 20 s. The nodes were killed and wiped in turn, each as soon as the previous one voted, which took 35 to 66 s. The client repeated its statement when its
own node was killed. The builds were 8a5ffc26 with timers and the repair of `deleteInPlace`; the second run had the shorter steps as a limit of 80 pages. The hosts stole 0.1 to 1 core of each machine.
The table has the p99 of 10 s periods in ms, as median (maximum).

| Beside the main job and churn | Time | Killed leaders | Reads | Writes |
|---|---|---|---|---|
| Nothing | 145 s | 3 | 26 (52) | 37 (62) |
| Nothing, later, with another leader and one replacement | 70 s | 0 | 14 (19) | 19 (27) |
| The inserts and their expiry | 165 s | 2 | 24 (154) | 34 (186) |
| Those and the first build | **239 s** | 3 | 41 (124) | 99 (262) |
| Of that, the scan; storing; the catch-up | 130; 45; 60 s | | 30; 44; 43 | 72; 113; 89 |
| Those and the second build, with shorter steps | **454 s** | 5 | 29 (145) | 50 (248) |
| Of that, the scan; storing; the catch-up | 195; 80; 180 s | | 30; 27; 31 | 73; 38; 59 |

No request of the main job failed in these periods, and no round of the expiry found more than 11,220 rows. After the first run, a checksum of the index equaled the table's, the replicas were identical,
and the audit of 49 million answers passed. The second run ended without those checks. Each case ran once, and the second baseline shows that the leader's machine alone changes the p99 by a factor of two.

**The reserved share was rarely needed there.** It was 0 in 87% of the expiry's rounds, and the first catch-up ran at 25,000 changes a second on the idle time alone. So these runs do not show
that it, and not faster machines or 8e543077, made the difference to the earlier ones. The reproduction above does.

### Shorter steps

A step of the first build wrote up to 2 MB, a quarter of a write's latency by `pageTime`. The second has a sixteenth, and its catch-up takes 30% of the idle time instead of 75%. That was adopted:
a build that takes twice as long costs less than a p99 that is twice as high. It changes nothing on an idle writer. Where commits take 2 ms, the steps were already at their lower bound.

### What stands in the way of 1.5 times

By the median of the periods, the expiry meets the target, and so does the second build against the first baseline, at 1.1 and 1.35 times. The worst periods do not, at 3 to 4 times, so a p99 over the whole
build would probably miss it. The scan does not either: its 73 ms did not depend on the size of the steps. A trace of 3 s during the scan showed the writer busy for 82% of the time, with no garbage collection and
about 10 ms of reads from the disk, and half of the writes waited over 8 ms for it. At that utilization, whatever slows the writer's core multiplies the queue. The worst periods mostly follow the election of a node that was itself just replaced.
Pausing the scan's only worker was not tried.

### A wrong priority

Later in the first run, a leader resigned over a stalled disk, and the machine with the most stolen time took over. It served two thirds of the rated load until it transferred the leadership 47 s later, and 297,000 requests timed out.
The overload began while the expiry had 5% of the writer, but it then took up to 75%, for a backlog of 10,000 rows. It now tolerates a minute's worth of rows, with at most a fifth of the writer.
On a leader that stays saturated the backlog therefore settles at about that size. In the reproduction with d8fe4dc1 and 5,000 to 10,700 inserted rows a second, it rose to 500,000 rows
in 100 s and then fell to 320,000 in the next 90 s, through three leadership transfers; the build took 34 s. The tolerance was not tested against a slow leader at the full size.

### A backlog that takes long to count

A count used to end after a second, at a few million rows. A new leader that found more had no rate, and would have kept a fifth of the writer while the backlog grew. An expiry whose reserved share exceeds
what the idle time gives now finishes its counts, which still take at most a tenth of its time. Raising the share whenever the database grows needs no count, but a load into another table would trigger it.
On one node with a backlog of 12 million rows, whose writer 24 clients saturated with 33,000 expiring rows a second, the expiry only kept even for 50 s. After its second count it deleted 79,000 a second.
