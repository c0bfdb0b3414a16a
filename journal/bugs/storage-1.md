# storage-1: followers served stale rows after a long write

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** After a write of more than 256 existing pages, a second write restored the former value of a row. Followers returned the value in between until the merge reached that page.
- **Cause:** Under a redirection a write goes to the staged and the live copy. The live copy already had those bytes, so the log entry omitted it, and readers looked for changes only in the live space.
- **Fix:** `LivePages.visitChangedPages` also maps the changes of the staging space.
- **Test:** `TestWarmReadersSeeRepeatedValuesOnEveryNode`; its three seeds all fail without the fix. Earlier checkers wrote unique values, so no page ever returned to earlier bytes.
- **Cost:** A second pass over the changed keys while a redirection is in effect.

## Page caches and what invalidates them

| Cache | Event | Mechanism |
|---|---|---|
| SQLite pages of a reader | Write to the live copy, or to the staged copy of a redirected page | `visitChangedPages` |
| | Start or end of a redirection | Another redirection ID discards all |
| | Truncation, spill, snapshot, over 1,024 missed versions or 4,096 pages | The change log has no set; all are discarded |
| | Schema change, moved root, restore | Another schema version reloads or reopens the session |
| | Unpublished changes dropped at a leader change | `DiscardUnpublished` rewrites the pages, as ordinary writes |
| SQLite pages of a speculative connection | Any other version | `ReportFileChange`; it retains no page |
| SQLite pages of the writer | A job writes a page | `Head.WritePage` discards it |
| | Resize, redirection, merge of a long write, restore, new term | The session is closed |
| Pages of a workspace | Another write to a page that it used | `PageWatch` restarts the job; see jobs-7 |
| Redirection bitmap | Another redirection | Keyed by a random ID |
| Store frames | Write, truncation, rollback, snapshot | Each frame covers a range of sequences |
| Store table nodes and delta records | None | Keyed by location; segments are append-only, and a process never reuses their IDs |
