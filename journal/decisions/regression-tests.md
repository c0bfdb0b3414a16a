# Seeing each test of the database, the archive and access fail

Status: review of an earlier release

Several fixes of 0.4.0 were committed together with tests that nobody had seen fail. This model-written check ran each
test without its fix: on the binary or files of 0.3.0, on the parent of the test's commit (`^`), or with one condition of the
fix disabled. The items are those of the reviews of 0.3.0 on stress (S), operations (O), inputs (I) and promises (P).
Identity and the faults of a minority have [their own entry](consensus-regression-tests.md).

| Item | Test | Without the fix | Failure |
|---|---|---|---|
| S1, crash in `DELETE` | `RowObserverReadsUncachedOverflowPages` | 9ef46ae^ | Unlock of an unlocked mutex |
| S1, resending | `RequestIsResentOnceAfterItsLeaderDied` | Disabled | A write reached 4 leaders, and a read 113 |
| S1, resuming | `BatchedStatementFailsOnceThreeLeadersHaveStoppedAtTheSameRows` | d8169c6^ | The job did not end |
| S1, cleanups | `CleanupIsSuspendedOnceThreeLeadersHaveStoppedAtTheSamePages` | 6d3142d | The fourth leader ran it too |
| S2, FTS5 | `SchemaJobKeepsTheBufferedChangesOfVirtualTables` | d8169c6^ | A row was missing from the index |
| S3, restored files | `JobsAndBackupsKeepUnusualFilesValid` | d8169c6^ | Corruption in 5 of 6 cases |
| S2, S3, refused backups | `BackupOfADamagedDatabaseIsRestoredWithAWarning` | d8169c6^ | Refused |
| S4, another table | `BatchedStatementFailsOnlyIfItsTableIsReplaced` | d8169c6^ | Rows of the new table changed |
| S5, reused keys | `AutoincrementNeverReusesAKeyThatWasDeletedDuringTheTransaction` | d2fa0eb^ | Key 878 instead of 20001 |
| S6, quadratic batches | `BatchesSeekInAKeyWithMixedDirections` | Disabled | Unfinished after 60 s, against 1.3 s |
| S7, `VACUUM` | `TransactionsAndPreparedStatementsSurviveAVacuumThatMovesRoots` | 066caf9^ | "The schema changed" |
| S8, P7, unused pages | `IntegrityCheckOnANewLeaderWaitsForThePagesOfADroppedTable` | 9ef46ae^ | "Never used" |
| S8, FTS5 | `IntegrityCheckIgnoresTheFullTextStructureOfAnEarlierVersion` | 9ef46ae^ | "Checksum mismatch" |
| S9, cap on locks | `EveryRowOfALargeQueryIsLockedWithinTheMemoryBudget` | d2fa0eb^ | Two holders of one lock |
| S9, 556 rows | `BatchedStatementMayNotReadATableThatItChanges` | d8169c6^ | 11 rows with `LIMIT 9` |
| S9, `CHECK` | `SchemaChangesEqualThoseOfSQLite` | Disabled | Accepted |
| O1, clone of disks | `CloneAndOriginalKeepSeparateHistoriesAndBothReportIt` | 0.3.0 | No alarm |
| O1, concurrent histories | The same | Disabled | `verify` passed |
| O1, overlap | `OverlappingSegmentsThatDifferAreDamage` | Disabled | No error |
| O3, clone from the archive | `RunningClusterCannotBeDiscarded` | 0.3.0 | A second cluster formed |
| O4, unmounted directory | `UnmountedDirectoryIsReportedAndLeavesNoGap` | 0.3.0 | No alarm |
| O6, `NOT NULL` | `AddColumnJobChecksNotNull` | Disabled | Accepted |
| O7, memory of a pod | `PodPlansOnlyTheMemoryThatItRequests` | 0.3.0 | No limit |
| O8, systemd | `ServiceMayWriteTheDocumentedArchiveDirectory` | 0.3.0 | No writable path |
| O9, gap | `ReplacingEveryNodeDuringAnOutageLeavesNoGap` | 0.3.0 | A second history |
| O10, Object Lock | `UploadHasTheChecksumThatObjectLockRequires` | Disabled | Status 400 |
| O11, copy-back | `CopyKeepsEveryValueAndSkipsGeneratedColumns` | 0fb1f4f^ | `.copy` did not exist |
| I3, table rebuild | `DocumentedRebuildLosesNoAcknowledgedWrite` | 08e712c^ | `OR IGNORE` succeeded with a row that the new table refuses |
| I4, lost object | `ArchiveRepairsTheLossOfAnObjectThatTheLatestStateNeeds` | 0.3.0 | No report and no checkpoint |
| Writes before a restore | `ReplacementOfADiscardedClusterAcceptsNoWriteBeforeTheRestore` | 0.3.0 | Accepted |
| Expiry when idle | `OverwrittenPagesOfAnIdleClusterExpire` | 0.3.0 | The pages stayed. Until ada74c5, the last log segment did too |
| Rollback | `RolledBackDisksBeginAnotherHistory` | 0.3.0 | No alarm |
| Owner of a socket | `NodeWithoutUsersRefusesOtherAccounts` | 0.3.0 | Another account ran SQL |
| Audit records | `OperationIsRecordedEvenIfTheNodeCrashesDuringIt` | Disabled | No record for 10 of 10 operations |
| Guessing | `GuessesAreLimitedInEveryProtocolAndLockOutNoStrongPasswordOrOpenSession` | 37869e2 | Every guess was checked |

One test could not fail for its fault. That of S6 checked only the result, which had always been right; the one above is new.
The tests of O7 and O8 read the deployment files, and start neither Kubernetes nor systemd. That of O10's long listings was not
seen to fail.

## The lock-byte page

Its test wrote 1 GiB, took 31 s of CPU, and never ran in CI. It now extends the file by pages that count as used but are never
written, and reads the backup into a sparse file. It takes 3.5 s, and fails if a reservation includes that page.
