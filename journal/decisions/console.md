# The console

Status: current

## Problem

A model-written trial of 0.2.0, done as an operator would, found twelve faults. Two could cause harm. A dead leader stayed "leader, replicating" with a live request rate while the warning was scrolled out of view, and a double click on Run inserted two rows. A reload after an incident showed one point of one node.

## Stale data

The page used to learn of a silent node when its request timed out, after 10 s. A shorter timeout would make it useless on a slow link. Instead each answer arms a timer of 1.75 s, which dims every live figure and pins a dated warning to the viewport. The request keeps waiting.

## History

| Option | Result |
|---|---|
| Keep it in the browser's storage | Rejected. Nobody has the page open before an incident |
| Each node keeps its own samples, and a request collects them | Rejected. The node of interest is the one that was wiped or is silent |
| Each node keeps the sum for the cluster | Chosen. Members already exchange reports with the leader four times a second, so it needs no message |

Without a leader a node sees only its own clients, and the chart says how many nodes it covers. A dead member's last rate can be repeated until it is marked unreachable. Leader changes are sampled once a second, so a shorter term is missed.

The existing counters could not be summed: a forwarded request counts on two nodes, refusals count as throughput, and transactions do not count. The new ones are taken where a client's call ends. Percentiles cannot be added, so the chart shows the slowest node's, marked as the bucket bounds that they are.

## The double write

Disabling the button during the request was already there and is not enough, because a write takes less time than the gap between two clicks. The page now ignores the second click of a double click and a repeating key. A second cause was a user who runs a write again after "may have committed"; that run now reuses the idempotency key.

## Counts for each statement

A script is one string with one result. Splitting it in JavaScript would have been a second SQL scanner, so the HTTP API got the flag `split`. The first browser test then showed "2 rows changed" for a `CREATE INDEX` after an `UPDATE`: SQLite's `changes()` keeps its value over other statements. The count is cleared in the adapter. Clearing it in the engine would change the result digests with which transactions in a 0.2.0 log are replayed.

## Focus

Each refresh replaced the rows, and with them the focus and the selection. A 25-line routine now updates nodes in place by key. A rendering library would have needed a build step or a vendored copy, and most need an exception from the page's Trusted Types policy.

## Outcomes of jobs

A job's row used to disappear, whatever its outcome. Matching it with an entry of the slow log would be a guess, and a batched statement outlives its request. The leader now keeps its last 20 outcomes, with the error's class only, because the role `monitor` must not see values. A job's end also reloads the list of tables. That list is still not polled, and shows its time instead.
