# identity-1: a reused IP address cut nodes off for good

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** two followers with DNS names exchanged IP addresses, and a cluster of three never served again.
- **Cause:** an outbox accepted any process of the cluster and kept the connection. That process dropped the messages, and only a dial looked the name up.
- **Fix:** every 500 ms, an outbox dials again if its remote process advertises another address than the member's, if messages name a new incarnation, or if the name has moved while the process or its messages do not match. The status names the node that answers instead. A snapshot source must advertise the dialed address.
- **Test:** `TestOutboxFollowsANameThatMovesToAnotherProcess`, `TestMemberAddressThatLeadsToAnotherNodeIsReported`.
- **Cost:** one comparison for each message, and two dials a second while an outbox is misdirected. A connection to the right process causes no lookup.
- **Rejected:** closing at every mismatch, because a leader addresses a dead incarnation at its successor's address for a while. Forgetting addresses after "no such host", because a wrong negative answer would then block dials that work.

## Other uses of an address or a node ID

| Use | Result of reading it |
|---|---|
| Forwarding, relays, broadcasts, digests, disk probes | They already require the incarnation |
| Snapshot sources | The cluster ID was checked, and the address now is too |
| `recover` | Fixed: [identity-2](identity-2.md) |
| Handover targets | Chosen by incarnation, but without their lag: [identity-4](identity-4.md) |
| Tolerance, zones, standby readiness | Counted by incarnation, but without progress: [identity-9](identity-9.md) |
| Announcement of a graceful stop | A clone's was credited to the voter, which suppressed a needed shutdown record. Fixed; scenario "clone stops beside a dead voter" |
| List of stalled leaders, early expiry of a standby | By address. A mistake changes only a preference or a delay, so they stay |
