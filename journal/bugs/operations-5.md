# operations-5: a rolling reimage during an archive outage left a gap

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** Each node was reimaged once the previous one answered `/readyz`. Entries that the archive lacked were lost.
- **Cause:** A node was ready before it had copied the backlog from its peers.
- **Fix:** `/readyz` waits for the first copy of the backlog after a start.
- **Test:** `TestReplacedNodeIsReadyOnlyWithTheEntriesThatTheArchiveLacks`.
- **Cost:** During an outage a new node is ready later, by the time of that copy.
