# leads10-9: the status of a stalled node began with the network

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** With a hung disk, the status began with "Check the network", contrary to the runbook.
- **Cause:** Such a node also loses contact with the leader, and that sentence came first.
- **Fix:** The stall comes first. Other nodes' consoles still say "unreachable", because the leader counts it as unresponsive; the runbook now says so.
- **Test:** `TestExplanationBeginsWithStall`.
- **Cost:** None.
