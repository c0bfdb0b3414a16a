# A token from another history

Status: superseded

## Problem

A disk was restored on host Y, repaired, and later moved to host X, which still had a token from before the restore. The token's incarnation was not in the lineage, so the node erased it. With two other nodes wiped, three complete disks could not start the cluster. We had concluded that the token cannot tell this from an old image ([promise check](promise-check.md)). That was wrong: an old image has no incarnation that X never saw.

## Rule

The host stores the token's lineage beside it. A disk that diverges from it loses the incarnations up to the last shared one. It is intact for the rest, exactly as on a new host.

| Question | Choice | Alternative |
|---|---|---|
| Where is the lineage? | A second file. Tokens keep their format, and one without that file erases as before | In the token: a new version, which 0.3.0 refuses after a rollback of the release |
| Which token does the shortened lineage use? | A new one, named after its new first incarnation | The same: it would overwrite the evidence against images of X's own history |
| A lineage of 64 has lost its oldest entries | Erase if only the first incarnation is shared, or if the disk's last never wrote | Trust it: an image older than 63 reboots would look diverged |
| A standalone node | Still refuses to start | It has no peer that holds the other history's writes |

The new name opened a hole: an image from before the shortening, restored in place on a later host, finds no token under its own name. Release 0.3.0 had the same hole after an erasure, and lost a commit in that script. A start now checks the token of every incarnation in its lineage.

## Evidence

Four scripts pass. Each of three mutations fails one: keeping the shared incarnations and ignoring the shortened lineage's token lose a commit, and erasing everything never recovers.

The ten seeds that failed for 0.3.0 pass, but that proves little. The changes shift the random schedule, and the seeds also pass with the old rule switched back on. The scripts are the regression tests.
