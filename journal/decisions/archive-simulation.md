# The archiver runs against a simulated cluster with faulty clocks

Status: current

## Problem

The archive inferred the order and the ancestry of histories from clocks and from the hosts' memory. That caused 42 bugs, each found by hand. Before [stored facts](archive-periods.md)
replaced that inference, a test had to say what is right.

## Options

| Option | Verdict |
|---|---|
| Inside the consensus simulator | That has no goroutines and a database of hashes. The archiver has three goroutines and needs pages |
| Real processes with `faketime` | Go reads the clock without libc |
| The real archiver and restore under `testing/synctest`, with a cluster that commits at once (chosen) | About 100 ms a seed. It has no concurrent leaders, clones or slow requests |

The faults are leader changes, cold starts, rollbacks with and without memory, recoveries, the upgrade, URL changes, idle time, outages that begin after any write and leave its outcome unknown,
compaction of unarchived entries, and steps of the cluster's clock. That clock stands for a majority, because the [median](commit-times.md) hides a minority.

## The invariant

The final state must be restorable. An index must be refused, or give a state that had it. A time must be refused, or give the state that was current when the cluster's clock showed it.
If no fault loses entries, nothing may be refused.

A model that had not written the first oracle reviewed it. It could fail, but had three weaknesses:

- It accepted a state if any configured clock error explained it, even one that no leader had at that time.
- It accepted the order of the stamps alone, so all writes under a clock that was behind passed for a time that the clock had skipped.
- Its targets were near stamps, and so never the true time of a write under a wrong clock. It also required only one restore in all seeds to succeed.

The order of the stamps now suffices only if a clock was wrong while the archive was unreachable. `TestOracleRejectsEveryOtherState` checks the oracle itself.

## Results

| Clocks and faults | Seeds | Inexact | Targets restored |
|---|---|---|---|
| Exact, and nothing is lost | 2,000 | 0 | All |
| Exact | 2,000 | 0 | 84% |
| Exact, with two archives | 2,000 | 0 | 86% |
| Up to 2 s wrong | 2,000 | 0 | 79% |
| 30 h wrong in two of five leaders | 2,000 | 0 | 72% |
| 40 s or 10 min wrong in half of the leaders | 2,000 | 0 | 51% |

With the first oracle, 0.5.0's rules gave another time's state in 13 of 300 seeds with clocks 30 h wrong, and in 7 after two fixes. They restored 77% of the targets with exact clocks, and 59% with wrong ones.
The faults and targets have changed since, so the shares are not strictly comparable.

Seeds with wrong clocks start at cluster version 6. Before it, 2 of 150 restored a time that the clock had skipped; 0.5.0 has no rule for those either.

Fourteen rules were switched off in turn, by hand. CI's 16 seeds and the older tests caught eight, so the other six got scripts in `clock_script_test.go`, which catch them.

Another model checked `restore --time` on real processes, through the upgrade from 0.5.0, wipes, reboots and outages: all 372 times were exact, and none was refused. That run had no rollback,
wrong clock or S3, so a third model ran those on three real processes under writes. Its build added an offset from a file to `time.Now`.

| Runs | On SeaweedFS | Steps of the majority's clock | Exact | Refused | Wrong |
|---|---|---|---|---|---|
| 3 | 3 | None | 154 | 38 | 0 |
| 14 | 5 | From 20 s to 35 days, forward and back | 416 | 816 | 0 |

The runs had 39 rollbacks of every disk, each of which the cluster refused until the newer disks returned, or a `recover` or a restore followed, and 16 of one disk. The latest state was exact in each run.
Clocks that jump several times a minute show most times twice or skip them, hence the refusals; their reasons were not checked one by one. With a retention of 9 minutes, no step expired a state.
One more run served from old images. SeaweedFS had blocked the first upload for 15 s to create a volume, so the archive was still empty, which is [core-1](../bugs/core-1.md). The later runs waited for a checkpoint.

`TestRestoreRefusesAnOutdatedHistory` had come to accept either a refusal or the latest state. The state is right: 0.5.0 selects the successor too, and its test got a refusal only by calling `Restore` on the
outdated history, which the command never did for that target. The test now expects one outcome in each case.

## Wrong guesses

- The first oracle demanded the lost writes after any rollback. If they were never archived, a rollback looks like a power failure, and refusing would refuse every time inside an outage.
- It also compared only the stamps, and so rejected the state that was truly current whenever a later leader's clock was behind.
- A hundred seeds passed where 1,000 found three more bugs.
