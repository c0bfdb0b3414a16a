# recover8-3: `quorate recover` drops the unarchived log although there is space

Status: closed

- **Finder:** a model tester (recovery).
- **Symptom:** with `--disk-reserve-mib` below the default and free space between the two, the command warns and resets the log. The states of an archive outage cannot be restored.
- **Cause:** only `serve` sets the reserve, so the copy of the log stopped at the default one.
- **Fix:** the copy stops only below 16 MiB of free space.
- **Test:** `TestRecoveryCopiesTheLogWithinTheReserve`.
- **Cost:** the copy may use the reserve. A node without headroom deletes it after its start.
