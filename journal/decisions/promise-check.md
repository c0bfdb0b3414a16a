# Independent promise check

Status: review of an earlier release

This check is model-written, by a model that wrote the log, the identity store and the harness, but not the consensus core, the node, the engine or the protocol adapters. It is therefore not independent for `raftlog` and `identity`.

## Promises

| Promise | Checked by |
|---|---|
| An acknowledged write survives any minority of crashes, wipes and replacements | Final reads of registers and lists; per-client counters; final balances |
| Reads are linearizable | porcupine; real-time edges between transactions |
| Transactions are atomic, strictly serializable and see their own writes | Dependency graph of list transactions, in all three ways of sending them |
| "Not executed" never takes effect | Final reads, 10 s later |
| A retry under an idempotency key runs once | The counter that each transfer returns |
| The view lists each identity once; a mismatched process never serves | View samples around reads by identified processes |
| A mismatched process never counts toward a quorum | Only its effect is visible from outside: a majority with a wiped or restored member must serve nothing |
| Membership changes work when repeated or concurrent | The view after each acknowledged change |
| Replicas are equal | Digests after each round |
| The cluster repairs itself | Full strength after each round; no unexplained exit |
| Any three nodes serve after all are killed; a rolling restart fails no retried request; old members cannot affect a recovered cluster | `test/cluster` |

Not checked here: loss of unsynced writes in a real power failure, TLS and users, latency targets, and the lag of a learner at its promotion.

## Why two history checkers

porcupine's search doubles with each unanswered write, and faults produce many. Written values are unique, so an unanswered write that nobody observed can be left out. Multi-key transactions cannot be split by key at all. They append to lists instead, whose final values give the version order, and the check is a cycle search in a graph of linear size.

## Can the checks fail?

Each checker rejects small bad histories in unit tests. Five defects were also compiled into a throwaway server:

| Defect | Detected after | By |
|---|---|---|
| Followers read locally | 6 s | Ledger counter |
| Idempotency keys are ignored | 3 s | Ledger counter |
| The leader reads without confirming its quorum | 44 s | porcupine |
| The continuity token is ignored | 3 s | The restored-majority test |
| Unknown outcomes are reported as not executed | Missed in 67 rounds; then 117 s | List checker |

The miss was a gap in the harness. Outages mostly ended, and clients gave up, before a deposed leader abandoned its proposals, so clients hardly ever saw the server's own errors. Now a quarter of the outages last 3.5 s longer, and half of the clients wait 10 s.

## Findings

1. **A standalone node lost acknowledged writes silently.** Found by reading, and confirmed with one flipped log byte: the node erased its lineage, elected itself and served 0 of 5 rows. In a cluster the erasure makes the node a learner, but a single node is its own quorum. Fixed: it refuses to start without `--accept-data-loss`.
2. **A repairing node rejected valid clients as unauthenticated.** Seeds 60 and 61 with `--faults corrupt-database,power-failure,kill`, three times in 189 flipped bytes. If the flip makes the user records unreadable, the node assumes that users exist and answers 401 or 28P01, which clients do not retry. No data is affected. Fixed: a node whose users are not current answers 503 or 57P03; see [the runtime review](runtime-review.md).

## Runs

On two shared cores, with 3, 4, 5 and 7 nodes and at most 300 transactions per second per cluster, 10 runs passed 315 rounds with 344 replacements. Four further runs ended at finding 2, and the last four of the 10 left `corrupt-database` out for that reason. No run showed a lost or duplicated write, a stale read or diverged replicas.

## Event loops

This model-written review read `eventloop` and its callers, `descriptor`, the log's read-ahead and `answerProposals`. The loops engage from 32 open connections, so `TestConnectionsOnEventLoops` keeps 48 open, with and without TLS. Three defects were fixed:

