# history10-4: a cold start with an unset clock deletes the earlier history

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** the hosts booted 30 days behind, and were corrected 3 s after the cold start. The leader deleted the previous history, and `restore --time` for a time in it returned a later state. 0.4.0 kept the history and refused the restore.
- **Cause:** retention and restores trusted the time of the new history's first checkpoint.
- **Fix:** the recorded jump of [history10-3](history10-3.md) already stopped the deletion. A predecessor now also stays until its successor's start time has expired. No checkpoint restores a time before the start of its history, unless the head is still before that start. A restore uses the predecessor if only the successor's clock skipped the target.
- **Rejected:** raising checkpoint times to the start time. If the predecessor's clock was the wrong one, that would put them in the future.
- **Test:** `TestColdStartWithAnUnsetClockKeepsThePredecessor`.
- **Cost:** after an error of less than an hour, a restore of the overlapping times asks for `--history`. Once its head has passed them, the successor restores them only by index.
