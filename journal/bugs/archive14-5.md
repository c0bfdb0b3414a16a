# archive14-5: a slow clock at `recover` shortens the period that `restore --time` refuses

Status: closed

- **Finder:** a model's review of the limit of [archive11-3](archive11-3.md), on three nodes built with an adjustable clock.
- **Symptom:** a write reached neither the archive nor the survivor, whose clock was 4 s behind. A restore of a time just after that write omitted it and exited with 0. With the right clock, it was refused.
- **Cause:** by the survivor's clock, that time follows the recovery and the start of the new history.
- **Wrong guess:** that it has no fix, because the archive is the same as that of a recovery that ran 4 s earlier on a right clock and lost nothing. That time must then be restored.
- **Fix:** the new history records how far its clock is behind that of the store, and refuses the times up to its start by that clock. A directory on the survivor's own disk has no other clock.
- **Test:** `TestSlowClockDoesNotShortenTheRefusedPeriodOfARecovery`.
