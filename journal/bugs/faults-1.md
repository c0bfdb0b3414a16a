# faults-1: a voter with blocked appends succeeded a stalled leader

Status: closed

- **Finder:** the fault harness, on an overloaded machine (`--production`, seed 1, round 47, commit 1d7b5bf).
- **Symptom:** writes stalled for 2.2 s, against a limit of 2 s. A leader with a hung disk resigned after about 1.5 s, and its successor's appends were blocked. Four clusters on four busy cores repeated that within a minute.
- **Cause:** probes and votes use the control connections, so a voter that cannot replicate won the election. Writes then waited for its own resignation.
- **Fix:** after an impaired leader's transfer or invitation, probes use the append connections. Such a voter then gets no pre-votes, and another takes over after 100 ms. In the simulator, the stall after a hung disk fell from 700 ms to at most 300 ms. In 16 rounds of these faults on real processes, on a busy machine, the longest fell from 1.11 s to 0.52 s.
- **Not changed:** the late resignation. The leader adds four times what the quorum took to store its pending write, so that slow disks on every node cause no elections. In the simulator, a delay of 175 ms gives 1.48 s, but the quorum keeps committing meanwhile: the longest gap was 200 ms. That explains the time by reading; the failed run's logs were not examined for it.
- **Wrong guess:** a backoff from earlier resignations. The seed's rounds 44 to 46 are a power failure, two disk losses and one hung disk, so the two stalled leaders that it needs are unlikely.
- **Test:** `TestVoterWithBlockedAppendsDoesNotSucceedAStalledLeader`. Two scenarios of `TestSuccession` now allow 300 ms instead of 2 s.
- **Cost:** none; earlier releases accept a probe on either connection.
- **Remains:** after a crashed or silent leader, such a voter can still win, and resigns after 625 ms. Without enough processor time, no bound holds: in the repetition, writes took 1.3 s before any fault.
