# Stalls with a faulty minority

Status: current

## Problem

Four schedules with at most two faulty nodes stopped writes indefinitely: a hung fsync on the leader, append connections that drop everything, a leader that cannot redial, and a membership change whose new voters had just stopped. In the first three every node reported ready. The leader's only check was that a quorum answers heartbeats, which use neither the disk nor the append connections.

The simulator missed them because it required progress only after all faults had ended. Each seed now ends with a phase in which one or two nodes keep a hung or slow disk or failed connections, and a write must be applied every 2 s. Seed 5 failed before the fixes.

## When a leader resigns

"No commit for 625 ms, so resign" would hold an election for every slow moment of a saturated cluster, and would end reads where no other node can do better. Each rule therefore needs evidence that the cause is local:

| Stall | Evidence |
|---|---|
| Log | A quorum has committed the leader's whole pending write without it |
| Apply | A quorum has applied more |
| Appends | A voter answers heartbeats, has stored all that it received, and receives nothing |
| Quorum | A voter is silent, and the others may reach it |
| Database | None: the writer waits and no byte reaches the disk. The backoff bounds the elections |

Each leader passes the list of recently stalled leaders on. Successors avoid them, and from the third entry each doubles the timeout.

## What failed

- **Choosing a successor that can win.** The first version resigned only if a quorum of responsive voters remained without the leader. 20 of 728 seeds stalled. Some were artifacts of late packets from the previous phase. In the others the leader had lost its control connection to one voter and its append connection to another, so it could not know that the rest formed a quorum. Now it *invites* probes and keeps serving reads; the pre-vote finds out. That left 3 of 3,000 seeds, in which a voter received appends but no invitation. Appends now carry the flag too.
- **Resigning on slow disks.** With every fsync taking up to 3 s, one resignation led to 10 terms without a leader: a vote took longer than the election timeout. That livelock was older than this work. The election deadline now stands still while the vote is not durable, and doubles after failed elections. The log rule also allows four times what the quorum needed.
- **Watching one wait of the page store.** We reported the writer's wait for a spill. On real processes it hung in the flush throttle instead. After that fix the leader resigned, but its own clients were never answered, because stopping the writer waited for the same flush. Stopping now rejects the queue first and suspends the throttle. The one batch inside a hung spill or page read still waits for the disk.

## Results

Real processes on two cores shared with other work, so the times are upper bounds.

| Fault | Longest write |
|---|---|
| Leader's fsync hangs; 64 MiB cache, 110 rows of 1 MiB | 0.21 s (reported for 0.2.0: no write after 87 MiB) |
| Only its database writes hang; 8 MiB cache | 0.75 s |
| Fault harness, 10 rounds of hung disks and blocked connections on one or two of five nodes | 0.08 to 0.82 s |

## A disk that is slow, not hung

This probe is now one input of the [comparison of members](slow-members.md).

The database rule counts every written byte as progress. With each sync delayed by 100 ms and a 16 MiB cache, a leader of 0.3.0 stayed ready and committed 45 to 50 rows of 512 KiB in 10 s, against 174 to 312 once it was a follower. Harness seeds 5001, 5005 and 5006 stalled for over 2 s while the leader had such a disk.

| Option | Assessment |
|---|---|
| A minimum rate | Not built. Where all disks are slower, every large transaction would cause elections |
| Resign if the writer mostly waits and the followers do not | Not built. That describes every transaction larger than the cache, because followers receive nothing until it ends |
| Compare the sync latencies that nodes report | Not built. A follower's recent syncs are small log writes and the leader's are checkpoint steps, so equal disks with a bandwidth cap look different |
| **Run the same writes on all voters** | The evidence is current and comparable, and it names the fastest successor |

When the writer waits in three of six samples, 50 ms apart, the leader writes and syncs 16 steps of 256 KiB. If that takes under 250 ms, nothing else happens. Otherwise the other voters do the same, and a quorum that is four times as fast causes a transfer. The time between probes doubles up to 8 s while the writer keeps waiting. A wait for a page read now counts too, for this rule and for the hung disk. A disk that reads slowly but writes fast is still not detected.

Seeds 5001, 5005 and 5006 then passed twice, for 300 s each. At e18de76, seed 5000 failed on a false integrity report and 5008 on a follower that was cut off from the leader; at 4e7bafc, all of 5000 to 5011 passed. A seed does not fix the timing or the leader.

## The joint view that cannot commit

Remove C from {A, B, C, D, E} just after D and E have stopped. The joint view needs three of {A, B, D, E}. If D and E are then wiped, no cold start can finish it.

**Confirmation.** A fresh heartbeat round would not notice hung disks, so the new view's quorum must store a fresh no-op. That costs one more commit for each change. Writes do not wait for it.

**Reverting.** D and E can still fail after the no-op. The leader then appends the old view again, after 500 ms or when it loses its quorum. Old quorums intersect joint quorums, so the only danger is the final view. The leader that appended the joint view has not appended that. A later leader needs a majority of the old view twice, for its election and for its first commit, so it either sees a committed reversal or prevents one.

An **inherited** joint view cannot be reverted. Resize to {A, B, C}; A commits the joint view and alone holds the final one. D wins the next term under the joint view and reverts with C and E. A then wins a further term with B: two leaders with disjoint quorums. The scenario "inherited joint view" runs this schedule.

So one window remains: the leader fails too, and the new view has lost its majority of disks. The survivors cannot tell this from the same failure a millisecond later, after the final view and client writes had committed on the lost disks. Continuing could lose those writes, so the cluster refuses, as the new view's budget says.

