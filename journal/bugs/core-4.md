# core-4: a total reimage with `--bootstrap-expect`

Status: open for loopback addresses and standalone nodes

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** after every disk and runtime directory is lost, nodes without an archive serve an empty database. [suspects-5](suspects-5.md) has the argument, which also holds for a wiped standalone node.
- **Fix:** `serve` refuses the flag unless every `--join` address is a loopback address.
- **Test:** `TestReimagedHostsWithBootstrapExpectServeNothing` (internal/harness/simulator), an expected failure.
