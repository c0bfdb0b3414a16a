# jobs-4: the documented table rebuild lost rows of a table that refers to itself

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** After the swap, half of the rows were gone (`ON DELETE CASCADE`) or had no parent (`SET NULL`). An ordinary `UPDATE` of a parent did the same to the copy.
- **Cause:** `DROP TABLE` ran the table's own `ON DELETE` actions, which fired the triggers that keep the copy current. The copying trigger deleted and reinserted each row, which ran the new table's actions.
- **Fix:** `DROP TABLE` suspends foreign keys for such a table. The recipe updates a copied row in place, and deletes it only when the old table loses it.
- **Test:** `TestDropOfSelfReferencingTableFiresNoTrigger` and `TestDocumentedRebuildKeepsRowsThatReferToTheirTable` (internal/sql/sqltest). The second runs the manual's SQL.
- **Cost:** The recipe has one more table and a view.
- **Notes:** The reproducer contains the former recipe, so its last case, an `UPDATE` before the swap, still shows what that SQL means. The first version of the new swap failed with `SET NULL`: SQLite compiles the table's update trigger for `DROP TABLE`, so the swap drops that trigger first.
