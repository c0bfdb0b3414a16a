# The archive stores the facts that it inferred from clocks and tmpfs

Status: current

It replaces the evidence for ownership in [archive-ownership](archive-ownership.md). [archive-simulation](archive-simulation.md) has the measurements.

## What replaced what

| Question | 0.5.0 inferred it from | Now |
|---|---|---|
| Is this history mine? | A name in the processes' memory, or the incarnations in `members` | A cursor in the log names the history and the timeline |
| Does my log contain its end, which is compacted? | A file in tmpfs, and the last entry sent | The cursor, which commits before each upload |
| Which history is earlier, and did two overlap? | Their writers' clocks, and a start time that was raised | `origin` lists the histories that existed, with their ends |
| Which state has this time? | Six rules about reversals, later histories, skipped times and checkpoints, partly during the replay | Periods. A time becomes an index, and the replay knows only indexes |
| What has expired? | The clock, less a list of jumps | The periods, counted back from the end |

## Options

| Question | Rejected | Why |
|---|---|---|
| Where is the position? | A system record, like a slot of the feed | It passes through the writer, rewrites all records, and `archive list` would show an administrative change twice a second |
| When does it commit? | After the upload, or every few seconds | An outage begins just after an upload that the log does not know. Its end then cannot be told from that of a cluster that was rolled back with its memory, which was the false alarm of [archive14-4](../bugs/archive14-4.md) |
| | A cursor for the entry of the cursor too | An idle cluster would never finish. A cursor that directly follows its claim claims itself |
| How does the upgrade go? | A new history at cluster version 6 | A full checkpoint, twice the storage for a week, and two readers. The periods of old parts are inferred instead, and one rule reads both |
| Are periods derived at each restore? | From the names of segments, as for old parts | Names show neither an idle clock nor a short episode: 4 of 150 such seeds restored another time, and 2 still do |
| Who witnesses a clock that a majority shares? | Nobody | An outage and a step forward then look alike, and so do a slow survivor and an early recovery ([archive14-5](../bugs/archive14-5.md)). The store's modification times separate them. They can only cause refusals, because a store's clock can be wrong too |

## Costs

- One no-op in the log for each segment, so two a second under load, and one more segment after each burst.
- A reboot of a majority begins a history, with a full checkpoint, even if one process survives. In 0.5.0 that process's memory kept the history.
- A restore by time lists the logs of all histories and reads their bridges. The listing is now concurrent: 12 consecutive requests in place of 160 for 160 pages.
- The backlog stays: a cursor says what is missing, and somebody must still hold the entries. Retention of the log follows the leader's reports, which are one upload newer than the cursor.
- `archiver/upgrade.go` and `inferred_periods.go` keep the old evidence for clusters below version 6. The first can go with the next release.

## What no design can notice

A majority of clocks that is wrong only while the archive is unreachable, and whose writes have ascending times. The archive then receives the same entries and the same readings
as from a cluster with right clocks that was idle at other times. The restore follows the times of the writes.

## Parity

A changed byte was found only by a sweep that takes up to two days ([core-9](../bugs/core-9.md)). Objects now carry two XOR stripes for 32 of data: 6% and 272 bytes, at 1.6 GB/s for
adding and checking together on one busy core. Reed-Solomon across objects would also replace a destroyed object, but the log's objects arrive and expire one by one, and a lost object
is already found by the listing within 25 s.

Some residue is inevitable. Any code repairs a bounded amount, and damage that changes no metadata is visible only to a reader, so the time to find the rest is the size of the archive divided by the
rate of reading.

## Wrong guesses

- That a cluster below version 6 could do without `time-jumps` for the minutes of an upgrade. Seeds showed a step under a new leader that 0.5.0 would have refused.
- That a time with an unknown state could be ignored if another period has it. The clock showed it twice, and the operator may mean the first.
- That an inferred period could begin just before its first stored change. Retention had deleted earlier ones, so it hid a gap.