1. **SIGTERM panicked a busy HTTPS node** (f2542ea). fasthttp closes idle connections from the goroutine that shuts down, and the TLS alert then detached a suspended task. Found by reading and reproduced by the test. The alert is now one non-blocking send.
2. **A SQL dump used its connection's context on a second goroutine** (f2542ea), which `Event.Wait` forbids. No failure was observed. A backup now detaches first.
3. **Each read on a standalone node waited for a clock tick** (90d367f). The test was slow, and the loops were the wrong guess: it was as slow with 16 connections. The check for a confirmed round ran before the round had started. The mean of 50 sequential HTTP reads fell from 4.9 ms to 0.16 ms.

The fault harness did not reach the loops: with seed 4 and 15 clients, no node had a second epoll descriptor in four samples. Odd seeds now hold 36 idle connections to each initial node, and with seed 3 every sample showed a loop. That run passed 16 rounds and seed 1 passed 9, which is little exposure. The test does not assert that an abandoned query stops.

## Final runs on 32 cores

Commit 690e71e has the last change to the product's code in release 0.1.0. There, simulator seeds 1 to 1,000,000 passed, and so did the harness with 14 clusters, through both interfaces, over 1,019 replacements. The harness used `--checkpoint-interval 1s --max-log-mib 1`, so that compaction and snapshots are frequent. Real power loss is in [separate machines](separate-machines.md).

## Check of release 0.2.0

This check is model-written, by a model that wrote none of the product's code. It compared the guarantees and the SQL, HTTP, PostgreSQL and Go client manuals with the harness. It found no product fault, but the harness did not reach several new code paths.

| Promise | Gap | Now |
|---|---|---|
| All promises hold on any machine | From `GOMAXPROCS=8` a lightly loaded node uses no event loop, and below 8 no processor limit. A run covered one or the other | Each process gets 2, 4, 8 or 20 (c8ca618) |
| The database may exceed the cache | 2 MiB of data in a 1 GiB cache: queries read a delta record only after a restart | Half of the processes get a 1 MiB cache. A 3 MiB table takes updates of a few bytes |
| The Go client never runs a write twice, and an unknown outcome can be resumed | The harness disabled its retries, so no client sent `X-Quorate-Retry-Since` | Three clients increment counters with retries, and know each expected value |
| A streamed result is complete or reports an error | No result exceeded one row | Scans of 300 KB through both interfaces, compared byte for byte |
| Reads are current after a transaction that exceeds the cache | No transaction did | One increment in 100 changes every page of the table (80ccc63) |
| A forwarded `COMMIT` that gets 40001 changed nothing | None | The list checker |

The nodes' epoll descriptors and metrics confirmed the coverage. Leaders with 2 or 4 processors had up to 22 connections on loops, and nodes with the small cache had thousands of misses. The sampled followers had no connection on a loop.

### Can the checks fail?

| Defect compiled into a throwaway build | Detected after | By |
|---|---|---|
| A forwarded commit that took effect is resolved as rolled back | 62 s | List checker |
| The client changes its idempotency key for each attempt | 39 s | Wide-row counter |
| A delta record reads as its base | Round 1 | Replica verification |
| A reader keeps its pages when the change set is unknown | Missed in 18 and 19 rounds; 7 s with `--faults transfer -- --cache-mib 1` | Wide-row scan |

The first miss led to the large transactions. The second run had them, but at a rate that gives about seven, and only those on a leader with the small cache count. A short run can therefore still miss this defect. `TestReaderWithCachedPagesSeesWhatTheWriterSees` detects it in 0.1 s.

### Runs

All ran on two shared cores, through HTTP, PostgreSQL batches and interactive transactions, and passed. The harness's load is too light to lift the processor limit reliably. A throwaway build therefore applied the limit for 100 ms of every 400 ms, and attached connections again without backoff.

| Server | Seeds | Settings | Rounds | Replacements | Acknowledged calls |
|---|---|---|---|---|---|
| 08c2463 | 1 | `--checkpoint-interval 1s --max-log-mib 1` | 36 | 38 | 27,154 |
| 08c2463, alternating limit | 3 | Defaults | 24 | 28 | 12,610 |
| 08c2463, alternating limit | 7 | Three nodes, checkpoints every 200 ms, four process faults and `corrupt-database` | 34 | 0 | 27,211 |
| 6537ce7 | 9 | As for seed 1 | 56 | 73 | 38,261 |
| 6537ce7 | 10, 11 | Defaults | 62 | 87 | 45,820 |

