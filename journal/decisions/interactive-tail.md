# The tail of the main job with interactive transactions

Status: current

Pairs are read / write, in ms. Five nodes and the generator share a quiet 32-thread host, with 2 GB, the rated load, spread clients and a replacement every 18 s.

## Problem

The p99 was 3.7–5.8 / 18–26 against a target of 2 / 12, and three runs of ea41e8b8 had 3.4–4.2 / 14–18. We took that for a regression.

**That guess was wrong.** On another host, in runs of 36 s, ea41e8b8 had 7.4 / 29 with 1.0 stolen cores and 4.3 / 18 with 0.2, and the later build 6.2 / 26 with 0.4.
The same build varies as much as the two differed, and undoing either suspected change gained nothing.

## Options

A throwaway build switched variants every 1.1 s, by the clock that all processes share, and the generator kept a histogram for each. Each cell is the range of the p99 over the runs, of 54 to 70 s.
A variant has about 7 s of a run, so one replacement can decide its figure; one write p99 of 252 is left out for that reason.

| Variant | Runs | Interactive job | Atomic writes at three times the rate, three runs |
|---|---|---|---|
| As it was: the workers polled for 50 to 60% of the time | 5 | 3.5–9.6 / 16–22 | 21–31 / 36–49 |
| Without the smaller pools of a full host, the first suspect | 2 | 5.2–6.0 / 20–23 | |
| Also without delayed acknowledgements, the second | 2 | 4.5–5.2 / 18–21 | |
| Never polling | 2 | 5.1–6.3 / 22–23 | |
| Always polling | 2 | 2.1–2.7 / 15–16 | |
| The same, with the writer of forwarded frames at the peers' priority | 2 | 2.5 / 14–15 | |
| The same, with pools that grow at 76% busy instead | 2 | 2.5–2.6 / 15–18 | |
| Spinning mutexes in 13 places of the way, and the writer woken outside its queue's lock | 3 | 3.4–5.4 / 16–40 | 20–40 / 34–68 |
| Those, and a full host shrinks the pools but keeps polling | 3 | 2.1–3.1 / 14–25 | 61–91 / 75–104 |
| The same, without yields between tasks | 3 | 2.7–3.3 / 14–28 | 29–91 / 59–101 |

**The cause is the rule for a full host.** This load leaves about 23% of the host idle without polling and 12% with it, so it kept crossing both limits of that rule.
Constant polling halves the read tail here, and doubles the tail of the peak, which fills the host without polling. The mutexes lower the median write by 0.1 to 0.9 ms and not the tail, and are not committed.

The two loads differ in how soon the host has room again. So if polling resumes within a second of a stop, it now continues for 15 s. Three alternating runs of 36 s, with no stolen time and no failed request:

| Before | After |
|---|---|
| 3.6 / 17.4; 5.0 / 20.5; 4.4 / 20.7 | 3.3 / 16.1; 4.2 / 18.4; 3.6 / 15.4 |

Each pair is better, but the ranges overlap, and the gain is less than that of constant polling. The share of the time that the new rule polls was not measured.

## What stands in the way

**The target is missed, and constant polling misses it too.** The machine then uses 28 of its 32 threads, and the one disk of the five nodes is 81 to 89% busy. In the last run above:

| Part of a write | Times | p50 | p99 |
|---|---|---|---|
| The client's pause | 2 | 1.0 | |
| A forwarded statement, of which the leader's SQL is 0.05 | 3 | 0.34 | 2.0 |
| The forwarded commit | 1 | 1.7 | 5.6 |
| Of that, until the writer has sealed it; until it has committed | | 0.38; 1.0 | 3.7; 2.4 |
| The whole write | | 5.4 | 15.4 |

No part dominates: a write crosses an estimated 30 queues, and each has a tail on a host this full. The next steps are a generator on another machine, which frees six threads, and a disk for each node.
The leader also allocates about 10 KB for a transaction; the share of that in the tail is unknown.

## The timeouts of noisy runs

Up to 0.1% of the requests of closed loops on shared cores had timed out. **They are repeated refusals, and no stall.** With 3,000 connections on four cores beside four busy loops, 21 of 36,484 failed. With 3,500, 118 did.
Each of those had made 8 or 9 attempts in its 5 s, no attempt lasted over 1.1 s, and no gap between writes exceeded 170 ms in either run. [Admission](commit-path.md#admission) refuses a transaction after 500 ms, and its retry
joins the end of the queue. Eight runs with up to 2,000 connections had no failure. The earlier runs' logs are gone, so that they had the same cause is an inference.
