# Where a leader change spends its time

Status: current

## Problem

At the rated load with TLS and spread clients, a killed leader stalled writes for 104 ms and delayed requests for 365 ms. The targets are 50 and 100 ms, and the simulator gave 10 ms. We suspected a cold successor and slow syncs.

All runs below share one virtual machine of 32 processors with the generator. Each cell covers two to nine trials, so only large differences mean anything. Runs with more than one stolen core are left out unless stated.

## The timeline

`quorate bench failover --tls --routing spread --timeline`, before any change, in ms after the fault:

| Step | Killed | Silent | SIGTERM |
|---|---|---|---|
| A majority suspects the leader, and the term starts | 33 to 47 | 51 to 82 | 1 to 2 |
| Elected, after both syncs | + 2 | + 1 to 3 | + 1 |
| First commit, writer started | + 2 to 3 | + 2 to 24 | + 1 to 2 |
| First batch sealed | + 2 to 5 | + 3 to 13 | + 2 to 4 |
| First write answered | + 19 to 25 | + 17 to 43 | + 2 to 7 |
| The last of 400 connections is replaced | 186 to 210 | 204 to 244 | 143 to 169 |
| Last delayed request of the other clients | 164 to 338 | 176 to 486 | 125 to 142 |

Both guesses were wrong: the election takes about 5 ms. A killed process closed its sockets only after 40 to 90 ms, so a kill is detected as a silence. The backlog grows with the detection time and delays the first answer further. And 400 reconnections delayed all clients, even after a handover.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| While clients write, only delays that recur raise the suspicion timeout | Silent: stall of 95 to 114 ms. Killed: 56 to 79 | 38 to 48. Killed: 41 to 56 |
| Handshakes get processors in proportion to their share of the connections | 1,100 to 4,500 delayed requests of other clients after SIGTERM; reconnected after 115 to 150 ms | 200 to 450, measured with the equivalent fixed limits; 175 to 185 ms |
| Forwarding streams stay open to every voter, and the wait for a dial keeps its worker | 19 to 25 ms from seal to answer | 8 to 42: no measurable gain on loopback. It saves a TCP, a TLS and a peer handshake on a real network |
| Followers keep readers open, and the memory of their caches and of the writer resident | About 4,900 delayed requests after SIGTERM, with all clients on the leader and no TLS | 200 to 1,500. Both are the quiet trials of runs with 2 to 6 stolen cores |
| The generator dials and closes outside its event loops | One loop was seen to stop for 42 ms | Its largest lag was 3 to 5 ms in six runs. The disturbance did not measurably change |

The earlier detector doubled the longest delay of the last 10 to 20 s. The disturbance of one fault thus slowed the detection of the next, and so would each replacement of the main job. A delay now counts once four of the last twelve quarter seconds had it. A leader that was deposed by mistake counts from the second time. An idle cluster keeps the old rule, because there a pause costs nothing.

That change exposed a race in one of ten seeds of an existing script: a leader that had resigned won again while two healthy voters yielded to each other. It now waits twice as long if it has heard two rivals. Failures in 200 seeds fell from 19 to 0.

The price, in five simulated runs of two minutes with 100 writes/s (`go test ./internal/harness/simulator -v -run UnderLoad -measure`), is more elections but no more stalled time:

| Delay | Elections and stalls before | After |
|---|---|---|
| 80 ms round trip | 0; 0.47 s | 0; 0.47 s |
| Queues of up to 200 ms | 0; 516 s | 0; 515 s |
| Frequent pauses of up to 50 ms | 1; 52.3 s | 7; 50.8 s |
| Frequent pauses of up to 300 ms | 3; 46.6 s | 12; 46.1 s |
| Rare pauses of up to 300 ms | 5; 4.8 s | 11; 3.8 s |
| Each leader pauses for 200 ms every 15 s | 5; 6.5 s | 10; 5.7 s |

Real processes held no needless election: 30 s at saturation with 10 stolen cores, and three runs of 40 s each before and after the change, at the rated load beside twelve spinning processes. Those runs say nothing about the p99, which followed the stolen cores:

| Detector | Stolen cores | Read p99, ms | Failed requests |
|---|---|---|---|
| Before | 1.1, 1.0, 6.1 | 53, 119, 3,408 | None |
| After | 3.3, 7.3, 11.0 | 795, 5,177, 5,177 | None, 9%, 16% |

The handshake limit serves the oldest first. In arrival order of their steps, all handshakes advance together and none finishes early.

## The remaining tail

Without reconnections (`--routing followers`), the last delayed request ends after 52 to 110 ms. With them, a few hundred more requests exceed 10 ms until about 200 ms.

A handshake costs about 1.1 ms in the generator, and the steady load already keeps 22 of the 32 processors busy. An execution trace showed no worker that waited for a lock of Go. The kernel's trace showed runnable threads waiting 3 to 16 ms for a processor about 50 times in each 100 ms, against 0 to 3 before the fault.

| Tried | Result |
|---|---|
| At most 4 or 5 workers | Within the noise |
| No polling; or none for 50 ms after a yield of over 1 ms | Within the noise. Without polling the median read rose from 0.45 to 0.72 ms |
| A kernel time slice of 100 µs; a yield after each step of a handshake | Within the noise |
| Few handshakes, 4 workers and no garbage collection in any process | 1 and 42 delayed requests after SIGTERM. The generator therefore keeps 512 MiB of headroom |

A key exchange without ML-KEM would be cheaper, but weaker, so we did not try it.

A connection's first `Parse` still joins a batch of reads to confirm the schema. It starts no round of its own under load, and without it a client could get a stale description.

## All clients on a killed leader

Without TLS, the writer starts after 28 ms and the first client arrives after about 55 ms, because the generator polls for the leader every 20 ms. The last arrives after about 220 ms, and the backlog ends after 160 to 300 ms, with one to two stolen cores.

The successor takes about 40,000 page faults meanwhile. It had 20 workers and up to 1,500 ready tasks, but used only 5 to 14 processors. In 100 ms, page faults took 142 ms of processor time, growing stacks 78 ms and opening further readers 43 ms. Four accept loops, 256 concurrent moves, seven generator threads and no garbage collection each gained nothing. A resident heap on followers and a limit on concurrent openings of readers are untried.

The writer's session is not opened in advance. It reads the pages that the applier is writing, and never rereads the file's size. That leaves 2 to 3 ms between its start and its first batch.

## Failures on the way

- The generator's first permit belonged to its socket. pgconn dials once more to cancel after a failure, that socket kept its permit, and the benchmark hung.
- A login waited for the audit log's sync while it held a handshake permit. The permit now ends with the TLS handshake.