Seed 9 first failed on a mistake in the uncommitted harness, which expected one result from two statements. No memory holder remained after the runs.

Only package tests cover the refusal of a retry after 1,048,576 entries, and scrubbing: here, replica verification reads every row after each round. Schema changes, backup and restore, TLS and users are still not part of the fault schedules.

## Final runs of release 0.2.0

At 35f01d8, on 32 cores, simulator seeds 1 to 1,000,000 passed. So did the harness with 14 clusters and `--checkpoint-interval 1s --max-log-mib 1`: 770 rounds, 1,018 replacements and 1,042,261 acknowledged calls through both interfaces. The real power loss was not repeated with page store format 2.

## Check of release 0.3.0

Question for separate machines: with this release's log, page store and write path, does a power loss that drops unsynced writes on all five nodes lose an acknowledged write? On one machine the kernel's page cache survives every fault. The smallest cluster that answers it has five servers and one client.

This check is model-written, by a model that wrote none of the product's code up to the checked commit, d1fd058. Real processes lost no write and served no stale read. **The target of no stall over 2 s is missed, and 7 simulator seeds failed.**

### A gap in the harness

No fault schedule used libSQL's protocol. The harness now sends batches and the Go client's transactions through it (86f9983). Two defects in throwaway servers were each detected in about 30 s: `/db/resolve` always answers false, and `OUTCOME_UNKNOWN` is sent as `UNAVAILABLE`.

### Runs

| Run | Command | Result |
|---|---|---|
| Power loss, six machines of 2 cores | `quorate bench --url URLS --shipments 100000 --mix writes --rate 8000 --extra-reads 1000 --connections 256 --duration 52s` | 341,475 acknowledged writes, none lost or duplicated; equal replicas |
| Twelve clusters on 32 cores | `quorate-faults --seed S --duration 400s`, seeds 4000 to 4011; odd ones with `--checkpoint-interval 1s --max-log-mib 1` | 1,157 rounds, 1,257 replacements, 1,758,014 acknowledged calls. Seed 4000 ended in round 3 at finding 2; the others passed |
| Simulator | `quorate-simulate`, seeds 40000001 to 40100000 | 99,993 passed |

All five servers lost power three times, twice with checkpoints every 200 ms. The tokens were deleted twice; when they were kept, every node kept its incarnation. The servers were saturated, and 93,178 requests failed, none with an unknown outcome.

| Acknowledged calls | Single request or batch | Interactive |
|---|---|---|
| HTTP | 475,563 | |
| PostgreSQL | 434,399 | 270,137 |
| libSQL | 303,407 | 274,508 |

### Findings

1. **A simulated leader published an uncommitted version** (seed 40090531). It installed a snapshot that it had requested as a follower, which dropped its sealed changes, and executed again in the same term. By reading, a real node cannot do this: a transfer blocks the goroutine that starts execution, and no leader starts one. Nothing else enforced the rule, so such a leader now resigns.
2. **A leader with a slow disk stopped writes for over 2 s** (1 of 168 progress checks). Each finished write of a spill resets the stall detector. With 300 ms syncs and a 2.4 MB update, a concurrent insert took 2.4 s with a 1 MiB cache, as that leader had, and 0.06 s with 1 GiB. Not fixed: a minimum write rate could depose healthy leaders, and needs measurements.
3. **A disk that returns to a former host can erase its lineage** (seeds 40005336, 40037624, 40047929, 40065819, 40066620). That host's token is from before a restore, so the repaired disk looks like an old image. The simulator's budget does not count this loss, and with f further losses the cluster refuses to serve. Not fixed: the token cannot tell the two cases apart.
4. **Three resignations took 2.05 s** (seed 40078594). The first of two faulty leaders was elected again. Not fixed.

