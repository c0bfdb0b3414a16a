# archive-times: three times in a history's head were wrong

Status: closed

- **Finder:** model testers (archive, operations), as leads that they could not repeat.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a power failure just after a history began, `restore --time` omitted a write that was acknowledged 1 to 2 ms before the target | The first head's end time was taken after its last index was chosen | It is taken before | `TestFirstHeadEndsBeforeAWriteThatItLacks` |
| A paused leader's old head hid its successor's until the next upload | A head's name was the time of its upload | It is the head's end time | `TestLateHeadOfAPausedLeaderDoesNotCount` |
| After a reboot with a clock that is behind, the two histories counted as those of two clusters | The new one started before the end of its predecessor | Its start time is at least that end | `TestHistoryContinuesAPredecessorWhoseClockWasAhead` |

- **Elsewhere:** A history that starts at the empty database has the start of its leader's process as its first end time, although the cluster can be older. Its first checkpoint now waits for the first upload of the log. This was found by reading, and has no test.
- **Cost:** That checkpoint completes up to 125 ms later.
