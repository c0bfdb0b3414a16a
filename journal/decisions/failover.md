# Failover without split votes

Status: current

## Problem

A killed leader may cost 150 ms and a silent one 1 s. Random timeouts short enough for the first would depose a busy leader, and one failed election costs a further 500 to 750 ms.

## Design

A connection reset, or 500 ms of silence, makes a follower give up its leader. The voters then probe in row order, 12.5 ms apart. A spurious reset is harmless: followers that still have the leader refuse the probe, and the leader answers it with a heartbeat. The clock advances by at most one heartbeat interval per tick, so a paused process does not blame its peers.

[A later change](failure-detector.md) shortened the 500 ms.

## What failed

The first version had the row order and one guard, *yield*: a process that grants a better probe postpones its own. In 4 of 200 simulated kills it needed a second election, and the worst stall was 625 ms.

We guessed split votes and added two guards. *Rivals*: a prober waits for the consent of other probers that it has heard. *Early retry*: of two candidates in one term, the better tries again after 100 ms. Two failures of 200 remained.

The message trace showed that these were no splits. A voter with a longer log refused the first candidate and probed. The others granted that pre-vote a moment after voting, before the winner's first append arrived. The second candidate deposed the winner and then lost to the winner's no-op. The fix is *just voted*: no pre-vote for 100 ms after a vote.

## Each guard's own gain

Simulated time, five voters, 1,000 seeds per cell, commit 8a5f952 with one guard removed. A cell is runs with an extra term / p99 stall in ms. "Descheduled" pauses all followers for 50 ms after the reset, which defeats the row order.

| Variant | Kill, fsync ≤ 10 ms | Kill, fsync ≤ 40 ms | Kill, descheduled | Power failure |
|---|---|---|---|---|
| All guards | 0 / 58 | 0 / 141 | 0 / 90 | 0 / 164 |
| No just voted | 7 / 60 | 21 / 680 | 161 / 672 | 0 / 164 |
| No yield | 0 / 57 | 0 / 151 | 303 / 273 | 202 / 545 |
| No rivals | 0 / 58 | 0 / 141 | 12 / 170 | 0 / 164 |
| No early retry | 0 / 58 | 0 / 141 | 0 / 90 | 0 / 164 |
| Neither of the last two | 0 / 58 | 0 / 141 | 12 / 580 | 0 / 164 |

After the first two columns we were about to delete the rivals guard; the third saved it. The early retry gains nothing by itself. It stays because it cuts a split that does happen from 580 to 170 ms.

With fsync up to 10 ms, 200 seeds give a median (worst) stall of 37 (64) ms for a kill, 28 (40) ms for a transfer and 535 (566) ms for silence. An election is three fsyncs in series, so with fsync up to 40 ms the worst kill took 158 ms and missed the target. These figures exclude sockets and SQL.
