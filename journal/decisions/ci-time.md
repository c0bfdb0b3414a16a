# The duration of CI, and intermittent tests

Status: current

## On 32 cores

With its stages in sequence and one cluster package at a time, CI took 1,491 s on 2 cores, and more cores would have gained little.

| Option | Result |
|---|---|
| Remove `-p 1` | Not tried: the tests of one package still run in sequence, and `test/cluster` alone takes minutes |
| `t.Parallel`, with a semaphore for clusters | Not tried: it touches every test, excludes `t.Setenv`, and lets each node start workers for all 32 processors |
| **One process for each cluster test, pinned to a pair of processors** | The conditions under which the deadlines were chosen. No test changed. 526 s on two pairs; 189 s on eight, with more tests and their compilation |

At first the cluster tests got half of the processors, and the other stages shared the rest. At f9414ef8, with a partly warm cache and other work on
the machine, `.ci/run` took 378 s with its installation: race 351, unit 198, cluster 189, simulator 187 and lint 146. The tail is `sqltest` under the
race detector, on one thread. Below 8 processors the stages run in sequence. On two hardware threads of a busy machine, with a partly warm cache, all of them passed at 5770a1e6 in 2,701 s: cluster 1,424, race 753, unit 394, simulator 66 and lint 62.

The next run, on 24 processors, failed three tests of `internal/node` under the race detector: their forwarding streams were silent for 3 s at the
same time, and opening a node took 2 s. Two stages had each started 12 packages with up to 12 parallel tests on the same 12 processors. The unit and race
stages now have a quarter of the processors each, and run two tests at a time in a package, which is the load for each processor that 2 cores had. No test changed.

`sqltest` then grew to 512 s under the race detector, and was the whole tail of CI. Its tests now run in three processes beside five other packages.

Running each test of `sqltest` alone showed that 13 depended on an earlier test to start a background goroutine outside their `synctest` bubble.
`TestMain` now starts the workers and SQLite's supervisor.

Two later runs of one commit failed five different tests between them. Three were defects of the product that only a loaded machine showed.

| Test | Cause | Change |
|---|---|---|
| `TestBatchedStatementVisitsAReplacedRow` | Product: the interruption of a slow key search stayed on its connection | It is cleared |
| `TestRowsExpireAcrossAKilledLeader` | Product: the retention's status counted a batch before its commit | It counts after it |
| `TestFunctionsAreChargedToTheMemoryBudget` | Product: at the memory limit, copying a result broke the connection, whose aggregates kept their reservation. The test met it in one order of a map | Only the statement fails |
| `TestReadAllocatesNothing`, in a later run | Test: it counted the scheduler's samples of `/proc/stat`, 800 allocations each, once its requests took over 250 ms on a loaded host | It takes the median of 101 batches |
| `TestCheckRejectsAnyAlteredValue`, in the run after that | Test: the same kind, which the first fix should have covered. Ten allocations of any goroutine sufficed | The short checks of allocations all use that median |
| `TestGuessesAreLimitedInEveryProtocolAndLockOutNoStrongPasswordOrOpenSession` | Test: it took the Go client for one connection. The audit log shows a second one, opened beside the slow login | It holds one connection itself |

## On 2 cores

CI had 30 minutes on 2 cores from a cold cache. At 37869e2 it took 28 minutes from a warm one.

## Where the time went

Measured once, stage by stage, on cold 2-core virtual machines. Their speed varies: the same build took 82 to 140 s.

| Stage | Wall, s | CPU, s |
|---|---|---|
| Build the server | 100 | 190 |
| `go vet` and the linter | 100 | 195 |
| Compile and link the tests | 70 | 135 |
| Unit tests, one package at a time, with their compilation | 346 | 315 |
| Cluster tests | about 690 | about 990 |
| Compile with the race detector | 130 | 240 |
| Race run, one package at a time | 790 | 830 |

## Changes

