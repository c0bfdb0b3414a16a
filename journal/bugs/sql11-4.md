# sql11-4: a view over an untranslated view failed after psql loaded a dump

Status: closed

- **Finder:** a model tester (SQL).
- **Symptom:** each read gave 0A000, "created for an earlier definition of view". 0.4.0 answered.
- **Cause:** the load translated the inner view, which changed the digest that the outer one records.
- **Fix:** a dump also gives the checksum of [sequences-3](sequences-3.md) to an untranslated view that another definition records, so it is stored unchanged.
- **Test:** `TestDumpedViewReadsAnUntranslatedView`.
- **Cost:** none.
