# Voters without a database

Status: current

## Problem

A learner restarts its log after a snapshot's index when the transfer begins, so it acknowledges entries before it has a page ([catch-up](catch-up.md)). A cold start promoted every intact process that had stored the log. With two such learners and one moved voter, status reported a failure tolerance of 2 for three databases, and an operator who trusted it lost all three.

A million simulator seeds had missed this, because the promotion check also looked only at the log.

## Changes

The simulator now records, for each incarnation, the last index that it held together with a database from which its log continues. Every committed promotion is checked against that. With the old rule, one of the first 200 random seeds fails.

| Option | Result |
|---|---|
| A cold start never promotes a learner | Not built. When the intact majority includes a learner, no exact quorum ever forms |
| Every process must have applied the leader's first entry | Not built. After each power failure, the voters would become learners for the length of their replay |
| **A learner must have applied it; a former voter needs a usable database** | Chosen. The leader keeps its roster while the voters are too few, and promotes a learner once its snapshot is installed |

The scripts found two more cases of the same kind. A rebooted voter with a damaged database was bound as a voter. And a voter that had fallen behind the compacted log counted toward the tolerance, although it can acknowledge no write until its snapshot arrives.

Removals use the stricter count only if they reduce it, so a dead node can still be removed. Automatic replacements keep the old count, because they are the repair.
