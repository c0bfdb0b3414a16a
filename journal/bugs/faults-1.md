# faults-1: a voter that could not replicate succeeded a failed leader

Status: closed

- **Finder:** the fault harness, on overloaded machines (`--production`, seed 1, round 47, commit 1d7b5bf, and again after 258 replacements of a later build).
- **Symptom:** writes stalled for 2.2 s, against a limit of 2 s. The leader failed, its successor's appends were blocked, and writes waited for its resignation too.
- **Cause:** probes and votes use the control connections, so a voter won without showing that it could replicate. One with a hung disk or without replies did not win, but the others yielded to it for 200 to 450 ms.
- **Fix:** a voter that has just lost its leader passes a *candidate check* before it asks for pre-votes: a probe on the append connections, to which nobody yields, and a write of its hard state. Both run at once.
- **Cost:** one round trip or one sync in each failover, whichever is longer. Earlier releases accept a probe on either connection.
- **Test:** `TestFaultyVoterDoesNotDelayAFailover` and `TestVoterWithBlockedAppendsDoesNotSucceedAStalledLeader`.

The longest write stall of 20 to 60 simulated seeds, in ms, with a second fault on one voter:

| The leader | Second fault | Before | Every probe on the append connections | The check without its write | The check |
|---|---|---|---|---|---|
| Is killed | Blocked appends | 675 | 50 | 50 | 50 |
| | Blocked control messages | 50 | **450** | 50 | 50 |
| | No replies | 750 | 350 | 50 | 50 |
| | Hung disk | 500 | 450 | 450 | 50 |
| Has blocked appends | Blocked control messages | 1,125 | **1,425** | 675 | 675 |
| | Hung disk | 1,125 | 1,125 | 1,075 | 675 |
| Loses random connections | Blocked appends | 1,325 | 700 | 700 | 700 |
| Any of eight faults | Any of six | 1,325 | 1,425 | 1,075 | 775 |

## What failed

- **The first fix** moved only the probes that follow an impaired leader's transfer or invitation. It left crashed and silent leaders out.
- **Moving every probe** only exchanged the two channels' roles, as the table shows.
- **A restarted leader has no check to pass**, so in the simulator it won again before the others. They now refuse it for 100 ms unless its log is longer.
- The check masked the mutation `elect-impaired-at-once`, because that scenario's former leader still had blocked appends. Its fault now ends before the second election.

## What remains

A leader whose writer waits for a slow disk hands over after 0.8 to 1.3 s, and one with blocked appends after 0.7 s. With two clusters on three cores and a disk that other programs saturated,
one round of a slow and a hung disk still stalled for over 2 s: the handover took 1.4 s, and the successor had not answered 0.6 s later. One cluster on those cores passed 79 such rounds with a limit of 1.3 s.

The timeout is 16 times as long once five leaders in a row have resigned, each within about 10 s of the last, because their cause is then probably shared. A schedule of only these faults reached that
after eight resignations in 76 s, and failed the limit. The ordinary schedule has such a fault in one round of six.
