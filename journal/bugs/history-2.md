# history-2

Status: closed

- Finder: a model tester (history).
- Symptom: A late `COMMIT` took effect after `/db/resolve` answered `false`.
- Cause: The commit dropped its mark.
- Fix: A `COMMIT` carries `X-Quorate-Retry-Since`, or the mark of the node that forwards it, so it is refused after its key was evicted. Check for duplicates after a long pause of a node.
- Test: `TestMarkedAttemptsFromBeforeARestoreDoNotRun`, which failed while a first attempt did not pass the mark to the writer.
- Cost: A forwarded commit has a new prefix, and so has its mark only from cluster version 4 on.
