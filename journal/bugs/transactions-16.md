# transactions-16: a batched statement stored an overflowed value, and retired no key

Status: closed

- **Finder:** a model tester (transactions).
- **Symptom:** That of [jobs-2](jobs-2.md) and [jobs-3](jobs-3.md), through an untranslated trigger.
- **Cause:** That of jobs-2, found independently.
- **Fix:** See jobs-2.
- **Test:** `TestBatchedUpdateChecksRanges` and `TestBatchedDeleteRetiresKeysOfUntypedTable` (internal/sql/sqltest).
- **Cost:** None.
