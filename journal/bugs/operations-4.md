# operations-4: a corrupt archive was reported as healthy

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** The leader found a corrupt object, and the status was healthy again after a leader change or restart.
- **Cause:** The finding existed only in the memory of one archiving session.
- **Fix:** The finder stores a `damage` object in the history, and each session reads it.
- **Test:** `TestNextSessionKnowsTheDamageThatAnInspectionFound`.
- **Cost:** One more kind of object in the archive, and one read for each session.
