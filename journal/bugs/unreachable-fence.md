# unreachable-fence: a replaced cluster that is cut off keeps serving

Status: open

- **Finder:** the design of [fencing](../decisions/fencing.md).
- **Symptom:** A replaced cluster that reaches its clients, but neither the archive nor its successor, acknowledges writes that the successor lacks.
- **Cause:** It receives the same messages as during an outage of the archive. See [remaining-losses](../decisions/remaining-losses.md).
- **Test:** `TestReplacedClusterThatIsCutOffServesNothing` (internal/harness/simulator), an expected failure.
