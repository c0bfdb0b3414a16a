# jobs-2: a batched statement stored values that are out of range

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** A batched `UPDATE` of a typed table stored a REAL in a `BIGINT` and 40000 in a `SMALLINT`.
- **Cause:** The translation requests the range check with a leading comment, which `parseBatchedStatement` cut off.
- **Fix:** A batched statement keeps its leading comments.
- **Test:** `TestBatchedUpdateChecksRanges` (internal/sql/sqltest).
- **Cost:** None.
- **Notes:** Fields instead of comments would change the encoding of job records and forwarded statements, and a 0.4.0 member still sends the comments. The same tester's lead was real too: a parameter named `2` replaced a bound of each batch, so rows were changed several times. The bounds now take numbers that no parameter has as its name (`TestBatchedStatementKeepsNumericParameterNames`).