| Change | Result | Kept |
|---|---|---|
| Do not instrument SQLite in the race run | `sqltest` from 284 s to 125 to 150 s | Yes |
| A tenth of the seeds, and no single-threaded crash enumeration, under `-short` | With the first change, `pgwire` from 125 to 35 s. The ordinary run keeps every seed | Yes |
| Compile, lint and simulate at the lowest priority beside the cluster tests | The linter ended in 108 to 153 s, inside that stage | Yes |
| Run the modes of the generated workloads in parallel | Two modes slept for 30 s each: the test's threshold makes every larger batch a long write, which is followed by a pause of 10 ms | Yes |
| `GOGC=400` for the linter | From 69 to 53 s | Yes |
| `GOGC=400` for the compiler | 93 s against 91 s | No |
| `-dwarf=false` | From 93 to 82 s. Only `.ci/run` sets it, so `.ci/check` shares the cache of a developer's builds | Yes |
| No separate `go vet` | 60 s of CPU; the linter runs the same analyzers | Yes |
| Two cluster packages at a time | Not tried: they use 1.4 of the 2 cores already, and fault tests have deadlines | No |

SQLite's heap is an anonymous mapping, and the detector ignores addresses outside Go's heap and data. So nearly all of
its calls in SQLite checked nothing. A temporary test that used one connection from two goroutines was still reported,
in our allocator.

One cold run of `.ci/check` at cce4204 then took 1,189 s: 95 to compile the server, 735 for the cluster tests, 152 for the
unit tests and 207 for the race run. It used 2,058 s of CPU, so more overlap would gain little. The installation is extra.

## Intermittent tests

| Test | Cause | Change |
|---|---|---|
| `TestRollingUpgradeRaisesTheClusterVersionAfterTheLastNode` | It read the initial cluster version before the new cluster had raised it, and so waited for a version that was too low | It expects the constant |
| `TestFiveNodeCluster/DataAPI` | A follower that lags forwards a read, and `db_timeout` then ends its wait with status 503 | The leader must answer with 200, and both nodes with the class `canceled` |
| `TestPoolsSeeNoErrorInARollingReplacement`, twice in two runs on the fastest machine | A defect of the product. A node drained in 0.3 s and restarted empty, while HAProxy needs two checks, 4 s, to mark it as down. The new process then refused its clients | The check asks for `lease=6s`, and a drain outlasts that. One failed check cannot suffice, because an election fails it on every node. A lease for every check would also delay a node that a client has probed. The test is unchanged |
| `TestBlockedRequestsStopNeitherOtherConnectionsNorHeartbeats`, every run | It looked for a function in stack traces that a blocked read no longer passed through, and added queries until no reader was left | It looks for the system call |
| `sqltest` under the race detector, once in four runs | Unknown. It had not ended after 11 minutes, and the machine was released before anyone took its stacks | None. It passed in all of more than 50 runs at later commits |
| `TestRecoveryIsRefusedWhileAQuorumMayExist` | The entry that raises the version of a new cluster reached one survivor only, so `recover` refused for another valid reason | `clustertest.Start` waits for that entry on every node |
| `TestFullLeaderHoldsWritesForItsSuccessor` | It asked for a transfer 7 ms after an election, before the target had answered the new leader | It repeats the transfer. The write still has one attempt |
| `TestIntegrityCheckOnANewLeaderWaitsForThePagesOfADroppedTable` | Under the race detector on an overloaded core, its `DROP TABLE` reached the blocking timeout of 1 s. That timeout counts wall time, also during the 16 polls before a write may become a job | That statement, which only prepares the test, has no blocking timeout |
| `TestRolledBackDisksBeginAnotherHistory`, once in 18 runs | It restored a time 40 ms before the archive's first checkpoint. Three other tests could do the same | All four wait for that checkpoint before they read the clock |
| `TestKeyedRetryReportsItsIndexAfterRestartsAndLeaderChanges`, once in about 20 runs | A restarted node is ready one round trip before the leader has its answer, and a transfer to it was refused in between | The fixture of internal/node also waits for the answers |
| `sqltest` under the race detector, once in about 20 runs | The final comparison with a follower read the log while a background step of a restarted writer committed | It closes the leader first |
| `TestFeatures`, a million rows | Its growth of 87 to 168 MiB included memory that nodes populate in the background after their first writes | A smaller cache, the first guess, still failed 6 of 39 runs; the index of idempotency keys is the likely source. With a baseline taken once the peak is stable, 18 runs grew by at most 12 MiB. The limit is unchanged |

