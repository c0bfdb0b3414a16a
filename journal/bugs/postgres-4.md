# postgres-4: four differences after sequences of schema changes

Status: open

- **Finder:** the first run of 1,000 seeds of `TestGeneratedSchemaChanges`, on the release candidate.
- **Symptom:** an `UPDATE` of a row that violates a `NOT VALID` foreign key fails with 23503 if it assigns the key its present value, as an ORM that saves whole rows does (seed 81672). PostgreSQL skips an unchanged key.
- **Silent differences:** `LIKE` names an index after a renamed column's present name (81088). After a change from `numeric(4,1)` to `numeric`, the next `UPDATE` of any column computes a generated column again, so 1.0 becomes 1 (81743), and `DEFAULT NULL` is not shown (81058).
- **Cause:** SQLite checks a foreign key whenever a statement assigns it, and computes every generated column at each `UPDATE`. `copyLikeDefinitions` replaces the names of the keys.
- **Workaround:** repair the violating rows, or do not assign their keys.
- **Test:** the last four statements marked `differs` in test/differential/testdata/query_known_difference.sql are expected failures.
