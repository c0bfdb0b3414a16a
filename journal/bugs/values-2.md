# values-2

Status: closed

- Finder: a model-written lead, which a developer reproduced.
- Symptom: In psql, `EXPLAIN ANALYZE CREATE TRIGGER ... BEGIN ...; DELETE ...; END` ran the `DELETE`. Plain `EXPLAIN` did not.
- Cause: Only SQLite's forms of `EXPLAIN` could precede a trigger whose split body is refused.
- Fix: Any options can.
- Test: `TestBodyOfAnExplainedSplitTriggerDoesNotRun`.
- Costs and limits: None known.
