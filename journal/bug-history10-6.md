# history10-6: the Go client repeated a write in a new, restored cluster (open for an application's own retry)

- **Finder:** a model tester (history).
- **Symptom:** A write committed and its answer was lost. Within the retry timeout, a backup with that write was restored into a new cluster of the same name and address. The client ran the write again.
- **Cause:** The client adopted the new cluster ID and lowered the write's mark. An index of one cluster bounds nothing in another.
- **Fix:** A write or `COMMIT` with an unknown outcome is resent or resolved only in its cluster, or in one that `quorate recover` made of it. Otherwise its outcome stays unknown.
- **Test:** `TestWriteWithAnUnknownOutcomeIsNotResentToANewCluster` and `TestWriteWithAnUnknownOutcomeIsResentToARecoveredCluster` (client).
- **Cost:** None.
- **Open:** A mark names no cluster. An application that itself resends with `Request.RetrySinceIndex`, calls `ResolveCommit`, or uses HTTP without `X-Quorate-Cluster-Id`, can still repeat the write once the new log has reached that index. The first test ends in that expected failure. A fix needs a cluster ID in the public mark, and was not attempted. By reading, a recovery followed by a restore within the retry timeout has the same effect.
