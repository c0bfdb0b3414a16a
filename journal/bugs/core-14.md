# core-14: a leader whose disk reads slowly keeps leading

Status: closed

- **Finder:** a model's review of the journal, the docs and the tests.
- **Symptom:** writes wait for each page that the leader reads, and no transfer follows.
- **Cause:** the waits started a comparison of the voters' disks, but its probe only wrote and synced.
- **Fix:** each of the probe's 16 steps also evicts its file from the kernel's cache and reads two pages. Reads of 8 ms or more now exceed the 250 ms limit.
- **Considered:** direct reads. They would give every probed node an `io_submit` context, which delays the exit of a killed leader.
- **Unchanged:** the one batch inside a hung read waits for it, because a system call cannot be interrupted.
- **Test:** `TestProbeWaitsForReads`. No real device with slow reads was available.
- **Cost:** 32 reads in each probe.
