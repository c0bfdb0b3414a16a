# Zones, and moving a voter that the quorum needs

Status: current

## Problem

With a two-node zone down, rescheduling a third node lost its continuity token, and service waited until an operator started processes for the dead node IDs. Trusting any moved disk would also trust an old image.

## Decision

A graceful stop can hand the proof of continuity to witnesses; `docs/guarantees.md` has the rules. They come from an abstract model, which also showed the price. Of 3,408 unweighted combinations of faults, 13 gain and 20 regress, all of this form: the witnesses are lost, the dead voters return, and the sealed node restarts in place. We accept that, because the gain needs one routine action during an outage, and the regression needs two more failures. It ends with the usual cold start.

## From the model to the product

| Not in the model | Here |
|---|---|
| A handshake before the verdict | The process runs under the nonce as its incarnation. No view names it, and the existing recipient check binds grants to the nonce. After the verdict the node reopens, so no component changes identity while it runs |
| The shutdown exchange | Messages, repeated every 50 ms. A healthy stop takes one round trip, a sealing one 250 ms, and one without a quorum up to 1 s |
| Expiry of announcements | One minute. Otherwise a zone that was drained gracefully would never count as lost |
| Torn, deleted and evicted records | The seal lives in the token's file and marks its slots. As a separate file, its deletion would have left a token that continues beside a redeemed copy. A damaged or full witness record gets a new ID |
| Several disks on one host | They share one witness record, which is locked and read for each request |
| Other sizes, standbys, snapshots | Scripts for 3, 4, 5 and 7 voters and a standby; snapshots in the random runs |
| Other releases | They refuse the handshake, and reject a sealed token's magic |

Not covered: a snapshot that includes memory copies grants and nonces.

## Evidence

21 scripted schedules, 18 orders of rescheduling, and a failure at each of the first six file operations of sealing and of storing the verdict, each with 10 seeds. Each of 12 new mutations fails its script. 4,000 random seeds passed; the 3,000 whose counts we kept had 2,208 seals and 1,823 redemptions, with clones and restores of sealed images. That is far fewer than the model's 254,000 seeds. The checker now also fails if two processes run under one incarnation.

The first test on real processes failed although every simulation passed: the node did not pass its witness record to the consensus core, so nobody sealed. It now moves a voter during a zone outage, and then shows that the sealed image is refused.

## Zones

A zone is a field of the view's rows (view format 2), so that the status knows the zone of a dead member. It affects only policy. Preferring the emptiest zone at a takeover was not enough: after a zone outage the returning nodes are standbys, and 2-2-1 stays 3-2-0. A slot therefore moves back, but only at full strength, only out of a zone whose loss would cost the quorum, and only to a zone with two voters fewer, so that two zones cause no loop.

## A state machine of its own

The escrow was 15 methods of `raft.Core`, although its messages have no term. It is now package `escrow`, which `replica` composes, and it reaches the core through `raft.Endpoint`. The wire types stay in `raft` beside their codec. The seal of this entry is now a *shutdown record*, because a sealed version is something else; the file keeps the name `seal`.
