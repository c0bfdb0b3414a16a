# archive11-4: a clock that is corrected after a cold start selects the former history

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** the clocks were 40 s ahead at a power failure and at the cold start. After their correction, `restore --time` had 1 of 101 rows. 0.4.0 has the bug.
- **Cause:** a successor's changes were examined only if its start time had been raised.
- **Fix:** a restore without `--history` is refused if the successor has a change before the target.
- **Test:** `TestRestoreRefusesAnOutdatedHistory`.
- **Cost:** a restore by time from an earlier history lists its successor's log, and reads the first segment and each one at which the time decreases.
- **Later:** this fix examined only the direct successor; see [archive14-1](archive14-1.md). It also caused [final13-4](final13-4.md).
