# operations-8

Status: closed

- Finder: a model tester (operations).
- Symptom: the runbook's action for "Every node stays in `repairing`" formed no cluster.
- Cause: it omitted `--discard-cluster` and `quorate init`.
- Fix: it and "Damaged standalone node" refer to "Every disk lost".
- Test: none, because only the text changes. The reproducer follows the former text; its control has the new steps.
- Cost: none.
