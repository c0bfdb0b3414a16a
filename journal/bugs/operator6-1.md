# operator6-1: a disk from before a rollback of the cluster serves other rows

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** every node was rolled back to old images, and the cluster took new writes. One node then started on its newer disk, became a ready voter, and answered with the abandoned rows. As leader, it made the others discard their correct pages. With a higher term, it stayed a learner without a reason. 0.4.0 does the same.
- **Cause:** two cold starts from copies of the same disks keep the cluster ID and choose the same term. Their logs then match by index and term, with different entries.
- **Fix:** each cold start commits a view of new incarnations, so an acknowledgement now carries a digest of the view at its position. The leader ignores one that contradicts its own log, and the node's status says to move the data directory aside. A copied log in an election gets the same check. The field takes an unused position of the message, and earlier releases send 0. The deliberate rollback of members also takes a new cluster ID ([operator6-4](operator6-4.md)).
- **Considered:** a random jump of the term at each cold start, which fails because a compacted index matches any term. A check by the follower cannot see a leader whose whole log lies before the follower's first entry. Erasing the disk automatically would destroy what may be the only copy of those rows.
- **Open:** after an undetected rollback ([core-1](core-1.md)), such a disk can still win a later cold start.
- **Test:** `TestDiskOfADivergedCopyOfTheClusterDoesNotServe`.
- **Cost:** up to 9 more bytes in each acknowledgement.
