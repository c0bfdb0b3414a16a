# recover8-5: `restore --time` silently lacks writes that a recovery lost

Status: closed

- **Finder:** a model tester (recovery).
- **Symptom:** a restore to a time between a write that the survivor lacks and the recovery succeeds without that write.
- **Cause:** the bridge of [archive-recover-gap](archive-recover-gap.md) covered all time up to the new history. The survivor's log proves only the time up to its last change. That bridge stays, because without it no state of the outage can be restored.
- **Fix:** the new history records the index and time of each recovery. A restore refuses a time from the survivor's last change to the recovery, and names the `--index` that restores what remains. `archive list` shows the period.
- **First attempt:** refusing the time around every new term of the bridge. That also refused ordinary elections and the time after the recovery. It remains only for a history whose record is missing or damaged.
- **Test:** `TestRestoreRefusesATimeAfterTheSurvivorsLastChange`.
- **Cost:** one more object, which earlier releases ignore. The period is also refused if the survivor lost nothing, because nothing proves that. 0.4.0 refused it too.
