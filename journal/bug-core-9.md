# core-9: a large archive can be unrestorable while its status is healthy (partly open)

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** `archive verify` reports objects that expire while it runs. A changed byte in 50 GB takes the leader about a day to find.
- **Cause:** `verify` kept the list of checkpoints from its start. The leader reads a random 16 MiB every 25 s.
- **Fix:** after a problem, `verify` reads the head again. If retention has advanced, it repeats for the remaining checkpoints, without the objects that were intact. A finding of the leader now [survives its term](bug-operations-4.md).
- **Open:** no listing shows a changed byte, and finding one within a minute means reading 50 GB a minute. An ordered sweep would only bound the day. `verify` checks the log's checksums and continuity, and does not apply it.
- **Test:** `TestVerifyIgnoresObjectsThatExpireWhileItRuns`; `TestOneInspectionFindsAChangedByteInALargeArchive` is an expected failure.
- **Cost:** none.
