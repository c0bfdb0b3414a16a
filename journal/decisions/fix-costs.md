# What the fixes of 0.5.0 cost the main job

Status: review of an earlier release

The fixes added work to the request path: a login in each forwarded request, checks of row locks, and guards in the SQL engine.
`quorate bench --shipments 2000000 --churn --duration 72s` (780 MB, 68,000 requests/s, four replacements) ran three times on each
commit, alternating, on one 32-core virtual machine. Nothing was tuned. Latencies are read / write, in milliseconds.

| Commit | Run | p50 | p99 | p99.9 | Leader's µs per request |
|---|---|---|---|---|---|
| 8d44a47 (0.4.0) | 1, with 0.3 stolen cores | 0.25 / 1.65 | 2.43 / 8.06 | 150 / 164 | 135.0 |
| | 2 | 0.18 / 1.10 | 0.81 / 4.03 | 94 / 97 | 112.0 |
| | 3 | 0.19 / 1.18 | 0.81 / 6.72 | 104 / 108 | 114.9 |
| f0b1cc6 | 1 | 0.20 / 1.20 | 0.90 / 4.80 | 111 / 120 | 121.7 |
| | 2 | 0.18 / 1.15 | 0.85 / 4.42 | 97 / 100 | 116.5 |
| | 3 | 0.19 / 1.20 | 0.85 / 4.22 | 94 / 98 | 116.2 |

No request failed, and every run passed its checks of 4.9 million answers. Without the disturbed run, the leader needs about 4% more
processor time for each request, and the read p99 is about 0.05 ms higher. The other differences are within the spread.

A second comparison, with the same command, includes the later fixes to row locks, jobs and acknowledgements:

| Commit | p50 | p99 | p99.9 | Leader's µs per request |
|---|---|---|---|---|
| 8d44a47 (0.4.0) | 0.20–0.22 / 1.26–1.38 | 0.94–1.23 / 4.54–9.60 | 107–115 / 109–122 | 124.3, 119.7, 126.9 |
| 1d7b5bf | 0.20–0.22 / 1.23–1.38 | 0.91–1.12 / 4.67–5.38 | 102–125 / 108–131 | 126.7, 120.3, 128.5 |

Again no request failed and every check passed. The leader needed 0.5 to 2% more than in the preceding run of 0.4.0, which is less than the spread.

A third comparison includes the fixes up to [storage-9](../bugs/storage-9.md) and [jobs12-1](../bugs/jobs12-1.md):

| Commit | p50 | p99 | p99.9 | Leader's µs per request |
|---|---|---|---|---|
| 8d44a47 (0.4.0) | 0.19–0.24 / 1.20–1.66 | 0.90–1.87 / 4.54–7.93 | 85–111 / 91–119 | 128.7 with 0.7 stolen cores, 115.8, 117.4 |
| 5aed7d4 | 0.21–0.22 / 1.26–1.38 | 0.96–1.15 / 4.61–5.63 | 107–121 / 109–127 | 120.6, 126.4 with 0.1 stolen cores, 122.2 |

No request failed and every check passed. In the undisturbed runs, the leader needed about 4% more.

These runs are shorter and smaller than those of [Performance](../../docs/performance.md), whose figures are of 0.4.0.