A rehearsal on 66593fa failed 6 of 25,000 seeds from 30000001. Two were finding 3. The others had the causes that dafa647 and 4c06c49 fix: an interrupted sealed start, and a backoff for an old resignation. One of its twelve clusters, seed 3004, failed the progress check. Overload was the wrong guess: the check wrote through a follower whose two connections from the leader were both blocked. No check was changed, so these failures can recur.

### Repeat after the fix of finding 1

At 5afe431, and not independent. The power loss was not repeated.

- Simulator seeds 50000001 to 50020000 found no safety violation. Seed 50008918 resembles finding 4, and 50014905 and 50019687 resemble finding 3; none was traced.
- Harness seeds 5000 to 5011 ran for 300 s, with 850 replacements and no lost write or stale read. **Four failed.**
- Seeds 5001, 5005 and 5006 stalled for over 2 s, each while the leader had a slow disk. Whether a spill was the cause, as in finding 2, is not confirmed.
- In seed 5003, `integrity_check` reported at least 100 pages as never used, and nothing else, just as the leader was to be removed in round 14. The cause is unknown. Our guess is the pages of an interrupted job; we do not know whether they would have been freed later.

### Not covered

These runs do not cover TLS and users, backup, restore and the archive, upgrades, the memory limit, latency targets, data larger than memory, or libSQL's cursors and streams that another node relays. The power loss tore no 4 KiB block. Only 24 jobs were interrupted.

## Check of release 0.4.0

