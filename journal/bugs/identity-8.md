# identity-8

Status: closed

- Finder: a model tester (identity).
- Symptom: The Go client followed a listed address into another cluster, and wrote there.
- Cause: It sent the cluster ID only to discovered addresses, and discovery overwrote it.
- Fix: The Go client keeps to the first cluster that answers, or to `Options.ClusterName`. It adopts a new ID only under the same name, once no known address accepts the old one. Check any cluster that reused an address for foreign rows.
- Test: `TestClientSkipsAListedAddressOfAnotherCluster`
- Cost: Two more response headers for requests that name no cluster.
- Failed attempt: The first fix waited until no address accepted the old ID. Old members that still ran after `quorate recover` accepted it for ever, and two recovery tests timed out. Asking only for readiness would let an election move the client to an unrelated cluster of the same name. So the last 6 bytes of a recovered cluster's ID are a digest of its predecessor's, and only such a successor is adopted beside members that run but cannot serve (`TestClientLeavesRunningMembersOnlyForTheirRecoveredSuccessor`).
