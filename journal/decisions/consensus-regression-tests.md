# Do the tests of consensus fail without their fixes?

Status: review of an earlier release

## Problem

New random draws changed every simulator schedule, so the ten seeds that failed for 0.3.0 pass with or without
their fixes. Each kind of failure needs a test that does not depend on a seed.

## Method

A throwaway build switched off one fix at a time, and ran the tests. With no fix off, they passed, except as noted below.

| Fix that was off | Seeds of 0.3.0 | Tests that failed |
|---|---|---|
| A cold start promotes only nodes with a database | | `TestMissingDatabases` (3 scripts), `TestRandomSeedsPass` |
| Failure tolerance counts only voters with a database | | `TestMissingDatabases` (2 scripts) |
| A former host drops only shared incarnations | 40005336, 40037624, 40047929, 40065819, 40066620, 50014905, 50019687 | `TestFormerHosts` (3 scripts), and two tests of `identity` |
| Growth follows a quorum's disk space | | `TestInsertsContinueWithOneFullVoter` (both cases) |
| A follower that the leader does not hear is not ready | | `TestFollowerWithoutContactToLiveLeaderIsNotReady` |
| Nor is one that cannot forward | | `TestFollowerThatCannotForwardIsNotReadyAndRefusesWrites` |
| A follower forwards to the leader that its peers report | | `TestSuccession` (new) |
| A leader with a slow disk transfers | Harness 5001, 5005, 5006 | `TestLeaderWithSlowDiskTransfersLeadership` |
| Nobody yields to a resigned leader | 50008918 | `TestVotersDoNotYieldToResignedLeader`, `TestResignedLeaderIsNotElectedAgain` |
| A resigned leader delays its election | 40078594 | **None.** Now `TestSuccession` |
| A leader resigns when it installs a snapshot | 40090531 | `TestLeaderExecutesNothingInItsTermAfterSnapshot` |
| Resolved stalls cause no backoff | Rehearsal | `TestResolvedStallsDoNotDelayTheNextResignation` |
| A catch-up is no stall | Rehearsal | `TestNewLeaderStaysWhileItsQuorumCatchesUp` |
| A new token's slots precede its shutdown record | Rehearsal | `TestInterruptedStartOnNewHostKeepsTheShutdownRecord` |

The script for the delayed election passed without that delay: the later rule against yielding also fixes its schedule. The
new script gives the resigned leader the shortest round trip, and has a mutation of its own.

With no fix off, `TestInsertsContinueWithOneFullVoter` failed once. It expected the full node to fall behind after eight rows, but that
node stayed caught up, presumably in log segments that it had allocated earlier. The test now inserts until the node is not ready, and every
insert must succeed. It then passed 32 of 32 runs.

An independent model-written review found the new test as strict as the old one. With growth limited by the fullest voter, its
follower case fails at the first insert. On a loaded machine, its leader case failed twice on unchanged code, at an insert that the
old test also made: the full node became the leader again and refused the write.
