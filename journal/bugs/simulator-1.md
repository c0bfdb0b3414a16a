# simulator-1: the token of a stopped copy erased a healthy lineage

Status: closed

- **Finder:** the simulator, in one of 100,000 seeds: 29099937 at commit c36e553.
- **Symptom:** a copy of a node's disk ran on a host and stopped for good. The complete disk later moved to that host and counted as wiped. With f other losses, the cluster refused service for good.
- **Cause:** the token named the copy's incarnation, which the disk lacks, as an old image would. A token's position counts log groups, so it is not comparable between two histories. The simulator's fault budget was right.
- **Fix:** a file beside the token holds its term and last entry. A disk keeps its lineage if its own last entry is from that term or a later one, and is newer. It then honors every vote and acknowledgement of the copy. The copy's token is kept under another name, so it still reveals a rollback of the copy.
- **Rejected:** trusting a disk whose incarnation continued after the copy was taken. The copy may have become a voter, and the disk may be an image from before that. Accepting an equal log failed a scenario of `TestEscrow`: such a disk cannot be told from an image restored in place, so it is still erased.
- **Test:** `TestTokenOfACopyRefutesOnlyADiskThatIsNotAhead`, `TestOverwrittenTokenStillRevealsARollbackOfItsHistory`, the last scenario of `TestFormerHosts`, and `TestClusterRecoversFromRepeatedRestoresOfTwoNodes`, which runs the seed. The scenarios with a diverged token run with and without its progress file.
- **Cost:** one more write to tmpfs for each log sync, after a disk's first reboot or move. The token of an earlier release has no such file, and erases as before.
