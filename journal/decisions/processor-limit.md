# Fewer processors at moderate load

Status: superseded

[One pool of workers](request-path.md) replaced this in 0.4.0.

## Problem

At the rated load, 18 of 32 cores were busy, and yet requests waited milliseconds for no visible reason.
A scheduler trace of 3 s showed 88,000 wakeups per second, of which 1% waited over 2 ms. Half of that time
was spent behind another thread of the leader. Each confirmation round wakes 20 loops at once, and they wake
11 generator threads. A loop that waits delays every connection that it owns.

## Method

Host noise changes p99 twofold within minutes, so separate runs could not rank the options. A throwaway
patch switched one running cluster between them every 3 s, and we discarded the first second of each period.
The figures are the median of six periods' read p99, in ms, at the rated load over HTTP.

| Leader | Host that took 4.5 cores | Host that took 1.3 cores |
|---|---|---|
| 32 processors, 20 loops | 7.8 | 4.5 |
| 32 processors, 13 or 9 loops | 7.2, 7.9 | |
| 32 processors, goroutines | 14.2 | |
| 16 or 14 processors, goroutines | 7.0 | 3.0 |
| **11 or 12 processors, goroutines** | 5.6 | 3.8, 3.2 |
| 12 processors, goroutines, 1 µs of timer slack | | 2.4 |
| 10 or 8 processors, goroutines | | 2.4, 2.4 |

We had expected fewer loops to do as well as fewer processors. They did not, probably because Go's threads
take each other's work and loops do not. Timer slack may help, but the difference is within the noise.

Twelve processors serve only 145,000 mixed requests/s, against 321,000 with loops. So a node starts limited,
and takes every processor and the loops while it is saturated.

## Detecting saturation

| Signal, on 12 processors | Rated load | Saturated |
|---|---|---|
| Cores used | 7.8 to 9.2 | 10.4 to 11.5 |
| Samples with a goroutine in the run queue, of 20 | median 16 | 20 |

CPU time excludes stolen time, so a busy host could keep a saturated node below any threshold for ever. The
limit therefore ends after 40 consecutive samples with a run queue. CPU time only decides when it returns,
where a mistake costs 0.4 s. In 216 s of churn the limit ended twice.

## Result

Two alternating runs of 5 s each, 200,000 shipments:

| `GOMAXPROCS` | Read p99 with the governor, ms | Without | Highest mixed throughput with it | Without |
|---|---|---|---|---|
| 8 | 3.3, 2.5 | 7.9, 9.2 | 140,000; 139,000 | 142,000; 150,000 |
| 16 | 3.0, 2.5 | 3.2, 3.6 | 283,000; 304,000 | 283,000; 308,000 |

With 32 processors under churn, read p99 fell from 6.4 to 4.4 ms ([tail latency](tail-latency.md)).

The cost is that a sudden load above about twice the rated one builds a queue for 0.4 s.
