# history10-1: `restore --time` omits writes after a leader whose clock was ahead

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** after one write by a leader that was 5 minutes ahead, a restore had 10 of 111 rows and exited with 0. 0.4.0 has the bug.
- **Cause:** the replay stopped at the first change whose time was not before the target, although times in a log need not ascend.
- **Fix:** a restore first looks for later changes with earlier times. If there is one, it refuses and names both indexes. It reads only the segments whose names show a reversal, and writers now end a segment at one.
- **Elsewhere:** the checkpoint of a leader whose clock is behind could hold changes after the target. A restore now uses an earlier checkpoint.
- **Rejected:** choosing one of the two states. Nothing says which clock was right.
- **Test:** `TestRestoreRefusesATimeOnWhichTheClocksDisagree`, `TestRestoreSkipsACheckpointOfALeaderWhoseClockIsBehind`.
- **Cost:** a restore by time lists more of the log, and all of it since [archive14-2](archive14-2.md). One write by a leader that is an hour behind makes that hour restorable only by index.
- **Limit:** a reversal within a segment of an earlier release is missed if no name shows it.
