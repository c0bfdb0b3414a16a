# query-22: `sqltest` hung once under the race detector

Status: closed

- **Finder:** a model developer, in an earlier release.
- **Symptom:** One run of the package had not ended after 11 minutes. No stacks were saved.
- **Cause:** Probably [checks-1](checks-1.md), which hangs the same package. Without stacks that cannot be proved.
- **Fix:** That of [suspects-4](suspects-4.md).
- **Test:** `TestWriteThatWasCanceledWhileExecutingIsNotBlocked` (internal/sql/writer).
- **Cost:** None.
