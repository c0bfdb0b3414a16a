# guards-1: a query crashed its node

Status: closed

- **Finder:** a model tester (guards).
- **Symptom:** `panic: out of memory` from a window aggregate whose row exceeded the memory limit.
- **Cause:** `Statement.Reset` finalized the open aggregate, whose allocation trapped outside `recoverTrap`.
- **Fix:** `Reset`, both `Close` methods and `Bind` recover traps. `Step`, `Configure`, `InTransaction` and the counters no longer enter a broken instance.
- **Test:** `TestAggregateThatIsFinalizedWithoutMemoryFailsItsStatement` (internal/sql/sqlite).
- **Cost:** A deferred call for each parameter and reset; not measured.