Both checks of this release are model-written. No run lost or duplicated a write or served a stale read. The [final check](#final-check) found two defects of availability, and every run passed after their fixes.

The question for separate machines is that of 0.3.0, with this release's log, page store and worker pool.

### Promises and their evidence

The [first table](#promises) still applies. These promises are new, or were missed in 0.3.0:

| Promise | Checked by | Gap |
|---|---|---|
| A follower's read is linearizable | Clients read on every process, and a run without follower reads fails. The simulator checks each read's index | The harness does not count which confirmation a read used |
| An independent open transaction survives a leader change | Receipts under all faults. At the end, ten open transactions must commit across a transfer | After a kill or silence, an abort passes too |
| A learner votes only after it has caught up | The simulator, which now also requires a database | Real processes show it only through its effects |
| No stall over 2 s with two faulty nodes | Progress checks during disk and connection faults | Not timed during the other faults |
| A long operation that loses its leader takes effect once, and leaks no page | The fault `interrupt-job`, then a retry and `integrity_check` | A few dozen interruptions in a run |
| One full voter fails no insert | `test/cluster` | Not part of the fault schedules' checks |
| A statement gives PostgreSQL's result or fails, through each protocol | The two differential tests | One node, no faults |

The changes to `faults` and `simulator` since 3b1e6ec loosen no check, limit or timing. They add receipts, the promotion check, scripts and mutations. The largest `GOMAXPROCS` is now the machine's, which was 8 here. New random draws changed every simulator schedule, so the old failing seeds [prove little](former-hosts.md). No defect was compiled in to test the new checks.

### Method

| Run | Machines | Command |
|---|---|---|
| Harness | Three clusters on each 8 cores | `quorate-faults --seed S --duration 400s`; odd seeds with `--checkpoint-interval 1s --max-log-mib 1` |
| Simulator | Two of 8 cores, 3 minutes | `quorate-simulate --first-seed S --seeds 50000` |
| Power loss | Five servers and a client, 2 cores each | As for 0.3.0. Each run has three losses of all servers: two delete the tokens, and two hit checkpoints every 200 ms |
| Differential tests | One of 8 cores | Seeds 2000 to 2999 against PostgreSQL 15, and 5000 to 5999 through libSQL and HTTP, each in four parts |

### Final check

The model that ran it wrote none of the product's code up to 16599de, except the [holding of writes on a full leader](exhaustion.md) (0738b32). It then wrote the two fixes, so the repeat is not independent for those. Since 08935ab, the harness and the simulator have changed only in two names. The differential tests were not part of it.

| | 16599de | 16599de with a239326 and 4ad2455 |
|---|---|---|
| Harness seeds 5000 to 5014 | **5003 failed** | All passed |
| Rounds; replacements | 1,226; 1,302 | 1,473; 1,558 |
| Acknowledged calls: HTTP | 708,260 | 730,598 |
| PostgreSQL | 1,060,872 | 1,102,579 |
| libSQL | 844,932 | 894,493 |
| Reads executed by followers | 688,547 | 708,356 |
| Receipts; transactions that survived the transfer | 43,494; 140 | 45,400; 150 |
| Interrupted jobs | 26 | 39 |
| Progress checks; their longest stall | 182; 1.26 s | 221; 1.11 s |
| Simulator | 100,000 from 80000001 passed | 100,000 from 80100001 passed |
| Power losses; acknowledged writes, none lost | 6; 840,681 | 3; 298,029 |
| Failed requests in those runs, none of unknown outcome | 189,366 | 231,216 |

At 16599de, seeds 6000 to 6014 also passed in 120 s each, with 396 replacements. The power-loss runs lasted 60 s, and one used `--protocol http --routing spread`. Their servers were saturated even without a fault, so requests timed out in the backlog. The replicas were equal afterwards, and each node that kept its token kept its incarnation.

**A healthy cluster waited for a `VACUUM`** (seed 5003, round 33). Four terms began within 4.2 s, around two restores, a reboot and a hung disk. A cleanup job counted them as leaders that it had stopped, and suspended itself for good. No data was affected, but the cluster did not repair itself. The first suspension now [ends after 10 s](job-review.md#cleanups-that-end-leaders) (4ad2455). A seed does not fix the timing, so the evidence is `TestSuspendedCleanupResumesOnceWithoutVacuum`, not the later pass. One more unrelated leader change at the same pages would still need an operator.

**A client that timed out kept its row locks for a minute** (seed 6008, which passed 50 s late). Its last write failed at the lock timeout again and again. A lock that a leader change had leaked was the wrong guess: the run ended 60.7 s after a slow `SELECT ... FOR UPDATE` through libSQL, which is the idle timeout. The server noticed a closed connection only after 1 to 2 s. A statement that ended before that stored its stream under a baton that nobody received, and the Go client's `ROLLBACK` carried the old one. The server now asks the socket before it stores a stream (a239326). That costs one system call for each request of a transaction, which we did not measure. A relayed call, and a client that leaves while the answer is in transit, can still wait for the idle timeout. Seed 5006 ended about as late, as did 5009 at 877314b; we traced neither. No run of the repeat did.

### Earlier check

Its model wrote none of the product's code up to 877314b, and then the fixes below.

| | 877314b | 976b843 | 6863d90 |
|---|---|---|---|
| Harness seeds | 5000 to 5011 | 5000 to 5014 | 5000 to 5014 |
| Failed seeds | 5010: finding 1 | None | 5009: finding 7 |
| Rounds; replacements | 923; 972 | 1,216; 1,334 | 1,190; 1,273 |
| Acknowledged calls: HTTP | 449,597 | 581,334 | 629,034 |
| PostgreSQL | 671,492 | 866,629 | 941,360 |
| libSQL | 535,634 | 691,146 | 754,118 |
| Reads executed by followers | 441,338 | 571,824 | 609,835 |
| Receipts; transactions that survived the transfer | 32,912; 110 | 43,124; 150 | 42,651; 140 |
| Passed progress checks; their longest stall | 134; 1.40 s | 173; 1.23 s | 176; 1.40 s |
| Simulator | 100,000 from 60000001 passed | Not run | 100,000 from 60100001 passed |
| Power losses; acknowledged writes, none lost | 6; 622,535 | 3; 231,055 | 3; 315,702 |
| Failed requests in those runs, none of unknown outcome | 289,857 | 234,442 | 140,014 |
| Against PostgreSQL: equal; refused; failed | 286,690; 4,407; 9 | The same | 286,691; 4,406; 9 |
| Through libSQL and HTTP: equal; refused; failed | 279,191; 389; 6 | 280,234; 393; 1 | 280,293; 393; 0 |

Twelve seeds gave under 1,000 replacements, so the repeats have three more. The power-loss servers were saturated. Their replicas were equal afterwards, and each node that kept its token kept its incarnation. Three of the first six losses used `--protocol http --routing spread`.

### Findings of the earlier check

1. **A damaged voter rejected a valid client with 28P01** (harness seed 5010, round 39). It started on an outdated segment, could not load the user records, and so assumed that users exist. Nothing kept those unloaded records from counting as current. This is the symptom of finding 2 in 0.1.0; no data was affected. Fixed in 8d8a641. A seed does not fix the timing, so the evidence is the unit test, not the later pass. By reading, a login can still fail in this way if the repair completes between its two checks. That was fixed later, for HTTP too: a refusal is final only if current users confirm it.
2. **A view from libSQL or HTTP truncated a real** in a cast to an integer on a typed table, where the PostgreSQL protocol rounds (seeds 5106, 5294, 5348, 5380). Fixed in 976b843.
3. **HTTP returned a boolean cast to an integer as `true`** (seed 5166), in a statement with PostgreSQL's syntax. Fixed in 976b843.
4. **An indexed `date = timestamp` was refused with 42804** unless the time was midnight (seed 5346). SQLite copied the constant into the column's guard. Fixed. A list of one element, `date IN (timestamp)`, becomes `=`, because SQLite drops the cast's affinity there.
5. **Nine statements differ from PostgreSQL.** Not fixed. Three differ in the last digits of a floating-point sum (2071, 2489, 2631). In five, only one system refuses a constant expression although no row matches (2045, 2165, 2366, 2694, 2897). `ORDER BY (false AND true)` is refused as a column number (2386).
6. **A test of `node` waited forever on a fast machine**, in six of six runs, and passed on a contended core. Its `DROP TABLE` ended before it became a job. It now has concurrent writers and a timeout.
7. **A follower acknowledged no write for over 2 s** (seed 5009 at 6863d90, round 16; 1 of 484 progress checks in all). The leader n2 had a slow disk, and after 0.7 s it transferred the leadership to n5, which led 0.5 s later. Both connections from n5 to n3 were blocked, so n3 never learned of the new leader, and the check wrote through n3. The other nodes followed n5; writes through them were not timed. Not fixed: a follower would have to learn its forwarding target from the other voters. The seed was not run again. That diagnosis proved wrong, and [the real cause is fixed](stalls.md#a-successor-that-needs-the-slow-disk).

A view on an untyped table followed the statement that used it: joined with a typed table, `CAST(weight * 1.0 AS INTEGER)` gave 3 for 2.75, where SQLite gives 2. This was [fixed later](typed-tables.md#ambiguous-counts-as-typed). At 877314b, seed 5009 needed about 45 s from its last round to its pass, on a machine with 13% stolen time; the cause is unknown.

The first power-loss run acknowledged 30% fewer writes than that of 0.3.0. A regression was the wrong guess. In alternating closed-loop runs on those machines, 0.3.0 served 9,673, 8,625 and 6,499 writes/s, and 976b843 served 9,638, 8,287 and 7,954.

The gaps listed for 0.3.0 remain.

### Repeat after the fix of finding 7

At 08935ab, by the same method, and not independent: the model that ran it wrote that fix. The question for separate machines was whether all twelve seeds pass without competing for processors. The power loss was not repeated.

- Harness seeds 5000 to 5011 passed: 986 rounds, 1,035 replacements and 1,991,083 acknowledged calls. The longest stall of 142 progress checks was 1.09 s.
- 100,000 simulator seeds from 70100001 passed, and so did the ten that failed for 0.3.0. [Other tests](regression-tests.md) pin those ten's faults. Every mutation was detected.
