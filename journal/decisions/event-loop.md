# Event loops for busy connections

Status: superseded

[One pool of workers](request-path.md) replaced this in 0.4.0.

## Problem

With a goroutine for each connection, read-only throughput was 1.39 times PostgreSQL's, with 10 of 32
cores idle. At the rated load, Go's scheduler took 30% of the leader's CPU: each confirmation round
wakes a batch of goroutines, and each wakeup is a futex call and an interrupt to another virtual CPU.

## Options

Two alternating runs on 32 cores, 50,000 shipments, 2,000 connections, 2 to 4 s each. The host was
shared and took up to a quarter of our CPU time, so only large differences count.

| Design | Reads/s | Mixed/s | Read p99 at rated load, ms | Leader cores at rated load |
|---|---|---|---|---|
| Goroutines | 320,000; 297,000 | 249,000; 246,000 | 5.2; 8.1 | 9.4 |
| Goroutines, `GOMAXPROCS=14` | 258,000; 245,000 | 206,000; 216,000 | 2.9; 3.8 | 8.2 |
| 8 loops | 220,000; 228,000 | 177,000; 164,000 | 7.4; 7.6 | 7.3 |
| 8 loops, 300 µs of busy polling | 222,000; 221,000 | 157,000; 162,000 | 5.6; 6.7 | 9.8 |
| **20 loops** | 510,000; 562,000 | 231,000; 336,000 | 7.1; 4.5 | 8.9 |
| 16 loops, 300 µs of busy polling | 526,000; 576,000 | 311,000; 389,000 | 5.8; 5.2 | 15.5 |

Three alternating runs of 482e4ac (goroutines) and ac9f25f (20 loops) on another host gave 268,000,
358,000 and 414,000 reads/s against 362,000, 513,000 and 548,000. In the only quiet pair, read p99 at
the rated load was 4.35 ms against 2.94 ms, and 2.21 ms for goroutines with `GOMAXPROCS=16`.

So fewer processors give the best latency at the rated load, but cap reads near PostgreSQL's rate.
Busy polling burns six more cores for little. We chose five loops for every eight processors, the one
design that approaches both targets. Busy polling was a local patch and was never committed.

gnet would have meant rewriting both adapters as callbacks, and has no TLS. Instead a connection's
goroutine becomes a coroutine of a loop, so the adapters keep their blocking code. Below 32 connections
nothing attaches; that threshold is a guess.

## Wrong guesses

- The first version (b913f60) gained nothing: 385,000 reads/s against 403,000. A loop ran its whole
  batch before it polled again, and then sat idle for a round. Polling after every 12 tasks overlaps
  the next round with the present batch. That is the whole gain.
- We expected a lower cost for each read. It stayed near 37 µs, of which the socket write is 11 µs and
  SQLite 10 µs. The loops only keep more cores busy.
- The loops cost 10% of the write throughput, because the serial writer made a system call for each
  loop that it woke. Since b8ce8e8 another goroutine does that for batches of eight or more. The next
  runs showed no clear gain from it: 44,000 to 51,000 uniform writes/s against 42,000 to 51,000. That
  cause is therefore unproven; the engine also gained more metering in the same period.

## The number of loops

Loops now run only [at saturation](processor-limit.md), so their number is chosen for throughput alone.
Runs of 3 s with 200,000 shipments and 2,000 connections, in thousands of requests per second:

| `GOMAXPROCS` | Loops | Reads | Mixed |
|---|---|---|---|
| 32 | **20** | 498, 520, 502 | 344, 348, 278 |
| 32 | 24 | 531, 520, 396 | 340, 344, 275 |
| 32 | 28 | 466, 508, 489 | 312, 301, 280 |
| 8 | 5 | 135, 153 | 107, 124 |
| 8 | **7** | 197, 214 | 157, 166 |
| 8 | 1 | 20, 21 | 15, 16 |

A node takes seven eighths of its processors, up to 20 loops, and never less than five eighths. The last
row was meant to have no loop, and for a moment we took it for the speed of goroutines.
