# core-20: a disconnected libSQL or Go client kept its row locks for a minute

Status: open

- **Finder:** a model-written review.
- **Symptom:** The client left during a call that another node relayed. Its stream was stored under a baton that nobody received.
- **Cause:** The holder of the stream does not see the client's socket, and the context ends up to 2 s late.
- **Fix:** After a relayed call, the node that has the socket checks it, and closes the stream if the client has left.
- **Test:** `TestRelayClosesTheStreamOfAClientThatHasLeft` (internal/protocol/hrana).
- **Cost:** One check of the socket for each relayed call.
- **Second cause:** A Go client whose answer was lost in transit sent `ROLLBACK` under the used baton, which the node refused. After a broken connection it sent nothing, which the first version of this fix missed.
- **Second fix:** A pipeline with only `close` also ends the stream under its previous baton, for the same user, and the Go client rolls back in that way (`TestClientThatLostAnAnswerClosesItsStreamWithTheUsedBaton`, `TestGoClientReleasesItsLocksAfterALostAnswer`).
- **Open:** A client that leaves while the answer is in transit, or between statements, and sends no `close` keeps its locks until the idle timeout. No fix is possible: it looks like one that has received the answer and closed its connection, which the protocol allows within a transaction. A reset is no proof either, because a proxy may end any connection with one. `TestClientThatLeavesWithoutReadingItsAnswerEndsItsTransaction` is expected to fail.
