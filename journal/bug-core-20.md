# core-20: a disconnected libSQL or Go client kept its row locks for a minute

- **Finder:** a model-written review.
- **Symptom:** The client left during a call that another node relayed. Its stream was stored under a baton that nobody received.
- **Cause:** The holder of the stream does not see the client's socket, and the context ends up to 2 s late.
- **Fix:** After a relayed call, the node that has the socket checks it, and closes the stream if the client has left.
- **Test:** `TestRelayClosesTheStreamOfAClientThatHasLeft` (internal/protocol/hrana).
- **Cost:** One check of the socket for each relayed call.
- **Limit:** A client that leaves while the answer is in transit looks like one that has received it and closed its connection, which the protocol allows within a transaction. The idle timeout ends that transaction.