**The stopped clone.** A cold start binds a row to a clone that has just stopped, and another node is wiped. The product refused service for ever, like the abstract model. The same reversal repairs it.

## Dialing

Idle append connections closed after a minute, so the first write after a quiet period needed the name server and a valid certificate. Both connections to every member now stay open, also between followers. A lookup runs for up to a minute, independently of the 3 s dial; a dial waits 50 ms for it if an older answer exists. Failed lookups back off to one in 2 s, where each dial used to make one. We kept the 10 ms delay between TCP dials: they are cheap, and a backoff would slow every rejoin.

## What 40,000 seeds found

11 seeds failed, none of them a safety check. No check or limit changed.

**Old resignations counted as "in a row" (8 seeds).** The list of stalled leaders loses one entry every 10 s, and its length set the backoff. A stall that had ended seconds earlier therefore doubled the next timeout, and two faulty leaders in succession exceeded 2 s. The two stalls that stop every commit (appends and quorum) now use a separate count. It restarts when a leader has had no stall for 625 ms and commits an entry within about 250 ms. We rejected clearing the list itself: on a slow link, small commits between the retries of one large write would prevent the backoff for ever. So a full list of five still sets the timeout. The cost is that a recurring delay can cause five elections, not two, before the backoff starts.

**Catch-up counted as a stall (1 seed).** A new leader cannot commit until a quorum has its first entry. With one voter silent and the other 43 entries behind, it resigned in the middle of the catch-up, and the faulty node won again. The commit timer now follows the index that a quorum has stored.

**An interrupted sealed start erased an intact disk's lineage (2 seeds).** On a host without a token, the start wrote the seal after the token's two slots before it wrote the slots. A stop between those writes left zeroed slots, which the next start read as damage. The quorum depends on a sealed node by definition, so with one more disk lost the cluster refused service permanently. An empty token now gets its sealed slots first. The test fails each tmpfs operation of that start in turn.

## Resigned leaders in the next election

A leader that resigned and never heard its successor is already probing when that one resigns. The delay for impaired voters applied only at the moment of suspicion, so it won again: one of ten scripted seeds stalled for 2 s. It now waits 200 ms from the time that its pre-votes first form a quorum. Refusing to campaign would be simpler, but it may have the only complete log.

We had attributed seed 50008918 to the same cause. Its trace has only two resignations, and a first leader that could send but not receive. Such a leader has the longest log, so the others yield to its probes for 200 ms at a time. The probes of an impaired voter now say that nobody should wait for it. In 150 scripted seeds, that alone lowered the worst stall from over 2.5 s to 1.6 s.

## A follower that cannot reach a live leader

Readiness came from received messages only, so a follower whose own messages were lost stayed in the load balancer and held each request for 3 to 6 s. There are now three signals: probe replies say whether the peer has a leader, heartbeats say for how long the leader has had no answer, and the node counts failed reports on its forwarding connections.

Requiring a recent report, as first proposed, would have made every node unready after its own pause or a leader change. Each signal must therefore repeat for at least a second.

Refusing every request was too strict. In fault seed 5008 only the leader's connections to a follower were blocked, and forwarding still worked. A follower now forwards to the leader that its peers report. That is safe, because the recipient checks that it leads and that the sender is in its view.

## A successor that needs the slow disk

In fault seed 5009, a leader with a slow disk transferred to n5, which had blocked connections to two other voters. A write through one of them, n3, waited for over 2 s. Our guess was that n3 never learned of n5, because its log named no leader. That was wrong: the log does not show the forwarding target, and a script shows that n3 finds it. The logs of the other nodes had the cause.

1. **n5's only quorum included the slow disk.** Its election took 0.5 s and each commit 0.3 s, so every node stalled for at least 1.4 s. No rule would ever have replaced n5.
2. **n3 then forwarded late.** A follower without the log may forward only while its users equal the leader's. A new leader reports no digest of them until it executes, and that counted as a difference until the next report, up to 250 ms later. This is by reading. The last comparison now stays valid for its usual 2 s.

| Option for the first cause | Assessment |
|---|---|
| The leader chooses better | Not built. It cannot see the connections between followers |
| Always invite probes instead of transferring | Not built. It loses the choice of the fastest disk and the avoidance of stalled leaders |
| A leader resigns if its commits are slow while a voter is silent | Not built. It comes after the stall |
| **The target probes first** | One more round trip, and only when the leader is impaired |

The target starts its election once a quorum without the leader has answered. After 100 ms the leader invites the other voters. After 300 ms the target campaigns anyway, because every quorum may need the leader. A probe does not test the append connections.

The first version reused the flag `CannotLead`, which a transfer does not encode. Nine of ten scripted seeds passed; the tenth happened to send that message through the wire format.

A throwaway harness repeated the seed's faults in every round, with a 1 MiB cache, for 240 s on eight cores. The leader does not always choose the impaired successor. We did not measure the two changes separately on real processes; in the script, the probe alone cuts the stall from 950 ms to under 300 ms.

| | Rounds | Stalls over 1.8 s | Over 2 s | Longest |
|---|---|---|---|---|
| Before | 72 | 10 | 4 | 2.70 s |
| After | 72 | 0 | 0 | 0.59 s |

Random simulator runs now transfer from slow disks too, and require every healthy voter to forward to the serving leader within 1 s.

The first guess was right in one other case. A follower looked the reported leader's address up in its own view, so it dialed the wrong incarnation if it had missed that node's replacement. Probe replies now name the incarnation, in two fields that 0.3.0 ignores there.
