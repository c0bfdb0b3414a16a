# core-18: tests skipped the first second of a new cluster

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** `clustertest.Start` waited for the entry that raised the version, which hid [suspects-9](suspects-9.md).
- **Fix:** that of suspects-9. A new cluster writes no such entry, and the wait is gone.
