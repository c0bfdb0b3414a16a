# simulator-1: no recovery after repeated restores of two nodes (open)

- **Finder:** the simulator, in one of 100,000 seeds: 29099937. Commit 046bd49 fails it too.
- **Symptom:** three nodes answer, only one counts as intact, and the cluster refuses service for good. No safety check fails.
- **Cause:** not established. In the trace, n1 starts from an image, and another image then replaces that disk on the same host. The host's token refutes it, so n1 erases its lineage, while n2 is rolled back too. Either that erasure is needless, as in [core-22](bug-core-22.md), or the simulator's fault budget fails to count it.
- **Test:** `TestClusterRecoversFromRepeatedRestoresOfTwoNodes`, an expected failure.
