# guards-4: error messages exhausted memory

Status: closed

- **Finder:** a model tester (guards).
- **Symptom:** 200 statements whose errors each quoted 20 MB took a node with `--memory-mib 1024` beyond 3 GiB.
- **Cause:** `checkCode` copied a message of any length, and package activity kept every error until its request ended.
- **Fix:** A message is truncated at 16 KiB, and package activity keeps only the class.
- **Test:** `TestErrorMessageIsTruncated` (internal/sql/sqlite) and `TestEntryDoesNotRetainErrors` (internal/node/activity).
- **Cost:** None.
