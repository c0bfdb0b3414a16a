# identity-8

- Finder: a model tester (identity).
- Symptom: The Go client followed a listed address into another cluster, and wrote there.
- Cause: It sent the cluster ID only to discovered addresses, and discovery overwrote it.
- Fix: The Go client keeps to the first cluster that answers, or to `Options.ClusterName`. It adopts a new ID only under the same name, once no known address accepts the old one. Check any cluster that reused an address for foreign rows.
- Test: `TestClientSkipsAListedAddressOfAnotherCluster`
- Cost: Two more response headers for requests that name no cluster.
