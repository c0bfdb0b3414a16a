# Which tuned mechanisms still pay

Status: current

Reads on every voter and a faster failure detector changed the conditions under which six mechanisms were built.
The rule was to delete each that no target needs. Unless stated, the figures are three runs on 32 cores (AMD EPYC) without churn:
2 s on 200,000 shipments, so they compare variants and do not establish a target. Commit 8b5bd02 has the switches, except that of the holder.

## Memory holder: deleted. Descriptor order: kept

Write stall in ms after six kills of the leader at the rated load, with a million shipments and at most 0.2 cores stolen:

| Variant | Stall |
|---|---|
| Both | 23 to 38 |
| **Descriptor order alone** | 60 to 76 |
| Neither | 91 to 115 |

We believed that the benchmark's kill of the process group had made the holder useless. It had not: the holder called
`setpgid` and survived, so the kill figures up to then still had its help. A lost container or host takes it along.
The stall without it should grow with the node's memory until the failure detector bounds it; 2 GB was not measured.
The order of descriptors keeps 35 ms of the margin to 150 ms, for 37 lines.

## Governor: kept. Epoll loops: only on large nodes

Latency is the p99 of reads and of writes in ms at the rated load. Saturation is in thousands of requests/s.

| Clients | Variant | Read p99 | Write p99 | Reads | Mixed | Stolen cores |
|---|---|---|---|---|---|---|
| On the leader | **Both** | 1.9–2.1 | 3.4–3.7 | 379–401 | 308–326 | 0.2–1.0 |
| | No loops | 2.1–2.4 | 3.7–4.3 | 272–300 | 242–259 | 0.0–0.2 |
| | Neither | 3.6–4.5 | 5.6–6.0 | 283–295 | 239–264 | 0.0–0.2 |
| Spread | **Both** | 3.3–3.7 | 4.2–5.5 | 340–398 | 252–292 | 0.1–1.0 |
| | No loops | 3.3–4.1 | 4.2–5.4 | 361–390 | 265–285 | 0.1–1.1 |
| | Neither | 4.2–7.4 | 6.3–11.4 | 293–340 | 221–254 | 0.1–3.5 |
| On the leader, two rounds | **Both** | 1.7–2.1 | 3.3–4.0 | | 326–350 | 0.0–0.2 |
| Only reads spread, two rounds | No loops | 3.1–4.1 | 3.2–4.6 | | 260–292 | 0.0–1.1 |
| Three cores each, spread, two rounds | Loops | 8.5–15.0 | 13.6–27.7 | | 163–190 | 0.0–0.1 |
| | **No loops** | 4.7–5.8 | 7.9–9.9 | | 163–180 | 0.0 |

The governor nearly halves the read p99, which the main job needs.

We expected spread reads to replace the loops, and had written their deletion. They do for reads alone. But four times
PostgreSQL's mixed throughput is about 300,000/s by an earlier run, and no routing reached that without the loops.
On three cores the loops double the p99, perhaps because peers' messages wait behind their two threads, so they are now off below
8 processors. `node`, `replicator` and `sql` no longer import them, but must still call `scheduling.Detach` before a long wait.

## HTTP loop and JSON codec: kept

User CPU time in µs for one read from a node that does no work, with the client, on 2 shared cores:

| Server | Codec | Three runs | Allocations |
|---|---|---|---|
| **Ours**, with routing and limits | **Ours** | 6.9, 7.7, 11.9 | 0 |
| fasthttp, bare handler | Ours | 7.3, 7.5, 13.1 | 0 |
| fasthttp, bare handler | encoding/json | 17.1, 19.8, 25.0 | 31 |
| net/http, bare handler | encoding/json | 25.9, 31.0, 43.4 | 54 |

No speed target uses HTTP, so these stay for the memory target. The codec decodes a 63 MiB body in place, where encoding/json
allocates 119 MiB more. The loop gains no time over a handler that buffers its result. It is what streams a result
without a coroutine, at 7 KB for each idle connection instead of 34 KB ([allocation](allocation.md)).
