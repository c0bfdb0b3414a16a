# inputs-8

Status: closed

- Finder: a model tester (inputs).
- Symptom: A misplaced `COMMIT` silently discarded the lines before it.
- Cause: They were held as a possible rebuild.
- Fix: A script runs the lines before a misplaced `COMMIT`, `ROLLBACK` or savepoint.
- Test: `TestMisplacedCommitRunsEarlierLines`.
