# history6-3: behind a TCP proxy, the replacement of a hung node did not join

Status: closed

- **Finder:** a model tester (history).
- **Symptom:** The proxy's route moved 2 s after the replacement had started, and the original then hung with its connections open. The replacement said "no peer answers" for over 60 s.
- **Cause:** The fix of identity-1 dials once for each new incarnation, and afterwards only if a name has moved. That one dial still reached the original.
- **Fix:** While its messages name another incarnation, an outbox opens a second connection once a second. It replaces the first only if another process answers.
- **Test:** `TestOutboxFollowsAProxyWhoseRouteMovesLate` (internal/peer/transport).
- **Cost:** One handshake a second for such an outbox.
- **Rejected:** Reconnecting periodically. A successor at a dead incarnation's address needs the connection, and would lose it whenever a dial fails.
