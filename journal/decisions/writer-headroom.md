# Headroom of the writer with page patches

Status: current

## Problem

Executing on the leader lowered saturated skewed writes from about 65,000/s to 50,000/s, and the application schema needs about 29,000/s to reach three times PostgreSQL.

## Changes

`quorate bench --mix writes --rate 0 --duration 4s --warmup 4s` on 32 cores, with 0.8 GB and three alternating runs. The first pair had 0.4 and 1.4 cores stolen, and the others at most 0.1.

| Writes/s | Before | After |
|---|---|---|
| Application schema | 24,100; 24,100; 25,100 | 28,600; 28,700; 28,800 |
| Freight | 48,700; 53,900; 57,000 | 49,100; 59,300; 54,400 |

Three changes ran together, so their separate gains are unknown. The freight difference is noise.

- A batch is sealed only once it has a quarter as many writes as are waiting. That halved the disk's utilization.
- The writer prefetches the next write's statements. Misses on them were 10% of its profile.
- It prefetches the next free frame for writing.

The patch encoder now indexes only the changed lines of a page. Its share of the process fell from 16 to 9% in one pair of profiles, and entries grew by 3%.

## What remains

At 559719d freight writes reach 47,900 to 51,800/s, against 62,200 to 67,500 for 0.2.0 in the same runs: **77%, where the aim was 85%.** The writer is busy 97% of the time. Fetching pages is 31% of that, including 9% for a cache that was still filling, and storing them 17%. No function exceeds 11%, and most of the time is memory latency.

## Followers

`go test -run '^$' -bench Replication -benchtime 8x ./internal/sql/sqltest -schema application -shipments 1000000` at 559719d, three runs on 32 cores: a follower replays 119,000 to 133,000 writes/s with 11.3 to 12.8 µs of CPU for each, against 53 to 62 µs on the leader. Checkpoints add 15 µs on both, which makes the ratio 0.38 instead of 0.21. In a saturated cluster it is 0.30.

The first version of that benchmark reported 0.2 µs. It had sent freight statements to the application schema, and all had failed. It now counts the inserted rows.

## The rated load under churn

Single runs of `quorate bench --churn --duration 36s`, with 0.8 GB, one follower stopped and one leader killed. This 32-core machine saturated at 43,000 freight and 21,400 application writes/s, a sixth to a quarter below the one above. No request failed and every audit passed. **All three miss their targets.**

| Case | Read, write p99 in ms | The same with all voters | Longest stall | Cores stolen |
|---|---|---|---|---|
| Freight, `--routing spread-reads` | 6.8, 15.2 | 5.3, 6.7 | 110 ms | 0.2 |
| Application, `--routing spread` | 19.2, 36.4 | 14.2, 24.1 | 132 ms | 0.9 |
| Freight, `--node-cores 3 --routing spread` | 1,229, 1,278 | 918, 950 | 123 ms | 0.2 |

With three cores for each node, the cluster saturates at 79,000 requests/s, and its leader uses 2.8 cores.

The ratio to PostgreSQL on the application schema is not measured. In our one comparison, with a million shipments, no write on PostgreSQL succeeded. It works with 20,000. We suspect that the machine's 24 GB disk was full, but did not keep the logs.
