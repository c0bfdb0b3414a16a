# Segment cleaning under uniform writes

Status: current

## Problem

No run with data larger than memory had lasted until the segments held as much garbage as live data. [A run at a fifth of the size](batched-reads.md#the-instrument) ages five times as fast, and reached that point after about five minutes of writes, which stand for 25.

| Leader, 8,000 uniform writes/s | Before cleaning | During cleaning |
|---|---|---|
| Segment writes | 16 MB/s | 38 to 72 MB/s |
| Checkpoints a second | 2.2 | 0.3 to 0.6 |
| Longest write stall | 29 ms | 2,817 ms |
| Failed writes | 0 | 7,752 in 20 s |

Uniform writes age all segments together, so most of them became victims at once. Each checkpoint then copied up to four times its own bytes, which exceeded the rate limit. The next checkpoint was therefore larger, and copied more still. No frame becomes clean before the sweep ends, so the writer stopped. The sweep also read and decoded every page that had a delta, one after another, only to learn the segment of its base.

## Changes

- The sweep takes the base's location from the delta, usually in the delta cache. It copies a delta without reading its base, and reads the bases that it must move in one batch for each table leaf.
- A checkpoint copies no more than it wrote. That limit doubles for each 0.1 of amplification above 2.2. A first version lifted it at 2.25, and a saturated leader then stalled for 1.2 s.
- The flushed frames become clean before the sweep, which gets a table editor of its own. Without that, the same leader still stalled for up to 1.0 s, though no write failed.
- Cleaning starts at an amplification of 1.5, with the segments that are less than a third live. That pays for the slower sweep in disk space.

A cleaner with its own goroutine was not built. It would need the same lock as checkpoints.

## Measurements

`TestCleaningUnderUniformWritesHasNoBursts`, extended to 90 checkpoints: the amplification peaked at 2.10, and no checkpoint copied more than 1.27 times its own bytes. The former cleaner fails the test with 2.2 times. The changes were not measured separately, and the second editor came after these runs.
