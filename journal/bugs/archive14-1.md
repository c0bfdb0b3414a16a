# archive14-1: a second cold start hides a corrected clock from `restore --time`

Status: closed

- **Finder:** a model's review of the limit of [archive11-4](archive11-4.md), on three nodes built with an adjustable clock.
- **Symptom:** the clocks were 40 s ahead during two cold starts. After their correction, `restore --time` had 1 of 101 rows and exited with 0.
- **Cause:** only the direct successor was examined, and only its first changes if its start time had been raised.
- **Fix:** every history that continues the selected one is examined, so that restore is refused.
- **Test:** `TestRestoreExaminesEverySuccessor`.
- **Cost:** a restore by time without `--history` lists the logs of all later histories.
