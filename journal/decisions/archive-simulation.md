# The archiver runs against a simulated cluster with faulty clocks

Status: in progress

## Problem

The archive infers the order and the ancestry of histories from clocks and from the hosts' memory. That caused 42 bugs, each found by hand. Before that inference is replaced by the replicated
timelines and by commit times that never decrease, a test must say what is right.

## Options

| Option | Verdict |
|---|---|
| Inside the consensus simulator | That has no goroutines and a database of hashes. The archiver has three goroutines and needs pages |
| Real processes with `faketime` | Go reads the clock without libc |
| The real archiver and restore under `testing/synctest`, with a cluster that commits at once (chosen) | 60 ms a seed. It has no concurrent leaders, clones, URL changes or slow requests |

The faults are leader changes, cold starts, rollbacks, recoveries, outages that begin after any write and leave its outcome unknown, compaction of unarchived entries, and steps of the leader's clock.
The final state must be restorable. Each other target must be refused, or give a state that had that index, or was current when one of the cluster's clocks showed that time.

## Results

| Clocks | Seeds | Inexact | Targets restored |
|---|---|---|---|
| Exact, before the fix below | 500 | 12 | 76% |
| Exact | 500 | 0 | 77% |
| Up to 2 s wrong | 300 | 0 | 73% |
| 30 h wrong in two of five leaders, before the second fix | 300 | 13 | 58% |
| 30 h wrong in two of five leaders | 300 | 7 | 59% |

- **Fixed.** After a rollback past archived writes, the new history bridged from an older one that was still a prefix. A time after the end of the abandoned history then restored a state without its writes. It now needs `--history`.
- **Fixed.** A history that begins under a clock that is far behind dates its first checkpoint before the writes in it. Once the clock was right, it restored that checkpoint for any time in the skipped period.
  Such a time is now refused, and the search for a reversal of the stamps includes the bridge.
- **Open.** The remaining seeds combine a wrong clock with a rollback or a recovery. They were not analyzed one by one.

Commit times that never decrease are not a fix by themselves. Under a clock that is behind, every write would get the last correct time, and a restore of the next millisecond would silently include them all. Today the reversal
is the evidence that makes it refuse. A clamped time therefore needs a mark, and a bound from the voters' clocks in both directions.

## Wrong guesses

- The first oracle demanded the lost writes after any rollback. If they were never archived, a rollback looks like a power failure, and refusing would refuse every time inside an outage.
- It also compared only the stamps, and so rejected the state that was truly current whenever a later leader's clock was behind.
