# clients-23

Status: closed

- Finder: CI, in `TestPoolsSeeNoErrorInARollingReplacement`.
- Symptom: Drizzle got `UNAVAILABLE` from a draining node. It is a regression of the fix of clients-7.
- Cause: the port closed at the first moment without a stream, and from then on `BEGIN` was refused, also on a connection that a load balancer had just opened.
- Fix: until the eviction, the port stays open during a load balancer's lease and while a libSQL client's connection is active.
- Test: `TestStreamTransactionCanBeginDuringALease`.
- Cost: the HTTP port of a draining node closes later.
