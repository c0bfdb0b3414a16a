# core-25: a standalone node and damaged storage

Status: duplicate of suspects-1

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** the review predicted the silent loss of [suspects-1](suspects-1.md), which has the cause, fix, test and cost.
- **Unchanged:** a corrupt page is reported as an error and cannot be repaired, because a standalone node has no second copy.
