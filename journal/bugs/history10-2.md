# history10-2: a history that ends in the future hides its successor

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** the leader's clock was an hour ahead at a power failure. During that hour, rolled-back disks served although the archive had newer writes, and `restore --time` used the former history.
- **Cause:** both compared end times, although the later history names the earlier one as its predecessor.
- **Fix:** the checks at a cold start and at a bootstrap never take a continued history for the last one. A restore asks for `--history` if the successor, by its own clock, began before the target.
- **Test:** `TestContinuedHistoryIsEarlierEvenIfItsClockWasAhead`.
- **Cost:** the commands list the log of such a successor once more.
- **Limit:** if the later history does not continue the earlier one, overlapping times still make them look like those of a cluster and its clone.
