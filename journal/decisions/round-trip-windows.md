# Windows that follow the round trip

Status: current

Pairs are read / write, in milliseconds.

## Problem

Two write batches and two read rounds could be in flight. With 20 ms between zones, a request waited for an earlier batch: a
read paid 1.9 round trips and a forwarded write 2.7, where 1 and 2 are needed.

## Options

| Option | Judgment |
|---|---|
| A larger fixed window | Not built. On a local network, four batches had gained nothing ([request path](request-path.md#what-gained-nothing)), and small batches cost processor time at a peak |
| Size it by the measured commit time | Not built. An overload lengthens that time, and would then cause more and smaller batches |
| A larger window without spacing | Not built. A burst fills it, and the next request waits a whole round trip again |
| **Size it by the minimum round trip, and space the batches** | Two, and one more for each 500 µs, up to 34. Below 500 µs nothing changes, and no timer runs |

A follower in the leader's zone gets the leader's answer at once and a quorum's only after the round trip. Its fallback to
the leader after 10 ms therefore waits that much longer.

## Result

Five processes on five shared cores, 6,000 requests/s over 500 spread connections, data on tmpfs, and a proxy that delays
every peer connection. Two alternating runs of 10 s, on a busy host:

| Added round trip | 0.5.0: p50 | p99 | Now: p50 | p99 |
|---|---|---|---|---|
| None | 0.7–0.9 / 1.4–1.7 | 3.6–4.2 / 5.3–5.4 | 1.0–1.2 / 1.9–2.2 | 8.2–8.5 / 11–12 |
| 20 ms | 28–29 / 51–53 | 406–500 / 451–532 | 22 / 44 | 31–32 / 55 |

The delay adds 1.05 / 2.07 round trips at the median, and 1.1–1.2 / 2.2 at p99. We did not trace the p99 of 0.5.0. The higher figures
without a delay did not repeat: a third pair gave 4.8 / 6.4 against 5.3 / 7.2, and 6.1 / 8.3 without health messages.

On five machines in three zones at 17,000 requests/s, 20 ms added 39 / 54 to the p50 with the fixed windows, and 22 / 43 now.

## Limit

Through a tunnel whose median round trip is three times its minimum, the window is too small: a write waited a median of
1.0 ms for its batch. A larger one means more packets, which are that network's bottleneck, so we left it.

At 20,000 requests/s on a quiet host, 20 ms added 22 / 42 to the p50. The read p99 of each second was 30 to 46 for exactly 10 s after the onset, and then 23 to 26. That is the time for which BBR, which these machines use, remembers its
least round trip, so its window is the probable cause. At 4,000 requests/s on a busy host, Reno and BBR both had 28 / 51–53. A run that starts with the delay in place would settle it.

A longer run of 348841a7 on a quiet host supports that only in part. The read p99 was 30 to 45 for 10 s. From 13 to 38 s its median second had 24.8 / 48.1, against 1.4 / 3.4 without the delay, which is 1.17 / 2.24 round trips and **just misses** 1.1 / 2.2.
About a third of those seconds still had a read p99 of 33 to 38, which we did not trace.
