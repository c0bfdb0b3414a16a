# abandoned-snapshot: a voter repaired its database from a diverged disk

Status: closed

- **Finder:** a model, by reading how a repair chooses its sources, and then on real processes.
- **Symptom:** A disk from an abandoned history ran at a voter's address, and was correctly reported as diverged. Another voter then found a damaged page and installed that disk's database. In two of three runs it repeated the repair without end, and in the third the cluster lost its quorum.
- **Cause:** A repair asks the voters' addresses, and compared only the cluster ID and the term, which two cold starts from the same images share.
- **Fix:** A snapshot that the leader has not requested must be on the timeline of the log. One that it has requested is exempt, so that it can still replace a diverged database.
- **Test:** "abandoned disk offers a snapshot" in `TestOldImages`, with a mutation. Every random seed also checks that no snapshot is refused falsely.
- **Notes:** By its code, 0.5.0 has the same gap, and so has a cluster until every member runs 0.6.0.
