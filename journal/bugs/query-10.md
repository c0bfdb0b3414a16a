# query-10: an unmarked retry can run twice

Status: open for keys without a time

- **Finder:** a model-written review.
- **Symptom:** A keyed write without a mark runs again after its key was evicted.
- **Cause:** An evicted key and a new key look the same.
- **Fix:** The Go client now marks its first attempt also with the index of a node that is not ready. If a proxy hides `/status`, it takes the index from a write that changes nothing (`TestFirstAttemptIsMarkedWithoutARecentStatus`, client). No fix is possible for an attempt that carries only a key: the server would have to keep every key forever, or refuse new ones. A filter of evicted keys fills up and then refuses new writes. The PostgreSQL protocol has no mark.
- **Test:** `TestUnmarkedRetryDoesNotRunAfterItsKeyWasEvicted` (internal/node, expected failure).
- **Open:** Mark HTTP attempts, or also store the key in a `UNIQUE` column.

**In 0.6.0:** a [timed key](../decisions/timed-keys.md) never runs twice, and the Go client generates such keys. The expected failure covers other keys.
