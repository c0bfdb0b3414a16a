# core-4: a total reimage with `--bootstrap-expect`

Status: open

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** the same as [suspects-5](suspects-5.md), which has the argument and the test. The argument also holds for a wiped standalone node.
