# Journal

The entries are model-written. Each starts with a title and a line `Status: ...`, from which `go test ./test/docs -update` writes this index.

## Decisions

| Entry | Subject | Status |
|---|---|---|
| [advisory-locks](decisions/advisory-locks.md) | Advisory locks are granted through the log, and fence their holder's writes | current |
| [allocation](decisions/allocation.md) | Allocation on the request path | current |
| [application-survey](decisions/application-survey.md) | Application stacks on a PostgreSQL database | current |
| [archive-ownership](decisions/archive-ownership.md) | Who may write a history | current |
| [archive-periods](decisions/archive-periods.md) | The archive stores the facts that it inferred from clocks and tmpfs | current |
| [archive-simulation](decisions/archive-simulation.md) | The archiver runs against a simulated cluster with faulty clocks | current |
| [archive](decisions/archive.md) | Continuous backup | current |
| [background-work](decisions/background-work.md) | Background work beside the main job | current |
| [batched-reads](decisions/batched-reads.md) | Batched reads, and checkpoints that read nothing | current |
| [batched-statements](decisions/batched-statements.md) | Finishing and pacing a batched statement | current |
| [benchmark-conditions](decisions/benchmark-conditions.md) | Benchmarking under the users' conditions | current |
| [bulk-work](decisions/bulk-work.md) | Loads and index builds write their pages into hidden tables | current |
| [catch-up](decisions/catch-up.md) | Catching up without slowing clients | superseded |
| [change-feed](decisions/change-feed.md) | Followers derive the change feed from pages, and copy each other's gaps | current |
| [ci-time](decisions/ci-time.md) | The duration of CI, and intermittent tests | current |
| [client-caveats](decisions/client-caveats.md) | Settings and caveats of clients | current |
| [client-routing](decisions/client-routing.md) | Routing in the Go client | current |
| [client-sessions](decisions/client-sessions.md) | One client session for all protocols, and what runs on the client's node | current |
| [client-without-internal](decisions/client-without-internal.md) | A Go client without internal packages | current |
| [cluster-creation](decisions/cluster-creation.md) | Creating a cluster, and what no node can detect | current |
| [cold-start-databases](decisions/cold-start-databases.md) | Voters without a database | current |
| [commit-path](decisions/commit-path.md) | What a transaction costs the leader | current |
| [commit-times](decisions/commit-times.md) | Commits take the median of the voters' clocks | current |
| [connection-reuse](decisions/connection-reuse.md) | Opening fewer SQLite instances | current |
| [consensus-core](decisions/consensus-core.md) | Our own consensus core | current |
| [consensus-regression-tests](decisions/consensus-regression-tests.md) | Do the tests of consensus fail without their fixes? | review of an earlier release |
| [console](decisions/console.md) | The console | current |
| [contexts](decisions/contexts.md) | Many clusters are named in one file, and asked from the command line | current |
| [default-caveats](decisions/default-caveats.md) | Caveats on identity, backup and access | current |
| [delta-cache](decisions/delta-cache.md) | The delta cache | current |
| [delta-records](decisions/delta-records.md) | Delta records | current |
| [determinism](decisions/determinism.md) | Deterministic apply | superseded |
| [diagnosis-and-access](decisions/diagnosis-and-access.md) | Statement registry, audit log, roles and rotation | current |
| [disk-reads](decisions/disk-reads.md) | Keeping the writer off the disk | current |
| [double-quotes](decisions/double-quotes.md) | Double-quoted names | current |
| [drain](decisions/drain.md) | Draining on SIGTERM | current |
| [earlier-peers](decisions/earlier-peers.md) | Refusing peers before 0.5.0 | current |
| [engine-review](decisions/engine-review.md) | Review of the SQL engine | review of an earlier release |
| [escrow](decisions/escrow.md) | Zones, and moving a voter that the quorum needs | current |
| [event-loop](decisions/event-loop.md) | Event loops for busy connections | superseded |
| [exhaustion](decisions/exhaustion.md) | Full disks, descriptors and connections | current |
| [failover](decisions/failover.md) | Failover without split votes | current |
| [failure-detector](decisions/failure-detector.md) | Suspecting a silent leader sooner | current |
| [fencing](decisions/fencing.md) | A successor fences the cluster that it replaces | current |
| [files-and-scripts](decisions/files-and-scripts.md) | Files and scripts from other tools | current |
| [first-touch](decisions/first-touch.md) | The first touch of memory | current |
| [fix-costs](decisions/fix-costs.md) | What the fixes of 0.5.0 cost the main job | review of an earlier release |
| [follower-reads](decisions/follower-reads.md) | Reads on every voter | current |
| [form-indexes](decisions/form-indexes.md) | Finding values in other forms | current |
| [former-hosts](decisions/former-hosts.md) | A token from another history | superseded |
| [forwarding](decisions/forwarding.md) | Forwarding requests to the leader | current |
| [generated-workloads](decisions/generated-workloads.md) | Jobs on every kind of table and file | current |
| [generator-pacing](decisions/generator-pacing.md) | The generator's own delay, and the latency floor | current |
| [host-assumptions](decisions/host-assumptions.md) | What a node assumes about its host and its bucket | current |
| [host-mark](decisions/host-mark.md) | One mark for each host replaces the former-host records | current |
| [http-interface](decisions/http-interface.md) | HTTP interface | current |
| [idempotency-retention](decisions/idempotency-retention.md) | Retaining idempotency keys for 15 minutes | current |
| [idempotency](decisions/idempotency.md) | Idempotency keys | current |
| [identity](decisions/identity.md) | Identity: how a node proves that it lost nothing | current |
| [interactive-tail](decisions/interactive-tail.md) | The tail of the main job with interactive transactions | current |
| [interactive-transactions](decisions/interactive-transactions.md) | Interactive transactions | current |
| [job-review](decisions/job-review.md) | Review of jobs and restored files | review of an earlier release |
| [json-decoder](decisions/json-decoder.md) | One JSON decoder | current |
| [large-data](decisions/large-data.md) | Data many times larger than the cache | current |
| [leader-change](decisions/leader-change.md) | Where a leader change spends its time | current |
| [leads](decisions/leads.md) | Suspected bugs of 0.4.0 without a journal file of their own | review of an earlier release |
| [libsql-protocol](decisions/libsql-protocol.md) | libSQL's protocol | current |
| [load-generator](decisions/load-generator.md) | The load generator and its checks | current |
| [log-commit-path](decisions/log-commit-path.md) | The log's commit path | current |
| [log-damage](decisions/log-damage.md) | A database replaces damaged log entries | current |
| [log-queue](decisions/log-queue.md) | The log is a bounded queue that drops lines | current |
| [log-recovery](decisions/log-recovery.md) | Telling a crash from a loss | current |
| [long-transactions](decisions/long-transactions.md) | Long, large and schema-changing transactions at read committed | current |
| [lost-pages](decisions/lost-pages.md) | A page that no member can repair fails only its statements | current |
| [maintenance-latency](decisions/maintenance-latency.md) | Latency beside maintenance | current |
| [memory-budget](decisions/memory-budget.md) | One memory budget | current |
| [migration](decisions/migration.md) | A client copies typed tables into a PostgreSQL database | current |
| [node-components](decisions/node-components.md) | A node is a set of components around shared subsystems | current |
| [old-images](decisions/old-images.md) | Timelines, a log's age and counters bound the harm of old images | current |
| [online-jobs](decisions/online-jobs.md) | Long writes and schema changes beside the writer | current |
| [operator-faults](decisions/operator-faults.md) | Faults around the identity protocol | current |
| [overload](decisions/overload.md) | Overload | current |
| [page-cache](decisions/page-cache.md) | Versions and the page cache | current |
| [page-compression](decisions/page-compression.md) | Page compression | current |
| [page-patches](decisions/page-patches.md) | Executing on the leader and replicating page patches | current |
| [page-store](decisions/page-store.md) | A page store instead of SQLite's WAL | current |
| [peak-load](decisions/peak-load.md) | A peak of three times the rated load | current |
| [postgres-catalog](decisions/postgres-catalog.md) | The catalog, schema changes and the engine of PostgreSQL databases | current |
| [postgres-join-plans](decisions/postgres-join-plans.md) | Choosing indexes and join orders by probing the data | current |
| [postgres-lowering](decisions/postgres-lowering.md) | Lowering PostgreSQL's queries to SQLite | current |
| [postgres-partitions](decisions/postgres-partitions.md) | Partitions, inheritance and exclusion constraints | current |
| [postgres-privileges](decisions/postgres-privileges.md) | Privileges in PostgreSQL databases | current |
| [postgres-protocol](decisions/postgres-protocol.md) | PostgreSQL protocol: one request for each transaction | current |
| [postgres-real-schemas](decisions/postgres-real-schemas.md) | The schemas of real applications | current |
| [postgres-regression](decisions/postgres-regression.md) | PostgreSQL's regression files, and what they made us build | current |
| [postgres-rewrites](decisions/postgres-rewrites.md) | Query rewrites for PostgreSQL databases | current |
| [postgres-routines](decisions/postgres-routines.md) | Functions and triggers: an interpreter between statements | current |
| [postgres-session-objects](decisions/postgres-session-objects.md) | Temporary objects and notifications | current |
| [postgres-statistics](decisions/postgres-statistics.md) | The leader samples statistics only where their absence is unbounded | current |
| [postgres-types](decisions/postgres-types.md) | PostgreSQL protocol: types for an untyped database | current |
| [postgres-values](decisions/postgres-values.md) | Types, encodings and built-in functions of PostgreSQL databases | current |
| [power-loss](decisions/power-loss.md) | Power loss of all nodes | current |
| [processor-cache](decisions/processor-cache.md) | The writer and the processor's cache | current |
| [processor-limit](decisions/processor-limit.md) | Fewer processors at moderate load | superseded |
| [promise-check-060](decisions/promise-check-060.md) | Independent promise check of release 0.6.0 | current |
| [promise-check](decisions/promise-check.md) | Independent promise check | review of an earlier release |
| [promotion](decisions/promotion.md) | Promotion, replacement and log retention | current |
| [query-semantics](decisions/query-semantics.md) | Giving queries PostgreSQL's meaning | current |
| [quorum-reads](decisions/quorum-reads.md) | A follower's read in one round trip | current |
| [read-committed](decisions/read-committed.md) | Read committed | current |
| [read-path](decisions/read-path.md) | Linearizable reads without leases or an event queue | current |
| [regions](decisions/regions.md) | A replica is a member whose region has no slot | current |
| [regression-tests](decisions/regression-tests.md) | Seeing each test of the database, the archive and access fail | review of an earlier release |
| [remaining-losses](decisions/remaining-losses.md) | Why the remaining ways to lose or repeat a write remain | current |
| [replacement](decisions/replacement.md) | Replacing a node in passes from all sources | current |
| [report-executor](decisions/report-executor.md) | Reports run in a vectorized executor on the leaf pages | current |
| [request-path](decisions/request-path.md) | One pool of workers for clients and peers | current |
| [reserved-share](decisions/reserved-share.md) | A job that falls behind reserves a share of the writer | current |
| [restore](decisions/restore.md) | A restore streams through the log | current |
| [retention](decisions/retention.md) | Expiring rows | current |
| [retired-keys](decisions/retired-keys.md) | Never generating a deleted key again | current |
| [roofline](decisions/roofline.md) | Roofline | current |
| [round-trip-windows](decisions/round-trip-windows.md) | Windows that follow the round trip | current |
| [row-locks](decisions/row-locks.md) | Row locks | current |
| [row-merge](decisions/row-merge.md) | Merging a long write by rows | current |
| [rowid-reservation](decisions/rowid-reservation.md) | Reserving generated rowids | current |
| [runtime-review](decisions/runtime-review.md) | Review of the runtime around the consensus core | review of an earlier release |
| [safety-review](decisions/safety-review.md) | Safety review of 0.4.0 | review of an earlier release |
| [security](decisions/security.md) | Credentials for nodes that are wiped every week | current |
| [segment-cleaning](decisions/segment-cleaning.md) | Segment cleaning under uniform writes | current |
| [separate-machines](decisions/separate-machines.md) | Separate machines | current |
| [sequences](decisions/sequences.md) | Sequences are counters on the leader, stored with each batch | current |
| [session-caches](decisions/session-caches.md) | The caches of a session | current |
| [session-counters](decisions/session-counters.md) | Counters as state, and one analysis for each statement | current |
| [simulator](decisions/simulator.md) | The simulator and what it found | current |
| [slow-members](decisions/slow-members.md) | Moving work away from slow members | current |
| [snapshot-transfer](decisions/snapshot-transfer.md) | Snapshot transfer by page hashes | current |
| [spread-clients](decisions/spread-clients.md) | The tail with clients on all nodes | current |
| [sqlite-binding](decisions/sqlite-binding.md) | The SQLite binding | current |
| [stalls](decisions/stalls.md) | Stalls with a faulty minority | current |
| [standard-tail](decisions/standard-tail.md) | The slowest requests of the standard job | current |
| [statement-summary](decisions/statement-summary.md) | One pass over each statement | current |
| [statements-or-effects](decisions/statements-or-effects.md) | Replicating statements or their effects | superseded |
| [step-weight](decisions/step-weight.md) | Bounding operators on large values | superseded |
| [storage-review](decisions/storage-review.md) | Review of storage, retries and caches | review of an earlier release |
| [style-review](decisions/style-review.md) | Style review | review of an earlier release |
| [table-rebuild](decisions/table-rebuild.md) | Rebuilding a busy table with triggers | current |
| [tail-latency](decisions/tail-latency.md) | Tail latency under churn | current |
| [teardown](decisions/teardown.md) | Closing a killed node's sockets first | current |
| [timed-keys](decisions/timed-keys.md) | Idempotency keys that carry their time | current |
| [transaction-resumption](decisions/transaction-resumption.md) | Open transactions across a leader change | current |
| [transport](decisions/transport.md) | Peer transport: who writes to the socket | current |
| [tuned-mechanisms](decisions/tuned-mechanisms.md) | Which tuned mechanisms still pay | current |
| [type-differences](decisions/type-differences.md) | The listed differences of types | current |
| [typed-sql](decisions/typed-sql.md) | Making reported types behave as those types | current |
| [typed-tables](decisions/typed-tables.md) | Types belong to the table | current |
| [upgrade](decisions/upgrade.md) | Opening the data of 0.1.0 and 0.2.0 | current |
| [user-test](decisions/user-test.md) | User test | review of an earlier release |
| [where-the-time-goes](decisions/where-the-time-goes.md) | Where the main job's time goes | current |
| [write-path-review](decisions/write-path-review.md) | Review of the write path of 0.3.0 | review of an earlier release |
| [write-sets](decisions/write-sets.md) | Write sets instead of private pages | current |
| [writer-headroom](decisions/writer-headroom.md) | Headroom of the writer with page patches | current |
| [writer-speed](decisions/writer-speed.md) | Speed of the writer and the readers | current |
| [writer-throughput](decisions/writer-throughput.md) | Throughput of the writer in release 0.4.0 | current |
| [wrong-answers-review](decisions/wrong-answers-review.md) | Review of query semantics and typed tables | review of an earlier release |

