# core-32: tests were changed or left out of the race run

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** nine tests, real clusters and the pools' crash cases had no run that would show a race or a failure.
- **Check:** the nine tests pass under the race detector. So do the tests of `test/archive` with a server built with it, without a report. `test/drivers -crashes` passes its rolling replacement. Each ran once.
- **Fix:** `TestReaderWithCachedPagesSeesWhatTheWriterSees` is in the race run again. The others stay out of CI for its time limit.
- **Reviewed, unchanged:** ec12ef9 only makes the intended schedule certain. 9478494 keeps its limit and starts from a stable peak. In 5e83e71 both statuses carry the class `canceled`, which is what `db_timeout` promises.
- **Cost:** about 3 s in the race run.
