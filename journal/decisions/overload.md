# Overload

Status: current

## Problem

The writer's only limit was 16,384 unfinished writes. That is a third of a second at full speed, but over 1.5 s when writes wait for the disk.

## Design

A backlog that stays too long for a whole second is limited to what the writer finishes in a target delay. A burst or one long write therefore causes no refusal. The limit is never below 2,048, so the rated 2,000 connections are never refused: their pools already limit the load.

## Attempts

`quorate bench --shipments 2000000 --mix writes --rate 0 --connections 10000 --duration 4s --warmup 4s` on 32 cores, with at most 0.4 stolen. The generator retries a refused write, and its latency covers all attempts. The last two rows are single runs on a slower machine.

| Version | Writes/s | p50, p99 in ms | Leader's cores |
|---|---|---|---|
| 0.2.0 | 65,500 to 69,000 | 145 to 154, 172 to 193 | 5.7 |
| 100 ms, immediate refusals (559719d) | 31,900 to 38,400, against 50,900 with 2,000 connections | 221 to 250, 852 to 1,130 | 16 |
| 100 ms, refusals delayed by 100 ms | 37,000 | 117, 1,704 | 10.9 |
| The same binary without the limit | 38,100 | 266, 307 | 5.1 |

We expected a quick refusal to be the cheap one. But a pooled client sends its next write on the refused connection at once, and that loop took 11 cores and a quarter of the throughput. Delaying the refusal restored the throughput and halved the latency of admitted writes.

For a client that retries, waiting is still better than any refusal. The target is therefore 500 ms, which acts only below 33,000 writes/s, where the queue would approach clients' timeouts. That value is tested in a simulated queue and was not measured on a cluster.

## Separate machines

Commit c177833 on five machines of 4 cores, with 1.2 GB in memory and uniform writes; one run each. Every audit passed and no write failed.

| Condition | Result |
|---|---|
| 8,000 writes/s, undisturbed | p99 of each 10 s: 14 to 23 ms |
| `GROUP BY` over all shipments on the leader, repeated for 20 s | 19 to 24 ms |
| One follower with 200 ms of delay and 100 disk operations a second, for 20 s | 15 to 18 ms |
| Closed loop, 2,000 connections | 22,300 writes/s, p99 139 ms |
| Closed loop, 10,000 connections | 25,900 writes/s, p99 508 ms |

An earlier run of the first three rows is no evidence either way: its leader lost 15 to 28% to stolen time, and had 51 to 71 ms undisturbed and 79 to 176 ms beside the slow follower. [Stalls](stalls.md) covers a slow disk on the leader.
