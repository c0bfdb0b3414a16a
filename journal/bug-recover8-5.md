# recover8-5: `restore --time` silently lacks writes that a recovery lost (open)

- **Finder:** a model tester (recovery).
- **Symptom:** a restore to a time between a write that the survivor lacks and the recovery succeeds without that write.
- **Cause:** the bridge of [archive-recover-gap](bug-archive-recover-gap.md) covered all time up to the new history. The survivor's log proves only the time up to its last change. That bridge stays, because without it no state of the outage can be restored.
- **Likely fix, which passed this test as a prototype:** in a bridge between two clusters, a restore refuses a time if a new term begins between the changes before and after it. The error names the `--index` that restores what remains.
- **Test:** `TestRestoreRefusesATimeAfterTheSurvivorsLastChange`, an expected failure.
- **Its cost:** the archive does not record the index of the recovery, so the time around an ordinary election in that bridge is refused too, as is the period when the survivor lost nothing.
