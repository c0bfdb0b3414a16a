# Commits take the median of the voters' clocks

Status: current

## Problem

Each leader stamped its commits with its own clock. One leader that was 8 h ahead for 5 s made later times unrestorable, and the change feed showed times that decreased.

## Options

| Option | Verdict |
|---|---|
| The maximum with the previous time | One leader that is ahead fixes every later time. Under one that is behind, hours of writes share a time, and a restore of the next millisecond silently includes them all |
| That, with the raw reading in the header as a mark | The archive stays exact, but a standalone node that was ten years ahead once reports that date to the feed for ten years |
| Refuse writes until a majority of clocks agrees, as TigerBeetle does | A wrong clock becomes a cause of outages, and a recovered survivor has no peer |
| The median, and standing still for up to 1 s (chosen) | A minority of wrong clocks has no effect. The header is unchanged, so 0.5.0 reads it |

The design asked for times that never decrease. They do decrease when a majority is set back by over a second: that is a correction, and the archive [records it](archive-periods.md).
Standing still hides an error of at most 1 s, which is no more than a clock that is 1 s ahead causes anyway.

## Details

- Every node asks the voters once a second, and keeps each answer against its monotonic clock. A new leader therefore waits for nobody, and its dead predecessor still counts.
  Only the first commit after a cold start can wait, for 250 ms at most.
- A node within 250 ms of the median uses its own clock, so the times of a healthy cluster are those of its hosts. Half the round trip counts in favor of that clock.
- Of two medians the lower wins, unless the last commit shows it to be behind.
- The health messages would have saved the calls, but they belong to the deterministic core, and one call a second costs nothing.
- `now()` in SQL, timed keys and the age of a log still use the host's clock.

## Tests

`clusterclock`, and `TestLeaderWithAWrongClockStampsTheTimeOfTheOtherVoters` on three nodes. No test changes the clock of a real host.
