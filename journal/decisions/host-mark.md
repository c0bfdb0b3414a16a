# One mark for each host replaces the former-host records

Status: current

It supersedes [former-hosts](former-hosts.md).

## Problem

To recognize a rolled-back disk, a host kept 256 tokens, a list of evicted ones, a lineage file and a progress file for each, and disks kept the start of each incarnation and
could shorten their lineage. Tokens count one disk's log groups, so the rules first had to work out how two histories were related. Six bugs came from that, and each fix added
a case: identity-3, identity-13 (a possible loss), simulator-1, core-22, hist14-2 and core15-2.

## Design

Raft positions are comparable between any two disks of a cluster. The host keeps the newest vote and last entry that the node ID has had there. A disk that its token does not
continue keeps its lineage exactly if it covers that mark. `evidence.decideContinuity` is the whole rule, as a pure function.

What a first prototype lacked:

| Gap | Choice | Rejected |
|---|---|---|
| Two processes of one node ID share a host | Each locks its own mark file for its lifetime, and a start reads all | A lock around each update: four system calls for each sync instead of one. One file with an exclusive lock: a replacement could not start beside the process that it replaces |
| A truncation lowers a healthy log below its own marks | The disk stores the position from which it came down, in a file that is written only then | A field in the log's summary changes a format that 0.5.0 must read during a rolling upgrade. Lowering the mark does not help on a former host |
| An image from before the first commit has no cluster ID | It is compared with the marks of every cluster | A second mark for the zero ID doubles the writes |
| A standalone copy ran elsewhere and has a higher term | A standalone mark also names its writer, which the lineage must contain. It is overwritten, so that `--accept-data-loss` resets it | The plain mark would pass that copy, which 0.5.0 refused |
| Tokens of 0.5.0 | Each one that shares an incarnation with the disk must be contained in it, or be behind it by its progress file. They are never evicted | Converting them to marks: a token of a first incarnation has no Raft position |
| An erasure at run time, after a restore with memory | The token stays revoked | The mark was restored too, so it proves nothing |

Raising the mark at each start matters: a process can acknowledge entries that it has not written itself. A standalone node skips that, because it votes before it serves.
That closes ops14-1, and `WithdrawNewToken` is gone. A restart now allocates nothing in the runtime directory, so a full tmpfs no longer prevents it (gray-8).

## Costs

- A disk that is behind another disk of its node ID on that host loses its lineage, even if its own incarnation lost nothing. That node ID already counts as damaged.
- An image that equals the mark stays intact, where 0.5.0 erased it. It has lost nothing. Two tests asserted the erasure, and now write before the restore.
- A token of 0.5.0 erases the whole lineage where 0.5.0 kept the later incarnations. That ends with the host's next reboot.

## Evidence

Random simulator seeds say nothing about detection: 5,000 passed with the prototype's check switched off. Therefore:

- `TestEveryScheduleOfFiveStartsGetsTheRightVerdicts` tries all schedules of five starts on two hosts, with images, swaps, wipes, reboots, commits, votes and truncations: 6.9 million
  verdicts in 11 s. None hides a lost entry or vote, erases a disk that contains everything its host has seen, or demotes an ordinary restart. It fails without either half of the mark.
- `TestOpenAgreesWithTheModelInLongSchedules` runs 1,000 schedules of 20 starts on files, and gets the model's verdicts. It fails without the file of the highest entry.
- The simulator has four mutations for the rule, and `TestTokensOfRelease050RevealARestoreDuringTheUpgrade` uses the real 0.5.0.
- Random seeds do look for false refusals. With the host mark, fences, timelines and log repair, seeds 200000001 to 200060000 pass at commit 4ae2a2d8, and
  the next 100,000 at 5af0e4ca, with 411,125 disk losses and 206,640 cold starts.

The search's first oracle was wrong: it demanded every write of earlier incarnations, and so rejected an image that lacked only a group without entries.
The tests of the deleted rules went with them. That also removed the only tests of tokens without a lineage or progress file, and of the starts file, which the upgrade still
reads. `earlier_tokens_test.go` has them again; each of four mutations of `earlier_tokens.go` failed one.
