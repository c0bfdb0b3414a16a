# archive11-3: `restore --time` trusts the time of a recovery on a slow clock

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** after `recover` on a host that was 60 s behind, a restore by time omitted a lost write.
- **Cause:** the refused period ended at the recorded time of the recovery.
- **Fix:** if that time precedes the survivor's last change or the end of the former history, the period ends at the start of the new history.
- **Test:** `TestRecoveryTimeBeforeEarlierEventsIsIgnored`.
- **Cost:** that longer period is restored only by `--index`.
- **Limit:** a smaller clock error, or one that lasts until the new history starts, still shortens the refused period by up to its size ([archive14-5](archive14-5.md)).
