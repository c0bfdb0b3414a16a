# clients-2

Status: closed

- Finder: a model tester (clients).
- Symptom: with `ON_ERROR_ROLLBACK`, psql ran the body of a split trigger, and its `END` committed.
- Cause: any command without a row count ended the refusal, also psql's own `ROLLBACK TO` and a misspelled statement. Another error in the first part did not start it.
- Fix: only `END`, `COMMIT`, `ROLLBACK`, `DISCARD ALL` or a schema change ends it. The text of a failed query decides whether it starts. The status is `E` meanwhile, so a pooler keeps the connection.
- Test: `TestTranscripts`, split_trigger.txt.
- Cost: none.
