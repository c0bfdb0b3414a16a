# core-24: the disk budget does not cover learners or sudden fills

Status: no defect found

- **Finder:** a model's review of the journal, the docs and the tests.
- **Suspicion:** a full leader reports `unavailable` for a request whose earlier transactions have committed, so a client repeats them.
- **Result:** the request succeeds. Each committed statement has its result, and only the refused one has that class, which is true of it. The router repeats nothing.
- **By design:** a node without space waits and fails `/readyz` until its volume grows, and a failed fsync ends the process. The runbook promises both.
- **Test:** `TestFullLeaderReportsTheTransactionsThatCommitted`, which passed without a change.
