# inputs-17 and query-28: a read aborted other clients' transactions

Status: closed

- **Finder:** a model-written review, reproduced by a model tester (inputs).
- **Symptom:** A read that builds a form index, or the first retirement of a key in a database without `sqlite_sequence`, failed open PostgreSQL transactions with 40001. Nothing was lost.
- **Cause:** Both change the definition version, which every PostgreSQL transaction carries.
- **Fix:** Such a change draws only the low 20 bits of the version. A request or `BEGIN` still needs the exact version, so nodes plan again and no plan names an index that its version lacks. An open transaction needs only the high bits. If it reads a definition afterwards, it omits the form indexes that nodes added, because its commit repeats that read.
- **Test:** `TestFormIndexBuildAbortsNoTransaction`, `TestOnlyARequestedSchemaChangeAbortsATransaction` (internal/protocol/pgwire).
- **Cost:** A transaction tells other schemas apart by 42 random bits instead of 62. No format changes; a leader of 0.4.0 still aborts.
- **Rejected:** Keeping the version. Other nodes would keep their scanning plans, and a plan with `INDEXED BY` would fail in an older transaction.
