# core-20

- Finder: an earlier review.
- Symptom: A disconnected libSQL or Go client keeps its row locks for a minute.
- Cause: A relayed call does not see the socket of its client.
- Fix: None was tried.
- Test: None yet.
- Cost: None known.
- Open: A libSQL or Go client that disconnects during a relayed call, or while the answer is in transit, keeps its row locks for 1 minute.
