# transactions3-2

Status: closed

- Finder: a model tester (transactions).
- Symptom: psql ran and committed the body of a split `CREATE OR REPLACE TRIGGER` or `EXPLAIN CREATE TRIGGER`.
- Cause: the splitter and the summary each had their own test for a trigger, and neither knew `OR REPLACE`.
- Fix: both use the splitter's, which also skips `OR REPLACE` and `CONSTRAINT`.
- Test: `TestTranscripts`, split_trigger.txt.
- Cost: none.
