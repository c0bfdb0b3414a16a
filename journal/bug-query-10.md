# query-10: an unmarked retry can run twice

- **Finder:** a model-written review.
- **Symptom:** A keyed write without a mark runs again after its key was evicted.
- **Cause:** An evicted key and a new key look the same.
- **Fix:** None is possible for an attempt that carries only a key: the server would have to keep every key forever, or refuse new ones. A filter of evicted keys fills up and then refuses new writes. The PostgreSQL protocol has no mark.
- **Test:** `TestUnmarkedRetryDoesNotRunAfterItsKeyWasEvicted` (internal/node, expected failure).
- **Open:** Mark HTTP attempts, or also store the key in a `UNIQUE` column.
