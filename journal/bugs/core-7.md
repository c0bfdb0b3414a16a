# core-7: a node can exceed `--memory-mib`

Status: not reproduced

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** before 0.4.0 lowered Go's soft limit, a node of 1,024 MiB once peaked at 1,032 MiB.
- **Attempt:** `TestNoRequestTakesANodeBeyondItsMemory` passed five runs. In the last, the highest peak was 883 MiB. No cgroup was used.
- **State:** no change, and no failing test. Go's limit is soft, so the margin of a tenth is no proof.