## Repeated runs on many machines

Only one of eight full runs had passed, and each failure was a new one. The last three:

| Test | Cause | Change |
|---|---|---|
| `TestPreparedRequestTakesOneReadOneWriteAndNoAllocation`, under the race detector | Test: the detector makes `sync.Pool` drop a quarter of its items, a measured 0.50 allocations per request. The other 0.5 is by inference one sample of `/proc/stat`, since only slow runs failed | `require.CountAllocations` takes the cheapest call under the detector. Every check for no allocation uses it. The checks of bytes have margins of hundreds of kilobytes and run alone |
| `TestFullLeaderHoldsWritesForItsSuccessor` | Test: it filled a follower's volume before that node had preallocated a log segment | It waits for the segments |
| `TestRolledBackDisksBeginAnotherHistory` | Test: it recovered from the leader, which had acknowledged a write that only its followers had stored. The first fix, `quorate verify`, did not help, because a node applies an entry before it has stored it. With 300 ms added to each write of that log, 6 of 6 runs failed with and without `verify` | `Cluster.WaitUntilDurable`; 6 of 6 pass. Four other tests had the same assumption |

Question: which tests fail in one of 10 to 50 runs? One machine makes ten full runs in an hour, too few to find them.

Machines of 8 cores looped the tests of one stage in random order, with the load of CI: a cluster test on each pair of processors, or a package on each processor.
Four of them ran a server that stalls its log writes and its applying at random for up to 100 ms. Tests that need Go modules or external clients ran on one other machine.

At 2e5b6704 that made about 10,500 runs of cluster tests (2,700 of them with stalls), 2,800 of unit packages and 1,600 of packages under the race detector.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestConcurrentJobsAndShortWritesEqualSerialExecution` | 1 of about 15, then 51 of 520 with 12 processes on 8 cores | **Product:** the catch-up of an index build deleted the lowest cell of a leaf in place, and left a free block at the start of the content. `integrity_check` accepts that, but SQLite reports `database disk image is malformed` when it frees the next cell. Since a check of the same version passed, the first guess was a transient wrong page; a shadow checksum of every read refuted it, and SQLite's error log named the line | The content start moves. 0 of 74 runs failed, against 6 of 46. In a separate review, 180 of 3,000 random trees failed before and none after |
| Timeouts and kills in `sqltest`, `node`, `snapshot` and `pgwire` | 19 | Test: `sqltest` grew to 19 GiB and `node` to 11, so machines of 32 GiB stalled for up to 135 s. A `sync.Pool` keeps a closed database reachable for two collections, so each one doubled the heap, and package `testing` keeps the cleanup functions of parallel tests. A limit of 1 GiB alone, the first attempt, left 8.7 GiB live and caused 10,880 collections | The cleanups release their stores, and `sqltest` has a soft limit of 4 GiB. It peaks at 7 GiB |
| `TestRandomSessionsMatchPostgreSQL` | 2, in those stalls | Test: a timer for endless queries canceled a statement after 5 s | Only the fuzz test has the timer |
| `TestScrubRemovesDamageFromTheActiveSegmentBeforeARestart` | 3 of 11 with stalls | Test: it killed a node that had not yet stored the write that leaves the damaged segment | `WaitUntilDurable` |
| `TestScenarios`, `LeaderChanges` | 1 of 50 | **Product:** a leader stored in the background that it had granted locks, so a transfer just after a resumption lost them | `Begin` waits for that record once in a term |
| `TestStatisticsOfPostgresTablesFollowTheirSize` | 2 of about 15 | Test: a query sees new statistics before the catalog is refreshed | It reads the schema version from the latest pages |
| `TestReplacingEveryNodeAfterAPowerFailureDuringAnOutageLeavesNoGap` | 1 of 45 | Test, by inference: the power failure preceded the compaction of the log, so the replacement needed no snapshot | It waits for the compaction |
| `TestCancellationEndsAReportAndReleasesItsMemory` | 1 of 47 | Test, by inference from the size: the budget included the connection of a background search for expired rows | Four checks of a budget disable those searches |

The second round, at 3ff55fd7, made about 4,800 runs of cluster tests (2,500 with stalls, which now also delayed every log write or apply of some processes for their first 2.5 s),
3,600 of unit packages and 1,900 under the race detector. No machine lacked memory. Without stalls, one run failed, apart from an outdated index of this journal.
The tests with external clients passed in all 277 runs of both rounds. The generated tests of `sqltest` also ran about 4,000 times with other seeds.
The table includes the failures of shorter loops on one machine.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestGeneratedIndexIsExactAfterConcurrentWritesAndLeaderChanges` | 1 of about 400 other seeds | **Product:** [an interrupted write damaged the log of an index build](../bugs/interrupted-key.md) | Fixed |
| `TestPostgreSQLPermitsEachHistoryAtReadCommitted` | 3 of 239 runs with other seeds | **Product:** a failing write overtook a queued `LOCK TABLE` that waited for its transaction, released the lock and ran again, without end. A reading of two other failures had first put all of them down to the test | It keeps the table's lock. No livelock in 114 runs |
| `TestUnconfirmedCommitThatIsDelayedIsRepeatedAndTakesEffectOnce` | 1 of 22 under the race detector | Test: its delayed commit read the client of a worker that had begun its next call | It copies the client |
| `TestFaultsInTheProductionConfigurationBreakNoPromise` | 3 of about 12 with stalls | Checker: in a cold start a stand-in serves once its log has the final view, while the member list shows the rows before the joint one. A first fix still failed 6 of 113 runs, since a follower's status has the rows of its leader's last report. A second trusted the follower's state, which a review found weaker | A voter's row from a later view of the same leader excuses it, and a follower's row must appear within 10 s. The 113 runs were not repeated |
| `TestWipedClusterBootstrapsOnlyOnRequest`, `TestRecoveryIsRefusedWhileAQuorumMayExist` | 3 and 1, with stalls | Test: a ready node had not stored its log | `WaitUntilDurable`; the first then passed 60 runs |
| `TestMembershipCommandsSucceedWhenRepeated` | 1, with stalls | Test: the standby's status showed an uncommitted view | It waits for the committed one |

