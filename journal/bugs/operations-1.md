# operations-1: archiving stopped for good once it fell behind

Status: closed

- **Finder:** a model tester (operations).
- **Symptom:** After a long outage or a large restore, no entry was archived again, while `archive verify` said `Intact`.
- **Cause:** The leader continued a history as long as its last archived entry matched, even when the next entry was compacted on every node.
- **Fix:** Before it continues a history, the leader checks that some member still has the next entry. Otherwise it begins the next generation with a checkpoint. A silent member delays that by 20 log intervals, because it may hold the entry.
- **Test:** `TestHistoryAfterAnOutageDependsOnTheRemainingEntries`, `TestNextGenerationBeginsIfTheEntryAfterTheArchiveIsCompacted`, `TestSilentMemberDelaysTheNextGeneration`.
- **Cost:** The compacted range cannot be restored to a point in time.
