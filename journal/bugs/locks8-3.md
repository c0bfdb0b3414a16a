# locks8-3: a starving write's priority ignores `NOWAIT` and `lock_timeout`

Status: closed

- **Finder:** a model tester (locks). It is a regression of the fix of [jobs7-4](jobs7-4.md).
- **Symptom:** each lock of an unrelated row of that table took 1 s, despite `NOWAIT` and a timeout of 100 ms.
- **Cause:** the wait for the priority had only its own limit.
- **Fix:** `NOWAIT` skips it, and `lock_timeout` ends it. Neither gives an error. Without them, unrelated rows still wait; see [locks8-4](locks8-4.md).
- **Test:** `TestPriorityDelaysNoRequestBeyondItsOwnLimit`.
- **Cost:** workers that use `NOWAIT` can still starve such a write.