Stalls found five faulty tests that plain repetition did not find, and overload and other seeds found three defects of the product.

These remain, and none occurred with the seeds and the server of CI:

- With stalls, 1 of 113 production fault runs committed no transaction under an advisory lock, and so failed. Ordinary runs commit about 20.
- With other seeds, `TestGeneratedWorkloadsEqualPlainSQLite` failed 4 of 204 runs. Each was a failing job beside a concurrent write: it answers from its own version, which is
  valid, but the model orders it after that write.
- With other seeds, `TestPostgreSQLPermitsEachHistoryAtReadCommitted` differs from PostgreSQL in 14 of 353 runs. The histories that were read fit a wrong order, in the test, of
  statements that end in one step; none was replayed in the other order. One more run never ended, because its generator repeats `ROLLBACK TO` in a transaction that a conflict has ended.
- Only 1 of the 12 seeds of `TestGeneratedLoadEqualsInsertsThroughLeaderChanges` attaches its pages.

## Full runs before the release

Of the seven full runs from 7e426ba4 to bd1d5730, five passed: three on a machine with a load average of about 100, and two in 266 and 283 s on an idle one.

| Failure | Cause | Change |
|---|---|---|
| `TestChurnInjectsEachFaultAndLosesNothing`, at 7e426ba4 | **Product:** [a new cluster refused its initial password](../bugs/initial-user-race.md) | Fixed |
| `TestFiveNodeCluster/Protocol/Cursor`, at bd1d5730 beside other work | The test's load balancer. Go's server closes a request's body when the response begins, and a `ReverseProxy` that has not read its end then aborts the streamed response. A program without Quorate that delayed this read gave the same two messages in 5 of 5 requests | The balancer buffers each request; that program then failed 0 of 5 |
