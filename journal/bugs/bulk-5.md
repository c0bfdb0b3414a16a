# bulk-5: an index build on a heavily updated column may not finish under churn

Status: open

- **Finder:** the run at the [full size](../decisions/bulk-work.md#the-full-size-under-churn).
- **Symptom:** with 65 million rows, 5,600 updates a second of the indexed column and a leader killed every 47 s, the build stays at "catching up". It reached 99% under one leader, which was then killed, and was at 95% after 46 s under the next.
- **Cause:** not established. The catch-up must apply the log faster than it grows. It is paced by the writer's idle time, of which a new leader that also serves a replacement probably has too little.
- **One cause, fixed:** each leader forgot that the catch-up had stalled, and paused between its steps again. `TestGeneratedIndexIsExactAfterConcurrentWritesAndLeaderChanges` met this under the race detector:
  in ten concurrent runs of each build, none finished in 70 s with the pauses, and all in 17 s without. A resumed build now catches up without pauses. Neither the full size nor the cost to other writes was measured again.
- **Workaround:** build the index at a lower write rate, or between replacements. Neither was measured at this size.
- **Possible fix:** a minimum share of the writer that rises while the log grows, as the expiry has.
- **Test:** none, since it has only appeared at the full size. `TestIndexBuildFollowsALongLogOfRepeatedChanges` covers the catch-up on a small table.
