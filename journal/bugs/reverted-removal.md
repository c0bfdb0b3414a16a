# reverted-removal: a repeated `member remove` can report a removal that was reverted

Status: closed

- **Finder:** a model, as a lead from reading. It was not reproduced on running nodes.
- **Symptom:** `member remove` prints "already removed" and exits with 0, although the node stays a voter. `member readmit` can likewise miss a removal in progress.
- **Cause:** Both decided from the committed view alone. A reverted joint view commits just before its reversal, and lists the node as removed.
- **Fix:** Both always send the request, which the leader answers only in a settled view. `member list` shows the old members of a joint view.
- **Test:** `TestMemberCommandSucceedsOnlyIfTheLeaderConfirmsTheState`, `TestMemberListShowsARemovalOnlyOnceItIsFinal`.
- **Cost:** A command that changes nothing now needs the role `admin` too.