## Bugs

| Entry | Subject | Status |
|---|---|---|
| [abandoned-replica](bugs/abandoned-replica.md) | a replica answered a read from a history that the voters had abandoned | closed |
| [abandoned-snapshot](bugs/abandoned-snapshot.md) | a voter repaired its database from a diverged disk | closed |
| [archive-recover-gap](bugs/archive-recover-gap.md) | `quorate recover` during an outage of the archive leaves a gap | closed |
| [archive-times](bugs/archive-times.md) | three times in a history's head were wrong | closed |
| [archive11-1](bugs/archive11-1.md) | `restore --previous-archive-url` uses the outdated archive | closed |
| [archive11-2](bugs/archive11-2.md) | `recover` does not warn that the node will delete the copy of the log | closed |
| [archive11-3](bugs/archive11-3.md) | `restore --time` trusts the time of a recovery on a slow clock | closed |
| [archive11-4](bugs/archive11-4.md) | a clock that is corrected after a cold start selects the former history | closed |
| [archive14-1](bugs/archive14-1.md) | a second cold start hides a corrected clock from `restore --time` | closed |
| [archive14-2](bugs/archive14-2.md) | checkpoints of a slow clock add later writes to `restore --time` | closed |
| [archive14-3](bugs/archive14-3.md) | a change of the archive's URL with a reboot of every host leaves a gap | closed |
| [archive14-4](bugs/archive14-4.md) | leaders that alternate between two archives leave a history without a successor | closed |
| [archive14-5](bugs/archive14-5.md) | a slow clock at `recover` shortens the period that `restore --time` refuses | closed |
| [archive3-1](bugs/archive3-1.md) | a long write that renamed a table lost its row of `sqlite_sequence` | closed |
| [archive3-2](bugs/archive3-2.md) | images from before `quorate recover` serve the old state | closed |
| [archive3-3](bugs/archive3-3.md) | a restart of all processes after a reimage during an archive outage loses the unarchived log | closed |
| [archive7-1](bugs/archive7-1.md) | a diverged disk blocks a cold start without a reason | closed |
| [archive7-2](bugs/archive7-2.md) | the mount check is inactive during the upgrade from 0.4.0 | closed |
| [backup-audit](bugs/backup-audit.md) | the audit log reports a failed backup as `ok` | closed |
| [bulk-1](bugs/bulk-1.md) | a large COPY did not lock the parents of its rows | closed |
| [bulk-2](bugs/bulk-2.md) | a long write starts again after a leader change | open |
| [bulk-3](bugs/bulk-3.md) | each parent row that follows a deferred violation scans the children | open |
| [bulk-4](bugs/bulk-4.md) | the third attempt of a long write locks its tables | open |
| [bulk-5](bugs/bulk-5.md) | an index build on a heavily updated column did not finish under churn | closed |
| [bulk-6](bugs/bulk-6.md) | the expiry fell behind on a saturated leader | closed |
| [bulk-7](bugs/bulk-7.md) | a long write waited for transactions on unrelated tables | closed |
| [bulk-8](bugs/bulk-8.md) | a write that a full disk refused could damage the database | closed |
| [bulk-9](bugs/bulk-9.md) | a batched statement that a full disk refused could not be repeated under its key | closed |
| [checks-1](bugs/checks-1.md) | `sqltest` hung in a test of the lock timeout | closed |
| [checks-2](bugs/checks-2.md) | a transport test failed now and then | closed |
| [checks-3](bugs/checks-3.md) | the archive lacks the last states before a power failure | closed |
| [checks-4](bugs/checks-4.md) | a new leader on a full volume refused a write for which a quorum had space | closed |
| [client-markers](bugs/client-markers.md) | a client's comment acted as an instruction of the translator | closed |
| [clients-1](bugs/clients-1.md) | A script in a Go transaction had no result, and was half applied after an error | closed |
| [clients-10](bugs/clients-10.md) |  | duplicate of history-7 |
| [clients-11](bugs/clients-11.md) | A libSQL transaction committed after `SQLITE_BUSY` from a row lock | closed |
| [clients-12](bugs/clients-12.md) | `ALTER COLUMN` changed values | closed |
| [clients-13](bugs/clients-13.md) | `last_insert_rowid()` was 0 after an `INSERT` without a new rowid, and `changes()` was outdated after a failed write | closed |
| [clients-14](bugs/clients-14.md) |  | duplicate of clients-21 |
| [clients-15](bugs/clients-15.md) |  | duplicate of history-1 |
| [clients-16](bugs/clients-16.md) | the documented node-postgres pool got 57P01 on a connection that it was opening at SIGTERM | closed |
| [clients-17](bugs/clients-17.md) | `ROLLBACK TO` failed after a canceled write | closed |
| [clients-18](bugs/clients-18.md) | Knex hung on a result of 5,000 rows | closed |
| [clients-19](bugs/clients-19.md) | `/db/load` refused a chunked `text/plain` dump above 96 MiB | closed |
| [clients-2](bugs/clients-2.md) | with `ON_ERROR_ROLLBACK`, psql ran the body of a split trigger, and its `END` committed | closed |
| [clients-20](bugs/clients-20.md) | a skipped `CREATE TABLE IF NOT EXISTS .. | closed |
| [clients-21](bugs/clients-21.md) | A non-atomic request with a savepoint acknowledged rolled-back rows, or committed half a transaction | closed |
| [clients-22](bugs/clients-22.md) | libSQL stored U+FFFD for a valid surrogate pair that followed an unpaired surrogate | closed |
| [clients-23](bugs/clients-23.md) | Drizzle got `UNAVAILABLE` from a draining node | closed |
| [clients-24](bugs/clients-24.md) | `database/sql` did not scan `TIMESTAMP(3)` or `TIMESTAMPTZ` as `time.Time` | closed |
| [clients-3](bugs/clients-3.md) | A cascade deleted rows after `PRAGMA foreign_keys = OFF` in a libSQL or Go transaction | closed |
| [clients-4](bugs/clients-4.md) | a draining node answered 57P01 ("not executed") to a script that it had committed | closed |
| [clients-5](bugs/clients-5.md) | after `ADD COLUMN`, a cached `INSERT .. | closed |
| [clients-6](bugs/clients-6.md) |  | duplicate of jobs-13 |
| [clients-7](bugs/clients-7.md) | A draining node opened a libSQL transaction after closing its port | closed |
| [clients-8](bugs/clients-8.md) | a transaction that kept fetching from a portal was rolled back as idle, and its client still received rows | closed |
| [clients-9](bugs/clients-9.md) | JDBC could not create a trigger, and the attempt disabled its connection | closed |
| [clients10-1](bugs/clients10-1.md) | GORM's AutoMigrate lost the first column of a table with a typing marker | closed |
| [clients10-2](bugs/clients10-2.md) | Knex could not alter or drop a column of a table with a typing marker | closed |
| [clients10-3](bugs/clients10-3.md) | a varchar parameter for a timestamptz was read as UTC in another time zone | closed |
| [clients10-4](bugs/clients10-4.md) | the Go client stores the previous day for a midnight east of UTC | open |
| [clients10-5](bugs/clients10-5.md) | `.copy` changed values in an untyped column of another type | closed |
| [clients14-1](bugs/clients14-1.md) | one lock timeout fails a whole request that is not atomic | open |
| [clients14-2](bugs/clients14-2.md) | a nested `FOR UPDATE` outside a transaction gave a syntax error | closed |
| [clients14-3](bugs/clients14-3.md) | a keyed retry of a query with two timeouts gets 23Q01 | partly open |
| [clients14-4](bugs/clients14-4.md) | the changelog omitted two refusals in Go transactions | closed |
| [clients2-1](bugs/clients2-1.md) | A view with a computed `numeric` over untyped tables got PostgreSQL's `LIKE` and NULL order through libSQL and HTTP | closed |
| [clients2-2](bugs/clients2-2.md) | A condition inside an assigned `CASE` compared timestamps as text | closed |
| [clients2-3](bugs/clients2-3.md) | A parameter in both `SET` and `WHERE` got the type of `SET`, so 30.00 was stored as 0.00 | closed |
| [clients2-4](bugs/clients2-4.md) | `IS DISTINCT FROM "misspelled"` was a string in a libSQL transaction | closed |
| [clients2-5](bugs/clients2-5.md) | `CURRENT_TIMESTAMP` from a query was stored with `+00` in an older text column, and a day count from `UNION ALL` was rounded | closed |
| [clients2-6](bugs/clients2-6.md) | Outside UTC, `date(?)` gave 0A000 | closed |
| [clients2-7](bugs/clients2-7.md) | A compound query still lost or gained a row before a floating-point part | closed |
| [clients6-1](bugs/clients6-1.md) | lib/pq runs a statement twice when its node crashes | closed |
| [clients6-2](bugs/clients6-2.md) | A `DELETE` that was typed during a slow statement ran after Ctrl-C had canceled that statement | closed |
| [clients6-3](bugs/clients6-3.md) | `sqlite3 FILE .dump \| quorate restore -` failed with "no such table: sqlite_sequence" for a backup of typed tables | closed |
| [console-1](bugs/console-1.md) | The console duplicated a row when an unknown write was run again | closed |
| [console-2](bugs/console-2.md) | messages of the console that were not true | closed |
| [core-1](bugs/core-1.md) | old images on a rebooted majority lose acknowledged writes | open for images of the last hour |
| [core-10](bugs/core-10.md) | a long archive outage leaves a gap and a false rollback alarm | closed |
| [core-11](bugs/core-11.md) | an inherited joint view blocks the cluster | closed |
| [core-12](bugs/core-12.md) | `recover` took a refused connection as proof | closed |
| [core-13](bugs/core-13.md) | service collapses on a host with heavy CPU steal | no defect found |
| [core-14](bugs/core-14.md) | a leader whose disk reads slowly keeps leading | closed |
| [core-15](bugs/core-15.md) | segment cleaning may still stall writes | not reproduced |
| [core-16](bugs/core-16.md) | an unexplained election under interactive load | not reproduced |
| [core-17](bugs/core-17.md) | a transfer just after an election failed | closed |
| [core-18](bugs/core-18.md) | tests skipped the first second of a new cluster | closed |
| [core-19](bugs/core-19.md) | during a drain, a connection that the application holds for 2 s between transactions gets 57P01 | partly open |
| [core-2](bugs/core-2.md) | a clone with the hosts' memory writes into the original's history | closed |
| [core-20](bugs/core-20.md) | a disconnected libSQL or Go client kept its row locks for a minute | open |
| [core-21](bugs/core-21.md) | the manual admitted a stall of over 2 s | closed |
| [core-22](bugs/core-22.md) | old tokens erase a healthy lineage | closed |
| [core-23](bugs/core-23.md) | a leader change fails a restore, or blocks applying | closed |
| [core-24](bugs/core-24.md) | the disk budget does not cover learners or sudden fills | no defect found |
| [core-25](bugs/core-25.md) | a standalone node and damaged storage | duplicate of suspects-1 |
| [core-26](bugs/core-26.md) | a revoked password or role stayed valid on a lagging voter | closed |
| [core-27](bugs/core-27.md) | a guesser at the same address can lock out a user | open for old passwords |
| [core-28](bugs/core-28.md) | a power loss during a disk stall could hide audit records | partly open |
| [core-29](bugs/core-29.md) | disks, backup files and by default the archive are not encrypted | no bug |
| [core-3](bugs/core-3.md) | a snapshot with memory rolls one voter back undetected | open for a restored voter that no elector has heard since the snapshot |
| [core-30](bugs/core-30.md) | the fault harness omitted the production configuration | closed |
| [core-31](bugs/core-31.md) | two lost wakeups of the scheduler had no test | closed |
| [core-32](bugs/core-32.md) | tests were changed or left out of the race run | closed |
| [core-33](bugs/core-33.md) | the deployment files and real S3 were never run | no defect found |
| [core-4](bugs/core-4.md) | a total reimage with `--bootstrap-expect` | open for loopback addresses and standalone nodes |
| [core-5](bugs/core-5.md) |  | duplicate of history-5 |
| [core-6](bugs/core-6.md) | `sqltest` hung once under the race detector | closed |
| [core-7](bugs/core-7.md) | a node can exceed `--memory-mib` | not reproduced |
| [core-8](bugs/core-8.md) | four leader changes suspended a cleanup until an operator ran `VACUUM` | closed |
| [core-9](bugs/core-9.md) | a large archive can be unrestorable while its status is healthy | open for damage beyond the parity |
| [core15-1](bugs/core15-1.md) | the Go client repeated a write after a recovery and a restore | closed |
| [core15-2](bugs/core15-2.md) | a complete disk with a shortened lineage of 64 counted as wiped | closed |
| [core17-1](bugs/core17-1.md) | a relayed libSQL call that times out on a paused owner keeps its row locks | open |
| [corruption-reports](bugs/corruption-reports.md) | two kinds of corruption are poorly reported | closed |
| [csv-export](bugs/csv-export.md) | PostgreSQL read other values from a CSV export | closed |
| [drivers-1](bugs/drivers-1.md) | a tab in text pasted into the interactive shell was lost or completed a word, which changed the stored value | closed |
| [drivers-2](bugs/drivers-2.md) | after a `.read` failed in the interactive shell, `COMMIT` sent the half of the script that had been queued | closed |
| [drivers-3](bugs/drivers-3.md) | A `CURRENT_DATE` default ignored the session's time zone | closed |
| [failing-write-livelock](bugs/failing-write-livelock.md) | a failing write repeated forever behind a queued table lock | closed |
| [faults-1](bugs/faults-1.md) | a voter that could not replicate succeeded a failed leader | closed |
| [feed-1](bugs/feed-1.md) | the change feed lost a position during consecutive replacements | closed |
| [feed-catalog](bugs/feed-catalog.md) | a change of only the catalog left a consumer with other values | closed |
| [feed-timelines](bugs/feed-timelines.md) | a consumer continued from a change that the cluster had lost | closed |
| [final13-1](bugs/final13-1.md) | an upsert in a trigger of 0.4.0 matched no new index on a `TIME(n)` cast | closed |
| [final13-3](bugs/final13-3.md) | workers that hold rows for over 5 s starve an update of their whole queue | open |
| [final13-4](bugs/final13-4.md) | `restore --time` can refuse the listed end of a former history | closed |
| [final4-1](bugs/final4-1.md) | a `;` or an alias after `changes()` lets an unknown `last_insert_rowid()` give 0 | closed |
| [final4-2](bugs/final4-2.md) | images from before a recovery can still serve | closed |
| [final4-3](bugs/final4-3.md) | complete disks are refused after another cluster has written to their archive | closed |
| [final4-4](bugs/final4-4.md) | two power failures in quick succession leave a gap in the archive | closed |
| [final9-1](bugs/final9-1.md) | `k \|\| flag::integer` in a trigger or view did not match its index | closed |
| [final9-2](bugs/final9-2.md) | a definition with `text \|\| boolean::integer` refused every insert | closed |
| [final9-3](bugs/final9-3.md) | a batched statement missed a row that a trigger replaced after many deletions | closed |
| [full-volumes-update](bugs/full-volumes-update.md) | A large write on nearly full volumes had an unknown outcome | closed |
| [guards-1](bugs/guards-1.md) | a query crashed its node | closed |
| [guards-2](bugs/guards-2.md) | A statement with 100,000 tables held the writer for minutes | closed |
| [guards-3](bugs/guards-3.md) | A large `JSONB` value took 50 times its size in memory | closed |
| [guards-4](bugs/guards-4.md) | error messages exhausted memory | closed |
| [guards-5](bugs/guards-5.md) | NUL padding bypassed the limit on password guesses | closed |
| [guards-6](bugs/guards-6.md) | a transaction committed after its user had lost the role | closed |
| [guards-7](bugs/guards-7.md) | the audit log omitted denials, and recorded an undone change as `ok` | closed |
| [hist14-1](bugs/hist14-1.md) | a node that has just lost its leader refuses a new password | open |
| [hist14-2](bugs/hist14-2.md) | a moved disk with 64 incarnations counted as wiped | closed |
| [history-1](bugs/history-1.md) | The keyed retry of a committed transaction got an error that means no effect | closed |
| [history-2](bugs/history-2.md) | A late `COMMIT` took effect after `/db/resolve` answered `false` | closed |
| [history-3](bugs/history-3.md) | a failed statement was half applied and committed | closed |
| [history-4](bugs/history-4.md) | a keyed retry got a planning error after a schema change | closed |
| [history-5](bugs/history-5.md) | After a restore, `/db/resolve` denied a commit and a marked retry ran twice | closed |
| [history-6](bugs/history-6.md) | idle connections kept a small node's memory | closed |
| [history-7](bugs/history-7.md) | Long writes and libSQL commits exceeded the statement timeout, and a forwarded `COMMIT` that timed out had an unknown outcome | closed |
| [history-8](bugs/history-8.md) |  | duplicate of history-7 |
| [history-9](bugs/history-9.md) | a leadership transfer aborted a transaction on a follower that had a partly fetched portal | closed |
| [history-check](bugs/history-check.md) | the fault harness missed false outcomes and half-applied statements | closed |
| [history10-1](bugs/history10-1.md) | `restore --time` omits writes after a leader whose clock was ahead | closed |
| [history10-2](bugs/history10-2.md) | a history that ends in the future hides its successor | closed |
| [history10-3](bugs/history10-3.md) | a leader with a wrong date deletes the archive's past | closed |
| [history10-4](bugs/history10-4.md) | a cold start with an unset clock deletes the earlier history | closed |
| [history10-5](bugs/history10-5.md) | a deposed leader called a marked retry late | closed |
| [history10-6](bugs/history10-6.md) | the Go client repeated a write in a new, restored cluster | open for keys without a time |
| [history10-7](bugs/history10-7.md) | a certificate that was not yet valid stayed in use | closed |
| [history2-1](bugs/history2-1.md) | during the upgrade, the keyed retry of a committed `batch()` was told that it had no effect | closed |
| [history2-2](bugs/history2-2.md) | `/db/resolve` confirmed a request that was rolled back | closed |
| [history6-1](bugs/history6-1.md) | after a restore, the marked retry of a batched statement ran again | closed |
| [history6-2](bugs/history6-2.md) | after about 1,500 removals, nodes exit at every start | closed |
| [history6-3](bugs/history6-3.md) | behind a TCP proxy, the replacement of a hung node did not join | closed |
| [history6-4](bugs/history6-4.md) | two wipes and a reboot of the leader during a removal stopped the cluster | closed |
| [identity-1](bugs/identity-1.md) | a reused IP address cut nodes off for good | closed |
| [identity-10](bugs/identity-10.md) | removed node IDs outgrow a version's metadata | closed |
| [identity-11](bugs/identity-11.md) | with a long election timeout, a clone or a standby displaces a healthy voter | closed |
| [identity-12](bugs/identity-12.md) | throttling that begins between two bursts nearly stops writes | closed |
| [identity-13](bugs/identity-13.md) | an old image with a shortened lineage passed its own host's token | closed |
| [identity-2](bugs/identity-2.md) | `recover` forked a serving cluster without `--force` | closed |
| [identity-3](bugs/identity-3.md) | an old image passed its own host's token | closed |
| [identity-4](bugs/identity-4.md) | a full leader handed over to a lagging voter | closed |
| [identity-5](bugs/identity-5.md) | silent standbys never expired | closed |
| [identity-6](bugs/identity-6.md) | `member replace` failed at the same address | closed |
| [identity-7](bugs/identity-7.md) | a removed node committed its open transactions | closed |
| [identity-8](bugs/identity-8.md) | The Go client followed a listed address into another cluster, and wrote there | closed |
| [identity-9](bugs/identity-9.md) | `failure_tolerance` counted a full voter | closed |
| [inherited-environment](bugs/inherited-environment.md) | local clusters wrote into another cluster's archive | closed |
| [initial-user-race](bugs/initial-user-race.md) | a new cluster refused its initial password once | closed |
| [inputs-1](bugs/inputs-1.md) | A rename before a table rebuild split its transaction, so a failure left the table dropped | closed |
| [inputs-10](bugs/inputs-10.md) | `REPLACE` let a typed table generate a deleted key | closed |
| [inputs-11](bugs/inputs-11.md) | `RENAME COLUMN` could make a view sort by one of its aliases | closed |
| [inputs-12](bugs/inputs-12.md) | A unique `JSONB` column accepted both `[1.0]` and `[1.00]` | open |
| [inputs-13](bugs/inputs-13.md) | `json_group_array(DISTINCT ...)` returned numbers as strings | closed |
| [inputs-14](bugs/inputs-14.md) | A later floating-point part removed a row from an earlier `EXCEPT` | closed |
| [inputs-15](bugs/inputs-15.md) | an `.import` above 8 MiB did not name the line that violates a constraint | closed |
| [inputs-16](bugs/inputs-16.md) | `json` output omitted a transaction's empty results | closed |
| [inputs-17](bugs/inputs-17.md) |  and query-28: a read aborted other clients' transactions | closed |
| [inputs-18](bugs/inputs-18.md) | a batched statement changed a locked row | closed |
| [inputs-19](bugs/inputs-19.md) | `integrity_check` in a write reported false damage | closed |
| [inputs-2](bugs/inputs-2.md) | `.import` stored `00601` as 601 in a `STRING` column, and rounded long numbers | closed |
| [inputs-3](bugs/inputs-3.md) | A misspelled double-quoted name was a string in an interactive libSQL transaction, so a `DELETE` could remove every row | closed |
| [inputs-4](bugs/inputs-4.md) | `.import` cascaded deletes after `PRAGMA foreign_keys = OFF` | closed |
| [inputs-5](bugs/inputs-5.md) | `.import` took a data row for the header and dropped the rows before it | closed |
| [inputs-6](bugs/inputs-6.md) | `.import` skipped exported rows of empty text or of NULLs | closed |
| [inputs-7](bugs/inputs-7.md) | drizzle-kit could not alter a child table | closed |
| [inputs-8](bugs/inputs-8.md) | A misplaced `COMMIT` silently discarded the lines before it | closed |
| [inputs-9](bugs/inputs-9.md) | An upsert without a conflict target, or with two clauses, updated a row twice | closed |
| [insert-with](bugs/insert-with.md) | `INSERT INTO t WITH ...` without a column list is refused for a typed table | open |
| [instead-of-lock](bugs/instead-of-lock.md) | `RETURNING` on a view locked no row | closed |
| [interrupted-key](bugs/interrupted-key.md) | An interrupted write to a WITHOUT ROWID table damages a concurrent index build | fixed |
| [jobs-1](bugs/jobs-1.md) | followers served stale rows after a long write | closed |
| [jobs-10](bugs/jobs-10.md) | backups held the text of rows that a long write had deleted | closed |
| [jobs-11](bugs/jobs-11.md) | a retry without the batched flag ran beside its batched statement | closed |
| [jobs-12](bugs/jobs-12.md) | `DROP COLUMN`, `DROP INDEX` and `RENAME COLUMN` changed whether a table is typed | closed |
| [jobs-13](bugs/jobs-13.md) | A libSQL script committed half of a table rebuild | closed |
| [jobs-14](bugs/jobs-14.md) | `CREATE UNIQUE INDEX` reported a duplicate that its transaction had deleted | closed |
| [jobs-15](bugs/jobs-15.md) | `integrity_check(sqlite_schema)` in a long write added 1 GiB of free pages | closed |
| [jobs-2](bugs/jobs-2.md) | a batched statement stored values that are out of range | closed |
| [jobs-3](bugs/jobs-3.md) | a batched `DELETE` let deleted keys be generated again | closed |
| [jobs-4](bugs/jobs-4.md) | the documented table rebuild lost rows of a table that refers to itself | closed |
| [jobs-5](bugs/jobs-5.md) | a migration committed orphaned rows | closed |
| [jobs-6](bugs/jobs-6.md) | a long write blocked unrelated tables through `sqlite_sequence` | closed |
| [jobs-7](bugs/jobs-7.md) | a long write read an outdated `sqlite_sequence` | closed |
| [jobs-8](bugs/jobs-8.md) | `ALTER COLUMN` changed values | closed |
| [jobs-9](bugs/jobs-9.md) | a migration in an interactive transaction always failed with 40001 | closed |
| [jobs11-1](bugs/jobs11-1.md) | a batched statement that waited for one row delayed every locker in its table | closed |
| [jobs11-2](bugs/jobs11-2.md) | the read-ahead of portals took all request memory | closed |
| [jobs11-3](bugs/jobs11-3.md) | a renumbering during a batched statement delayed the writes to all tables | closed |
| [jobs11-4](bugs/jobs11-4.md) | a batched statement ignored key changes made while its table had another name | closed |
| [jobs11-5](bugs/jobs11-5.md) | a locker waited twice its `lock_timeout` while a write had priority | closed |
| [jobs12-1](bugs/jobs12-1.md) | a write's priority made the lockers of an unrelated row time out | closed |
| [jobs12-2](bugs/jobs12-2.md) | a trigger that stored a view's rounded value blocked PostgreSQL writes | closed |
| [jobs12-3](bugs/jobs12-3.md) | transactions with slow cursors failed after a leader change while half of the request memory was in use | closed |
| [jobs7-1](bugs/jobs7-1.md) | After an `INSERT` that stored no row, `WHERE changes() = 1 AND rowid = last_insert_rowid()` gave 55000 | closed |
| [jobs7-2](bugs/jobs7-2.md) | a batched statement missed a row that `INSERT OR REPLACE` rewrote | closed |
| [jobs7-3](bugs/jobs7-3.md) | key changes were refused during a batched statement | open for one very large transaction |
| [jobs7-4](bugs/jobs7-4.md) | an update of a whole queue table starved | closed |
| [leads10-2](bugs/leads10-2.md) | `.import` stored the hour 24 as the next date | closed |
| [leads10-4](bugs/leads10-4.md) | a rebuild made a typed table untyped | partly open |
| [leads10-5](bugs/leads10-5.md) | a Knex insert failed if its last row omitted the last column | closed |
| [leads10-6](bugs/leads10-6.md) | functions in stored indexes changed their results | closed |
| [leads10-9](bugs/leads10-9.md) | the status of a stalled node began with the network | closed |
| [locks-1](bugs/locks-1.md) | a forwarded statement that had taken effect could be reported as failed | closed |
| [locks-2](bugs/locks-2.md) | the last writes before a restore were in no archived state | closed |
| [locks-3](bugs/locks-3.md) | the Go client returned to a leader that had just failed | closed |
| [locks-4](bugs/locks-4.md) | peer tasks could starve forwarded calls | closed |
| [locks-5](bugs/locks-5.md) | a large write, and the eighth attempt of any write, changed locked rows | closed |
| [locks-6](bugs/locks-6.md) | a lock on a row of a virtual table delayed no write | closed |
| [locks-7](bugs/locks-7.md) | a long write reached its blocking timeout while no write waited | closed |
| [locks8-1](bugs/locks8-1.md) | near the limit of moved keys, a batched statement missed rows or overwrote newer values | closed |
| [locks8-3](bugs/locks8-3.md) | a starving write's priority ignores `NOWAIT` and `lock_timeout` | closed |
| [locks8-4](bugs/locks8-4.md) | an update of a whole queue starved if its jobs took seconds | open for workers that do not wait |
| [locks8-5](bugs/locks8-5.md) | a holder with a slow query lost its row at a leader transfer | open for slow writes before the lock |
| [locks8-6](bugs/locks8-6.md) | a large portal failed 30 s after a leader transfer | closed |
| [long-portal](bugs/long-portal.md) | a transaction with an open portal did not survive a leader change | closed |
| [moved-keys-sequence](bugs/moved-keys-sequence.md) | a long write that failed on a full disk still changed `sqlite_sequence` | closed |
| [newest-segment-damage](bugs/newest-segment-damage.md) | damage in the newest log segments of a majority needs a recovery | open |
| [operations-1](bugs/operations-1.md) | archiving stopped for good once it fell behind | closed |
| [operations-2](bugs/operations-2.md) | the upgrade from 0.2.0 or 0.1.0 lost acknowledged writes | closed |
| [operations-3](bugs/operations-3.md) | `.copy`, a dump in `quorate sql`, and a copy from an untyped table through libSQL or HTTP rounded values for a typed table | closed |
| [operations-4](bugs/operations-4.md) | a corrupt archive was reported as healthy | closed |
| [operations-5](bugs/operations-5.md) | a rolling reimage during an archive outage left a gap | closed |
| [operations-6](bugs/operations-6.md) | `restore` accepted a backup whose end was zeros | closed |
| [operations-7](bugs/operations-7.md) | a dump with a BLOB of 63 MiB did not restore with `--memory-mib 1024` | closed |
| [operations-8](bugs/operations-8.md) | the runbook's action for "Every node stays in `repairing`" formed no cluster | closed |
| [operations-9](bugs/operations-9.md) | `restore` refused a SQLite file with a hot rollback journal | closed |
| [operator-1](bugs/operator-1.md) | `.copy .. | closed |
| [operator-2](bugs/operator-2.md) | a batched statement ran without types below cluster version 3 | closed |
| [operator-4](bugs/operator-4.md) | an upload outlives a later restore and replaces acknowledged writes | closed |
| [operator2-1](bugs/operator2-1.md) | `recover` on a disk of a former cluster ID forked an intact cluster | closed |
| [operator2-2](bugs/operator2-2.md) | a restart and a reimage during an archive outage lose the unarchived log | closed |
| [operator2-3](bugs/operator2-3.md) | beside a silent member, the backlog delays `/readyz` for minutes | closed |
| [operator6-1](bugs/operator6-1.md) | a disk from before a rollback of the cluster serves other rows | closed |
| [operator6-2](bugs/operator6-2.md) | a leader archives into a bare mount point and reports no failure | closed |
| [operator6-3](bugs/operator6-3.md) | `.copy` refused an FTS5 table, and a row that refers to a later row of its table | closed |
| [operator6-4](bugs/operator6-4.md) | the status prescribes `--accept-data-loss` where it does nothing | closed |
| [operator6-5](bugs/operator6-5.md) | nothing announces the expiry of the peers' CA | closed |
| [ops14-1](bugs/ops14-1.md) | a standalone node refused its complete disk after it had refused an old image | closed |
| [ops14-2](bugs/ops14-2.md) | the runbook's procedure left a full voter stalled | closed |
| [ops16-1](bugs/ops16-1.md) | the upgrade's query omitted outdated triggers | closed |
| [orms15-1](bugs/orms15-1.md) | a rebuild in one transaction generated a deleted key again | partly open |
| [orms15-2](bugs/orms15-2.md) | some rebuilds in one transaction made a typed table untyped | partly open |
| [orms15-3](bugs/orms15-3.md) | two valid migrations were refused as rebuilds without a marker | closed |
| [orms16-1](bugs/orms16-1.md) | a rebuild whose copy generates keys conflicts with itself | open |
| [outages5-1](bugs/outages5-1.md) | a quoted name and millions of `(` exceed the memory limit | open |
| [partial-resize](bugs/partial-resize.md) | a refused resize had already changed the size | closed |
| [postgres-1](bugs/postgres-1.md) | a sort key that only equals an indexed column sorts the whole join | open |
| [postgres-2](bugs/postgres-2.md) | the compilation of very many constants outlasts the timeout | open |
| [postgres-3](bugs/postgres-3.md) | the catalog describes Quorate's storage, not PostgreSQL's | open |
| [postgres-4](bugs/postgres-4.md) | four differences after sequences of schema changes | open |
| [protocols7-1](bugs/protocols7-1.md) | a slow audit volume locked out PostgreSQL clients | closed |
| [protocols7-2](bugs/protocols7-2.md) | a comment bypassed the reservation of a syntax tree | closed |
| [protocols7-3](bugs/protocols7-3.md) | a close during a statement was ignored | closed |
| [query-1](bugs/query-1.md) | `REPLACE` let a typed table generate a deleted key | closed |
| [query-10](bugs/query-10.md) | an unmarked retry can run twice | open for keys without a time |
| [query-11](bugs/query-11.md) |  | duplicate of history-5 |
| [query-12](bugs/query-12.md) | rqlite clients repeat writes, hide errors and round integers | open |
| [query-13](bugs/query-13.md) | node-postgres returns an `INTEGER` as a string, and the column accepts 64 bits | open |
| [query-14](bugs/query-14.md) | A definition of 0.3.0 evaluates `now()::timestamp` next to a literal in UTC | open |
| [query-15](bugs/query-15.md) | An upsert without a conflict target, or with two clauses, updated a row twice | open |
| [query-16](bugs/query-16.md) | the table rebuild was correct only if it was adapted completely | closed |
| [query-17](bugs/query-17.md) | a batched statement missed a row or changed it twice | closed |
| [query-18](bugs/query-18.md) | A floating-point sum of -0 was 0 | open |
| [query-19](bugs/query-19.md) | A later floating-point part removed a row from an earlier `EXCEPT` | closed |
| [query-2](bugs/query-2.md) | `REAL` has double precision, so `r = 0.1` selects other rows than in PostgreSQL | open |
| [query-20](bugs/query-20.md) | The smaller listed differences from PostgreSQL | open |
| [query-21](bugs/query-21.md) | surprising defaults | open |
| [query-22](bugs/query-22.md) | `sqltest` hung once under the race detector | closed |
| [query-23](bugs/query-23.md) |  | duplicate of core-20 |
| [query-24](bugs/query-24.md) | unrelated leader changes suspended a cleanup job | closed |
| [query-25](bugs/query-25.md) | a statement that crashes a leader also crashes the next one | closed |
| [query-26](bugs/query-26.md) |  and core-19: a leader change gave a locked row to a waiter | closed |
| [query-27](bugs/query-27.md) | row locks did not exclude every write | closed |
| [query-29](bugs/query-29.md) | jobs caused false reports and false conflicts | closed |
| [query-3](bugs/query-3.md) | A misspelled double-quoted name was a string in an interactive libSQL transaction, and in a result expression of a new view or table | closed |
| [query-30](bugs/query-30.md) | after one lost connection, Knex failed every later operation | closed |
| [query-31](bugs/query-31.md) | 0.4.0 refuses some statements that 0.3.0 answered | open |
| [query-32](bugs/query-32.md) | The differential test passed any statement that only PostgreSQL refused with class 42, and omitted some types | closed |
| [query-33](bugs/query-33.md) | The differential test of libSQL and HTTP missed the wrong answers of 0.4.0 | closed |
| [query-34](bugs/query-34.md) | the generated job test tolerated conflicts and omitted keys | closed |
| [query-4](bugs/query-4.md) | The typing of a table without a marker is a guess | open |
| [query-5](bugs/query-5.md) | A write through libSQL or HTTP that named only untyped tables could overflow a typed column through an untranslated trigger | closed |
| [query-6](bugs/query-6.md) | `NUMERIC` without a scale drops trailing zeros | open |
| [query-7](bugs/query-7.md) | `LIKE` and the order of NULL keep SQLite's meaning in stored definitions and on unmarked tables | open |
| [query-8](bugs/query-8.md) | Old tables keep the former meaning of `CHAR(n)`, `FLOAT4` and `CURRENT_TIMESTAMP` | open |
| [query-9](bugs/query-9.md) | A dump of 0.3.0 loaded through psql rounded `FLOAT4` values | closed |
| [query-parse-memory](bugs/query-parse-memory.md) | a refused query took a node beyond its memory limit | closed |
| [read-committed-1](bugs/read-committed-1.md) | a transaction with thousands of writes takes quadratic time | closed |
| [read-committed-2](bugs/read-committed-2.md) | a momentary violation of a deferred foreign key makes the transaction serializable | closed |
| [read-committed-3](bugs/read-committed-3.md) | a function in a write read an outdated version | closed |
| [read-committed-4](bugs/read-committed-4.md) | an upsert that had waited caused a needless deadlock | closed |
| [read-committed-5](bugs/read-committed-5.md) | two kinds of statement can get 40001 at read committed | open |
| [read-committed-6](bugs/read-committed-6.md) | a very large transaction gets 40001 at a leader change | open |
| [reads-1](bugs/reads-1.md) | an FTS5 setting survived `ROLLBACK TO` | closed |
| [rebuild-1](bugs/rebuild-1.md) | a deleted key is generated again after some rebuilds | partly open |
| [rebuild-2](bugs/rebuild-2.md) | Kysely's introspection missed `AUTOINCREMENT` after a typing marker | closed |
| [recover8-1](bugs/recover8-1.md) | a repeated `quorate recover` forgets the original cluster | closed |
| [recover8-2](bugs/recover8-2.md) | Ctrl-C in `quorate recover` discards the unarchived log | closed |
| [recover8-3](bugs/recover8-3.md) | `quorate recover` drops the unarchived log although there is space | closed |
| [recover8-4](bugs/recover8-4.md) | a standalone node that waits for disk space in a spill reports itself ready | closed |
| [recover8-5](bugs/recover8-5.md) | `restore --time` silently lacks writes that a recovery lost | closed |
| [recover8-6](bugs/recover8-6.md) | a kill just before `quorate recover` resets the log loses an earlier backlog | closed |
| [repeated-recovery](bugs/repeated-recovery.md) | a Go client that was idle through two recoveries never found the cluster | closed |
| [replication-1](bugs/replication-1.md) | `ROLLBACK TO` after recreating an FTS5 table committed a corrupt index | closed |
| [reverted-removal](bugs/reverted-removal.md) | a repeated `member remove` can report a removal that was reverted | closed |
| [schema-change-cache](bugs/schema-change-cache.md) | a schema change makes every connection compile its statements again | open |
| [sequences-1](bugs/sequences-1.md) | `RENAME TO` changed the meaning of a trigger's upsert | closed |
| [sequences-2](bugs/sequences-2.md) | a dumped view that sums a `numeric` did not load over the PostgreSQL protocol | closed |
| [sequences-3](bugs/sequences-3.md) | some dumped views failed or changed over the PostgreSQL protocol | partly open |
| [shadow-foreign-key](bugs/shadow-foreign-key.md) | dropping a virtual table ran `ON DELETE` actions | closed |
| [simulator-1](bugs/simulator-1.md) | the token of a stopped copy erased a healthy lineage | closed |
| [sql-1](bugs/sql-1.md) | A trigger or view kept the old definition of a replaced view or rebuilt table | open |
| [sql-10](bugs/sql-10.md) | The cast of a `julianday()` difference rounded in a subquery or view | closed |
| [sql-11](bugs/sql-11.md) | `sum(quantity * $1) / 100` divided as integers with an `int8` parameter | closed |
| [sql-12](bugs/sql-12.md) | A view that compares a date with a timestamp missed values in other forms | closed |
| [sql-13](bugs/sql-13.md) | `unixepoch(x, 'subsec')` stored a fraction in an integer column | closed |
| [sql-14](bugs/sql-14.md) | `SELECT *` over `USING` returned or stored values under other columns | closed |
| [sql-15](bugs/sql-15.md) | `NOT IN ((SELECT ...))` selected no row for an empty subquery | closed |
| [sql-16](bugs/sql-16.md) | Through libSQL and HTTP, a computed `numeric` of a view on untyped tables compared as text | closed |
| [sql-17](bugs/sql-17.md) | `CURRENT_TIMESTAMP` became text that the date functions read as NULL | closed |
| [sql-18](bugs/sql-18.md) | A recursive query that started from an untyped value ignored its stop condition | closed |
| [sql-19](bugs/sql-19.md) | A whole `numeric` divided as an integer after `CREATE TABLE AS` through libSQL or HTTP, or after `printf` | closed |
| [sql-2](bugs/sql-2.md) | pgx and asyncpg truncated the factor in `$1 * INTERVAL '1 hour'` | closed |
| [sql-20](bugs/sql-20.md) | `DROP COLUMN`, `DROP INDEX` and `RENAME COLUMN` changed whether a table is typed | closed |
| [sql-21](bugs/sql-21.md) | On a table without a marker, `ORDER BY id` sorted by `CAST(id AS TEXT)` | closed |
| [sql-22](bugs/sql-22.md) | `SET a = "misspelled" > 1` compared a string | closed |
| [sql-23](bugs/sql-23.md) | `SELECT c .. | closed |
| [sql-24](bugs/sql-24.md) | `n INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED` deferred the foreign key of an earlier column, and not the unique key | closed |
| [sql-25](bugs/sql-25.md) | A foreign key from a `DATE` to a `TIMESTAMP` refused a valid row | closed |
| [sql-26](bugs/sql-26.md) | A dump with 0.1 in a `NUMERIC` column without a scale was refused by psql, and one with the `JSONB` document `1.5` also by `quorate sql` | closed |
| [sql-3](bugs/sql-3.md) | A parameter with two uses lost its time of day, offset or exactness | closed |
| [sql-4](bugs/sql-4.md) | `.copy`, a dump in `quorate sql`, and a copy from an untyped table through libSQL or HTTP rounded values for a typed table | open |
| [sql-5](bugs/sql-5.md) | `coalesce`, `CASE`, a cast or `\|\|` hid SQLite's typing in an untranslated definition | closed |
| [sql-6](bugs/sql-6.md) | A computed or untyped timestamp lost its time of day next to a `DATE` | closed |
| [sql-7](bugs/sql-7.md) | In an `INSTEAD OF INSERT` trigger, a computed `numeric` was less than every constant | closed |
| [sql-8](bugs/sql-8.md) | On a table without a marker, `->>` compared JSON numbers as text | closed |
| [sql-9](bugs/sql-9.md) | The last instant of a day became the next day in a `DATE`, and 00:00 in a `TIME(0)` | closed |
| [sql11-1](bugs/sql11-1.md) | a typed table generated a deleted key again after a Knex or GORM migration | closed |
| [sql11-2](bugs/sql11-2.md) | a Go client east of UTC missed the row that it had stored with the same `time.Time` | closed |
| [sql11-3](bugs/sql11-3.md) | a write to a view counted a row that no trigger handled | closed |
| [sql11-4](bugs/sql11-4.md) | a view over an untranslated view failed after psql loaded a dump | closed |
| [sql12-1](bugs/sql12-1.md) | a rebuilt typed table refused its dates | closed |
| [sql12-2](bugs/sql12-2.md) | an upsert did not match an index of 0.4.0 on a cast to TIME(n) | closed |
| [sql12-3](bugs/sql12-3.md) | an AUTOINCREMENT table that was rebuilt without an INSERT reused keys | closed |
| [sql12-4](bugs/sql12-4.md) | a rebuilt typed table refused every insert | closed |
| [sql12-5](bugs/sql12-5.md) | an upsert failed in the query that created its expression index | closed |
| [sql7-2](bugs/sql7-2.md) | a reused parameter lost the single precision of its first use | partly open |
| [sql7-3](bugs/sql7-3.md) | a second translation changed a dumped definition | closed |
| [sql7-4](bugs/sql7-4.md) | a `DELETE` counted the rows of a common table with its target's name | open |
| [sql8-1](bugs/sql8-1.md) | `boolean::integer` in a trigger or view no longer matched its index | closed |
| [stalled-upload](bugs/stalled-upload.md) | a few silent clients took all request memory | closed |
| [storage-1](bugs/storage-1.md) | followers served stale rows after a long write | closed |
| [storage-2](bugs/storage-2.md) | deleting rows freed no disk space | closed |
| [storage-3](bugs/storage-3.md) | VACUUM on nearly full volumes stopped all writes | closed |
| [storage-4](bugs/storage-4.md) | a flipped bit in a temporary file was committed everywhere | closed |
| [storage-5](bugs/storage-5.md) | a follower with garbage never installed its snapshot | closed |
| [storage-6](bugs/storage-6.md) | cleaning filled the volume during a backup | closed |
| [storage-7](bugs/storage-7.md) | a leader change left the pages of a job unerased | closed |
| [storage-8](bugs/storage-8.md) | an unreadable page in a job, a backup or a snapshot starts no repair | closed |
| [storage-9](bugs/storage-9.md) | fast writes filled a follower's volume for good | closed |
| [storage-spill](bugs/storage-spill.md) | a leader exits if a spill of dirty pages gets ENOSPC | closed |
| [suspects-1](bugs/suspects-1.md) | a standalone node dropped acknowledged writes | closed |
| [suspects-2](bugs/suspects-2.md) | a revoked user went on at a lagging or partitioned follower | closed |
| [suspects-3](bugs/suspects-3.md) | two wipes and a restart during a removal stopped the cluster | closed |
| [suspects-4](bugs/suspects-4.md) | a canceled write waited for a long write | closed |
| [suspects-5](bugs/suspects-5.md) | with `--bootstrap-expect`, a reimaged cluster serves an empty database | closed |
| [suspects-6](bugs/suspects-6.md) | a recovered cluster does not mention a newer history | closed |
| [suspects-7](bugs/suspects-7.md) | a keyed retry reported a later `raft_index` than its write | closed |
| [suspects-8](bugs/suspects-8.md) | the archive reported a rollback after an ordinary restart | closed |
| [suspects-9](bugs/suspects-9.md) | a new cluster stayed at the version of 0.3.0 | closed |
| [timed-key-archive](bugs/timed-key-archive.md) | a timed key ran again after a restore from the archive | closed |
| [transactions-1](bugs/transactions-1.md) | An upsert that had updated inserted at commit, without a conflict | closed |
| [transactions-10](bugs/transactions-10.md) | some locking clauses locked nothing | closed |
| [transactions-11](bugs/transactions-11.md) | with a suspended portal, row locks were lost at a leader change and survived `query cancel` | closed |
| [transactions-12](bugs/transactions-12.md) | `ROLLBACK TO` failed after a canceled write | closed |
| [transactions-13](bugs/transactions-13.md) |  | duplicate of history-7 |
| [transactions-14](bugs/transactions-14.md) | an automatic lock caused lock errors | closed |
| [transactions-15](bugs/transactions-15.md) | `defer_foreign_keys` disabled `RESTRICT` for other clients | closed |
| [transactions-16](bugs/transactions-16.md) | a batched statement stored an overflowed value, and retired no key | closed |
| [transactions-17](bugs/transactions-17.md) |  | duplicate of clients-13 |
| [transactions-18](bugs/transactions-18.md) | a cascading PostgreSQL `DELETE` retired no key | closed |
| [transactions-19](bugs/transactions-19.md) | the replay of a resumed transaction blocked every new transaction | closed |
| [transactions-2](bugs/transactions-2.md) | a migration committed orphaned rows | closed |
| [transactions-20](bugs/transactions-20.md) | one simple query could give 40001 | closed |
| [transactions-21](bugs/transactions-21.md) | transactions that all locked in key order deadlocked | closed |
| [transactions-22](bugs/transactions-22.md) | `SELECT *` had outdated columns after `ROLLBACK TO` | closed |
| [transactions-23](bugs/transactions-23.md) | a failed `CREATE TABLE AS` left its table | closed |
| [transactions-24](bugs/transactions-24.md) | a leader change restarted the idle timeout of a lock holder | closed |
| [transactions-3](bugs/transactions-3.md) |  | duplicate of history-2 |
| [transactions-4](bugs/transactions-4.md) | `foreign_keys = OFF` made another client reuse a key | closed |
| [transactions-5](bugs/transactions-5.md) | a resumed transaction committed a key that another row had had | closed |
| [transactions-6](bugs/transactions-6.md) | the retry of a keyed request got an error that means no effect | duplicate of history-4 |
| [transactions-7](bugs/transactions-7.md) | `FOR UPDATE` returned an outdated row after a failed lock request | closed |
| [transactions-8](bugs/transactions-8.md) | `RETURNING` locked a whole FTS5 or R-Tree index | closed |
| [transactions-9](bugs/transactions-9.md) | inserts into an `AUTOINCREMENT` table conflicted | closed |
| [transactions3-1](bugs/transactions3-1.md) | `last_insert_rowid()` behind a test of `changes()` failed with 55000 although it was not evaluated | closed |
| [transactions3-2](bugs/transactions3-2.md) | psql ran and committed the body of a split `CREATE OR REPLACE TRIGGER` or `EXPLAIN CREATE TRIGGER` | closed |
| [transactions3-3](bugs/transactions3-3.md) | a false deadlock at the upgrade of an automatic lock | closed |
| [transactions3-4](bugs/transactions3-4.md) | a key was generated twice after a long call on a former leader | closed |
| [transactions3-5](bugs/transactions3-5.md) | a follower logged a statement that never ran | closed |
| [translate-1](bugs/translate-1.md) | a schema could cache the columns of a later version | closed |
| [translation14-1](bugs/translation14-1.md) | a virtual `TIME(n)` column of 0.4.0 could not be read | closed |
| [translation14-2](bugs/translation14-2.md) | an alias in a join condition named a column of the outer query | partly open |
| [translation14-3](bugs/translation14-3.md) | a unique index on several `JSONB` columns could not be created | closed |
| [translation4-1](bugs/translation4-1.md) | `RENAME COLUMN` confused the dependencies of a view or trigger | closed |
| [translation4-2](bugs/translation4-2.md) | after a rename in one table, a view missed the rebuild of another | closed |
| [translation4-3](bugs/translation4-3.md) | a trigger's `SELECT *` stored later columns without their conversion | closed |
| [translation4-4](bugs/translation4-4.md) | an upgrade step made writes fail | closed |
| [translation4-5](bugs/translation4-5.md) | a trigger that fills `CHAR(n)` from a longer `VARCHAR` refused every write | closed |
| [translation4-6](bugs/translation4-6.md) | a parameter beside both a date and a timestamp gave 42P08 | closed |
| [translation4-7](bugs/translation4-7.md) | a definition that stores `CAST(boolean AS integer)` as text refused every write | closed |
| [unreachable-fence](bugs/unreachable-fence.md) | a replaced cluster that is cut off keeps serving | open |
| [unwitnessed-clock](bugs/unwitnessed-clock.md) | a restore follows clocks that were wrong only while the archive was unreachable | open |
| [upgrade10-1](bugs/upgrade10-1.md) | keyed retries ran twice during a rolling upgrade from 046bd49 | closed |
| [values-1](bugs/values-1.md) | `PRAGMA foreign_keys=OFF; BEGIN; COMMIT`, the dump of an empty database, failed in `quorate sql` | closed |
| [values-2](bugs/values-2.md) | In psql, `EXPLAIN ANALYZE CREATE TRIGGER .. | closed |
| [values-3](bugs/values-3.md) | `x IS DISTINCT FROM "text"` kept the string in the slow log and the statistics | closed |
| [values-4](bugs/values-4.md) | The shell refused two forms that Quorate prints: a `timestamptz` with `+00` in the condition of `.copy`, and `9e999` in `.import` | closed |
