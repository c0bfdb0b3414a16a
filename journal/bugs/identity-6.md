# identity-6: `member replace` failed at the same address

Status: closed

- **Finder:** a model tester (identity).
- **Symptom:** "not a member" for the old node, which could then rejoin. A leader that replaced itself reported an unknown outcome.
- **Cause:** the takeover and the expiry deleted the row before the request was decided. The leader recognized only its own `remove` as done.
- **Fix:** `remove` and `replace` accept a node ID that the view had when the request began, or that the retained history lists. A mistyped ID is still refused. The leader recognizes its own replacement.
- **Test:** `TestExpiredNodeCanBeRemovedOrReplaced`, `TestLeaderReportsItsOwnReplacementAsDone`.
- **Cost:** `member remove` also reads the history.
