# history10-6: the Go client repeated a write in a new, restored cluster

Status: open for keys without a time

- **Finder:** a model tester (history).
- **Symptom:** A write committed and its answer was lost. Within the retry timeout, a backup with that write was restored into a new cluster of the same name and address. The client ran the write again.
- **Cause:** The client adopted the new cluster ID and lowered the write's mark. An index of one cluster bounds nothing in another.
- **Fix:** A write or `COMMIT` with an unknown outcome is resent or resolved only in its cluster. Otherwise its outcome stays unknown.
- **Test:** `TestWriteWithAnUnknownOutcomeIsNotResentToANewCluster` and `TestWriteWithAnUnknownOutcomeIsNotResentToARecoveredCluster` (client).
- **Cost:** None.
- **Second fix:** The shell resends a batched statement with `Request.RetrySinceIndex`, and that call had no cluster ID. On real processes it updated 300,000 rows twice and reported success; it now reports an unknown outcome. A `Client` now retains the cluster IDs of at least its latest 10,000 unknown outcomes, and at most 20,000. `Run` and `ResolveCommit` use them, which also covers an application's own retry through the same `Client`. Tests: `TestCallersRetryIsNotSentToANewCluster` and `TestCallersRetryIsSentToTheSameCluster`.
- **Open:** A mark names no cluster. A retry through another `Client`, after that retention, or over HTTP without `X-Quorate-Cluster-Id`, can still repeat the write once the new log has reached that index. The first test ends in that expected failure. A fix needs a cluster ID in the public mark. The retry of a request that a `Client` with `DisableRetries` sent before its first answer has the same effect, because it knows no cluster ID yet ([core15-1](core15-1.md)).
- **Rejected (by reasoning, not built):** The restored cluster could refuse every mark up to the source's last index. Its own marks are the same numbers, so it would refuse every marked write, which is every write of the Go client, until its log passed that index. Keeping the keys needs them in the backup, which is a format change.

**In 0.6.0:** a [timed key](../decisions/timed-keys.md) never runs twice, and the Go client generates such keys. The expected failure covers other keys. [remaining-losses](../decisions/remaining-losses.md#keys-without-a-time-across-a-restore) compares the designs for those.
