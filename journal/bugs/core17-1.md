# core17-1: a relayed libSQL call that times out on a paused owner keeps its row locks

Status: open

- **Finder:** a model tester (core). It is a regression of the second fix of [history-7](history-7.md).
- **Symptom:** the stream's owner pauses for over 1 s beyond the call's `timeout`. The client gets `OUTCOME_UNKNOWN` without a baton, and the locks last 60 s. A `close` with the used baton releases them.
- **Cause (by reading):** the owner's deadline expires before it reads the cancellation, so it stores the stream. The relaying node has already discarded the call.
- **Fix:** not attempted; the relaying node could send that `close`. The earlier fix stays, because its bug took no fault.
- **Test:** `TestKnownBugRelayedCallThatOutlastsItsTimeoutKeepsItsTransaction`, an expected failure. It delays the response instead of pausing a process.
